# A retired hospital could begin no other job

**Found by.** An independent test of the queue, by reading.

**How it showed.** A later job had retired a hospital. That hospital's next job waited until the other job had ended.

**Cause.** Only the job's log had the retirement, and the queue keeps two jobs apart if they share a hospital.

**Fix.** The servers tell the queue which hospitals a job's log has retired. The queue then counts those as free, and their `serve` stops training that job.
That covers `retire` and `retire_after_s`. The notice that has read furthest stands, so a recovery that undoes a retirement also undoes it in the queue. The queue forgets
the notice of a certificate that is revoked.

**What was tried first.** The hospital's own `serve` reported its retirement. A test of that fix found a hospital whose process for the job stops before it connects,
and so never hears that it is retired. That report is gone.

**Tests.** `test_a_hospital_that_one_job_has_retired_can_begin_another` in `tests/installation/test_steward.py`, and
`test_a_server_frees_a_retired_hospital_until_a_recovery_undoes_that` in `tests/installation/test_giving_way.py`.

**Cost.** One more kind of notice in wire 16, `Retirements`.
