# A restore of all servers forgot a `stop`

**Found by.** An independent test of the operator's tools, by reading.

**How it showed.** A job was backed up, trained on, and was stopped. After a restore it trained to its planned end, and no command
named the lost order. Only the runbook asked the operator to remember it.

**Cause.** The operator's folder noted only the final orders that go into the queue, and `stop` goes into the job's log.

**Fix.** `stop` also puts a notice `StopAt` into the queue, with the number of saved steps, and the operator's folder notes it like a
cancellation. `jobs` names a lost one, and `resume` or any change to the queue repeats it. The servers then stop the job when it has
saved that many steps again. On real processes, a job that had ended with 181 steps went back to 46, and ended with 183.

**Rejected.** To repeat the `Stop` itself would end the job for good at the backup's step, and call that finished. It would also need
an open job, and a restored job has usually failed. To ask each job's log whether the order is lost would open closed jobs for every command.

**Test.** `test_a_restored_job_stops_where_it_was_stopped` and the two tests after it, in `tests/installation/test_restored_queue.py`.

**Cost.** There is a new kind of notice, and `stop` takes one more exchange with the queue, for 20 s at most. The servers look twice a
second, so the job may end some steps later than before. A job that trains to its end before the operator gives any of those commands
is not stopped, and `jobs` says so once. Release 0.3.0 noted no `stop`.
