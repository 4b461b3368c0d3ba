# An unreadable copy of an old snapshot kept a hospital from training

**Who found it.** It was left over from [an earlier fix](an-unreadable-file-stopped-the-mirror.md).

**What happened.** A hospital had lost an old snapshot on its state disk, the history was pruned, and the mirror's copy gave an I/O error. The hospital did not
join until a person deleted that copy, although its present weights were whole.

**The cause.** It waited for every file that it needed, because an error may pass.

**The fix.** To give up on an old snapshot for now destroys nothing. So the hospital trains on after eight tries, leaves the file, and tries again at its next start.
It still waits for an unreadable checkpoint, as it cannot train without its weights, or would delete the only way to a lost part.

**The test.** `test_an_old_snapshot_that_never_reads_does_not_keep_it_from_training`.
