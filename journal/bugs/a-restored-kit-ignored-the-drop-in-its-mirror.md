# A restored kit ignored the drop in its mirror

**How it showed.** An independent test of the hospital's client restored a kit with a finished job. `evaluate` then sent a dropped patient's scan, and
`held-out` listed it. `describe` counted dropped patients in any kit.

**Cause.** Only a job's process gathered the lists from the state folder and the mirror.

**Fix.** `serve` does so as it starts, and every command before it opens a kit's studies. A list that is new to the credentials also clears the cache,
which may be from the same backup. A kit cannot tell that it was restored, so `evaluate`, `compare` and `replay` send no study while the mirror
cannot be checked. The evaluation that `serve` shares does not wait for the mirror: its job has just followed the log, which shows each drop up to the
last `Join`, and a broken mirror must not stop the queue.

**Test.** `test_a_command_knows_the_drops_that_a_restored_kit_has_elsewhere`, `test_describe_counts_no_dropped_patient` and
`test_no_study_is_sent_while_the_mirror_may_have_a_later_drop` in `tests/scans/test_drop_command.py`.

**Cost.** A command waits up to 4 s for a mirror that does not answer, and then goes on with a warning. One that would send studies waits 30 s more,
and then refuses, also in a kit that was never restored.
