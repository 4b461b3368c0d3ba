# An unreadable copy of an old snapshot kept a hospital from training

**Who found it.** It was left over from [an earlier fix](an-unreadable-file-stopped-the-mirror.md).

**What happened.** A hospital had lost an old snapshot on its state disk, the history was pruned, and the mirror's copy gave an I/O error. The hospital did not
join until a person deleted that copy, although its present weights were whole.

**The cause.** It waited for every file that it needed, because an error may pass.

**The fix.** To give up on an old snapshot for now destroys nothing. So the hospital trains on after eight tries, leaves the file, and tries again at its next start.
A later fix does the same for a checkpoint from which only a lost part could be made again. The hospital keeps that file and waives nothing, so the servers keep the
history since (`test_a_checkpoint_that_never_reads_is_kept_while_it_trains_on`). It still waits, and names the file, if that checkpoint is the last copy of its present weights.

**The test.** `test_an_old_snapshot_that_never_reads_does_not_keep_it_from_training`.
