# `jobs` did not name a lost cancellation of a job that had failed since

**Found by.** An independent test of the operator's tools.

**How it showed.** A restore took a cancellation back, and the job then failed by itself. `jobs` said nothing, and `retry` trained
the job.

**Cause.** A cancellation counted as in force for any job that had ended.

**Fix.** Every command names the lost cancellation, and what `retry` would do, until the job is tried again or removed.

**Test.** `test_a_lost_cancellation_is_named_although_the_job_has_failed_since` in `tests/installation/test_restored_queue.py`.
