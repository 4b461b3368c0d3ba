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

## What the ledger costs

These figures are of 327ff30.

`python -m tests.ledger.measure` prints these figures. It runs four members on etcd 3.4.23 and 16 clients on one machine, with
entries of 200 bytes. The time of a fault runs until *every* client has read a new entry, under 100 appends a second, and is the
median and the worst of 5 tries. The machine had 32 cores and other work: its load average rose from 2 to 26 during the first run,
and was 30 to 43 during the second.

| | first run | second run, on a saturated machine |
|---|---|---|
| an append at 100 a second: median, 99th percentile | 4.5 ms, 14 ms | 7.1 ms, 36 ms |
| an append at 300 a second: median, 99th percentile | 3.4 ms, 12 ms | 14 ms, 64 ms |
| all four etcds, at 100 and 300 appends a second | 0.88 and 1.6 cores | 0.80 and 1.5 cores |
| all 16 clients, at the same rates | 0.24 and 0.48 cores | 0.25 and 0.46 cores |
| the leader is killed | 1.0 s, 1.3 s | 1.0 s, 1.5 s |
| the leader is paused | 1.7 s, 2.2 s | 1.7 s, 2.1 s |
| another member is paused | 0.0 s, 1.3 s | 0.0 s, 0.0 s |
| two members restart | 2.5 s, 2.8 s | 2.5 s, 2.6 s |
| all four members restart | 1.8 s, 2.2 s | 2.5 s, 2.7 s |
| the cluster is renewed: the longest append (one try) | 2.5 s | 3.0 s |
| a restarted member votes again, at 4,000 entries (one try; the others commit meanwhile) | 1.1 s | 1.6 s |
| the same, just before a renewal, with entries of 600 bytes | 4.7 s | 4.7 s |
| the memory of one etcd, just before a renewal | 213 MiB | 223 MiB |

With 250 MB of untrimmed entries, which is about a million steps, a bootstrap took 111 s.

## Sizes in the guides at bd379ef

The processor times are release 0.1's, with the stand-in on virtual machines. A VPN took as much processor time again at a hospital,
and half as much at a server. The sizes on disk are from `du -ab` after a run of five hospitals with 40,960 studies each.

| | processor time a step | memory | growth on disk |
|---|---|---|---|
| hospital | 65 ms | 470 MiB | 100 bytes a step of metrics, and 600 of egress record |
| trunk server | 95 to 130 ms, or 3.5 s with DenseNet-121 | 380 MiB, and 1.25 times `trunk_memory_mib` | 400 bytes a step of log; 4.1 MB a round over all servers |
| ledger member | 2 ms | 170 MiB | 1 kB a step, until the cluster is renewed |

A pass was granted 54 MiB of the memory budget, or 1.4 GiB with DenseNet-121. tcmalloc saved about 15% of the processor time, and TLS
took twice the processor time without the compiled module. The console kept about 120 bytes a step. A link of 1 Gbit/s with a round trip
of 20 ms was 85% full, and thinner links about 90%.

## Limits to growth on paper

This estimate for 4,000 hospitals was made at bd379ef, and was not measured. Ten times the largest run is 640 servers and some 4,300 steps a second. In order:

1. **Staleness, and with it accuracy.** This already shows at 400. On 64 busy servers a step was applied
   1.7 s after it read the trunk. At 4,300 steps a second that is 7,000 steps, over a hundred times the main
   job's, so the job would have to be about as many times longer to learn as well. A shorter one should
   run on fewer servers, and take longer.
2. **The aggregator.** At 64 servers it closes a round about every 0.4 s, and rounds grow with the
   cluster. At 640 it would take in 25 subtotals a round, from partial aggregators that each store
   170 gradients a second: more than a core, and 200 MB/s of fsynced writes. Summing would need a
   second level.
3. **The coordinator** takes about four reports for each step, and looks at every waiting hospital a hundred
   times a second, all on one event loop, which would be saturated.
4. **Its heartbeats** tell every server the health of all, four times a second: 2,560 messages of 640 entries.
5. **Every server reads the whole log:** a quarter of a core, and 1.8 MB/s of disk that nothing prunes.

etcd is not on the list. It takes one group commit every 40 ms however many steps are in it.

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
