# One full server held up every caller of a closed job

**How it showed.** A job had ended, and one of its four servers had a full disk. `status` of that job took 371 s. Each of
the other servers waited two minutes for the full server whenever it checked the job, and `jobs` listed them all
meanwhile. The full server handed out none of the replicas that it held.

**Cause.** A closed job's process took no caller until it had written its log to the disk again. `serve` told each caller
that the job was about to open, and a caller waits two minutes for that.

**Fix.** After 20 s without a write, the process takes callers. It hands out its replicas, and turns every other request
away until the write has succeeded.

**Test.** `tests/trunk/test_keeper.py`, `test_a_full_server_keeps_no_caller_of_a_closed_job_waiting`.

**Cost.** A server whose first write takes more than 20 s counts as silent until that write ends.
