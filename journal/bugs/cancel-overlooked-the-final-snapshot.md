# `cancel` closed a job without the final snapshot that its log had

**How it showed.** A tester of the operator's tools suspected it. A hospital took over a minute to score a cancelled job.
The job ended as one without a final snapshot, so no job could start from it until it had been tried again.

**Cause.** `serve` gave a cancelled job a minute in all, but waited longer than that for its scores. And a server whose
own process did not answer ended the job after 30 s, though the others had the snapshot.

**Fix.** A minute after a cancellation, `serve` stops waiting for scores, and closes the log as usual. A server that
knows of no final snapshot asks the others before it ends the job.

**Test.** `test_a_cancelled_job_keeps_its_final_snapshot_however_slowly_it_is_scored` in `tests/installation/test_steward.py`.

**Cost.** The best epoch of such a job is the best of those that all hospitals had scored by then. If a log with a final
snapshot cannot be closed, as while the ledger is down, the job ends after 90 s instead of 60 s.
