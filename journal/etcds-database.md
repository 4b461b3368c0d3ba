# Resting nothing on etcd's database

**The problem.** etcd's database has no checksums. Our values have their own, but the tree around them does not, and an entry's
position is only a count that each etcd keeps. Two hostile reviews of [the new ledger](finality.md) made five findings from that:

1. One flipped bit made a stopped member's copy seem trimmed, and a bootstrap dropped seven entries.
2. A byte that rotted in the leader's database spread to each member that joined, since etcd catches a member up by sending it that file.
3. Our check against the second finding read the file while etcd wrote it, and gave up healthy members.
4. A flipped bit that only shortened the database passed that check. A learner then served every later entry one position early.
5. Our check against the fourth finding covered learners, but a voter that had been paused was sent the same file.

**The options.**

| option | verdict |
|---|---|
| Check the database: against etcd's note of its last compaction, before promotion, every 10 s with etcd stopped, and with a marker entry | Built, in 0b2c9d5 and f4f1370. Each check answered one finding, and the next review found the next. |
| Also give up a voter that has been sent a database | It would serve wrong positions until its supervisor noticed. Not built. |
| **Never let etcd take a snapshot** | Built. A member catches up from Raft's log alone, and our reader reads only that log, whose checksums are chained. |

**The decision.** The last option removes the cause, and with it all four checks and our reader of bbolt files.

**What it costs.** Raft's log now grows in memory and on disk, and a joining member replays all of it. So the members renew their
cluster, by an ordinary bootstrap, when that log has 100,000 entries. A lower limit would make joining and a blackout quicker, but would
stop the main job once or twice, whose epoch writes about 80,000 entries. [The table of costs](earlier-results.md#what-the-ledger-costs) has the times.
