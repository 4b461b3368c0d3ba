# A job that two stolen server keys had called deleted stayed listed as removed

**How it showed.** The operator's removal had come too late, so the job was kept. A thief signed it as final with two
servers' keys. [The files stayed](two-stolen-keys-deleted-a-kept-job.md), but even after the revocation the servers neither
served nor repaired the job. Only a job that was tried again, and had finished, came back.

**Cause.** In the queue this looks just like a true deletion, followed by a late `Began` and a routine revocation.

**Fix.** A server that calls a removal final, or deletes the job, notes that on its own disk, in `jobs/.queue/RUN.removed`.
It then calls the removal final with every key that it gets. Revoked keys' final removals overrule a beginning only if a key
in force says the same.

**Test.** `tests/protocol/test_doubted_notices.py`:
`test_a_job_that_two_stolen_keys_have_called_deleted_is_back_once_they_are_revoked`. `tests/installation/test_thieves_and_liars.py`:
`test_a_removal_that_revoked_keys_called_final_stands_only_if_a_server_has_gone_by_it`.

**Cost.** Every server that deletes a job signs one notice of that. A removed job is listed again if a late `Began` has
arrived, and every server that went by the removal has since lost both its key and its disk. The operator must then run
`remove` again. Of seeds 80 to 899 of `tests/protocol/test_theft_schedules.py`, only seed 743 did this: the two servers that
had gone by the removal lost their disks, and no other server had deleted the job.

If the thief has made a server delete its files, because that server had heard neither of the beginning nor of the
revocations, the job does stay removed.

**Tried and failed.** Without the notes, we let revoked keys' final removals give way to any `Began` of a key in force. Seed 23
of the same test then listed a deleted job again.
