# `prune --yes` went further when it was given twice

**Who found it.** An independent test of pruning, from reading. A test of the command in one process reproduced it. No release had this bug.

**What happened.** The first `prune --yes` pruned to the last complete snapshot, as shown. The same command then pruned to a later, pending snapshot. An operator repeats the command after a
timeout, whose message calls that safe. No hospital lost a model, but the replay of those steps was given up unasked.

**The cause.** The default moved on to a pending snapshot if the complete one would free nothing, so it depended on what had been pruned.

**The fix.** The default is the last complete snapshot again, as in 0.3.0, and a pending one only if none is complete. The command names a later snapshot that would free more.
The simulator's operator follows that advice, so it gives the same orders as before.

**The test.** `test_only_its_number_takes_prune_past_a_complete_snapshot_to_a_pending_one`.
