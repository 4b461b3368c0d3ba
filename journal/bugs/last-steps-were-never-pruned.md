# Without mirrors, a job's last steps were never pruned

**How it showed.** `test_with_consent_history_is_pruned_without_mirrors` failed whenever its job took less than 4 s.

**Cause.** With `prune_unmirrored`, only the loop that runs every 4 s noted how many steps the state disk had, so the last
waiver repeated the one before it. `run` also stopped the servers before they could act on that last waiver.

**Fix.** Each waiver reads the number from the store. A server's `Status` says how far the coordinator means to prune, and
`run` ends only once that history is deleted.

**Test.** `tests/hospital/test_mirror_guards.py`, `test_without_a_mirror_the_last_steps_are_waived_however_short_the_job`.
`tests/faults/test_mirrors.py`, `test_a_run_ends_only_after_its_last_pruning`.

**Cost.** `Status` has one more field. A run with `history_mib` ends a second or two later.
