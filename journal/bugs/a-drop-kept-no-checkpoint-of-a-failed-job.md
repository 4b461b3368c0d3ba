# A drop kept no checkpoint of a failed job

**How it showed.** An independent test of the hospital's client deleted the files, as the job was not to go on. A lost state disk then took the job's
complete snapshot.

**Cause.** Only a process that joined kept a checkpoint, and no process of a failed job joins. For the same reason, a job that was declined or
removed, or that had retired the hospital, withheld the permission for ever.

**Fix.** `drop` has `serve` run the job's rebuild, which hears the log to its end and keeps the checkpoint. A job that is declined or removed is never
computed again, and needs none. Otherwise the command says to keep the files, without a condition.

**Test.** The plant `a_failed_job_keeps_no_checkpoint` in `tests/simulation/test_drops.py`, and
`test_an_unfinished_job_must_catch_up_unless_it_can_never_go_on` in `tests/scans/test_drop_command.py`.

**Cost.** The rebuild needs a trunk server and the job's studies as they were. If those have been corrected since, they must be put back, or the job
removed.
