# What limits a job

**The problem.** A slow job showed its speed, and which hospital would finish last. Whether to blame that hospital's link,
its machine, the servers, the rounds or the ledger took a profiler and one of us.

## The options

| Option | Why not, or why |
|---|---|
| Sample each node's `Waits` | Only reasoned through. They name waits of over 3 s, and a job can be limited by 50 ms in every step. |
| The planner's `Lag`s and the stragglers' `Delays` | They say *that* a server waited for a hospital, and which server is slower than its peers. They cannot tell a link from a processor, and show nothing if all servers are slow. We kept `waking_s` of them. |
| Each hospital reports its own stages | It cannot see why it has no credit, and far more would leave it. |
| Show how full each resource is | A full link at a small hospital limits nothing, and a round trip fills nothing. |
| **The server divides each step's time among stages** | Kept. It sees every hand-over anyway, so it only reads its clock. |

A hospital's pace is its places in flight over a step's time. The server reads the number of places off the vote: the saved
steps that the step's weights lack were open beside it. The hospital that needs the longest decides, and time for which it
was only held back for the others does not count. One function, `protocol/bottlenecks.py`, serves all three views.

Two numbers more leave a hospital, both in `Ask` and both coarse: how busy its own process is, in tenths, and how long a
step took to be ready, in tens of milliseconds. Neither says anything of the machine's other work. The first is needed
because a bottom is computed *while* it uploads, so that a slow processor would look like a slow link.

It costs a server 36 µs for each saved step (20,000 calls in a loop), of about 200 ms in the main job, and no task, timer or message.

## Real runs

`python -m benchmarks.bottlenecks FOLDER` makes each cause true in a run of two hospitals and two servers. These are single
runs on two cores of a shared AMD EPYC (Zen 5, AVX-512). They ran on the way, between the corrections below, and those with a star before any.

| Made true | The report says |
|---|---|
| `[[pace]]` of 30 Mbit/s | hospital-1's link: 83% of its step is upload and download |
| Its own limit of 30 Mbit/s | hospital-1's own limit of 30 Mbit/s: 66% |
| That link, under a limit of 100 Mbit/s * | hospital-1's link: 80% |
| A round trip of 200 ms | hospital-1's distance: 90% of its step is round trips of 209 ms |
| A slow bottom at one hospital | hospital-1's processors or disk: 91% |
| A slow trunk * | the servers' processors: 96% |
| A trunk that is slow at one server | trunk-1's processors: 41% |
| A heavy trunk * | this machine's processors, which are 98% busy. The largest part is the servers' processors: 94% |
| A server that runs for a tenth of the time | trunk-1, which is starved of processor time and wakes 0.38 s late |
| All members run for a tenth of the time | the ledger's commits: 75% |
| A slow optimiser, and a staleness of 2 | rounds: 91% |

No real run has made these true: a server's full link, its memory, its credits and its disks. Nor has one had a hospital whose
processor limits an upload on lanes. Only given times test those rules.

## What we got wrong

- **A queue is a symptom.** With a starved server, the first version said "the servers' `credits`: 81%". The healthy server's
  one credit was held by steps whose replicas waited for the starved one. A wait for credits now counts for the passes or the
  storing if those fill most of a credit's time, and storing and rounds may be blamed on any starved server.
- **Each server's queue has its own cause.** A second run with one slow server said "`credits`: 35%", as most steps had gone to the
  quick server, whose mix was used for both. The wait is now traced at each server. The table has that run's times, judged again.
- **The quickest round trip is not the usual one.** In the simulator, a far hospital with jitter was told that its processor
  was slow. A step's own round trip now counts, up to twice the quickest.
- **A server cannot time the gap before an ask.** It first did, from the decision that freed the place. But a grant goes to
  the hospital's oldest step, whichever server gives it, so the wait at one server appeared as the hospital's own work at the
  other: 0.58 s of a step of 1.2 s, where the hospital's own measure gives 0.02 s.
- **Making a step ready is not all of that gap.** The simulator's test that the stages add up to the real pace then found a third
  missing at a slow hospital: the update of its weights. The hospital now measures from when the place came free.

The wait at a server that sends a step away is still not counted. A job's last hospital also decides alone, so a cause that
holds back only the others is not named.
