# `spent` forgot a job that the servers and the folder `jobs/` had both lost

**Found by.** An independent test of the operator's tools, by reading.

**How it showed.** The credentials showed that gradients had left in a job, but its ε counted for nothing.

**Cause.** That trace was an empty file, and only the lost files had the job's ε and findings.

**Fix.** The trace holds the job's plan. It counts towards the total, but is no approval, as a withdrawal may have been lost too.

**Test.** `test_a_job_stays_spent_if_the_hospitals_answers_are_lost_too` in `tests/boundary/test_gate.py`.
