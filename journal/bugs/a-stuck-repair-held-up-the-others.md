# One closed job held up the repair of all others, for ever longer

**Found by.** An independent test of the queue.

**How it showed.** A server lost a job's folder while another job's check did not end. It still lacked that job 171 s
later.

**Cause.** A job's turn doubled even while no other waited, and no job could begin before that turn ended.

**Fix.** A turn is as long as the shortest that any job is due, and doubles only when it is cut short.

**Test.** `tests/installation/test_closed_jobs.py`, `test_a_repair_that_never_ends_holds_up_no_other`.
