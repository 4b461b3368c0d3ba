# A disk that was replaced under a running `serve` counted as repaired for a day

**How it showed.** A trunk server's state folder was emptied while `serve` ran and no job was open. `jobs` listed no
repair, and the server fetched nothing, so an operator who followed the guide would have replaced the next machine.

**Cause.** `serve` read a closed job's folder when it started, and then once a day. In between it went by its memory.

**Fix.** About once a second, `serve` looks for the note that the last check left in each closed job's folder. Without
the note, the job is listed and repaired. If the job's process had meanwhile been started only to answer callers, it is
started again in full. Damage that leaves the note in place is still found only by the daily check.

**Test.** `tests/installation/test_duties.py`,
`test_a_closed_job_is_repaired_at_once_if_its_disk_is_replaced_while_the_server_runs`.

**Cost.** About one call of `stat` in each second for each closed job.
