# The console was green, and the alerts silent, while a later job was dead

**How it showed.** The first job had finished. The second job's hospital and both trunk servers were killed, and the
console on the operator's folder still showed a finished run with no notice.

**Cause.** The console watched only the job that had been provisioned.

**Fix.** On an operator's kit the console reads the queue, and moves on to each job as it begins, with its metrics.
While the job shown is finished, it names the jobs that wait, and turns red if no server answers or the latest job has
failed. The alert `QueueNeedsOperator` fires then too.

**Test.** `tests/console/test_later_jobs_and_resumes.py`, `test_the_console_is_not_green_while_a_later_job_is_dead`.

**Cost.** Servers that run `start` keep no queue. Once their job has finished, each logs the console's question about
one, at most once a minute.
