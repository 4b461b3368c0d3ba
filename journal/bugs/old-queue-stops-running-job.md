# A server with an old copy of the queue stopped the running job, or began a cancelled one

**How it showed.** Two servers came back with old copies while the others were away, and began a job that was waiting
for its second try. Every node then stopped the job that was training. In the same way, one paused server began a job
after `cancel` had said that it had ended.

**Cause.** Of the jobs that had begun, the one with the lowest place ran, and the oldest copy gives the lowest place. A
cancellation ended a waiting job only while no `Began` was known.

**Fix.** Only the job with the highest place can run, and any other simply waits. A job that has reached the ledger
takes a place 100 ahead. `Cancelled` says whether the operator saw the job waiting, and then no `Began` of that attempt
counts. Servers may still begin different jobs in the seconds before either job has the ledger.

**Test.** `tests/protocol/test_queue.py`, `test_a_job_that_an_old_copy_begins_waits_behind_the_running_job` and
`test_a_job_that_was_cancelled_while_it_waited_never_runs_whoever_begins_it`. Also `tests/installation/test_duties.py`,
`test_only_a_job_that_has_reached_the_ledger_outranks_what_an_old_copy_begins`.
`tests/protocol/test_queue_schedules.py` plays the rules with random notices, partitions and old copies.

**Cost.** `Cancelled` has a new field, and each job has one more notice. A job that an old copy has begun in vain still
counts as begun in `spent`, which errs on the safe side.

**Tried and failed.** Asking that a server has heard from a second machine. That machine may be as far behind.
