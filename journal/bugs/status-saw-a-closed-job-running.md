# `status` said that other servers ran a job which had ended

**Found by.** An independent test of the operator's tools.

**How it showed.** Just after a job had failed, `status` said of one server that it `keeps the job closed, although other
servers run it`.

**Cause.** A server that was still reading the closed log counted as running the job.

**Fix.** Only a server that is ready counts.

**Test.** `test_a_server_that_still_reads_the_log_is_not_said_to_run_the_job` in `tests/installation/test_between_jobs.py`.

**Cost.** None.
