# `prune` did not wait for a mirror that a finished hospital had added

**How it showed.** A hospital finished without a mirror, and was started again with one that could not be reached.
`prune` went ahead, although it promises to wait for every mirror.

**Cause.** Only `Join` told the log of a mirror, and a hospital that has finished does not join again.

**Fix.** A `Waive` tells of the mirror too. A finished hospital sends one before it ends, even if it could copy nothing.
Since [a later fix](a-late-waiver-speaks-for-a-new-mirror.md), it joins again instead.

**Test.** `tests/simulation/test_mirror_losses.py`,
`test_a_mirror_that_a_finished_hospital_adds_holds_pruning_back_until_it_is_written`.

**Cost.** `Waive.snapshots` may be empty, for no mirror. If no server is running, the log still cannot learn of the
mirror, and the hospital warns that its copy failed. Once it is known, the mirror must be written before `prune` works.
