# One server with a full disk kept every server from deleting a removed job

**How it showed.** `remove` is how an operator makes room. But a server with a full disk could not store the removal, so the
removal never became final, and no server deleted anything.

**Cause.** A node went by no notice that it had not stored, and [deletion waits for every server](retry-crossed-a-removal.md).
The full server would also have had to write the removed job's node file anew before it deleted the job.

**Fix.** A node whose disk is full goes by a removal all the same, and stores it once there is room. It does not tell the
command that it has stored the removal. If it forgets the removal in a restart, it hears of it again before it begins a job.
A job's node file no longer changes when the job is removed.

**Test.** `tests/installation/test_after_a_revocation.py`:
`test_a_server_whose_disk_is_full_holds_up_no_removal_and_gets_room_by_it`, in which the writes fail with `ENOSPC`.

**Cost.** None.

**Found later.** A server that was already full when a job was offered did not know that job, and so ignored its removal. It
now goes by a removed job's offer too. The test is in `tests/installation/test_thieves_and_liars.py`:
`test_a_server_that_was_too_full_to_store_an_offer_holds_up_no_removal_of_that_job`.
