# Earlier results

These are of release 0.1, whose code is 6454b8b's, and of the commits before it. `git show d777db3:docs/results.md` and
`git show 81348d3:docs/results.md` have them in full. [The results](../docs/results.md) have the later ones.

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
