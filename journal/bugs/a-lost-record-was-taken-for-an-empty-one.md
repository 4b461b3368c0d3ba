# A lost record of studies was taken for an empty one

**How it showed.** A second job started from the first, with a larger held-out share. Once `studies.sides` was deleted,
`held-out` listed 54 studies, of which 38 had been trained on. `fit` scored on them too. `run` refused.

**Cause.** Only `run` compared the records with the log. Every other command read whatever was there.

**Fix.** `results/records.py` has that one check, for `run`, `held-out` and `fit`. Its relatives:

- `held-out` with a run's own `job.toml` read no record at all. That file now stands for its folder.
- `held-out` passed over a `start.run` that did not exist.
- `evaluate` believed a fingerprint from a backup. It now holds the studies to the stamps in the checkpoint, too.
- `leakage` used the held-out studies with neither a fingerprint nor a checkpoint. It now shares `evaluate`'s check. A
  rehearsal needs no record, as it trains from the seed.
- `held-out` refused a hospital whose start had failed before it joined, which is when its list is most wanted. On the
  hospital's disks that looks like a lost disk, and a note written before joining would come back with any old backup.
  So the command asks two trunk servers whether the log has a `Join` of that hospital.

**Test.** `test_no_command_takes_a_lost_record_for_an_empty_one` and
`test_the_checkpoint_overrules_a_fingerprint_from_a_backup` in `tests/scans/test_sides.py`, and
`test_a_hospital_whose_start_failed_before_it_joined_gets_its_list` in `tests/scans/test_lost_sides.py`.

**Cost.** `held-out` with `[start]` reads the earlier run's log. Up to 0.3.0, `evaluate` went by the fingerprint alone if the
checkpoint could not be read. It now refuses.
