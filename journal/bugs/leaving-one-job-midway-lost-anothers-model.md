# A hospital that had left one job midway could not restore its model of the next

**How it showed.** A tester of the fix for [declined jobs](declining-one-job-lost-anothers-model.md) found it. A hospital
declined a running job, and then trained in a job that started from an earlier snapshot of that one. After it lost its
state disk, its model of the later job did not come back, although its mirror was whole.

**Cause.** `serve` dropped a job whose end did not name the hospital, and the later job needs its starting weights.

**Fix.** A hospital keeps every job from which it starts another, by copying between its state folder and its mirror.
That sends nothing. It also does so if it was retired from the earlier job as absent.

**Test.** `tests/installation/test_unfinished_jobs.py`:
`test_a_site_keeps_a_job_that_it_left_midway_if_it_starts_another_from_there`.

**Cost.** None.

**Tried and failed.** We first kept every closed job that the hospital had approved. That would start a process of a job
just after the hospital had withdrawn from it, which the independent audit forbids.
