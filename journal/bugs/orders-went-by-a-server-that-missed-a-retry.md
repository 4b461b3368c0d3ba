# `snapshot` and `resume` went by a server that had missed a `retry`

**How it showed.** A tester of the core found it. That server's disk was full, so it still kept the job closed.
`snapshot` gave an old snapshot as the new one, and `resume` succeeded while the run stayed paused.

**Cause.** The commands took the quickest answer of a ready server. One that keeps a job closed is always ready, and
answers first.

**Fix.** Such an answer counts only if the newest status of all the servers is closed too.

**Test.** `tests/alliance/test_stale_servers.py`.

**Cost.** On a closed job, these commands ask every server once more.
