# Commands on a removed job blamed the servers

**Found by.** An independent test of suspected bugs.

**How it showed.** `status`, `log`, `verify` and `evaluate` said that a server was starting or ran another job.

**Cause.** A server gave one answer for every job that it had no process for.

**Fix.** The answer says whether the job has been removed.

**Test.** `test_a_server_says_that_a_job_has_been_removed` in `tests/installation/test_between_jobs.py`.

**Cost.** None.
