# A full server held up every command on a closed job that it had never stored

**Found by.** An independent test of faults under load.

**How it showed.** `verify` had not ended after 60 s, although two other servers had the job.

**Cause.** [A full server turns callers away after 20 s](a-bad-disk-held-up-closed-jobs.md), but counted them from the start
of the job's process. It could not even write the job's folder, so no process started.

**Fix.** The time counts from the first caller.

**Test.** The last test of `tests/installation/test_closed_jobs.py`.

**Cost.** None.
