# `[scans]` for a later job kept a hospital from restoring the job `first`

**How it showed.** A tester of `serve` found it. `first` had finished on built-in data, and the hospital added `[scans]` to
its node file for the next job. After it lost its state disk, its model did not come back from its mirror.

**Cause.** The copying read the job as training does, which refuses `[scans]` for a job without `data.findings`.

**Fix.** The copying reads no study, so it ignores `[scans]`.

**Test.** `tests/installation/test_unfinished_jobs.py`: `test_scans_for_a_later_job_do_not_end_the_keeping_of_the_first`.

**Cost.** None.

**Tried and failed.** Nothing.
