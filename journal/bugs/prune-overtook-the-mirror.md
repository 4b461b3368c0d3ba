# `prune` deleted history that a working mirror still needed

**How it showed.** An operator took a snapshot and pruned to it. A hospital lost its state disk before the next copy to
its mirror, and could never train again.

**Cause.** A part is filed once it is on the state disk, and an operator's `Prune` looked only at the filed parts. The
log did not know who has a mirror.

**Fix.** Each `Join` says whether the hospital has a mirror. `Waive` says how many snapshots that mirror has, and is
sent in every job, and once more before the hospital ends. An operator's `Prune` counts only if every such hospital has
waived its snapshot since it last joined. The command waits 20 s for that, and then names the hospitals.

**Test.** `tests/simulation/test_mirror_losses.py`: `test_an_operator_cannot_prune_what_a_mirror_still_needs`.
`tests/protocol/test_pruning.py`: `test_an_operator_prunes_only_to_a_snapshot_that_every_mirror_has`.

**Cost.** `Join`, `Waive`, `Status` and the servers' checkpoints each have one more field. A hospital with a mirror adds
one entry to the log for each snapshot and each start. `prune` waits for the next copy and the next waiver, which each
come about every 4 s, and is refused while a mirror is behind.
