# Stalls and cold lanes

**The problem.** With [stripes](stripes.md), a payload stalled for 130 to 300 ms every few seconds. Outcomes are applied in order, so
each stall held up all four places. At 80 ms a hospital also took about 10 s to reach its link's speed, and longer after a change of server.

**The decision.** Keep equal stripes, and remove each cause of a stall. We found the causes by printing every payload's pace beside
the rate at which it arrived. That added rules to `hospital/link.py`, although we had hoped for fewer.

**The two targets at 1 Gbit/s are reached by some runs and missed by others. Both targets on the fast path are missed.**

[Paths that waver](wavering-paths.md) has later changes and figures, and [the whole job](whole-job-apart.md) has since been run.

**The question for separate machines** was whether the rules that removed the stalls on one machine's emulated link also do so on a
wire that is not our own program, and whether the targets are then met.

## On separate machines

The method is that of [stripes](stripes.md#on-separate-machines), with five machines of 8 cores of a Zen 5. Each run had 10 to 15 s of
steps after its first 12 s. No step was refused. The code had the link's rules of 086f0d43, and also the quicker kernels, OpenSSL and commits.
**We did not run an old version in turn with it.** The column "before" is from other machines, of a Zen 4. These are saved steps a second:

| path | | only the bytes | before | now | target |
|---|---|---|---|---|---|
| 1 Gbit/s, 20 ms | CUBIC | 7.42 | 6.27 to 6.90 | 6.74, 6.73, 6.80 | 6.8 |
| | BBR | 7.43 | 6.32 to 7.04 | 6.32, 7.22, 6.74 | 6.8 |
| 1 Gbit/s, 80 ms | CUBIC | 7.18 | 5.00 to 5.24 | 5.99, 6.05, 5.95 | 6.0 |
| | BBR | 7.10 | 4.58 to 5.12 | 4.41, 5.77, 6.13 | 6.0 |
| no limit, 20 ms | CUBIC | 19.2 | 6.85 to 7.85 | 7.29, 6.87, 7.33 | 19 |
| | BBR | 15.5 | 6.63 to 8.43 | 6.47, 5.86, 7.22 | 19 |
| the same, 8 in flight | CUBIC | 19.2 | 8.23 to 9.71 | 6.64, 8.39, 8.77 | 28 |
| | BBR | 15.5 | | 6.87, 7.55, 9.26 | 28 |
| 1 Gbit/s, 20 ms, 0.1% loss | CUBIC | 7.43 | 6.59 | 5.63 | |
| | BBR | | 6.27 | 6.84 | |

The hosts withheld 7% to 40% of the processor time that the hospital wanted. We had replaced its first machine, where that was 42%.
In the run that made 4.41, nearly every download was slow, and we do not know why.

**These machines again had no path of 4.6 Gbit/s.** Without a limit, payloads to one server arrived at 0.5 to 2.5 Gbit/s, changing
from second to second. The program that only moves bytes used all four servers' tunnels, and a hospital uses one. Twenty minutes earlier, and
without the last three changes below, three such runs made 8.57 and 9.63, and 9.65 with 8 in flight. So we cannot rule out that those
changes cost something on a path that wavers. On such a path the hospital also still leaves a "slow" server up to four times in a run.

## On one machine

`benchmarks.links` ran on five busy cores of a Zen 5, with 20 ms and CUBIC unless the row says otherwise. Each figure is one run.

| steps a second | only the bytes | 90df1a5 | now |
|---|---|---|---|
| 4.6 Gbit/s, packets of 60 kB | 33.7 | | 16.1, 15.4, 17.5 |
| the same, 8 in flight | 33.7 | | 20.2 |
| 200 Mbit/s, packets of 1,500 bytes as in all rows below | 1.16 | 0.92 | 1.12 |
| the same with BBR | 1.04 | 1.06 | 1.10 |
| the same with CUBIC and 80 ms | | 0.50 | 0.89 |
| **the same with CUBIC, 20 ms and 0.1% loss** | 1.06 | 0.12 | **0.12** |
| 100 Mbit/s | | 0.54 | 0.62 |
| 30 Mbit/s | 0.21 | 0.17 | 0.17 |

On 16 cores of a Zen 3 whose host withheld half of the processor time, the first two rows made only 6.4 to 8.0, and 8.2 to 10.1.

At 1 Gbit/s and 80 ms, with packets of 60 kB and 4 in flight, the other frameworks made these. We did not tune them for this path, nor
run several of their hospitals side by side, which would give them more connections. Our two runs had only the first change below.

| | CUBIC | BBR |
|---|---|---|
| FLARE's transport | 1.95, 2.05, 2.30 | 1.80, 1.90, 2.00 |
| Flower, without TLS | 1.60, 1.65, 1.90 | 1.85, 1.85, 1.95 |
| torch RPC, multiplexed, without TLS | 1.85, 2.00, 2.05 | 3.20, 3.40, 3.50 |
| splitledger | 5.79 | 5.76 |

## What binds

These are means of the run that made 6.13 steps a second at 80 ms, and of one that made 16.4 on the emulated 4.6 Gbit/s.

| ms for which a step holds its place | 1 Gbit/s, 80 ms | 4.6 Gbit/s, 20 ms |
|---|---|---|
| three round trips | 240 | 60 |
| two payloads at the link's whole speed | 268 | 58 |
| the bottom forward, with its digest | 18 | 17 |
| the head, the bottom backward and the update | 19 | 20 |
| the hospital's three waits for its disk | 15 | 8 |
| waiting for the grant and the uplink | 6 | 8 |
| `Save`, `Seal` and the log's sync | 33 | 24 |
| the rest: the trunk's passes, starting the stripes, queues, and payloads below the link's speed | 54 | 54 |
| in all | 653 | 249 |
| the target allows | 667 | 211 |

So at 80 ms a run meets the target only if it has hardly any stall. On the fast path 131 ms overlap nothing, where 93 are allowed.

## The causes, and what each change gains

Figures are from the emulated link at 1 Gbit/s and 80 ms, one run each, unless they say otherwise.

| cause | change | gain |
|---|---|---|
| BBR sends almost nothing for 200 ms and a round trip in every 10 s, to empty its queue. With 16 lanes that struck ten payloads in 16 s. | A connection that goes at our pace has built no queue, so it restarts BBR every 8 s (9be05e89). | With the next row, BBR went from 4.73 to 5.76. On separate machines it made 5.28 without this, against 6.10, 5.19 and 5.86. |
| A pace was fixed with the ask, four payloads ahead. One gentle probe that seemed to keep up led to four bold ones, which lost packets. | A payload gets its pace as it leaves, and a gentle probe must keep up twice (9be05e89). | CUBIC went from 5.21 to 5.79. The start takes 6 s and not 9 to 11. |
| A reader that began late found 1,127 Mbit/s, which set the pace for 7 s. | The bytes that were already waiting count (1ca2e1b4). | 4.71 to 5.05 with packets of 1,500 bytes. That run also had the newer OpenSSL, and synced the vote's line beside the gradient, which saves 1.5 to 3 ms. |
| A busy kernel fell 3% short of every pace, so no gentle probe kept up. **Three runs stayed at about a fifth of the link.** | Probes are bold for the first 8 payloads and after each 256, and are judged by what they gain (4feb469a). | No later run was caught. |
| After a change of server, the steps went to several servers, took turns as on a thin link, let their lanes idle, and then left the new server as slow. | They go to one server. One slow upload makes no thin link. Lanes get keepalives, and their first 16 steps are not judged (eb759a7f, 4feb469a). | With CUBIC and 1,500 bytes, speed was back after 2 s, where it had not been after 13. Neither of the first two attempts, which lacked the one server, helped. |
| Probes cost CUBIC packets on the separate machines. | No probe for 16 payloads after a slow one (086f0d43). | There, 5.01, 5.89 and 5.13 became 5.99, 6.05 and 5.95. |
| Asks went one at a time behind payloads, and the last stripe starts about 4 ms late. | Asks overlap on lanes, and stripes pass the pace by that much (2701d591). | **None that we could measure.** Without these two and the row above, the emulated 4.6 Gbit/s made 16.5, 18.2 and 17.1. Delete these two unless a quiet machine shows a gain. |

## What failed, and what we did not build

- **Stripes on thin links** (d9704255). Loss keeps a window far below 256 KiB, so a link that loses packets never gets stripes. With a
  stripe for each 32 KiB it made 0.24 steps a second and not 0.12, but a clean link of 200 Mbit/s fell from 1.12 to 0.55. The hospital needs
  to tell the two apart, perhaps by the kernel's count of packets sent again.
- **Lanes that take pieces as they become free** were only thought through. A payload lasts less than two round trips here, so a piece that
  a stalled lane has already taken would hold it up about as long.
- **Sending the activations' gradient before the trunk's weight gradients.** Those now take about 3 ms, and they need the activations,
  which the gradient overwrites. So it would cost 16 MiB for each pass.
- We had suspected lost tails. None of the causes was one.

## What is left

1. With CUBIC and packets of 1,500 bytes, 0.1% loss leaves a hospital at a ninth of what 16 plain connections carry.
2. The scheduler does not know about lanes. In one of two changes of server it took the cold steps for a slow server, and sent some to a third.
3. A hospital's steps keep to one server, which unbalances servers that have credits to spare. In the simulator, with 40 hospitals and 16
   servers of 2 credits, the 15 that compute had 122 to 147 steps each (108 to 150 before stripes). With 16 credits they had 33 to 416 (82 to 241), and
   the job was no slower. Those servers have no links. A real server's link could become the limit sooner.
4. The whole main job was not run over the fast path, with or without failures.
