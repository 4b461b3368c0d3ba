# A hospital that had declined a job after the backup was not told to rewind

**Who found it.** An independent test of restores. We repeated it on real processes, with two hospitals that had no mirrors.

**What happened.** The hospital declined a running job, and the servers were then restored from an earlier backup. The hospital said nothing of `rewind`, and its `verify` failed.

**The cause.** The hospital had compared its history with the log once, and had noted its folder as whole. That note holds for a job's attempt and end, and the restore
changes neither while the job runs on. A hospital with a mirror asked again, but only at its next start or after a day.

**The fix.** The hospital asks again as soon as the queue has lost something. For a job that runs on, it also asks at each start and daily, as another command may have heard of the restore first.

**A second bug behind it.** `rewind` kept the parts of the snapshots, but not their settlements. A hospital that trains on settles the last snapshot again. One that has declined cannot,
and `verify` then found the settlement of its model missing, which `export` needs. `rewind` now keeps those files too.

**Cost.** One short process at each start of `serve`, for each running job that the hospital has left.

**The tests.** `test_a_hospital_that_has_declined_asks_the_log_again_after_a_restore` and `test_rewind_keeps_the_settlements_up_to_its_snapshot`.
