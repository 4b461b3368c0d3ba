# A console that stayed open while `run` was resumed was blind for good

**How it showed.** The console said that no trunk server answered, while the run trained and after it had finished. The
`console.html` that `run` saved showed the same.

**Cause.** `run` picks new ports at each start, and the console read the operator's node file once. It took no last look
when the report appeared, and kept its lock, so `run` saved the stale view.

**Fix.** The console starts watching afresh when the node file or the job changes, or the report appears. After its look
at a finished `run` it gives up the lock. Whoever saves the page waits for a look of its own, or for a new one by the
other process.

**Test.** `tests/console/test_later_jobs_and_resumes.py`, `test_the_console_follows_a_run_that_is_resumed`.

**Cost.** None.
