# Open: a hospital that declined a job midway cannot rebuild the next from its secret alone

**How it showed.** A developer found it while fixing
[the same bug of a retired hospital](a-retired-hospital-could-not-rebuild-the-next-job.md). A hospital declines a running
job, and then trains in one that starts from a snapshot with its part. It has no mirror, loses its disk, and restores
`credentials/` from a backup that is older than the later job. It then says that it cannot recreate its starting weights.

**Cause.** The weights can be made again only by sending the earlier job's activations, and a hospital sends nothing for a
job that it has declined. No other node may hold them.

**Fix.** None. A mirror has the starting weights, and so has a backup of `credentials/` from after the later job began.

**Test.** `tests/installation/test_retired_heirs.py`:
`test_a_site_that_declined_a_job_midway_gets_back_what_it_goes_on_from`, which is expected to fail.

**Cost.** None.

**Tried and failed.** The rebuild that serves a retired hospital would break the promise that declining is final. To refuse
the later job, or to start the hospital afresh in it, would take away something that the documents allow. We built neither.
