# The servers took the job's `prune_unmirrored` for a hospital's consent

**How it showed.** A review of the fix for consent found it. The servers let a job begin that fits only if pruned, although a hospital without a mirror had not accepted
pruning. The disks then filled. They also turned down a hospital that had accepted it, if the job lacked the key.

**Cause.** A `Join` says only whether the hospital has a mirror, and may not gain a field.

**Fix.** The message that carries the `Join` says whether the hospital consents. The estimate of `run` is unchanged, because there the job file is each hospital's own.

**Test.** `test_only_the_hospitals_own_consent_makes_a_job_fit` in `tests/simulation/test_room_for_history.py`.
