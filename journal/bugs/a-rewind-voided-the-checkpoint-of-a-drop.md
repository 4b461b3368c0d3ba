# `rewind` voided the checkpoint that a drop had kept

**How it showed.** A review found it by reading, and an independent test of the hospital's client showed it. After a drop, a restore of the servers
and a `rewind`, one lost state disk destroyed the model.

**Cause.** A count of rewinds decided whether the checkpoint was true, although only the log can say. Nothing ever kept another.

**Fix.** After a `rewind`, the hospital asks the log about everything that the drop has kept, and goes on from the furthest checkpoint that the log
confirms. It keeps a new one at its next `Join`. A drop also keeps the checkpoints with the steps that ended in a pause, so a drop from after the
backup loses nothing either. `replay` no longer begins at an unconfirmed checkpoint. The new simulation found two faults in the first fix: see [the
design](../permission-to-delete.md).

**Test.** The plants `a_rewind_voids_what_a_drop_has_kept`, `a_checkpoint_of_the_lost_time_is_believed` and
`steps_after_the_snapshot_of_a_backup_are_forgotten` in `tests/simulation/test_drops.py`.

**Cost.** A hospital with its own studies keeps one more checkpoint for each snapshot that a pause follows. After a `rewind`, `replay` begins at the
new checkpoint.
