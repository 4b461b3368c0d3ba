# Fewer scheduling rules

**The problem.** [The scheduler](scheduler.md) replaced sixteen rules, and then grew a repair for each seed that failed. Later
changes had made some repairs needless, and nobody knew which. A server's credits were decided in three files.

**The decision.** We switched each rule off in turn. Six changed little or nothing, and are deleted. The five that
set a server's credits are now one function, `offer` in `protocol/scheduler.py`.

## How

Commit 0e66676 has `python -m benchmarks.rules`, which changes one rule's text in a copy of the source and plays fourteen scenes
in the simulator. They have 8 or 24 uneven sites and four servers. Some are calm, some are short of credits or memory, and in the
rest a site or a server is paused, slow, hung, deaf or killed. With no rule changed, three seeds differ by up to 9% in steps a
second. Each figure below is of one seed, so smaller differences mean nothing.

A rule that no scene needed had to pass a second test. We switched it off for the tests of scheduling, capacity, hoarding and
squatting, and for 1,540 seeds that stall one node and time all others. The scenes alone would have misled us twice.

## The rules

| rule | without it | verdict |
|---|---|---|
| **How many steps run** | | |
| no more than the servers offer | Overloaded servers refuse 60 steps, and not 37. | kept |
| no more than the job's staleness allows | With scarce credits the median staleness is 21 steps, and not 15, where the job bears 16. | kept |
| less the steps that are in no version yet | The same. | kept |
| but always 8 | A job with a tight bound makes 10 steps a second, and not 35. | kept |
| no site runs more than `in_flight` | No scene changes, as it is there for [a hostile site](scheduler.md#a-site-that-hoards-credits). | kept |
| that cap leaves out servers that offer nothing | No scene changes, but seeds 4678 and 5696 hold a healthy site up for 8 s. | kept |
| none start while group commits are backed up | Nothing changes, also in 20 seeds with 59 nodes. | deleted, and [restored](bugs/group-commits-fill-with-dead-steps.md) |
| **What a server offers** | | |
| one more than fits its memory | With memory for one pass, 18 steps a second, and not 21. | kept |
| fewer while its computing threatens a lease | Under overload with `lease_s = 10`, a hospital stops. | kept |
| fewer at the coordinator | Nothing, as simulated rounds share no core with passes. On real cores the median staleness [was 66 steps, and not 55](scheduler.md#how-many-credits). | kept |
| none while its version is too stale | No scene has such a server. It is all that stops gradients from piling up while no round closes. | kept |
| none while it drains | Not tried, since a drain could not end. | kept |
| **Which site goes next** | | |
| a site waits out its spacing | The first site finishes 55% of the way through the job, and not 80%. | kept |
| but never for over 2 s | Under overload the longest gap is 50 s, and not 26 to 44 s. No scene has a site small enough to need it otherwise. | kept, for small sites' gaps |
| spacings follow the median site's progress | The first site finishes later, at 90%, but a calm job's longest gap is 1.4 s, and not 0.6 s. Without this rule, the one above and the one below, a thin link slows the others by 4%. | kept |
| a site with an overdue step sets no pace | With the largest site on a thin link, the others make 41 steps a second, and not 52. | kept |
| the most spacings waited go first | Little changes. | kept, see below |
| the site with most left never waits | Up to 4% fewer steps a second. | kept, see below |
| spacings are a tenth short | From 7% fewer to 10% more steps a second. | kept, see below |
| one voice for each site in what is usual | [A hostile site](scheduler.md#a-site-that-hoards-credits) takes nine tenths of the others' speed. Not tried again. | kept |
| a hung site's spacing counts from when it fell overdue | Nothing changes. | **deleted** |
| a site whose server failed need not wait for its turn | Nothing changes. | **deleted** |
| **Steps that take long** | | |
| an overdue step holds no credit | With the largest site on a thin link, the others make 43 steps a second, and not 52. | kept |
| nor do the later steps of its site | Within the seeds' spread, but for a longer gap under overload. | **deleted** |
| an overdue step counts twice against its server | Within the seeds' spread. | **deleted** |
| a step that began under another coordinator is not timed | Nothing changes. | **deleted** |
| **Where** | | |
| a full server redirects | Beside a slow server, 20 steps a second, and not 42. | kept |
| a slow server is full sooner | No scene changes, but servers of unequal size use 64% of their cores, where the test asks for 70%. | kept |

The three rules marked "see below" also passed the tests and 220 stalling seeds when they were switched off together. They decide
how closely the largest site fills a real link, which the simulator does not model. So they stay until that has been measured on
separate machines.

Without all six deleted rules, the longest gap at a healthy site in the stalling seeds was 4.2 s beside a struck server and
1.1 s beside a struck hospital. In the first 220 seeds the mean gaps were 1.70 s and 0.24 s, against 1.71 s and 0.24 s with them.

Two things are still decided elsewhere, since they must hold whatever a coordinator does. A hospital keeps its own steps in order
and within what its link can carry, and a server keeps [its memory budget](room.md).

## On real processes

The machine had three to seven times as much work as cores, so real jobs could not tell single rules apart. We compared only the
six deleted rules together, in steps a second. The small job has six uneven sites, three servers and 1,500 steps of
`examples/networks/small.py`, and pauses a site and then a server. The paced job has four sites of the stand-in at 500 Mbit/s.

| | with the six rules | without them |
|---|---|---|
| the small job, one run after another | 27.6, 24.6, 24.0 | 22.0, 19.9, 22.6 |
| the paced job, one run after another | 5.2, 4.3, 3.6, 2.2 | 6.3, 4.6, 5.4 |
| the small job, both at the same time, with the hospitals' new flow control | 13.1, 14.7, 17.2, 9.7, 10.5, 19.6 | 13.6, 14.6, 14.9, 9.9, 10.5, 18.1 |

The first two rows disagree, and the machine's load changed from run to run. So we ran both versions side by side, and four
of the six pairs are within 4%. The others are 13% and 8% slower without the rules, so a small cost on an overloaded machine is
not ruled out. The median staleness differed by one step at most. Beside the last three pairs ran a version that kept only the
rule for a site's later steps, which made 9.6, 10.2 and 19.9. That is the first rule to try again if a cost shows.
The main job has not been measured with and without these rules.
