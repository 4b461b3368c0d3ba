# `prune` could not free a full disk while a hospital was absent

**Who found it.** It was left over from [the fix for automatic pruning](an-absent-hospital-filled-the-disks.md).

**The cause.** `prune` needed a complete snapshot, and an absent hospital keeps every new snapshot pending. In a job without `history_mib`, a hospital also
waived its steps only at a snapshot, so the log could not tell what its mirror had.

**The fix.** `prune` accepts a snapshot that waits only for hospitals, and proposes `PruneAround` for it. The log then spares whatever any hospital has not waived.
A hospital with a mirror now waives its steps every 16 s in every job. So it also keeps the checkpoints from which it started in every job, which a restore of a pruned job needs.

**Cost.** One small entry for each such hospital every 16 s, and up to 128 MiB or four checkpoints on its disk, as in 0.3.0.

**The tests.** `test_an_operator_prunes_around_an_absent_hospital_which_keeps_its_model`, and `test_steps_are_waived_in_any_job_as_the_hospital_may_be_away_at_a_prune`.
The latter replaces a case that expected no waiver.

**What went wrong on the way.** On real processes, the first version named a version between two checkpoints. The servers then looked for spared rounds that had not closed, and took their
records for damaged (`test_no_round_is_spared_that_may_not_have_closed`). The new timing also showed that a hospital could offer a withdrawal just before its mirror restored it.
If that entry lands late, it holds pruning back until the hospital waives again. The hospital now gives its mirror a moment first.

An independent reading of this fix found that a hospital could give its mirror up while `prune` waited for it. The command now looks again before each proposal
(`test_prune_stops_for_a_hospital_that_gives_its_mirror_up_meanwhile`). That only narrowed the window, so [the log now checks consent itself](a-join-overtook-an-order-to-prune.md).
