# Automatic pruning deleted what a retired hospital needed for its next job

**How it showed.** A tester of the fixes found it. The hospital had no mirror. Once it was retired, the job pruned by
itself. It trained a job that started from its part, lost its disk, and could not get that model back.

**Cause.** Pruning waits for no retired hospital.

**Fix.** `approve` asks such a hospital for a mirror if the earlier job has `disks.history_mib`. After `prune` by hand,
every hospital needs one, as before.

**Test.** `test_it_needs_a_mirror_if_the_job_that_retired_it_prunes_by_itself` in
`tests/installation/test_retired_heirs.py`.

**Cost.** Such a hospital needs a mirror, where a backup would have done.
