# A waiver that landed late spoke for the hospital's next mirror

**How it showed.** A hospital's `Waive` was delayed until the hospital had joined again with an empty mirror. The entry
then let both the coordinator and the operator prune what that mirror lacked.

**Cause.** `Waive` named no incarnation.

**Fix.** It names one, and counts only while that is the hospital's present incarnation.

**Test.** `tests/protocol/test_pruning.py`, `test_a_waiver_that_lands_after_the_next_join_counts_for_nothing`.

**Cost.** `Waive` has one more field. A finished hospital does not join again, so it cannot waive once a second process
has joined in its place. If that process is gone too, pruning waits until the hospital starts on an empty state folder.
