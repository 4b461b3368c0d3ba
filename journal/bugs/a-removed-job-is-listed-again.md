# A removed job was listed again after two keys and two disks were lost

**How it showed.** In one of 820 new seeds, two servers had carried out a removal, and a late `Began` of the job arrived.
Both servers' keys were revoked, and both lost their disks. The job was then no longer listed as removed.

**Cause.** Nothing ordered a removal and a beginning, so the servers' own word had to make the removal final.

**Fix.** [The queue is in the ledger](../one-log.md). A removal that counts is final at once, and no revocation takes it back.

**Test.** `test_whichever_comes_first_of_a_removal_and_a_job_that_needs_the_removed_one_wins` in `tests/protocol/test_queue.py`.

**Cost.** None.
