# A server whose disk was emptied stored a log of empty entries, and repairs spread it

**How it showed.** Independent tests of the queue and of the servers' disks both found it. A server's `jobs/` was
emptied while a later job ran. Its new log had the right length and no step. After two machines had been replaced, every
server had that log, and `verify` passed with 0 steps saved.

**Cause.** The process started over in place, read the job's label again, and took the missing `job.json` for the first
job. Every entry of the job was then another job's, and so empty. The servers of a closed job compared only the lengths
of their logs, and no reader compared the log with the queue.

**Fix.** The label is read once, and credentials with neither `job.json` nor an authority are an error. `FetchLog` and
`Holdings` name a chain hash. A blanked log is replaced with the true one: see [the decision](../histories.md). A closed
job's process knows how many steps the queue has counted, and says if its log has fewer.

**Test.** `tests/trunk/test_server_process.py` and `tests/trunk/test_forked_logs.py`. The drill in
`tests/installation/test_harmed_servers.py` mends stored logs on real servers.

**Cost.** Each closed job is checked once after the upgrade. A comparison holds both logs in memory.
