# `prune` trusted a mirror or a consent that a finished hospital had given up

**Who found it.** An independent test of a hospital's tools.

**What happened.** A finished hospital took `mirror` or `allow_pruning_without_mirror` out of its node file, and ran `start`, which reached the servers.
`prune` still went ahead, and one lost state disk then cost the model.

**The cause.** Only a `Join` takes waivers back, and a finished hospital joined again only if it had something to waive.

**The fix.** A finished hospital always joins again. It notes on its disk whether a waiver may be in force, and if that one no longer holds, it waits until a server has heard so.

An independent test of this fix found that `serve` started no process at all for a job that it had finished. It now starts one while that job is open, after a restart and whenever
the consent changes (`test_a_site_that_is_done_tells_an_open_job_of_its_new_terms`).

**Cost.** A finished hospital that reaches no server takes 8 s longer to end.

**The test.** `test_a_finished_hospital_that_gives_its_mirror_up_takes_its_waiver_back`.
