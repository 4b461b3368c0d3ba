# A full machine: its idle cores, and its memory

**The problem.** On one machine of 32 cores the main job was no quicker than with 0.4.0, where we wanted 1.5 times. A sixth of the cores idled while steps waited for credits.

**The job is now [1.03 times as quick](#compared-with-040), so the target is missed by far.** Seven small changes add up to about a tenth by their own measures, but the whole job shows much less.

## What the machine does

These figures are from a few seconds of `perf` during the whole job of 01ff5826, on 32 virtual cores of an AMD EPYC (Zen 5, AVX-512). The host withheld up to a sixth of the time.

| share of all cores | % | its largest parts |
|---|---|---|
| hospitals' threads | 20.8 | TCP 4.7, Python 3.0, convolutions 2.6, AES 2.1, copies 2.0, BLAKE3 1.6 |
| servers' threads | 18.1 | TCP 5.6, AES 2.5, copies 2.1, files 2.1, Python 1.7 |
| servers' event loops | 16.5 | Python 10.1, signatures 1.3 |
| the trunk's passes | 10.4 | convolutions 5.8, Python 2.0 |
| hospitals' event loops | 7.2 | Python 4.5 |
| etcd, its members and the launcher | 4.8 | |
| idle | 19.9 | |

**We had suspected that credits are held through syncs, and leave the cores without work. But work was not lacking.** A trace of the scheduler showed 41 threads waiting for a core while 6 cores idled, and
every idle core was allowed to one of them. Queues of five to seven threads stayed on one core for 20 ms. Half of the idle spells lasted under 0.13 ms, which is probably too short for Linux to fetch work from another core.

## How we measured

Two runs of one version differ by more than most changes gain. So one main job ran on 32 cores of a virtual Zen 3, and got a random mix of settings every 4 s. A regression then gave each setting's own effect, allowing for the time
that the host withheld. The script is `benchmarks/trials.py` in 0b04db3d (85 mixes, the first trial) and 1e457697 (100 mixes, the second). Those commits also hold the settings that lost. The standard errors of the speeds are 0.5 to 1.3 points.
We chose the winners from about 30 settings, which flatters the smaller gains. Turns of 4 s also cannot show what a setting does to the pace of the hospitals.

## What we kept

| change | speed | CPU time | why it gains |
|---|---|---|---|
| Reno is chosen before a local connection opens (b07c5583) | 141 to 145 steps a second, in six pairs of turns | -3% | A connection that has begun with BBR stays paced. So each step still set 140 pacing timers. For the comparison, `SO_MAX_PACING_RATE` put the pacing back. |
| A payload of over 4 MiB is written past the cache (6c2787eb) | +2.0% | -2.0% | A plain copy first fetches each line that it replaces. |
| A payload of about 1 MiB is sent without a thread (2beca200) | +1.9% | -1.6% | The kernel takes it at once. The trial's limit was 2 MiB. |
| Passes and pumps have `SCHED_BATCH` (65b9a457) | +0.8% | -1.4% | They displaced the event loop that woke them, which still held Python's lock. |
| Activations are hashed 1 MiB at a time, as they are made (790f96f6) | +0.8% | -0.9% | They are still in the cache. |
| A member decodes each record of etcd's log once (33fc8e4d) | not timed | at most -2% | It decoded the whole log every 30 s, and had 1.6% of the machine four minutes into the job. It still reads and hashes every byte. |
| The timetable reads a waiting step's socket only if that may be silent (e7913fe4) | not timed | about -0.3%, by a profile | |

## What lost

| setting | speed, % | CPU time, % | |
|---|---|---|---|
| three credits a server, not two | +1.4, +2.5 | +1.1, +0.1 | The median staleness is 87 already, and we could not show that more costs no accuracy. |
| four credits | +4.2, +4.1 | -1.5, -0.8 | Likewise. |
| nodes in fixed groups of four cores | +1.8, +1.3 | -2.2, -0.3 | It suits only a job whose servers divide evenly among the groups. |
| each hospital on its home server's 2, 4 or 8 cores | +0.8 to +1.2 | 0 to -1.1 | It gains no more than those groups. |
| each node on 3 cores, on 12, or on all | +0.7, -1.5, -3.6 | -1.2, -1.2, -1.6 | |
| keepalives on a common grid | +0.7 | -0.9 | It lengthens some silences, or sends keepalives in short conversations. |
| `SCHED_BATCH` for all threads | +1.1, +0.2 | -2.1, -1.6 | It gains no more than for passes and pumps alone. |
| slices of 1.5 ms for event loops and 12 ms for heavy work | -1.2 | +1.6 | |
| slices of 0.3 ms for event loops, beside the `SCHED_BATCH` that we kept | -1.4 | +1.4 | |
| passes at the usual priority, or at the lowest | -2.5, +0.2 | +0.8, 0 | |
| windows of 512 KiB; a reader that wakes for 256 KiB; both ends on one core | +0.2, -1.3, -0.4 | 0, +0.8, -0.9 | We had hoped that only the pacing had hidden their gains. |
| the bottom's gradient is computed as its payload arrives | -1.0 | +1.3 | |
| replicas are written with `O_DIRECT` | -4.4 | +1.3 | Fewer cores were busy, probably as the sums then read the disk. |

Three more ideas were only reasoned through or timed by themselves.

- **Shared sums for a small trunk** would spare up to two thirds of the replicas, which cost about an eighth of a step. But a step would wait about 100 ms for the next one at its server. The twelve largest hospitals have
  no such slack, and they make half of the steps. The rest could gain about 2%.
- **AES** is about 30 ms on a Zen 3, where OpenSSL does not use the processor's wider instructions. We write no cryptography, and this kernel has no TLS.
- **glibc's `rep movsb`** copies a record within the cache half as fast as its vector loop does on a Zen 3 (`benchmarks/copies.c` in 1e457697). That is worth about 1%, and nothing on a Zen 5.

## Placing the work ourselves

As Linux leaves cores idle, we let all nodes share a table of the cores that passes and pumps have been given. Whoever wakes such a thread first moves it to the least used core (053494fa, reverted by e1188739).
Each row had 15 turns in one job on the Zen 3 (cfd84d4d). The figures are fitted to a host that withholds nothing.

| | steps a second | CPU ms a step | busy cores |
|---|---|---|---|
| as it is | 142.3 | 194 | 27.6 |
| the thread is held on that core | 145.6 | 197 | 28.7 |
| the same, and the node's own six cores go first | 146.8 | 196 | 28.9 |
| the thread only wakes there | 140.4 | 194 | 27.2 |

An earlier job on a far busier host (cfb222f2) had given 108 steps a second without and 115 with the table, and its turns ranged from 86 to 129. Placing the threads that write replicas too, or sparing a quarter of the cores for event loops, gained nothing there.

**We had expected 10%, and got 2% to 3%.** That does not pay for a table that serves only `run`, and for threads that cannot leave a core which another program takes.

## Compared with 0.4.0

`python -m benchmarks splitledger --steps 8000 --repeats 1` ran in turn on 32 cores of a virtual Zen 3. No step was refused, and `verify` passed each time. We did not replay, or compare the AUROC.
In the first pair the cores waited 513 and 149 s for the host, so only the other two pairs count.

| | beadade7 | 017bb284 |
|---|---|---|
| steps a second over the whole job | 92.6, 121.8, 124.0 | 115.5, 125.4, 126.5 |
| steady steps a second | 108.9, 136.0, 138.9 | 128.6, 137.7, 140.9 |
| median staleness | 66, 65, 65 | 73, 75, 75 |
| longest gap at a hospital, s | 4.0, 1.6, 1.6 | 2.4, 2.4, 2.5 |
| **CPU ms a step** | **214, 200, 202** | **201, 203, 199** |
| pumps, in the last pair | 71.2 | 63.7 |
| passes | 62.0 | 60.1 |
| servers' event loops | 28.9 | 33.8 |
| hospitals' event loops | 13.0 | 12.4 |
| replicas' and rounds' threads | 10.9 | 13.9 |

The pumps and passes lost 9 ms, of which about 2 ms probably only moved to the servers' loops, with the sending of replicas. The servers' loops and threads gained 8 ms. This release gives them the timetable and the checks of rounds and passes, and we did not time those apart.
Nor did we run the commit before these changes in the same turns. An earlier one, 9a268086, had made 117 to 122 steps a second. **The staleness and the longest gap are worse than with 0.4.0,** and the simulator explains that only in part.

### Where the long gaps fall

We played `tests.simulation.links --cores 32 --share 0.08` with log-normal stages, and listed what had held back each of the longest gaps. Each row is one seed.

| stages, and cores | longest gap, s | gaps of over 1.5 s, among about 7,940 | median staleness |
|---|---|---|---|
| a median of 40 ms and a σ of 0.5, on 32 | 1.84 | 13 | 63 |
| the same on 30, with syncs of 15 ms | 1.77 | 14 | 68 |
| a mean of 45 ms and a σ of 0.8, on 30, with those syncs | 2.17 | 18 | 68 |

- **In every row the longest gap ended with the last step of one of the three smallest hospitals.** A site's spacing grows as its steps left shrink, so one that is a few steps ahead of the job waits up to `LONGEST_SPACING_S`, which is 2 s.
  A wait for a credit and a slow step come on top, which would fit the real runs' 2.4, 2.4 and 2.5 s. 0.4.0 had the same cap. But it ranked all sites in one queue, and now a site competes only at its home, so we believe that it gets further ahead.
- **The next longest are of small sites at a busy home.** Such a site goes first only once it has waited 1.5 s, and then needs one of that server's two credits. With 0.4.0, any server's would do.
- **Moves of home were not the cause.** None of the 22 longest gaps in either of the first two rows had one. The simulator has no slow first pass, so it cannot rule out the job's start.

So the gap is probably the pace that a small site is meant to keep. A lower cap would shorten it, and let small sites finish earlier, [which costs them accuracy](staleness.md#pace). We changed nothing, as we could measure neither on a full machine.

**The staleness is still untraced.** We gave 0.4.0's simulator the third row's model. Its median staleness was 50 and its gaps were longer than ours, but its job took 69 s, not 52, and hardly longer with a quarter more work for the cores. So something else bound it, and
the two cannot be compared. Two changes could add staleness: a round now waits for its checker, and a step stops counting against the credits once it lags for one usual step's time, not three.

## What stands in the way

[The floor](processor-time.md#what-binds) on the full Zen 3 is 100 CPU ms a step, or 320 steps a second. A step takes about 200 ms on 28 cores, so the steady job takes 2.3 times that limit. The target of 1.5 times 0.4.0 needs about 135 ms
on as many cores. TLS, TCP and the passes alone take about 125 ms, and they are bound by AES and by memory: 32 cores that all copy 16 MiB need 3 to 5 ms for each copy. So the target needs nearly all of the event loops, the replicas and the ledger to cost nothing.
Those have no hot spot. A step wakes threads about 320 times, and its Python is spread over hundreds of small functions.

## Earlier commits of this release

`python -m benchmarks splitledger --steps 8000` ran in turn on 32 cores of a virtual AMD EPYC. Only the last pair had a quiet host, so no gain is shown.

| Commit | Saved steps a second, over the whole job | Longest gap at a healthy hospital in the last pair |
|---|---|---|
| beadade7 | 57.0, 94.2 and 123.6 | 1.6 s |
| c37a928f, with homes, tiles and paced commits | 105.6, 105.0 and 126.1 | 2.3 s |

4989333b has the pools, groups, checked rounds, compiled norms and a leaner event loop too. On a Zen 3 it made 126.5, 126.9 and 110.1 steps a second, in turn with beadade7's 116.9, 120.0 and 124.7. Its last run had a busy host.
A step took 200 to 211 CPU ms against 200 to 206. So the job is about 4% quicker, all of that at its start, where the target is 50%. On one machine payloads travel whole, and these are the step's CPU ms:

| | TLS and sockets | arithmetic | event loops | replicas' and rounds' threads | etcd and the rest |
|---|---|---|---|---|---|
| beadade7 | 72 | 64 | 41 | 10 | 13 |
| 4989333b | 72 | 62 | 41 | 14 | 11 |

9a268086 is without [that event loop](event-loops.md). It made 121.5, 117.3 and 121.9 steps a second, in turn with 4989333b's 112.8, 115.8 and 123.6, and its longest gaps were 1.9 to 2.2 s. On a far busier host, c7742ff7 made 91, 86 and 100,
in turn with beadade7's 76, 114 and 106. **So one machine is no quicker than with 0.4.0.**

The whole main job ran once with nine faults and a snapshot, on 69781061, which has the fixes of the known faults but no homes. A server, the ledger's leader and the coordinator were killed.
A server, a hospital and a member were wiped. A hospital was paused, a server was cut off, and another was rolled back. The job saved 100,000 steps and refused 221,
with a mean held-out AUROC of 0.907. `verify` passed, and `replay` was identical at every party. It shared 12 cores with the test suite, so its 35 steps a second
and its longest gap, of 38 s, say nothing of the product's speed.
