# `start` needed a server for a failed job that it had already checked

**Found by.** An independent test of the queue, by reading.

**How it showed.** A hospital with a mirror looks at each failed job at every start. That process asked the job's log, and failed
if no server answered. `start` then exited with "could not repair".

**Cause.** The process asked although the state folder was exactly as it had been when the log last answered.

**Fix.** If no server answers, and the folder still has the noted digest, the process only sees to the mirror.

**Test.** `test_nor_does_it_need_a_server_for_a_failed_job_that_is_as_it_was_when_checked` in
`tests/installation/test_restored_queue.py`.

**What is left.** If the job was never checked, only the log can say whether the hospital lacks a snapshot. `start` then rightly
exits with status 1, and says that no server has answered.
