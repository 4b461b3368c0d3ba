# Open: a late waiver speaks for a finished hospital's new mirror

**How it showed.** A finished hospital moved to a mirror that could not be written, and
[took its waivers back](a-finished-hospital-kept-its-old-mirrors-count.md). A delayed copy of its last `Waive` then
landed, and `prune` went ahead. If the state disk is then lost and the old mirror is gone, the hospital's model is lost.
The other way round, a delayed `Waive` of nothing holds pruning back until the hospital is started again.

**Cause.** A finished hospital does not join again, so its waivers before and after the move have the same incarnation.

**Fix.** None. The log would have to number the moves, and each `Waive` would have to name the latest. We have not tried that.

**Test.** `tests/protocol/test_pruning.py`: `test_a_waiver_that_lands_after_a_waiver_of_nothing_counts_for_nothing`, which
is expected to fail.

**Cost.** None.
