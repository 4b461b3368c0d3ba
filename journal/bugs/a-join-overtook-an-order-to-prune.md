# A hospital that gave its mirror up could be pruned without its consent

**Found by.** An independent test of pruning.

**How it showed.** `prune --yes` was paused after it had checked the hospitals. One hospital started again without its mirror, and the command went on to prune all
its history. That hospital could not rebuild a lost disk. Two fixes made the command look again, which left the time in which the entry is on its way.

**Cause.** Only the command checked consent. The log took a hospital without a mirror for one that had nothing to wait for.

**Fix.** The command proposes `PruneWithConsent`. Where that entry lands, each hospital of the snapshot that has saved steps must have the snapshot in its mirror, or have
consented since its last `Join`. A new rule for `Prune` would not have protected the jobs that an earlier release began, as those keep their rules. A plain `Prune` of a snapshot
keeps its meaning, and is proposed only in the folder of a `run` whose job file consents for all.

`PruneAround` needs no such check, as a `Join` makes the log spare all that the hospital has read. But it was missing from the orders that cannot be undone, which a server takes
only if it has fresh lists of revoked certificates. It is now among them.

**Tests.** `test_a_join_without_a_mirror_that_overtakes_the_order_stops_the_pruning`, `test_a_join_takes_back_what_an_order_to_prune_rested_on`, and
`test_servers_that_missed_a_revocation_do_nothing_for_the_thief`.

**Cost.** One more kind of entry in wire 16.
