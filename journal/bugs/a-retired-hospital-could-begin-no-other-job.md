# A retired hospital could begin no other job

**Found by.** An independent test of the queue, by reading.

**How it showed.** A later job had retired a hospital. That hospital's next job waited until the other job had ended.

**Cause.** Only the job's log had the retirement, and the queue keeps two jobs apart if they share a hospital.

**Fix.** The hospital's `serve` reports that it is retired, and the queue then counts it as free. That covers `retire` and
`retire_after_s`.

**Test.** `test_a_hospital_that_one_job_has_retired_can_begin_another` in `tests/installation/test_steward.py`.

**Cost.** A `SiteReport` has a fourth word in wire 16. It tells the servers nothing that their log lacks.

**Still open.** A test of this fix found a hospital whose process for the job stops before it connects, and so never hears that it is retired.
`leave-out` frees that hospital. A server could report the retirement instead, which we have not tried. The test after the one above is expected to fail.
