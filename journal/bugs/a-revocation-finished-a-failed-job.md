# A routine revocation turned a failed job into a finished one

**How it showed.** A tester of the operator's tools found it. A job had failed after 15 of 80,000 steps, as no site was
left. After `revoke --keep-newest` of the servers, `jobs` called it finished.

**Cause.** A server says a revoked key's end again from the job's log, and that code knew only of cancelling.

**Fix.** One function says how a log with a final snapshot has ended.

**Test.** `test_that_job_stays_failed_when_its_end_is_checked` in `tests/installation/test_steward.py`.

**Cost.** None.
