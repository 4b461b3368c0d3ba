# The last finished job was neither listed nor repaired like the others

**How it showed.** After a trunk server got a new disk, `jobs` listed no repair of the newest job. An operator who
followed the guide replaced the next machine, and the job's model was gone. Where the job's network no longer built, the
job was never repaired at all.

**Cause.** A finished job kept the ledger until the next job began. It was then neither running nor closed, and the list
in `jobs`, the `Keeper` and the daily check were all made for closed jobs.

**Fix.** That state is deleted. A job is closed as soon as it ends. `jobs` also has the running job counted, and lists
it while it is not whole.

**Test.** `tests/installation/test_duties.py`, `test_the_last_job_to_finish_is_listed_and_repaired_as_a_closed_job`, and
`tests/protocol/test_queue.py`, `test_every_job_that_has_finished_is_closed_until_it_is_removed`.
The running job is in `test_an_operator_is_shown_the_repair_of_the_running_job`.

**Cost.** An operator's `jobs` takes up to 5 s longer while a job runs.
Under `serve`, a finished job can no longer be pruned, and an evaluation of it can no longer be shared by
hand. Both used to work until the next job began. The first command on the newest job takes some seconds longer.
