# An old state disk left a hospital without a start for a restore

**Found by.** An independent test of pruning and restores.

**How it showed.** A pruned job failed, and the servers were backed up. At `retry`, a hospital had an old state disk, which its mirror mended. After the servers had been
restored and the hospital had run `rewind`, its only start lay in the pruned history.

**Cause.** A hospital keeps the first checkpoint from which it starts after each incarnation. That was the old disk's. The mirror's had the same incarnation, and was passed over.

**Fix.** The hospital keeps such a checkpoint too, in the same write that takes it from the mirror, and `rewind` offers both. To replace the first would be wrong, as the mirror's
checkpoint may itself be of the time that the restore loses.

**Test.** `test_the_checkpoint_that_replaces_that_of_an_old_disk_is_kept_as_a_start` in `tests/simulation/test_starts.py`.

**Cost.** One more checkpoint on the state disk and in the mirror, each time that a mirror mends an old disk.
