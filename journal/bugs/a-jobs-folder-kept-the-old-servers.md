# The operator's folder of a job kept only servers that had left

**Found by.** An independent test of faults under load.

**How it showed.** After both of a job's servers had been drained, `verify`, `replay` and `export` dialled only those.

**Cause.** Only `jobs` wrote the job's node file again.

**Fix.** Every command on the queue does so as it ends, and so do `drain` and `retire`.

**Test.** `test_a_jobs_folder_follows_the_servers_at_any_command_on_the_queue` in `tests/installation/test_between_jobs.py`.

**Cost.** An additional operator's kit learns of the change only at its own next command on the queue.
