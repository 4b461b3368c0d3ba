# Fifty-nine nodes on one machine

**The problem.** On 32 cores the main job kept only 27 busy, where `bare`, our pipeline without
transactions, kept 31. And the whole job was up to 8% slower than its middle, because the largest
hospitals finished alone.

**The decision.** `run` keeps each node to six of the cores (7fa4185), and the other hospitals keep pace
with the last tenth of the job instead of the last third (6dcb11b). Together that gained 7 to 11%.

To try many things quickly we ran the main job with knobs that could be turned while it ran, and timed 6
to 8 s for each setting. That harness was thrown away, so the settings that lost have no commits. The
machine's host has other tenants, and the *same* setting gave from 87 to 97 steps a second within one run,
so these stretches show only large effects. The share of the cores that is busy is much steadier.

## Why the cores idled

We suspected our own rules. None of them mattered:

| | busy |
|---|---|
| as it was | 84 to 86% |
| twice or four times the slots | 84 to 85% |
| no pace at all | 86% |
| uploads side by side; a fresh choice of server for each step | 85% |
| one computing thread a node, or four | 84 to 86% |
| other nicenesses and time slices, `SCHED_BATCH` | 83 to 86% |
| passes under `SCHED_IDLE` | 81% |

A figure that nothing moves has a cause elsewhere. `/proc/loadavg` showed **some 80 threads ready to
run while five cores slept**, and by `schedstat` a step's threads spent 470 ms in the cores' queues.
Linux stops looking for an idle core for a waking thread when about 85% are busy (`SIS_UTIL`). That fits,
though we did not switch it off to prove it. What a program can do is to say where its threads may go:

| | busy | steps/s | the nearest stretches without |
|---|---|---|---|
| nodes in fixed groups of 2, 4 or 8 cores | 83, 93, 91% | 112, 117, 117 | 108, 109, 109 |
| 10 cores for the event loops, the rest for passes and pumps | 90, 87% | 119, 112 | 109, 108 |
| event loops on 6 cores | 71% | 108 | 109 |
| **each node on 3, 4 or 8 cores, overlapping its neighbours'** | 89, 88, 88% | 115, 111, 116 | 110, 108 |

A division by kind of thread suits only one network, and fixed groups cannot help each other out. So
`run` gives each hospital and server six cores that overlap, when there are more nodes than cores
(7fa4185). A node on a machine of its own is not touched.

## The largest sites fell behind

The two largest hospitals ran at about 78% of the speed that they needed to finish with the rest.
[The pace](pace.md) let the last *third* of the job run free, which is seven sites. Each has four steps
in flight at the same latency, so all seven went equally fast, everyone else kept pace with the
smallest of them, and the largest was left to finish alone.

| those that never wait | all, steps/s | the two largest, scaled to the whole |
|---|---|---|
| the last third (8b0698f) | 109 | 86 |
| the same, with larger hospitals' threads less nice | 91 | 79 |
| the last site alone | 111 | 111 |
| **the last tenth** | 108 to 120 | 103 to 120, once it had settled |

Holding the others back cost no speed, since the machine was full anyway. But a small rear is easily
made up of slow links, which must hold up nobody. So it has two hospitals at least, and one that trails
the third's foremost by more than three leads does not count (6dcb11b).

## Result

`python -m benchmarks splitledger --steps 7000`, three runs each, in turn. The machine grew quicker
meanwhile; within each pair the whole job gained 11, 7 and 8%.

| | before (8b0698f) | with both changes (6dcb11b) |
|---|---|---|
| whole job, steps/s | 101.4 (95.0–104.8) | 108.7 (105.1–113.1) |
| steady | 106.0 (99.3–109.8) | 110.1 (107.0–117.1) |
| CPU ms a step | 253 | 262 |
| cores busy | 26.8 | 28.8 |
| median staleness | 96 | 88 |

One longer run (`splitledger bare --steps 22000 --seconds 15`, at 8a38565) made 111.5 steady and 109.0
over the whole job, against 151.9 for `bare`. That is 72%, where we had aimed at 80. What is left is
mostly processor time: 255 ms a step against 203.

## What made a step no cheaper

None of these stood out from the noise: `gc.freeze` with rarer collections; never trimming the heap
(a step takes only 20 to 150 page faults); Reno for BBR; pumps with chunks of 64 or 512 KiB, turns of
200 ms, `SO_RCVLOWAT` or a smaller backlog; and switching off the benchmark's probe. Pumping the
gradients moved 10 ms from a server's loop to its pumps and saved none. `SCHED_BATCH` for all threads
cut context switches from 600 a step to 440, and made decisions twice as slow.

A server's loop has no hot spot: two thirds of it is the interpreter, spread over everything. The
largest single cost on the whole machine is AES, 9% of all its time on these processors, which lack
the AVX-512 that OpenSSL's fast code needs. Copies within the pumps are another 5%.

**Huge pages for the whole heap,** Python's objects included, first looked like a gain: 107 against 101,
and 132 against 127, in separate runs. Timed alternately on a quiet machine it was none. With
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1 PYTHONMALLOC=malloc`, four runs of
`python -m benchmarks splitledger --steps 4000` at 9029a45 made 120.5 to 126.2 steps a second, and four
without made 119.7 to 125.8. The large tensors were in huge pages already.

## Again, with the scheduler

With [credits](scheduler.md) about 27 of the 32 cores were still all that worked, so we tried placing threads
once more. Each setting was a line or two, and ran twice, in turn with the others, for 3,600 steps on AMD
processors without AVX-512.

| | steady steps/s |
|---|---|
| as it was: each node on six cores, and a credit for each core | 117, 125 |
| passes free to use any core | 120, 120 |
| the same, and the rest of a node on three cores | 117, 119 |
| passes and pumps both free | 110, 125 |
| both ends of a connection on one core, so that its bytes stay in that core's cache | 117, 118 |
| half as many credits again | 127, 126 |

The fifth had saved a quarter of plain TCP's time between two processes, and saved nothing here. Only the last
stands out, by about 4%, and it buys that with staleness. Nothing was changed.
