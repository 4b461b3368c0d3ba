# Pieces on a pool of lanes

**The problem.** A payload travelled in 8 equal [stripes](stripes.md). It waited for its unluckiest lane, it could not begin before all of
it had been computed, and each stripe was a conversation with a thread of its own. The hospital paced both directions, so a server's downloads
crowded each other. Passes that score or rebuild had one connection.

**The design.** A hospital and a server have one pool of up to 16 lanes in each direction. A payload is cut into pieces of half a millisecond of the
path's time. Each piece goes to the next lane whose windows take it at once, so nothing waits in the kernel and no lane falls behind.

| part | where |
|---|---|
| what a piece is | `protocol/pieces.py` |
| the two loops that move pieces, without Python's lock | `transport/pieces.h` |
| one thread for each pool, for as long as it has payloads | `transport/{pools,outgoing,incoming}.py` |
| finding a path's or a link's speed, and sharing the link by rank | `protocol/speeds.py`, `transport/link.py` |
| opening, naming and closing pools | `hospital/lanes.py`, `trunk/passes/lanes.py` |
| making, hashing and recording the activations in parts | `Unfinished` and `Outlet.send_in_pieces` in `hospital/boundary.py` |

Payloads within one machine, and those below 128 KiB, travel whole in their pass's own conversation.

## What it gains

`python -m benchmarks.links --round-trip-ms 20 --seconds 6` ran beadade7 and 4989333b in turn, on a quiet AMD EPYC without AVX-512 (Zen 3), with CUBIC.
Two scenes ran at once, on 16 cores each. The figures are the largest hospital's, in ms.

| | p50: 0.4.0 | now | target | p99: 0.4.0 | now |
|---|---|---|---|---|---|
| 4.6 Gbit/s | 248, 248, 249 | 221, 217, 213 | 170 | 285, 303, 292 | 264, 252, 247 |
| beside two neighbours | 293, 300, 303 | 262, 261, 256 | 200 | 350, 372, 474 | 468, 372, 340 |
| 10 Gbit/s | 222, 222, 229 | 202, 191, 198 | 140 | 262, 304, 276 | 257, 285, 260 |
| 4.6 Gbit/s with 2 ms of queue | 256, 263, 294 | 231, 225, 239 | no slower | 344, 308, 333 | 337, 405, 286 |

