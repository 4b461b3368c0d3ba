# Open: a removed job is listed again after two keys and two disks are lost

**How it showed.** Whoever fixed [the opposite bug](a-kept-job-stays-removed.md) found it, in one of 820 new seeds. Two
servers had carried out a removal, and a late `Began` of the job arrived. Both servers' keys were revoked, and both lost
their disks. The job was then no longer listed as removed.

**Cause.** That fix lets the word of revoked keys overrule a beginning only if a server has noted on its disk that it
went by that word.

**Fix.** None is possible without the opposite bug. With those disks gone, the queue is exactly what it would be if a
thief had signed the removal of a job that was kept. We prefer to list a job once too often, since `remove` can be given
again.

**Test.** `tests/protocol/test_theft_schedules.py` with seed 743, which is expected to fail.

**Cost.** None.
