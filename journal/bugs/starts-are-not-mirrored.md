# Open: a lost state disk makes the backup of a pruned job useless

**Who found it.** An independent test of [the fix for such backups](a-backup-of-a-pruned-job-was-useless.md).

**What happened.** A failed job with `history_mib` was backed up and retried. A hospital lost its state disk, and went on from its mirror.
After the servers were restored, that hospital could not rebuild its weights.

**The cause.** The checkpoints of `hospital/starts.py` are only on the state disk.

**The fix.** None has been tried yet. The mirror should have them too.

**The test.** `test_a_start_survives_the_loss_of_the_state_disk` is expected to fail.