**So a step is 12% to 13% shorter, and the three targets are missed.** The neighbours made 6.5 to 6.7 steps a second, against 5.3 to 5.5. [Separate machines](whole-job-apart.md#homes-and-pools-against-release-04-in-turn) show no shorter epoch.

On the links that hospitals really have, beadade7 and c7742ff7 took turns for 10 to 42 s, four scenes at once on a Zen 3 whose host was busy. These are steps a second, of one hospital at a time.

| | 0.4.0 | now | plain TCP on 16 connections, measured earlier |
|---|---|---|---|
| 1 Gbit/s, 20 ms, 0.1% loss | 0.75, 0.85, 0.87 | 2.42, 2.54, 2.39 | 2.2 |
| 100 Mbit/s, 40 ms, 0.1% loss | 0.30, 0.31, 0.27 | 0.68, 0.68, 0.70 | 0.70 |
| 25 Mbit/s, 80 ms, 0.1% loss | 0.10, and two runs that outlasted their 100 s | 0.14, 0.14, 0.14 | 0.18 |
| 1 Gbit/s, 80 ms | 3.1, 4.8, 5.7 | 6.0, 6.3, 5.2 | |

**So lossy links carry two to three times as much.** The first two meet the target of 90% of plain TCP. The third has 78%, over only six steps or so. The three kinds of link have not run together in one job.

**What binds.** The wire no longer does. By themselves (`python -m benchmarks.pools`, on a shared Zen 5) the pools deliver a payload in 41 ms at 4.6 Gbit/s and in 25 ms at 10 Gbit/s,
where the wire and half a round trip take 40 and 24. The floor of a step at 4.6 Gbit/s is 121 ms, and these are the rest:

| mean ms until | now | floor | what is in between |
|---|---|---|---|
| the grant is taken | 7 | 0 | the bottom's start, its first part, and the history's sync |
| the head's gradient has left | 85 | 50 | two syncs of the egress record, the last of the upload, the trunk's upper layers and the head |
| the download has come | 71 | 50 | the trunk's upper layers, before its first layer's gradient can leave |
| the vote has left | 8 | 0 | the rest of the bottom, and a sync |
| the news has come | 42 | 20 | two commits and the log's sync |
| the step is applied | 5 | 0 | |

No item takes over about 7 ms. At 10 Gbit/s on that processor, one thread needs about 20 ms to decrypt a payload and the wire 14, so TLS binds too. With four steps in flight, the hospital's small
pieces of PyTorch also wait for each other's hold on Python's lock: the head took 2.2 ms alone, and 6 to 17 ms beside other steps.

## From volleys to pieces in C

The third form sent *volleys* (e85866d0): Python chose a piece for each of a few lanes, one call in C wrote them, and the kernel spaced them. It made 12% to 22% fewer steps than the stripes. We had
guessed at TLS on one thread. A trace of each call's time on the clock, on the processor and in the run queue showed other causes:

- Each return to Python cost a busy hospital's thread 0.33 ms. Making and hashing 32 tiles took 8 to 10 ms of processor time, and 18 to 33 ms on the clock.
- A volley's last lane often lacked room in its window, and the payload then waited a whole round trip for it.

| one run each, at 4.6 Gbit/s on 8 cores of a busy Zen 5 | steps a second | p50, ms |
|---|---|---|
| stripes | 18.5 | 215 |
| volleys | 12.9 to 16.7 | 234 to 312 |
| pieces in C, and three parts in place of 32 tiles (24994a1d) | 19.7 | 198 |

The two changes were not timed apart. The second alone took the making from 20 ms on the clock to 7.

## Credits and memory on a long path

With two neighbours, the first run of the new pools made 9.1 steps a second at the largest hospital, against 14.0 with 0.4.0. Its steps waited 162 ms for their grants.
The simulator had not shown that, as its servers have ample memory.

| change, one run each on a busy machine | ms until the grant | the largest's steps a second |
|---|---|---|
| none | 172 | 8.3 |
| a step that is mostly on its way takes part of a credit | 173 | 7.5 |
| two such steps share a workspace, also towards a site's half of the memory (67ed3ca5) | 12 | 11.4 |
| and the speeds below | 10 | 14.5 |

So our first guess, the credits, was not what bound. With 512 MiB a server has room for five whole passes of the stand-in, and a site beside another for two. A far pass needs its workspace for a third
of its time. The five credits would have bound next, so we kept both changes. A site still never holds over half of the memory.

## Finding the speed

`python -m benchmarks.pools` gave these, one run each on a shared Zen 5. *Shared* is `--apart-ms 50 250 250`, which fills 85% of the link. The figures are the first hospital's median ms for a payload.

| | alone, with 2 ms of queue | shared | shared, with 2 ms of queue |
|---|---|---|---|
| as the volleys had it | 58 | 55 | 741 |
| a first pace from TCP's windows, and short rests that grow | 58 | 65 | 254 |
| one look at all paths, and the link to blame only if they add up to one | | 43 to 44 | 347 to 691 |
| a margin after each overflow, and less lead (30cd78cc) | 54 | 48 | 107, 275 |
| the lanes take turns (29995eb4) | 47 | 42, 67 | 310 |

- A path used to take a queue that others had built for its own, and then sat at 300 Mbit/s for seconds.
- **Several senders behind 2 ms of queue, with CUBIC, still lose.** They carry 21 to 27 of the 28 payloads that are due in a second. Each overflow costs CUBIC's windows seconds, and the emulated wire
  drops packets whenever it is late itself. With BBR the same scene gave 43 ms and all 28.
- Keeping to one lane until its window is full (30cd78cc) was to build larger windows. It built windows ten times too large. On separate machines the head's round trip then took 120 to 150 ms, against 60 to 80.
- With packets of 60 kB, pieces were a packet and a runt. A piece now has at least four packets.
- Alone, the pools carried 7.2 payloads a second at 1 Gbit/s and 80 ms, which is all of it. With 0.1% loss they carried 2.6 at 1 Gbit/s and 20 ms, 0.70 at 100 Mbit/s and 40 ms, and 0.18 at 25 Mbit/s and 80 ms.
  Plain TCP had carried 2.2, 0.70 and 0.18.

## The thin epoch

A narrow cut's payload is just under 1 MiB, and so travelled whole. Each pass's connection was idle for long enough to start slowly again. With a lane for each 64 KiB (4989333b), `links --mbit-s 100 --cut-kib 32` made 6.8 steps a second
against 5.7 on cores that the test suite shared, in one run each. On cores of its own, c7742ff7 made 10.2, 9.9 and 9.9. So the largest hospital's 5,625 steps would take 9.2 to 9.5 minutes,
where the target is 10. That is projected from 12 s, and leaves out settling and scoring.

## The earlier forms

All figures are from `python -m benchmarks.links` with CUBIC, packets of 1,500 bytes and 20 ms of queue, on an AMD EPYC without AVX-512.
**Each is one run.** In this section four runs shared a machine, with 8 of its 32 threads each.

### One round of Python for each piece (907fc111, 74f13277)

The first form chose a lane, booked the link and wrote one piece of 256 or 512 KiB at a time.

| steps a second | 0.4.0 | first form (907fc111) | stripes with the new credits | second form, with them (74f13277) |
|---|---|---|---|---|
| 4.6 Gbit/s, 20 ms | 13.0 | 7.0 | 14.1 | 9.9 |
| the same with 2 ms of queue | 9.1 | 6.8 | 11.4 | 8.9 |
| the same beside two neighbours, with 20 ms of queue | 11.9 | | 11.8 | 8.5 |
| 10 Gbit/s, 20 ms | 17.0 | 8.4 | | 12.3 |
| 1 Gbit/s, 80 ms | 5.5 | 2.3 | 4.9 | 4.5 |
| 1 Gbit/s, 20 ms, 0.1% loss (plain TCP: 2.2) | | 1.4 | 0.7 | 1.2 |
| 100 Mbit/s, 40 ms, 0.1% loss (0.70) | | 0.62 | | |
| 25 Mbit/s, 80 ms, 0.1% loss (0.18) | | 0.15 | | |

- **One thread for making and sending.** The bottom and the digest took 18 ms of that thread, TLS 15 and Python 8, where the wire needs 30. The second
  form makes on a thread of its own.
- **Python's lock.** Writing a payload took 12 ms of processor time, and 27 to 41 ms on the clock. We put that down to the lock, which each piece gave
  up and had to get back. The hospital's update, which only competes for it, took 17 ms and not 6. Hence the volleys, below.
- **Lanes within one machine.** With one lane and pieces of 2 MiB, 40 hospitals and 16 servers made 126 steps a second at 216 CPU ms each, against 142 at 196
  with whole payloads. That job is short of processors, so hiding work behind the wire gains it nothing. Payloads there stay whole.

### A pace, a window, or neither

The window let a path have its speed times its shortest round trip and 2 ms on the way, by TCP's own count, and had no pace. All three are of the first form.

| steps a second at 4.6 Gbit/s and 20 ms | 20 ms of queue | 2 ms of queue |
|---|---|---|
| neither | 9.3 | 3.8 |
| a window | 8.3 | 5.8 |
| **a pace** | 7.0 | **6.8** |

A payload begins on an idle path, so a window lets a whole round trip's bytes out at once. Only a pace keeps a short queue from overflowing.

### Estimates that went wrong

These showed in a print of each round's pace beside what arrived, on a busy machine.

| the estimate | what happened |
|---|---|
| the upper quartile of the last 12 rounds with 1.5 ms of queue | A busy host delays packets by more. It sank from 1,000 to 450 Mbit/s in 5 s. |
| a rest lowers it whenever less than the pace arrives | The rate was capped at the pace, so each rest took 3% off. |
| the median of 7 looks, and the best such round | Acknowledgements that come in bunches made it 1,250 on a link of 1,000. |
| gains that double up to 2, or stay at 1.5 until a queue shows | At 80 ms the queue overflows before it shows. CUBIC's windows were then down to 76 packets. |
| no pace until five looks have been made | The slow start of 16 new lanes lost 590 packets. The first round now has two short looks. |
| the link's pace counts from the start | It began at 111 Mbit/s, and took 10 s to reach 1,200. It now counts only once the link has been full. |

## The rules

- If one lane fails, its whole pool is closed, as nobody knows which pieces were lost. That costs the steps of that hospital which are on it.
- A piece is encrypted whole, so a payload can be given up between any two pieces, and its pool goes on.
- No block of a payload may come twice, or a peer could change bytes after they were checked.
- Lanes take nothing of a server's budget. A lane holds up to 256 KiB while the kernel refuses its piece, so a pool can hold 4 MiB that no budget counts.
- The thread that receives also computes with what has come, but for only half of its time.
- A server takes its link to be as fast inward as outward, since it can only measure what it sends.
- A node without the compiled part of TLS has no pools, so that their logic is written once.
- Behind a proxy, TCP's counters are those of the way to the proxy. A hospital's uploads are then hardly paced. We did not measure that.

## What is left

[One step's timeline](one-step.md) and [a pace on a busy host](late-senders.md) have the later figures.

- The step's code is longer than it was. `crowding.py` remains, as a proxy that makes connections wait matters more with 32 lanes. `Way` in `hospital/lanes.py` remains, as a hospital that limits its own link has no pools.
- A step still makes many hand-overs: its bytes have one thread at each end, but its arithmetic and its records have others.
- Two threads for each pool would take TLS off the path at 10 Gbit/s on Zen 3.
- A server keeps up to four dead pools of a hospital. Each grant names the pools that the server has, so its own reboot no longer costs a later step.
