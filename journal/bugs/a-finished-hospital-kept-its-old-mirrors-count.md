# `prune` went by the old mirror of a finished hospital that had moved to a new one

**How it showed.** A hospital finished and waived its snapshots. It was started again with another mirror, which could
not be written. `prune` went ahead, although the state disk had the only copy.

**Cause.** Only `Join` took a hospital's waivers back, and a hospital that has finished does not join again.

**Fix.** Such a hospital already sent a `Waive` of no steps and no snapshots. The log now treats that entry as it treats
a `Join`: nothing more is pruned until the hospital has waived again. [A real `Join`](a-late-waiver-speaks-for-a-new-mirror.md)
has since taken that entry's place.

**Test.** `tests/simulation/test_mirror_losses.py`,
`test_a_finished_hospital_that_moves_to_another_mirror_holds_pruning_back_again`.

**Cost.** That entry has a new meaning. A finished hospital that starts while its usual mirror is unreachable also holds
pruning back, until it is started again with a mirror that works. If no server is running, the log cannot learn of the move.
