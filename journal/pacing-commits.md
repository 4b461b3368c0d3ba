# How often the coordinator commits

**The problem.** A step waits for two writes to the ledger, its `Save` and its `Seal`. With 16 busy servers the writes were 16 to 64 ms
apart, which is most of the way from a vote to its news. We wanted that way to take 20 ms. But each write costs etcd and the 16 readers
about 12 ms of processor time, and on one machine the main job has none to spare. The [earlier rule](control-plane.md) also asked
the coordinator's scheduler whether the servers were busy, and [that scheduler is gone](one-credit.md).

**The decision.** Writes may use idle cores, and no others. Once a second the coordinator measures how busy its machine's cores are.

| busy cores | time between two writes |
|---|---|
| up to 50% | 0.25 ms for each server, which is 4 ms for 16 |
| from 80% | a tenth of the time for which the quickest hospital's steps are in flight, by the log, and at most 64 ms |
| in between | geometrically in between |

The rule corrects itself. If slow commits hold the job back, cores fall idle and the commits come sooner. A burst of 16 writes never
waits, and nor does a backlog. `Save` and `Seal` are as they were.

**A decision now takes 32 ms in place of 45 to 75, and the full machine loses nothing. The 20 ms are not shown,** because the benchmark
times more than the vote's way: see below.

## The measurements

The settings took turns every 3 s within one run, on 32 cores of a virtual AMD EPYC. The code was 822f43c7, from before homes,
lanes and groups. The switch is in 6c5e641d, on the branch `lost/commit-trials`.

The main job, cut to 11,000 steps, kept 28 cores busy. Each figure is the mean of four turns.

| time between writes | steps a second, run 1 | run 2 |
|---|---|---|
| 4 ms | 134.2 | 133.0 |
| 16 ms | 140.2 | 139.0 |
| 32 ms | 145.0 | 141.2 |
| 64 ms | 146.8 | 144.2 |
| **the rule,** which gives about 50 ms here | 147.0 | 142.5 |

So a constant 4 ms would have cost this job 8%. `python -m benchmarks.control --rate 333` has no payloads, and leaves most cores idle.
It times a step from the hospital's gradient to its outcome. That includes the syncs of that gradient, of the vote's egress line
and of the replicas, which we did not time apart.

| time between writes | median ms, three turns | 99th percentile | CPU ms a step at the ledger | at the servers |
|---|---|---|---|---|
| 40 ms, about the earlier rule with busy servers | 75, 74, 73 | 109 to 113 | 1.7 | 14.9 to 16.6 |
| 16 ms, the least that the earlier rule allowed | 43, 48, 45 | 99 to 113 | 2.4 | 15.1 to 18.7 |
| **the rule** | 32, 38, 30 | 54 to 71 | 5.5 | 19.2 to 21.0 |

## What it costs

The members renew etcd's cluster every 100,000 entries, which holds up the ledger for [2.5 to 3 s](earlier-results.md). At 250 writes a
second that happens every 7 minutes, where it was every 27 at most. It costs 0.7% of the time, and each step is about 13 ms shorter.

In a container with a quota, the busy cores are counted against the quota, although other tenants may be using them. That errs towards
fewer writes.

## What failed, and what we did not build

| option | why not |
|---|---|
| A constant 40 ms on a full machine | Other programs may have filled it. A job whose steps take 20 ms would then run at a fraction of its speed. |
| Ten writes in a step's time, whatever is in flight | A lone hospital with eight steps in flight needs 16, and waited for itself in the simulator. At most four now count. |
| Rationing a backlog too | Steps overran their leases in the simulator, while each write was full anyway. |
| Resting for as long as the last write took (not built) | It cannot tell a full machine from slow disks or distant members, where resting gains nothing. |
| Telling the two cases apart by the log alone (not built) | The largest hospital's steps should take about 250 ms on one machine and 210 ms on separate ones. |
| Only servers that wait for an entry read at once (not built) | Where cores are idle it saves nothing that matters. Where they are full, all writes together cost about 1% of the job. |

## Reading the log, and an idle node

We timed every callback, and profiled the dearest. Reading one write costs a server 0.2 ms in TLS and HTTP, and 0.5 ms in the reader with
about one `Save`. A signature takes 0.11 ms in a warm loop, and [every server must check it](control-plane.md#what-we-did-not-keep).
Nothing else in the reader is above a fifth, so we left it as it is.

**An idle node was to take under 1% of a core. Only a hospital does.** These figures are for four servers at one step a second, on
two shared cores, and include the timing's own cost.

| node | share of a core | callbacks a second | the largest items |
|---|---|---|---|
| hospital | 0.6% | 35 | keepalives |
| server | 3.3% | 188 | keepalives 0.4%, the watch 0.3%, reports and heartbeats 0.3% |
| coordinator | 5.9% | 360 | keepalives 0.8% |
| member, with its etcd | 9 to 10% | 234 | etcd takes two thirds |

A callback that finds cold caches takes 0.1 to 0.2 ms, whatever it does. So 1% allows some 60 a second. Heartbeats, the pulse and the
keepalives of the members' four tunnels need about that many, and they set how soon a failure is noticed. The next step would be
slower keepalives for tunnels that are only offered, and one tick for all of a server's loops that look at something periodically.

Two small things did go. The look for detours took 96 µs with 16 servers and 331 µs with 64, and now takes 22 and 81 µs. And
`benchmarks.control` had each server turn away four callers a second, at 3 ms each, because its members took the run for a provisioned
one. Its figures from before this change include that.
