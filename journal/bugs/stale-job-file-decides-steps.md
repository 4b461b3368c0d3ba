# A server that was once started with a stale job file decided steps by that job for good

**How it showed.** A server on an empty disk stopped with "a different job", as it should. With the right file it then
started, counted other steps as saved than the other servers did, and told hospitals that saved steps were refused.

**Cause.** The state begins from the server's own job file. The server read the log into that state, and only then
compared the run's terms. By then a checkpoint of the wrong state was on its way to the disk, and the next start used it.
A server that only kept a closed job compared nothing at all.

**Fix.** `Archive` compares the terms before it reads the entry that holds them, also for a closed job. A checkpoint names
its job. One from before the terms is not used, and one of another job than the run's counts as damaged. Each heartbeat
also carries a hash chain of the coordinator's facts, and a server whose own chain differs stops. That last check comes up
to a heartbeat late, so it limits the harm of an unknown cause and does not prevent it.

**Test.** `tests/trunk/test_own_records.py`, all but the first test.

**Cost.** One more hash for each fact. Checkpoints and heartbeats have new fields.
