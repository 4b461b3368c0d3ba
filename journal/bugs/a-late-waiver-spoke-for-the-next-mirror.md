# A waiver that landed late spoke for the hospital's next mirror

**How it showed.** A hospital's `Waive` was delayed until the hospital had joined again with an empty mirror. The entry
then let both the coordinator and the operator prune what that mirror lacked.

**Cause.** `Waive` named no incarnation.

**Fix.** It names one, and counts only while that is the hospital's present incarnation.

**Test.** `tests/protocol/test_pruning.py`, `test_a_waiver_that_lands_after_the_next_join_counts_for_nothing`.

**Cost.** `Waive` has one more field. A finished hospital that is started again asks for news once before it waives.

**Tried and failed.** A finished hospital at first named the last incarnation that it had heard of. If it had missed a
`Join`, it could never waive again, and `prune` was refused for good (`tests/simulation/test_mirror_losses.py`,
`test_a_finished_hospital_can_waive_although_it_never_heard_of_the_last_join`).
