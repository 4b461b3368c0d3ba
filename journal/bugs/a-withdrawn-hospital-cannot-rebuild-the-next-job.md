# A hospital that declined a job midway could not rebuild the next from its secret alone

**How it showed.** A developer found it while fixing [the same bug of a retired
hospital](a-retired-hospital-could-not-rebuild-the-next-job.md). A hospital declined a running job, and then trained in
one that started from a snapshot with its part. It had no mirror, lost its disk, and restored `credentials/` from a
backup that was older than the later job. Its model of that job was lost.

**Cause.** The starting weights can be made again only by sending the earlier job's activations, and a hospital sends
nothing for a job that it has declined. No other node may hold them.

**Fix.** `approve` refuses such a job unless the hospital has a mirror, which keeps those weights. No policy approves it
either. `decline` already refuses a job from which an approved one starts.

**Test.** `test_a_site_that_declined_a_job_midway_needs_a_mirror_to_go_on_from_it` in
`tests/installation/test_retired_heirs.py`.

**Cost.** Such a hospital needs a mirror, where a backup would have done.

**Tried and failed.** The rebuild that serves a retired hospital would break the promise that declining is final.
