# `status --json` lost the keys of a snapshot that had their defaults

Settling gave `Snapshot` another field, and made it leave out its defaults, so that 5,000 snapshots still fit in one message.
`status --json` printed that same encoding, so `is_best`, `epochs`, `scores`, `parts` and others came and went with their
values. A script that read `is_best` of every snapshot got a `KeyError`, as did `tests/installation/test_many_jobs.py`.
No release had the fault.

The command now spells every snapshot out, and the message stays small. `tests/console/test_status_json.py` checks every key.
