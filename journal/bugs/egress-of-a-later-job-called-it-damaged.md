# `egress` called a later job's sound record damaged

**Who found it.** An independent test of the boundary, on release 0.5.0.

**How it showed.** `egress KIT/jobs/NAME` exited 1 with "the record of job … is missing" once the hospital had trained any other job.

**The cause.** It took the traces of all jobs from the credentials, and sought their records under the one job's folder.

**The fix.** In a later job's folder it expects only that job's record.

**The test.** `tests/boundary/test_gate.py`.

**The cost.** None.
