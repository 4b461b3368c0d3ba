# No server checked the code of a job that had not begun

**How it showed.** A tester of the core found it. One bit of a waiting job's code flipped at one of two servers, and the
other's disk was later replaced. `jobs` listed no repair at either time. The job then began, and held the queue without
saving a step.

**Cause.** A server checked and counted only the code of jobs that had begun.

**Fix.** It also checks the code of the other jobs, at its start and once a day. `jobs` lists a server that lacks the
code of a waiting job which some hospital has approved.

**Test.** `tests/installation/test_duties.py`: `test_a_server_checks_and_counts_the_code_of_a_job_that_waits`.

**Cost.** None.
