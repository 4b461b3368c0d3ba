# The job was called whole on the word of files that had been cut

**How it showed.** An independent test of the servers' disks found it. The replicas and parts of one running server were
cut to nothing. `status` said whole, the other machine was replaced, and a snapshot was lost.

**Cause.** [The earlier fix](whole-counted-deleted-files.md) compared only the names of replicas. The parts and the log
were counted from memory.

**Fix.** A server notes each file's inode, size and times when it writes or reads it (`storage/stamps.py`). A count
reads again each replica and part whose stamp differs. A server whose records another program has changed starts again,
and so reads them all. A bit that decays on the medium changes no stamp, and is still found only by the hourly scrub: a
count cannot read many gigabytes while its caller waits.

**Test.** `tests/contracts/test_harmed_files.py`, and the drill in `tests/installation/test_harmed_servers.py`.

**Cost.** One `stat` for each replica in each count, and four for each write of the log.
