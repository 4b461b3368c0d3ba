# A lost state disk made the backup of a pruned job useless

**Who found it.** An independent test of [the fix for such backups](a-backup-of-a-pruned-job-was-useless.md).

**What happened.** A failed job with `history_mib` was backed up and retried. A hospital lost its state disk, and went on from its mirror.
After the servers were restored, that hospital could not rebuild its weights.

**The cause.** The mirror copied what it had been told of by name, and nobody had told it of the checkpoints of `hospital/starts.py`. The same
went for the census of the studies, on which the labels' noise depends, for the first shared scores, and for the shared evaluation.

**The fix.** The mirror lists the hospital's records, and copies every table but the gradients. It finds the files among the credentials by
listing too, but against patterns, because that folder also has the secret and whatever its owner has put there. Both kinds go through one
routine, `PaperCopies`, which now also gives a lost paper back while the hospital trains. Lost papers come back before any study is read.

A new table of faults then showed two more ways in which a worse copy replaced the mirror's. Starting weights that were cut or flipped passed for
new ones, so the hospital now notes their digest before its first step. A backup with fewer scores replaced the later ones, so the two are now merged.

**Cost.** A mirror takes up to 128 MiB more for a job that prunes by itself. A mirror that hangs delays the hospital's start by 4 s.

**The test.** `test_a_start_survives_the_loss_of_the_state_disk`, and `tests/hospital/test_holdings.py`, which deletes, cuts and flips each file that it finds.
