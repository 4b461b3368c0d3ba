# Earlier results

These are of release 0.1, whose code is 6454b8b's, and of the commits before it. `git show d777db3:docs/results.md` and
`git show 81348d3:docs/results.md` have them in full. [The results](../docs/reference/measurements.md) have the later ones.

| the main job on one machine, one run each | 15af7e8 | 0806b75 | 6454b8b |
|---|---|---|---|
| the epoch | 17 min 26 s | 12 min 51 s | 11 min 53 s |
| refused | 0 | 68 | 4 |
| the longest gap at a healthy hospital | 5.8 s | 28.5 s | 12.3 s |
| mean AUROC | 0.903 | 0.903 | 0.903 |

Other work took a little of that machine, so the columns do not compare commits. The refusals and long gaps all
fell in the first 40 s. Since nodes [keep what they free](memory.md) they touch more memory at first, and this
machine's host takes idle memory back: a test needed 25 s to touch 8 GB of it.

| the main job on 59 machines, one run each | 9d939b0 | 6454b8b |
|---|---|---|
| calm | 16 min 58 s | 17 min 45 s |
| with a fault every 30 s | 17 min 28 s | 18 min 5 s |
| from submission to outcome, calm: median, 99th percentile | 0.88 s, 5.7 s | 1.1 s, 7.6 s |
| median staleness, calm | 70 | 58 |
| `verify` with faults | failed at 3 hospitals | clean |

The release is 5% slower here. The machines were others, and [the pace](one-machine.md) had changed so that all
sites finish together; we did not separate the two. The three hospitals had lost power, and with it the last lines
of their histories, though no step: see [the bugs](bugs.md).

| ours ÷ it, steady, median of three turns | 0806b75 | 6454b8b |
|---|---|---|
| our steps a second | 118 | 112 |
| `first-working` | 1.13 | 1.10 |
| `bare` | 0.72 | 0.68 |
| `unsplit` | 0.35 | 0.32 |
| `torch-rpc` | 0.64 | 0.60 |
| `flower` | 2.46 | 2.22 |
| `flare`, `flare:shareable` | 1.13, 2.85 | 1.09, 2.81 |

Every ratio fell a little, so we suspected [the simplifying](simplifying.md). Timed alternately with the commit before
that, the release was no slower. Three more turns at c08691b gave 107, 114 and 112, against 97, 96 and 94 for
`first-working`.

**Faults at peak load** cost more before: a paused closer once cost 5.2 s. A leader that was paused for 6 s cost 7.2 s,
because the member killed before it was still a learner.

**Growth, at 0bc54a0.** 400 hospitals on 64 servers made 342 to 351 steps a second, and 100 on 16 made 79 to 89. Median
staleness was 803 and 135, and mean AUROC 0.812 and 0.819. DenseNet-121 made 4.9. Each server had a machine
of its own then, on busier hosts, so the release's higher figures do not show a gain.

**A leak that the allowance would hide.** Without arithmetic (`python -m benchmarks.control`) a server grew by 7 MiB over
80,000 steps, and a ledger member by 21, both ever more slowly.

## The main job on separate machines, before flow control

These figures are of 68d97ae. Each run had 59 virtual machines: 16 trunk servers with 4 cores, 3 ledger members
with 2, and 40 hospitals with 1 to 3, each on a link of 1 Gbit/s each way and with 20 ms added to its round trip. Their
traffic went through tunnels that used their own cores, and speeds there drift by a tenth within an hour. There was one run of
each kind, at the same time on two sets of machines, [set up with kits](../docs/how-to/machines.md) from `examples/alliance.toml`.

In the second run a node lost power, was paused or lost all that it sent for 10 s, every 30 s. Of the 33 faults,
17 struck servers (5 the coordinator), 9 ledger members and 7 hospitals.

| | calm | with faults | target |
|---|---|---|---|
| from the first submission to the final snapshot | **16 min 41 s** | **17 min 1 s**, or 2% longer | 15 min: **missed**; 5% longer |
| against only moving the bytes, at 6.48 steps a second | 15% longer | | 5%: **missed** |
| saved, refused | 100,000, 0 | 100,000, 120 | |
| from grant to outcome: median, 99th percentile | 0.51 s, 0.87 s | 0.51 s, 1.4 s | 1 s when calm |
| from submission to outcome: median, 99th percentile | 1.0 s, 5.4 s | 1.0 s, 5.4 s | |
| staleness: median, most | 56, 227 | 56, 243 | |
| mean AUROC (pooled 0.906), and the worst site's | 0.906, 0.884 | 0.906, 0.887 | within 0.01 |
| the longest gap at a healthy hospital | 2.2 s | 4.5 s | 3 s; 4 s: **missed** |
| `verify`, by the operator and by each hospital | clean | clean | |

![Steps a second and memory over the epoch](../docs/images/epoch.png)

**The largest hospital sets the time.** It saved 5.6 steps a second, and [its link is why](long-links.md):
the servers were a third busy. Thirty-two sites had finished after 14 min 20 s. Moving the bytes was timed for 25 s
on the same link, just before the run.

**One gap was over 3.5 s.** A site's very last step was lost with its server, and its next try then waited a second
for its turn. The scheduler no longer makes it wait, but the run was not repeated.

**One site's trouble does not reach the others.** In a third run, a middling site's link fell to 30 Mbit/s for 30 s,
and another was paused for 30 s, three times each. Against the 30 s before and after, the other 38 changed their speed
by 0.4% at most (target 3%). Twice, the sudden fall cost the slowed site a step's lease. The largest site was not
tried: [in the simulator](scheduler.md#what-is-tested) the others then go a third faster.

**Memory** is 485 MiB for a hospital and 586 for a server. Each grew by 10 to 20 MiB after the first 100 s.
