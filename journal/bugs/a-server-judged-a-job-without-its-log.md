# A server that lacked a job's log or code could decide wrongly about the job

**Found by.** A review of the queue's code, by reading.

**How it showed.** In tests of the steward, a server whose process had not started failed a finished job, because its
hospitals had just withdrawn. If it failed a job rightly, `jobs` counted retired hospitals. And a server that was still
fetching a job's code opened a later job first.

**Cause.** Each server decided from what it had itself, and the first notice counts for all.

**Fix.** A server without a ready process first asks the others. It leaves the hospitals' faults to one that runs the job,
and takes the job's sites from the furthest log. A job keeps its place in the line while the server is fetching code, and is
passed only once every other server has been asked in vain.

**Test.** The last three tests of `tests/installation/test_steward.py`.

**Cost.** None. If no server can read the log, `jobs` still counts the hospitals that the queue knows of.

A review of this fix found that a server with the finished log did not count while it lacked the ledger. It now does. A finished
job still fails if most of its servers keep stopping before it is closed, since it could otherwise hold up the queue for ever.
`retry` then closes it as finished.
