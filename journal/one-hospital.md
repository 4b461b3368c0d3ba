# Three ways in which one hospital could harm the others

**The problem.** [A review of the boundary](boundary-review.md) reproduced three faults and left them. One hospital could fill the log
with junk, could stall the others at servers with memory for one pass, and could ruin a trunk's running statistics with one step. We ran
the review's attacks again before and after each change. Each figure is from one run, on a machine of 32 cores whose load was between 30
and 60.

## Junk in the log

A server passed on any entry that a hospital proposed in its own name. Now it first asks `protocol/screening.py` whether the entry could
count. The difficulty is that a server may have read less of the log than the hospital has heard.

| What a server does with an entry that cannot count yet | Why it lost or won |
|---|---|
| Drop it at once | A hospital repeats a `Join`, a `Refuse` or a `Part` until it hears the result, but it sends a `Score` or a `Waive` only once. |
| Wait for the log, and then decline | An honest retry of an entry that has already counted would wait a second, and the hospital would then avoid a healthy server. |
| Let `Propose` carry the hospital's position in the log | It is exact and writes nothing. But it changes what leaves a hospital, and gains little, as a hospital can always write small entries that do count. |
| **Write an empty entry, read it back, and judge again** | It is exact, and a server already finds the end of the log in this way. An honest retry costs one write, as it did before. |

Screening alone would not have been enough. A hospital can join again and again, or share two evaluations by turns, and all those entries
count. So an entry is now charged by its length, at one entry of the allowance for each 128 bytes.

Nothing that a retired hospital sends causes any write, because no later entry can make its entries count. The server still answers `Done`,
so the hospital learns of its retirement as it did before, from its feed and after the outcomes of its open steps.

| A hospital proposes entries of 3,293 bytes at two servers | Growth of a server's folder in 20 s, before | After |
|---|---|---|
| while it is in the run | 1,417 kB | 115 kB |
| once it is retired | 3,364 kB | 115 kB |

In the review, the folder of an idle server grew by 107 to 119 kB in the same time. Its database grows in jumps, so these figures are rough.
`tests/boundary/test_junk.py` counts the entries exactly.

**What remains.** A hospital that is still in the run can write 512 bytes a second at each server. By calculation that is 0.7 GB a day with
16 servers, before the database's own overhead, where it was 18 GB. Retiring the hospital now ends it.

## A slow hospital, at servers with memory for one pass

These rules have since been [replaced](bugs/slow-hospitals-hold-the-memory.md).

**With one server and one pass, nothing can help.** An honest pass on a thin link needs all of the memory for as long as its upload lasts.
Either that pass is allowed to finish, and every other site waits for that long, or it is never allowed to, and the thin link starves. A
server could only escape this by writing the upload to its disk, and we promise that it never does. So the warning stays.

With two servers or more, the servers themselves can be shared.

| Option | Why it lost or won |
|---|---|
| Share a server by the time for which each site has held it | It could give back throughput, but each slow pass would still stop the others for a lease. We did not build it. |
| Let the scheduler cap a site's passes | The attack uses `Recompute`, which needs no credit, so the scheduler never sees it. |
| Name a server's occupant while its slow pass lasts (commit a6fcd07) | It stopped the attack. But beside two slow sites, the others were sent to and fro, and saved nothing for 106 s. |
| **Go on naming the occupant for 3.2 s after its pass** | A site is sent away only if another server has had no other occupant for that long, or the same site has too many. Otherwise it keeps its place in the queue. |

`protocol/occupancy.py` has the rules. A site can occupy a server only if its passes leave no room for another, and no site may hold more
than half of a budget that fits two. So the rules never act in a job with enough memory, such as the main job, and the scheduler is
unchanged.

One mistake showed only in the simulator's random faults. A pass that waited for a replica at a stalled server made its honest site an
occupant, and the others were then sent to that very server. In seeds 178 and 396 this lengthened a gap from 2.2 s to 3.1 s. A pass now
stops counting once its hospital has been sent its gradient. Of the three real runs below, only the last had this change.

On real processes, three hospitals trained beside a fourth that uploaded 10 bytes a second to every server, with `lease_s = 10`:

| Servers | Code | Steps a second, without and with the attack | Longest gap between a hospital's saved steps |
|---|---|---|---|
| 2 | before | 20.7 and 0.4 | 10.3 s |
| 2 | after, three runs | 13.6 and 5.0; 17.7 and 8.4; 17.9 and 11.2 | 1.7 s; **2.2 s**; 1.6 s |
| 1 | before | 6.0 and 0.3 | 10.7 s |
| 1 | after, where the rules never act | 10.7 and 0.3 | 21.9 s, which is two leases |

