# A hospital that was mended during a pause could make its job fail

**Found by.** An independent test of suspected bugs.

**How it showed.** The queue still said that the job kept stopping at a hospital that had been mended. The other hospital
withdrew, and the job failed.

**Cause.** Only a saved step took the report back, and a paused job saves none. The same held for a trunk server's report.

**Fix.** A hospital's process tells its `serve` once it has joined a paused job. A server's `serve` sees that its process is
ready in one. Either counts like a saved step.

We first let no paused job fail for its hospitals' reports, and undid that. After a restore from a paused backup, the job
must fail, or it holds up the queue. A hospital with a log that differs never joins, so the present fix leaves that as it is.

**Test.** `tests/installation/test_mended_nodes.py`.

**Cost.** None. A mended node still counts as failing for the first 30 s of its process.
