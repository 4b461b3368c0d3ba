# A console on a finished job kept `drain` from succeeding

**Found by.** An independent test of the queue.

**How it showed.** `jobs` listed a repair at every server, although nothing was lacking, and `drain` ran out of time.

**Cause.** A closed job counted as checked only once its process had ended, and every call put that off.

**Fix.** A process that lives on checks its files whenever `serve` doubts them, and says so by a file. `serve` also adds
up the sizes of a closed job's replicas and parts, so it notices a cut file without waiting for the daily check.

**Test.** `tests/trunk/test_keeper.py`, `test_a_job_that_a_caller_keeps_open_is_still_found_whole`, and
`tests/installation/test_closed_jobs.py`, `test_a_process_that_lives_on_is_believed_until_a_file_is_cut`.
