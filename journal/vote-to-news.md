# From the vote to the news

**The problem.** On separate machines the way from a hospital's vote to its news took about 90 ms, of which the round trip is 20. That is over a fifth of the
largest hospital's step, and so of the epoch. We wanted 20 ms beyond the round trip with 16 busy servers. [Nobody had timed the hops.](whole-job-apart.md#what-binds)

**The decision.** The two commits are half of the way, and the members' work for their watches is what slows those. So `serve` reads a fast log in batches,
and the servers spread evenly over the members (c674eb76). `Save` and `Seal` are as they were. **The 20 ms are missed:** on these machines even the quickest
steps need more, as the section on the limit shows.

## Where the time goes

`benchmarks/trace/hops.py` followed 5,545 steps of the main job on 60 virtual AMD EPYC machines (Zen 5, AVX-512), at 170 steps and 189 writes a second, before the
change. The traffic went through tunnels in software, with a round trip of about 2 ms between servers and members, and 20 ms to the hospitals. The machines' clocks
differ, so a hop marked * counts only beyond its quickest crossing. That leaves out 32 ms in all.

| ms | mean | median | 99th percentile |
|---|---|---|---|
| the vote travels, and the replicas end * | 12.1 | 3.1 | 172 |
| its signature is checked | 1.0 | 0.5 | 10 |
| the report travels * | 2.6 | 1.5 | 18 |
| the next write is due | 2.7 | 0.8 | 17 |
| **`Save` is committed, and read** * | 11.2 | 8.6 | 55 |
| the server looks at its clock | 1.4 | 0.8 | 11 |
| the report travels * | 2.6 | 1.5 | 16 |
| the hospital's earlier steps, and the next write | 8.5 | 0.6 | 189 |
| **`Seal` is committed, and read** * | 11.6 | 10.5 | 34 |
| the log is synced | 7.5 | 4.7 | 47 |
| the news travels * | 3.3 | 1.4 | 30 |
| from the vote to the news | 96.6 | 80.0 | 344 |

By the coordinator's own clock, a write was read back after 14.3 ms at the median, and after 7.0 ms in the quickest hundredth. It had its server's `Seal` 3.6 ms later.

**One member was 71% busy, and another 32%,** and they sent 2.6 and 0.8 MB a second. In an earlier run a member that sent almost nothing took 32% too. So the watches cost the difference.
Two things made them dear. Each server drew its member at random. And under `start` or `serve` each server has *two* watches, as `serve` looks through every entry for
the queue's notices. `run` and `benchmarks.control` have no `serve`, so no measurement on one machine had shown that.

In an earlier run on such machines, the hosts withheld 45% of two members' processor time for a minute. Both commits together then took 72 to 100 ms, where they had taken 41.
**Give the members quiet machines:** every step of every hospital waits for them twice.

## The limit

The promises need two commits in a row, and then one sync at the server that tells the news. A commit is at least four crossings and a sync: to the leader, to the
followers, back, and out to a reader. With crossings of 1 ms and syncs of 1 ms that makes **11 ms** beyond the round trip.

We have seven crossings a commit, as an entry also goes through the coordinator, and is written and read at any member. And etcd itself needs about 5 ms on loopback.
The quickest hundredth of the steps needed 22 ms from the vote's arrival to their `Seal`, and 1.4 ms for the sync. So **23 ms is the least that this design has shown there,**
and the median was 60.

## What each change gains

`python -m tests.ledger.watches 12 190` has real members, and 12 servers' watches spread evenly. The ways took turns on three cores of a shared Zen 5, whose host
became quieter in the third turn.

| the second watch | median ms for a write | etcd's CPU ms a write |
|---|---|---|
| none | 5.0, 4.8, 4.4 | 7.2, 7.2, 6.5 |
| hears each entry at once | 10.3, 7.1, 3.6 | 8.2, 7.8, 5.3 |
| **reads in batches of 1 s** | 5.4, 4.9, 3.8 | 7.3, 6.7, 5.7 |

With batches of 0.5 s, 8 servers and 120 writes a second, a write took 4.7, 5.4 and 5.1 ms against 5.0, 6.3 and 6.1. Each batch needs a new connection, which
then took back most of the gain. The even spread is counted and not timed: the busiest member has 4 servers of 16, where chance gives it about 6.

**What it costs.** While the log grows by more than about 100 entries a second, a server may hear of another server's notice a second late. It hears its own at once.
A server keeps to the member that first answered it. So the spread is even only if the ledger was up first, and a member that returns has no watch until others fail.

## What we did not keep

| option | why not |
|---|---|
| Slices of 0.3 ms for event loops and etcd, by `sched_setattr`, so that they interrupt passes | On three full cores the way fell from 119 to 101 ms, in turns of 3 s. But the steps a second fell too, and on a Zen 3 the main job lost 1.4%. It was set from outside, and never committed. |
| The coordinator writes at etcd's leader | It saves one crossing in three commits of four. On loopback a write was read after 5.2 ms, against 5.1 to 5.8 at the followers. The client would have to track the leader. |
| The coordinator seals, by a lease that it times from its own last heartbeat (not built) | It would save 3.6 ms at the median, and 6.9 on average. But a second clock would then stand behind [the promise on leases](sealed-leases.md). |
| Each server writes its own entries (not built) | It saves both reports, but makes 340 writes a second where the members were slowed by 189. |
| A step goes on once two zones have its gradient (not built) | It would cut the first row's tail, and give up the slack for a second failure. |

**Our first guess was the servers' full links,** which the way crosses six times. Those hops add only about 10 ms at the median.

## What every server pays for every step

On one machine, all 16 servers together spend about 5.5 of a step's 150 CPU ms on the log: 2.5 on signatures, 1.6 on applying, and 1.3 on the watch. Those
figures follow from [earlier profiles](event-loops.md#where-the-time-goes), and agree with one of the whole job, in which Ed25519 had 2% and etcd 3%. We left them. There the way takes
134 ms, as [commits are rationed](pacing-commits.md), but a step gives its credit back at its vote, and the cores are what binds.

## What stands in the way

etcd's JSON gateway passes each write and each event through a second TLS connection inside the member. [An early trial of gRPC](etcd-as-a-log.md) took 12 to 16 ms for an append
where the gateway took 23 to 25. That is the next thing to build. The audit's tap and the simulator's fake member would have to learn that protocol.
