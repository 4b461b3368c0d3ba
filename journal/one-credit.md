# Homes, timetables and one credit

**The problem.** A step waited in four places before it could send: for its hospital to think that it was time to ask, for a credit from
[the coordinator's scheduler](scheduler.md), for [a room](room.md) at its server, and for its hospital's own link. None of the four knew the server's link, so
senders crowded one another there. Each credit cost two more messages through the coordinator, and a full server sent steps to other servers, where their
connections were cold. Slow sites had a second scheduler, trials, halves of the servers and a search, most of which patched one another.

**The decision.** The coordinator makes a *plan* with each heartbeat, and is on no step's path except for its commits.

| file in `protocol/` | decides | where |
|---|---|---|
| `homes.py` | which server runs each hospital's steps | at the coordinator |
| `planner.py` | what a step usually takes, the job's pace, each server's capacity and share of the staleness | at the coordinator |
| `timetable.py` | whose pass begins next, and whose is cut short | at each server |
| `budget.py` | only whether the bytes fit | at each server |

A hospital asks when a step has voted, and says how many of its steps must be decided first. The server holds the ask until its log shows that. So the grant
leaves with the news, and the hospital times nothing.

[A scheduler at every server](coordinator.md#against-a-scheduler-at-every-server) had failed before, because it "cannot share": a server could neither prefer a
site that waited elsewhere nor use a server that was free. Homes remove both needs. A site waits only at its home, and every home has about the same work left.

## Homes

A new hospital goes to the server with least work, largest first. Then the plan makes the best single move or swap, again and again, while that takes more than
`WORTH` off a server's work. These are the main job's 40 sizes on 15 servers. Each server fails in turn and returns, and the figures are means of the 15 cases.
The first packing is 2.7% above the mean at its busiest server.

| `WORTH` | after a failure: busiest server above the mean, hospitals moved | after its return |
|---|---|---|
| 1% | 2.3%, 21 | 1.8%, 22 |
| 2% | 3.4%, 19 | 3.0%, 19 |
| **4%** | **4.5%, 14** | **5.1%, 12** |
| 6% | 6.5%, 9 | 9.6%, 9 |
| 10% | 16.5%, 5 | 9.6%, 4 |

An excess does not lengthen the job by as much. It is measured against the work *left*, so it grows as the job goes on, and is mended then. For the same reason a
server's speed need not be measured well: only a server at which steps take over 1.5 times the usual counts as smaller.

## What we got wrong

| first guess | what the simulator showed | now |
|---|---|---|
| A pass that is cut short needed four times as long as it had lagged. | One that was cut late counted as 8.9 s among sites of 4.2 s. It was slow among the slow, and waited 25 s. | Four times the *longest allowed* lag. |
| A site's turns follow from its lag beside the quickest site's last. | One hitch of the quick site made twelve almost slow ones its equals: a gap of 3.5 s, where 3.15 s is allowed. | The quickest site's best lag of late. |
| A late pass gives up its workspace, and that is enough. | Twelve sites that turned slow together were tried one at a time: a gap of 4.1 s, where 3.4 s is allowed. | The patience is divided by one more than the sites that have just turned late. That one line is what is left of the search. |
| A server's share of the staleness is rounded up, and counts what the log shows. | The median staleness was 38 steps where the job bears 32. | Rounded down, less the server's own steps that have voted and are not in the log: 30. |
| The site that has waited most spacings goes first. | With three sites at one credit, sizes of 4 to 1 got turns of 2.6 to 1, as the large site cannot wait less than a step. | What counts is how long it will have waited if it is passed over. |
| A slow server loses its hospitals at once. | Two healthy servers lost theirs because a straggler held their replicas. Nobody then sent to the straggler, and it was never found. | Only after 1.5 s. |
| A site that is new at a server has waited there for ever. | Twelve laggards that changed servers together all passed a quick site: gaps of 2.1 to 5.5 s over 12 seeds, where about 3.1 s are allowed. | It has waited a little longer than the last site that was served: 1.8 to 2.8 s. |
| A site's grants are as far apart as its link needs. | On a link of 3 s for an upload, leases ran while steps waited for it. | No grant behind 2 s of a site's own uploads. |

These were only thought through:

| option | why not |
|---|---|
| Fair shares of buffer-seconds alone, with no notion of a slow site | A server cannot know that a pass will be slow until it has held a room for 0.8 s. Without a half in which slow passes run to their end, none would end beside a busy quick site. |
| Virtual time, as in fair queueing, in place of time waited | Slow sites that return together have the oldest tags, and would run back to back while the quick site waits. |
| Holding a site to the job's *progress*, and not to a spacing | [Tried before](pace.md): everybody then waits for a site that is behind. |
| Servers that send a step to the home, with no homes in the news | A hospital with several homes would not learn when the set changes. |

## On links of finite speed

`python -m tests.simulation.links` plays a twentieth of the main job in the simulator: 40 hospitals, 16 servers, links of 4.6 Gbit/s and 20 ms. The payloads alone
would take 12.1 s on the 15 servers that run steps. Each row is one seed. The model loses no packet, which flatters senders that crowd one another, and it is told its
links' speed. The product [measures that speed](lanes.md#finding-the-speed).

| rules | the job, and as a multiple of its bytes' time | the largest hospital's step | longest gap | steps that changed server |
|---|---|---|---|---|
| the coordinator's scheduler | 20.1 s, 1.67 | 284 ms | 0.7 s | 3,032 |
| **homes alone** | **14.8 s, 1.23** | 184 ms | 0.7 s | 68 |
| homes, with grants spaced and downloads ranked | 15.0 s, 1.24 | 187 ms | 0.6 s | 80 |

So in this model the homes give the whole gain, and the timetable none. That contradicts a prototype on real TCP, where the timetable took a crowded step from 315 to 189 ms.
Sharing a link costs nothing here, and packed homes leave a server's link nearly full, so that little is left to order. Only real links can settle it.

These runs were made on the way, each with the code of its moment:

| run | the job | longest gap | what it taught |
|---|---|---|---|
| Downloads strictly by steps left | 14.0 s | **5.0 s** | On a full link the smallest site's download never goes. A larger site's now passes it for half a step at most. |
| A hospital leaves its home after 6 slow payloads | 18.1 to 18.5 s | | It took its neighbours for a slow path, and spoilt the packing for a minute. Striped payloads need 32, which the scene now uses. Downloads always do, and on one machine none counts. |
| Spacings count from a site's last start | 14.6 s, against 14.0 s | | Each wait in a queue was lost for good. Up to half a spacing is now made up. |
| Homes by the number of hospitals, not their steps | 23.0 s, against 18.5 s | | Both with the fault of the second row. |

With `--cores 32 --share 0.04`, all nodes share one machine's cores, and each server has 2 credits. The computing alone takes 24.9 s. The job took 26.2 s, against 26.5 s with the
coordinator's scheduler. The first hospital finished at 94% of the job, against 96%, and the longest gap was 1.7 s, against 1.3 s.

## On one real machine

`python -m benchmarks splitledger --steps 8000` ran in turn on beadade7 and c37a928f, on 32 cores of an AMD EPYC. The second has all of this release's other changes too.
Only the third pair had its host to itself. In the others the cores waited for the host for 230 to 2,060 s in all.

| pair | steps a second over the whole job | steady | CPU ms a step | longest gap at a healthy hospital |
|---|---|---|---|---|
| 1 | 57.0, 105.6 | 74.6, 127.1 | 263, 208 | 10.3 s, 3.3 s |
| 2 | 94.2, 105.0 | 106.2, 113.6 | 223, 222 | 2.0 s, 2.4 s |
| **3** | **123.6, 126.1** | 137.6, 139.1 | 197, 202 | **1.6 s, 2.3 s** |

So homes cost this machine no speed, and gain none that we can show. The servers' event loops took 25.0 and 26.1 ms a step, so the messages and timers that went were not what they spend it on.
The longest gap is worse.

### The longer gap

We had guessed that small sites get ahead, and then wait out the longest spacing. That was only the least of three causes. The simulator showed the longer gap once the stages of `--cores 32 --share 0.04` took
log-normal times, with a median of 44 ms and a σ of 0.5. We then listed what held back each long wait.

| cause | mend (72e0a1f2) |
|---|---|
| A pass that lags over twice the best counts as several turns, and put off the time at which its site is overdue by as much. | A lag under half of `reclaim_s` no longer does. |
| That time follows from the steps of the sites at a server, also of large ones that are nearly done. | They count as no more than the server's share of the job. |
| A site's last steps are spaced by up to 2 s. | None |

The longest gap was 2.17 and 1.85 s with two seeds, and is now 1.73 and 1.78 s. The job takes 25.4 to 25.5 s either way. We did not try the two mends apart. Also calling a site overdue half a step early gave 1.66 and 2.09 s,
in a version that allowed only shorter hitches. Allowing any lag that is not *late* let twelve almost slow sites add up to a gap of 3.7 s, though that test also failed without the change at the time.

## Beside slow, stalled and hostile nodes

| in the simulator | before | now |
|---|---|---|
| The longest gap at a healthy site beside a stalled server, and a stalled hospital | 4.2 s and 1.1 s, in 1,540 such seeds | 2.9 s and 0.9 s, among the first 300 seeds of all kinds |
| Steps that three sites keep beside one that hoards two credits a server, in two ways | 95% and 84% | 99% and 99% |
| Speed beside a server that computes 8 times as slowly, from the fifth second | 70% to 89% | 80% or more, with each of 8 seeds |
| What a hundred sites add to a quick one's gap when their downloads turn slow together | under 2 s | up to 4.5 s, and under 2 s since the mend below |

The figures for "before" are from [earlier](fewer-rules.md) [entries](scheduler.md#a-site-that-hoards-credits), and were not measured again.

## What is unfinished

- **A hundred sites that turn slow together.** `test_nor_do_a_hundred_with_any_seed` failed under `make drills`. A slow pass keeps its credit twice as long as a quick one, and the slow sites' half
  keeps most rooms for 8 s. Mending either alone left 3.8 and 4.3 s. The timetable now mends both while four or more sites have just turned late, and passes all ten cases.
- **The server's link** is now measured, and the timetable uses it: see [the lanes](lanes.md#finding-the-speed).
- **The longer gap on one machine** is [mended in part](#the-longer-gap), and has not been measured again on a quiet machine.
- **A server that fails every 30 s** was played only with the faults of the first two rows above: 57.8 s for bytes of 36.2 s, with no calm run to compare. Run
  `--share 0.15` with and without `--failing-s 30`.
- **A hospital that leaves its home for a slow path** is still counted there, and its refuge is overloaded for a minute. The plan should take the refuge for its home.
- **Moves.** A failure moves about 14 of 40 hospitals, and the simulator charges nothing for their cold connections. On separate machines, try a `WORTH` of 6%.
- **The size.** The four files have 868 lines, and the four that they replace had 999. `hospital/grants.py` and `hospital/link.py` lost only their timing of asks.
