# A late waiver spoke for a finished hospital's new mirror

**How it showed.** A finished hospital moved to a mirror that could not be written, and
[took its waivers back](a-finished-hospital-kept-its-old-mirrors-count.md). A delayed copy of its last `Waive` then
landed, and `prune` went ahead. If the state disk is then lost and the old mirror is gone, the hospital's model is lost.
The other way round, a delayed `Waive` of nothing held pruning back until the hospital was started again.

**Cause.** A finished hospital did not join again, so its waivers before and after the move had the same incarnation.

**Fix.** A finished hospital that is started with a mirror joins again, and waives only once it has seen its own `Join`
in the feed. The incarnations thus number the moves, and no late entry of an earlier process counts. The `Waive` of nothing
is deleted.

**Test.** `tests/simulation/test_mirror_losses.py`, `test_no_late_entry_speaks_for_a_finished_hospitals_new_mirror`.

**Cost.** Each such start adds a `Join` and a `Waive` to the log, and fences any other process of that hospital. If only
the `Join` lands, pruning waits until the hospital is started again. If no server is running, the log still cannot learn
of a move.
