# Large trunks on a busy disk

**The problem.** With cheap passes, ViT-B/16 made 0.3 to 0.6 steps a second, and most of its steps were refused. Its gradient, W, has 340 MB.

**The decision.** A server stores one group at a time, and begins only as many steps as its next sums can take (`trunk/passes/gathering.py`). A site keeps
its home while its steps wait. A large file is synced a chunk at a time, and a large trunk's steps outlast some seconds without the ledger.

**What is shown.** [In turn with 0.4.0](#in-turn-with-040) on 32 cores, ResNet-50 made 15.4 to 17.5 steps a second, where 0.4.0 made 1.5 to 1.9. The ViT made 3.1 to 4.4, where 0.4.0 nearly stood still.
No step was refused as `not-ready`. A step cost 13% to 17% of a lone step's bytes and writes.

## The limit

Three servers share one disk. The job keeps 41 steps open, so a group can have 13.7 on average. A round has at most 47 steps, and every sixteenth has a checkpoint of 3 W.

| For a step, in W | written | between servers |
|---|---|---|
| alone, with rounds of 24, as in 0.4.0 | 3.15 | 2.22 |
| the least: its share of a sum | 0.219 | 0.146 |
| the least: its share of a round and a checkpoint | 0.076 | 0.051 |
| the sample of sums that is checked | 0 | 0.031 |

So a step writes at least 100 MB, and the disk that we measured, which sustains about 800 MB/s, allows **8 steps a second**. ResNet-50 writes at least 28 MB, which allows 29.

## The first attempt, and what it showed

We had [guessed](shared-sums.md#why-steps-are-refused-as-not-ready) that each server's own log waited behind its gradients. Timers showed that it was etcd's syncs: a write to the ledger took
1.0 s at the median and up to 5.3 s, and servers that heard nothing for 2.5 s took themselves to be cut off. 7dcfacab let only as many chunks be at the disk as it wrote in 0.1 s.
The ViT then had 2 steps refused as `not-ready`, but 41 as `lease-expired`, beside 75 saved. One of three runs of ResNet-50 fell from about 18 steps a second to 4.3.
The entry in 86bc1caa has those figures, and the accuracy at the bound on staleness, which differed by less than seeds do.

Of that attempt, only 02be3a05 is kept (as ca017ab4): a server whose log waits for its disk begins no step, but finishes those that it has.

## Why leases expired

`python -m tests.simulation.shared_disk 1000 21 120` runs the real servers, planner and hospitals in the simulator, with one disk of 1,000 MB/s and 21 buffers at each server.
It takes 8 s of one core, and it had the same illness: 1.08 steps a second, with 35 refused. A trace of every store showed four causes. We had seen only the last.

1. **A group of one did not count as under way.** With cheap passes a server is never busy. So each voted step became a group of one at once, and queued for the disk.
2. **Homes changed every second.** A site whose steps all wait for a sum is unheard for seconds, and so counted as absent. After each move, its steps went alone.
3. **Groups took turns at half of their size.** The next group left the moment that the last was saved, just before that one's hospitals asked again.
4. **Steps behind a lone one went alone too,** at the middle of their leases. Now they do so only if there is no group to store.

## What each rule is worth

Each row leaves out one rule of 0b079f91, in that simulation, over 120 s with three seeds. The limit there is 10 steps a second.

| | steps a second | W written for a step | refused |
|---|---|---|---|
| before, with one seed | 1.08 | 2.76 | 35 |
| **all rules** | **7.15, 7.25, 7.55** | 0.40 | 0 |
| a group waits for more steps only at a busy server | 4.89, 4.89, 4.87 | 0.60 | 0 |
| homes move as before | 6.36, 5.84, 5.46 | 0.49 | 0 |
| the steps of a site that has moved go alone | 6.38, 6.92, 6.62 | 0.44 | 0 |
| the sum that is checked has a group of its own, of two steps | 6.63, 7.09, 6.87 | 0.43 | 0 |
| a group of one is not under way | 6.65, 7.58, 7.29 | 0.41 | 0 |

The last rule is worth little once the others keep groups large. These rules matter only in harder cases:

| Rule | Case | with it | without it |
|---|---|---|---|
| No more steps begin than the next sums can take. | 5 buffers | 2.8 and 2.9 steps a second, none refused | 1.0 and 1.0, with 16 and 17 refused |
| | no buffers | 0.92 and 0.92, none refused | 0.69 and 0.72, with 28 and 24 refused |
| A lease is at least 1 s for each 8 MiB of gradient, which is 42 s. | one store in 20 hangs for 15 s | 0 and 9 refused | 21 and 25 refused |
| The rest of a void group shares a sum again, however late (5becdf09). | the same | 3 refused in five seeds | 9 in two seeds |
| No step begins beyond five sixths of the bound on staleness. | a round takes 9 s | 4.7 to 4.8 steps a second, at most 151 stale | 4.8 to 5.1, and up to 216 stale |

The last one costs 5% there. We kept it because steps beyond the bound of 144 are heeded less, and void their groups.
On a disk of 300 MB/s, the job makes 1.9 steps a second with none refused, where it made 0.2 with 12 refused.

Our first rule for holding back gave no credit while a gradient queued. All waiting steps then began together, and 6 to 9 were still refused. Remembering 32 steps for the lease, and not 8, did as well as
the least lease while nothing hung. We did not try it with hangs.

## The first half on 32 cores

`python -m benchmarks.storing vit-b16 --seconds 75 --set disks.history_mib=13306` ran on 5becdf09, on 32 quiet cores of an AMD EPYC (family 25, AVX2), with the checks for room on the disk switched off.
It counts from the first saved step. **The runs of 0.4.0 and of ResNet-50 did not start.** We believe that we gave 0.4.0 a `history_mib` below its least, and the build lacked MONAI, which ResNet-50 needs.

| ViT-B/16 | run 1 | run 2 | run 3 | one run of 300 s |
|---|---|---|---|---|
| steps a second | 2.28 | 2.04 | 2.79 | 2.18 |
| refused as `lease-expired` | 0 | 0 | 0 | 0 |
| refused as `not-ready`, and otherwise | 94, 4 | 90, 0 | 148, 0 | 501, 14 |
| steps in a saved sum | 5.5 | 4.4 | 6.8 | 5.2 |
| MB on the loopback for a saved step, where a lone one takes 755 | 206 | 273 | 176 | 239 |
| MB written for a saved step, where a lone one takes 1,071 | 288 | 402 | 256 | 341 |
| the most GiB on the disk | 21.8 | 17.1 | 13.8 | 40.2 |

So this was 2.9 to 3.9 times from the limit, and moved 23% to 38% of a lone step's bytes, where the target is 25%. The disk wrote 720 to 920 MB/s throughout, and two fifths of the
processors' time was idle. In one further run a round took 10.8 s at the median, which would allow only 4.4 steps a second.

**Disk.** The long run closed 20 rounds, and ended at 31.9 GiB. The history grows by 1.13 GiB a round on the three servers together, so it had 22 GiB, and gradients took about 18 GiB more at the peak.
With the history at its bound of 39 GiB, **we project a peak of 57 GiB.** `run` asks for 67.5 GiB. No whole job has run, nor one long enough to be pruned.

On five cores of a shared Zen 5 with AVX-512, where the processors bind, the ViT made 1.6 steps a second and had none refused.

## Steps that are refused as `not-ready`

That commit had `sync_file_range` write each file behind (25159bc8), in place of 7dcfacab's count of chunks. We had reasoned that one store at a time keeps the disk's queue short. That was not enough.
The disk took 1.6 to 3.0 GB/s in a burst, and 0.8 GB/s for long. So we infer that it has a large cache of its own, which each sync must flush. We did not time the syncs in those runs.

**Now each chunk is synced,** which bounds what any cache holds, and needs no special system call. These figures are from single runs of 1.5 to 5 s on the shared Zen 5, whose disk did not show the long waits.

| Files of 340 MB, beside a sync of 4 KiB | MB/s with 1, 3 and 9 writers | the longest small sync with 9, in ms |
|---|---|---|
| one `fsync` at the end | 1,763 with 9 | 511 |
| `sync_file_range` behind each chunk | 585, 1,011, 1,392 | 53 |
| `fdatasync` after each chunk | 570, 1,018, 1,672 | 29 |

**And a slow sync no longer costs a group.** A server that is out of touch begins no step, but keeps its steps for as long as three groups may grow. That is 15 s for the ViT, 4 s for ResNet-50, and
nothing for a trunk without groups. The price is a gap that is as much longer when a server loses only the ledger. The hospitals leave at once a server that the other servers miss.
Only a silence is outlasted. At first a doubted log and a ledger that had lost entries were too, so a server could have stored a gradient from another log's version, and proposed it.

In the simulator we gave every node's small syncs a median time that changes each second, for 100 s with five seeds. This slows the servers' logs, but not the simulated ledger's commits.

| Median sync | steps a second, before | after | refused in five runs, before | after |
|---|---|---|---|---|
| 0.9 s | 1.4 to 2.7 | 2.0 to 2.7 | 182 | 1 |
| 1.3 s | 0.5 to 0.9 | 1.2 to 1.7 | 264 | 8 |

## In turn with 0.4.0

`python -m benchmarks.storing NETWORK --seconds 60 --set disks.history_mib=N` ran on beadade7 and on 30982109 in turn, three times each, on 32 cores of a virtual AMD EPYC (family 25, AVX2, no AVX-512).
It has 8 uneven hospitals and 3 servers on one disk, scans of 32 pixels and batches of 4. Each release chose its own `in_flight`. N was 5400 for ResNet-50. For the ViT it was 19500 with 0.4.0 and 13306 now, just above each one's least.

0.4.0 ran with today's `storing.py`, `networks.py`, `meter.py` and `processor.py` in its `benchmarks/`. It asks for 226 GiB for the ViT, and the disk had 79, so its `DiskNeeds.is_small` was made to return `True`,
which switches off the checks for room. 30982109 ran unchanged. No run was verified or replayed. The steps saved and refused are those of a whole run, with its start and its end.

| ResNet-50 | 0.4.0 | 30982109 |
|---|---|---|
| steps a second | 1.48, 1.88, 1.45 | **16.55, 15.37, 17.52** |
| steps saved | 91, 114, 88 | 994, 956, 1,075 |
| refused as `not-ready` | 135, 143, 120 | 0, 0, 0 |
| refused as `server-lost` | 0, 0, 2 | 0, 3, 0 |
| steps in a saved sum | 1 | 9.0, 8.5, 9.3 |
| rounds | 2, 3, 3 | 21, 21, 23 |
| the stalest step | 46, 60, 55 | 174, 206, 193 |
| MB on the loopback for a saved step | 438, 395, 415 | 28, 31, 28 |
| MB that servers wrote for a saved step | 665, 586, 627 | 39, 43, 39 |
| MB/s that the disk wrote | 892, 1,024, 853 | 661, 669, 695 |
| a sync of 4 KiB, in ms: median | 86, 376, 369 | 2, 3, 2 |
| the same: longest | 2,436, 2,383, 2,589 | 153, 145, 288 |
| the most GiB on the disk | 15.4, 20.9, 16.7 | 9.8, 9.5, 11.0 |
| % of the processors' time that was idle | 75, 81, 83 | 47, 49, 47 |
| % that the host took | 3.6, 0.0, 0.6 | 2.2, 3.6, 2.1 |

| ViT-B/16 | 0.4.0 | 30982109 |
|---|---|---|
| steps a second | 0.13, 0.12, 0.07 | **3.37, 3.12, 4.35** |
| steps saved | 9, 8, 7 | 203, 188, 262 |
| refused, all as `not-ready` | 141, 131, 131 | 0, 0, 0 |
| steps in a saved sum | 1 | 8.5, 7.5, 9.4 |
| rounds | 0 | 4, 5, 7 |
| the stalest step | 8, 7, 6 | 147, 136, 123 |
| MB on the loopback for a saved step | 6,722, 8,515, 13,332 | 106, 117, 112 |
| MB that servers wrote for a saved step | 9,591, 13,256, 19,031 | 157, 178, 164 |
| MB/s that the disk wrote | 1,079, 1,341, 1,094 | 517, 538, 723 |
| a sync of 4 KiB, in ms: median | 62, 17, 16 | 19, 10, 6 |
| the same: longest | 3,885, 3,842, 3,911 | 137, 1,362, 717 |
| the most GiB on the disk | 25.9, 21.8, 21.9 | 18.3, 18.5, 16.8 |
| % of the processors' time that was idle | 77, 79, 83 | 47, 57, 44 |
| % that the host took | 0.3, 0.0, 0.0 | 10.0, 0.3, 0.1 |

The machine ran nothing else, but its host was busy during the first pair of runs. We cannot see who shared the disk.

**Both targets are met:** four times the steps a second, and a quarter of the bytes and of the writes. Our worst run against the best of 0.4.0 has 8.2 times the speed with ResNet-50, and 24 times with the ViT.
But those ratios flatter us, as 0.4.0 stores most of its gradients only to refuse their steps. The fairer measure is a lone step that is never refused, as [counted above](#the-limit):

| | ResNet-50 | ViT-B/16 |
|---|---|---|
| our bytes on the loopback, of a lone step's 209 and 755 MB | 13% to 15% | 14% to 15% |
| our writes, of its 296 and 1,071 MB | 13% to 15% | 15% to 17% |
| lone steps a second that the disk would allow, at the most that it wrote for 0.4.0 | 3.5 | 1.25 |
| our speed, in multiples of that | 4.4 to 5.1 | 2.5 to 3.5 |
| the limit of 29 and 8 steps a second, in multiples of our speed | 1.7 to 1.9 | 1.8 to 2.6 |

The longest small sync was 2.4 to 3.9 s with 0.4.0, which is about as long as a server waits for the ledger, or longer. Now it is at most 1.4 s. So we believe that the sync of each chunk
ended the refusals. We did not run it without the servers' new patience, so we cannot say what each gains by itself here.

Two things are worse than we expected. Some of ResNet-50's steps were up to 206 stale, which is beyond the bound, so they were heeded less. We did not count them. And in two of its runs a server
suspected a sound one, and in one of those 3 steps were refused as `server-lost`. We did not keep the logs that would say why.

### The ViT for longer, and 0.4.0 with fewer steps in flight

A minute holds only a few of the ViT's rounds, and 0.4.0 might do better with less to store at once. So the same commits ran in turn again, on a quiet host with the same kind of processor.
0.4.0 ran `benchmarks.storing` for 45 s with `--set in_flight=1`. It made **0.42, 0.53 and 0.47 steps a second**, saved 20, 25 and 22 steps, and still refused 34, 34 and 38 as `not-ready`. Our worst run above has 5.9 times the speed of its best.

30982109 ran `python -m benchmarks.networks vit-b16 --side 32 --batch 4 --measure cluster --seconds 100 --set disks.history_mib=13306`, which leaves out two rounds and counts only steps that are in a round.

| ViT-B/16, over 14 rounds in 112 to 114 s | run 1 | run 2 | run 3 |
|---|---|---|---|
| steps a second | 3.97 | 4.65 | 4.47 |
| refused | 0 | 0 | 0 |
| steps in a saved sum | 10.4 | 11.9 | 11.5 |
| MB for a step: on the loopback, written | 114, 154 | 90, 119 | 106, 147 |
| a round in s: median, longest | 6.9, 18.3 | 7.0, 23.5 | 6.9, 18.7 |
| staleness: median, most | 87, 237 | 92, 147 | 90, 189 |
| the longest gap between saved steps, in s | 11.9 | 9.3 | 9.2 |
| cores: rounds, passes, servers' other work, idle | 9.7, 3.8, 3.6, 13.3 | 9.6, 4.2, 3.2, 13.4 | 9.7, 4.2, 3.4, 12.9 |
| GiB: on the disk at the end, in memory | 28.7, 61.9 | 27.6, 59.8 | 25.9, 61.4 |

**The rounds now seem to bind the ViT, and not the disk.** One ends every 8 s and takes 7 s at the median, so they follow each other with hardly a pause. They take more than twice the processor time of the passes,
and the servers' logs say mostly that they wait for the optimiser. Rounds had 32 to 35 steps on average. Even full ones of 47 would allow only 5.8 steps a second. The servers wrote 550 to 660 MB/s, where 0.4.0 had the disk write 890 to 1,020.
We have not tried quicker rounds to prove it, nor traced the longest round of each run.

### Why some steps are staler than the bound

`staleness_steps` is no limit on what is saved. The manual says only that a staler step counts for less, and the log does that. The benchmark counts what the log does. A server holds back the *start* of a step,
and nothing but the lease bounds how many others are saved before that step is.

`python -m tests.simulation.shared_disk 700 21 120` showed the same as the real runs: 5 of 575 steps were beyond the bound of 144, and the stalest had 255. We split each one's staleness at the moment when its gradient was ready.

| staleness | in versions that its server did not have yet | in no round yet | saved while it waited for its group |
|---|---|---|---|
| 145 | 27 | 78 | 40 |
| 192 | 0 | 38 | 154 |
| 205 | 39 | 27 | 139 |
| 216 | 0 | 38 | 178 |
| 255 | 39 | 27 | 189 |

**The four stalest were consecutive steps of one hospital that had changed its home.** Its steps ran in turn at the old and the new server. A hospital's steps are saved in order, so each waited for the one before it, and then for
its own server's next group. They took 29 to 38 s, where that hospital's other steps took 4 to 19 s, and it had a gap of 18 s. The other hospitals' longest gaps were 9 to 15 s, as a group takes about 6 s on that disk, and a step may miss one.
Simulated rounds take no computing. On the real machine a round of 18 to 23 s may have added to this, and we have no log of those runs.

We changed nothing for this. To refuse such a step would waste its pass, and to hold the others back would let one hospital stall them. A hospital could instead finish its steps at the old home before it asks at the new one. We have not tried that.

The replicas that were made again [were a bug](bugs/replicas-were-made-again-on-their-way.md), and the figures above are from before its fix.

## One path

A lone step from a buffer is now a group of one at its server too: the same loop chooses it, and the next group waits for it. It keeps its own two entries. To drop those would delete no code, as stored jobs
need `Save` and `Seal`, and would cost the stand-in [two commits in turn for each step in flight](shared-sums.md#one-path-and-the-stand-in).

## What is left

- Shorten the ViT's rounds, and find what makes one of them last 18 to 23 s.
- Count both networks' steps beyond the bound on staleness, and find why a server suspects a sound one.
- At 100 MB/s for all three servers, a sum takes 30 to 40 s. The coordinator then takes sound servers for stragglers, and 57 steps were refused as `server-lost` beside 128 saved.
- Larger groups need more steps in flight, and so more staleness. Sums of 16 bits would halve the bytes, and their accuracy is not measured.
- Deleting a gradient takes about 0.15 s on a file system with `discard`, and the first copy into a buffer takes up to 2 s of page faults.
