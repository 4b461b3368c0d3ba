# A job that was slow to start lost every turn beside a busy job

**Found by.** A review of the documented limits of release 0.3.0.

**How it showed.** By the design, a job gave up its turn if other jobs wrote 8,000 entries, and later 32,000, while its
servers built its network. Each new turn began the build again, so the job trained only after the others had ended.

**Cause.** Every entry of a turn has a place in the job's log, and nobody stored that log until the network was built. So the
ledger could not be trimmed.

**Fix.** Once other jobs have written 1,000 entries, a starting process stores the log, as it does for a closed job. It takes
no step and no order. `serve` frees the ledger of what two zones have alike, as the job has no coordinator yet.

We did not raise the limit, since a bootstrap must carry all that is not trimmed. Nor do the other jobs wait, since the build
may never end.

**Test.** `tests/installation/test_slow_starts.py`, whose drill holds a build for 9,000 entries on real processes.

**Cost.** None.
