# A finished job whose code stalled was never repaired

**Found by.** An independent test of the queue.

**How it showed.** A new machine had nothing of such a job after 240 s.

**Cause.** A server built the network before it opened the log, with no time limit.

**Fix.** After 20 s it keeps the job without the network, which is built meanwhile. It changes over once the network is
there and somebody needs it. Our first version then ended as idle while a caller waited for the network, which the rerun
of another case showed.

**Test.** `tests/installation/test_closed_jobs.py`, `test_a_closed_job_is_kept_while_its_code_stalls`, and
`tests/trunk/test_keeper.py`, `test_a_caller_that_waits_for_the_network_keeps_the_job_open`.
