# A restored kit ignored the drop in its mirror

**How it showed.** An independent test of the hospital's client restored a kit with a finished job. `evaluate` then sent a dropped patient's scan, and
`held-out` listed it. `describe` counted dropped patients in any kit.

**Cause.** Only a job's process gathered the lists from the state folder and the mirror.

**Fix.** `serve` does so as it starts, and every command before it opens a kit's studies. A list that is new to the credentials also clears the cache,
which may be from the same backup.

**Test.** `test_a_command_knows_the_drops_that_a_restored_kit_has_elsewhere` and `test_describe_counts_no_dropped_patient` in
`tests/scans/test_drop_command.py`.

**Cost.** A command waits up to 4 s for a mirror that does not answer, and then goes on with a warning.
