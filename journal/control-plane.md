# What the control plane costs, and how long a decision takes

**The problem.** With 16 servers, event loops and etcd took 61 ms of processor time a step on a Zen 5, and we wanted 20. Yet a
hospital on a fast link needs each decision sooner, and longer group commits would delay it. The main job also had gaps of up to 5.9 s
with no fault.

**The decision.** Writes to the ledger, reports and looks at the queue for credits each have a *ration*. A burst of eight steps uses up
none of them, so nothing waits while few steps run. Under load, each happens at a steady rate, for many steps together. No entry, fact or
rule has changed, and Spin's model already let a `Seal` be proposed out of turn.

[The pace of the writes](pacing-commits.md) has since been changed.

**The targets of 20 ms and of 1,500 steps a second are missed, and so is that of 10 ms from the vote to the news.**

Unless a table says otherwise, each figure is from one run on 32 cores of a virtual Zen 3, which lacks AVX-512. The branch
`lost/control-trials` (9820922f) has the switches and the script.

## Where the time went

These are CPU ms a step before any change, from `python -m benchmarks.control --rate 120` on six shared cores of a Zen 5, with every
callback timed. The benchmark has no payloads, so its caches are warmer than a real job's.

| | ms | what sets it |
|---|---|---|
| reading the log at 16 servers | 6.8 | 0.43 writes a step, each waking every server. Signatures take 1.7 ms at any rate. |
| etcd | 5.2 | The same writes, at about 12 ms each |
| credits and reports | 1.6 | Three reports and two looks at the queue for each step |
| the servers' threads | 5.3 | Three replicas, and the log's sync before the news |
| asyncio itself, at the servers, with the timing's own cost | 4.4 | 176 callbacks |
| the servers' other callbacks | 9.5 | None of them above 1.4 ms |
| the hospitals | 9.7 | Six syncs and 66 callbacks |

So the log, credits and reports were only a third of the whole.

## Under load

Each row is the main job cut to 6,000 steps. No step was refused.

| | steps/s | etcd, ms | servers' loops | hospitals' loops | all three | median staleness | AUROC | longest gap |
|---|---|---|---|---|---|---|---|---|
| 16 writes in a step's time | 117 | 9.1 | 35.4 | 14.1 | 58.6 | 64 | 0.812 | 2.62 s |
| **5 writes, at most 64 ms apart** | 122 | 4.9 | 31.8 | 14.2 | 50.9 | 65 | 0.802 | 2.12 s |
| 16 writes, with uvloop | 120 | 9.1 | 32.1 | 12.1 | 53.3 | 61 | 0.805 | 2.60 s |
| 16 writes, and late sites do not go first (the host was busy) | 94 | 10.2 | 40.5 | 16.6 | 67.3 | 66 | 0.800 | 5.58 s |

The first and third rows train alike, so AUROC varies by at least 0.007 between runs this short. They cannot show a loss of 0.005.

Five writes add about a quarter to a step's time in flight. That costs nothing while steps queue for the servers' credits, and it would
cost a hospital on a fast link dearly. So the coordinator writes five times only while 85% of the credits are taken, and otherwise 16 times.
The second row had five writes throughout. The rule that chooses between the two has not been timed on 32 cores.

`python -m benchmarks.control` now gives each of 40 hospitals a process. Ten in one process would have filled it at under 600 steps a second.

| | steps/s | busiest server, cores | CPU ms a step | from gradient to outcome, median |
|---|---|---|---|---|
| 40 hospitals and 16 servers, `--rate 2000` | 645 | 1.32 | 30.2 | 88 ms |
| with uvloop | 666 | 1.14 | 26.8 | 85 ms |
| with writes at least 6 ms apart, and not 16 | 637 | 1.12 | 29.3 | 84 ms |
| 400 hospitals and 64 servers, `--rate 300`, two stretches | 300 | 0.50, 0.52 | 47.2, 53.0 | 129, 149 ms |

At 645 steps a second the median server took 0.91 cores, so all 16 are nearly full, and not only the coordinator. 1,500 steps a second need
a step to cost the servers 10 ms, and it costs them 22. After the last row we halved the looks at a queue of 400 hospitals, and did not
measure that. We have no run of the earlier code on this processor, and all these runs came before replicas moved in chunks.

Three smaller changes were not measured alone. A saved step no longer goes through all accounts. A server verifies its own step's vote once, and
not twice. The coordinator looks at the queue only when a step waits.

## From the vote to the news

An entry used to wait for the write before it, and a hospital had only one step sealed in each write. Now four writes overlap, a hospital's
seals share a write, and a server prefers the member on its own machine. The last of these shows only on separate machines.

These runs had `--hospitals 1 --servers 4 --rate 19` on six cores of an overloaded Zen 5, and `strace` added 8 ms to every sync. The time runs
from the hospital's gradient to its outcome, so it includes the gradients' syncs. Its floor is 40 ms.

| | median ms, in three turns |
|---|---|
| before (313f504c) | 83, 67, 60 |
| overlapping writes | 60, 65, 64 |
| and etcd syncs its database, which nothing reads, every 2 s and not every 0.1 s | 61, 59, 61 |

The gain is within the noise. **Three syncs in a row bind:** those of the `Save`, the `Seal` and the server's log. On disks that need 12 ms for
a sync, no design that keeps all three can take 10 ms. The first two are what [a lease](sealed-leases.md) needs. The third lets `verify` and
`recover` account for all that a hospital has heard.

## The longest gap

When credits are short, every site waits the same number of spacings. A small site that is slightly ahead has a spacing of up to 2 s, so
it waited 3 s or more, and longer in the slow first seconds. All the longest gaps were at small sites, while the job as a whole never paused
for more than 0.31 s.

A site now goes first once it has waited for 1.5 s, or for 1.2 times its mean time between steps if that is longer. Without that second
bound, hundreds of small sites would all be late, and would finish early. All sites that we sampled still finished within 2 s of each other.
The smallest site has one step in 160, so its mean gap is 1.4 s at 117 steps a second.

## What we did not keep

| idea | why not |
|---|---|
| uvloop | It saved 5 of 231 ms, part of which is the benchmark's probe, which does not run under it. The audit's tap would no longer see every socket. |
| The coordinator passes the log on, in batches to servers that can wait (not built) | A thief with one server's key could then tell servers different logs. |
| Only some servers verify a signature (not built) | Their keys would then be enough to forge a step. |
| One signature for a batch (not built) | A batch holds steps of different hospitals, and each needs its decision at once. |
| libsodium, which verifies in 60 µs and not 105 | It would save 0.7 ms. Libraries may judge a crafted signature differently, and all readers of a log must agree. |
| Fewer calls of `getpid` | We expected a gain, but a call takes 0.23 µs, so 700 take 0.16 ms. |
| `Round` inside a group commit (not built) | It needs a new kind of entry, and would save one write in 24 steps. |

## What is left

Most of the cost is a step's own conversations: about 120 callbacks at the servers and 60 at its hospital. The next gains are fewer tasks
around a pass, keepalives only on links that are silent, and fewer syncs of the log, by giving many hospitals their news from one server.
We expect a few milliseconds from each, which would still not reach 20.