In the simulator, four honest hospitals trained for 120 s, and some had uploads that took a fixed time. The setting is that of
`tests/boundary/test_trickling.py`. With no slow site and two servers, each hospital saved about 600 steps, both before and after.

| Servers | Slow sites | Steps saved by each hospital, before | After | Longest gap at the first three, before and after |
|---|---|---|---|---|
| 1 | the last, 4 s | 34, 33, 33, 33 | the same | 3.6 s and 3.6 s |
| 2 | the last, 0.7 s | 356, 199, 205, 175 | 399, 387, 402, 163 | 1.1 s and 1.7 s |
| 2 | the last, 4 s | 37, 41, 94, 36 | 437, 434, 435, 36 | 4.3 s and 0.4 s |
| 2 | the last, 8 s | 182, 319, 390, 17 | 434, 435, 434, 17 | 6.8 s and 0.7 s |
| 2 | the last two, 4 s | 77, 45, 30, 32 | 35, 67, 35, 34 | 6.8 s and 3.5 s |
| 2 | all, 4 s | 21, 19, 13, 19 | 18, 18, 18, 18 | 13.3 s and 6.7 s |
| 4 | the last, 8 s | 874, 228, 891, 13 | 1,105, 1,115, 1,095, 12 | 10.1 s and 1.2 s |

No step was refused in any of these runs. We also simulated an attacker that hangs up and comes back, in six rhythms. The longest gap was
between 1.4 s and **2.2 s, which is over the target of 2 s.** The others lost the most when it hung up after 0.7 s, just before it would have
been named. They then kept about a quarter of their speed.

**What remains.** Two slow sites can occupy all the servers between them, and the others then take turns with them as before. A site whose
passes take longer than 0.8 s uses only half of such servers, even if no other site needs the rest.

## Running statistics

The bound on a gradient's norm cannot see huge activations, because BatchNorm divides their size out of the gradient.

| What to bound by the median site | Why it lost or won |
|---|---|
| One norm of the gradient and the statistics together | It needs no new field. But the statistics do not shrink as training goes on, so they would loosen the bound on gradients. |
| The norm of the statistics | Only the first norm layer sees the activations' scale, and it may have few of all the channels. |
| **The root mean square of the activations** | Every layer's statistics follow from the activations, and the number does not depend on the trunk's weights. |

Only the last was built. `Save` carries the number, and the function that weighs a gradient's norm also weighs this one. Its factor is applied
twice. Applied once, it would only cancel the square in a variance, and each huge step would still add as much as a step at the bound.

A trunk without running statistics reports 0, so its steps' weights are multiplied by exactly 1. `replay` computes the number again.

The table gives the final AUROC at the three honest hospitals, in the review's job of 696 steps. With no attack it is 0.998 to 0.999, and the
held-out loss is about 0.05.

| The fourth hospital's last steps | Factor | AUROC before | AUROC now | Held-out loss now |
|---|---|---|---|---|
| 1 | 10,000 | 0.44 to 0.57 | 0.998 to 0.999 | 0.05 to 0.06 |
| 90 | 10,000 | | 0.997 to 1.000 | 0.06 to 0.11 |
| 90 | 20 | | 0.998 | 0.21 to 0.26 |
| 1 | 8 | | 0.998 to 0.999 | 0.15 to 0.19 |
| 30 | **8** | | **0.50 to 0.72** | 0.76 to 0.82 |
| 30 | **0.0001** | | 0.993 to 0.996 | **4.3 to 6.0** |

We trained three honest jobs of 696 steps, with sites of 5,632, 1,024, 512 and 256 studies. In two of them, the sites' scans differed in
gain. Every step had a weight of exactly 1, so the new bound changed nothing in those runs.

| The bottom | Gain of each site's scans | Root mean square of each site's last activations |
|---|---|---|
| has BatchNorm | 4, 1, 1, 0.25 | 0.78, 0.74, 0.73, 0.72 |
| has no norm layer | 1, 1, 1, 1 | 0.23, 0.22, 0.20, 0.30 |
| has no norm layer | 2, 1, 1, 0.5 | 0.50, 0.25, 0.17, 0.15 |

**What remains.** A site that stays just within the bound, and saves the run's last few dozen steps, can still ruin the statistics. Very small
activations are not bounded at all. We did not tighten the bound, because in the last of those jobs the largest honest site was already at
three times the median. The cause is that a running mean forgets all but the last steps, whoever saved them. A cure would keep statistics
for each site, or measure them again from all sites when a snapshot is taken. We have since [done both](bugs/one-running-mean-for-all-hospitals.md), and deleted the bound.
