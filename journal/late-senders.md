# A pace on a busy host

**The problem.** On separate machines whose hosts stole half of the processor time, an upload took 950 to 1,600 ms with [the pace](lanes.md#finding-the-speed), and
280 to 330 ms without it. A sender that woke late lost that time, the host's jitter looked like a queue, and so each rest found less than the pace and lowered it.
Without a pace the head's round trip went from 90 to 140 ms, so we kept the pace.

All figures are from a shared AMD EPYC (Zen 5, AVX-512), with CUBIC. `python -m benchmarks.pools --server-stalls-ms 5` stops the sender, and the delivery to it, for half of the
time. The stalls' lengths are exponential with that mean.

| median ms for a payload | 1.4 Gbit/s, 50 ms of queue, stalls of 5 ms | the same, stalls of 15 ms | 20 ms of queue, stalls of 15 ms | 1 Gbit/s and 80 ms, stalls of 5 ms |
|---|---|---|---|---|
| before | 637, 643 | 1,151, 1,072 | 1,119, 852 | 760, 1,028 |
| catch up by twice the queue of late, and count the time that is still lost | 116 | 125 | 337 | 1,100 |
| the same, but by 1 ms more each round up to 15 ms, and lateness excuses no probe | 122 | 187 | 450 | 668 |
| twice the queue, halved after an overflow | 122, 123 | 135, 140 | 627, 564 | 467, 308 |
| and a speed that falls twice without a loss returns (b96a4432) | 124 | 149 | 522 | 1,317 |
| and jitter is told from a queue (1b65aa82) | 127 | 141 | 548 | 1,480 |
| **and a probe that finds nothing ends** (48e92c59) | **117** | **127** | **265** | **263** |

Each figure is one run. Without stalls the first scene takes 107 ms. The first three scenes have packets of 50 kB, and a payload is due every 130 ms, or every 170 ms in the last.
A figure above about 400 means that payloads waited for each other. The last two columns vary threefold between equal runs, as one overflow costs CUBIC seconds.

## What the emulated stalls did not show

Our own host then stole 35% for some minutes. Beside two neighbours, the largest hospital made 0.8 and 1.3 steps a second, with b96a4432 and the first half of 1b65aa82. A print of each round showed two more faults.

| fault | mend (1b65aa82) |
|---|---|
| Jitter beside the small windows of new lanes passed for the first queue. The speed then stayed at 138 Mbit/s, as no gain of 5% shows through such noise. | A queue must exceed a multiple of TCP's `rttvar`. Under jitter the gain grows without proof. A new path starts from the slowest that the node knows. |
| The first sender to catch up booked the link up to the present. The others thus lost their own time, and it was not counted as lost. | A path and the link are booked apart. |

The hospital then made 3.1 steps a second. With the pools alone, three hospitals got 15.4 payloads a second against 3.6, in one run each while the theft varied. We did not time the mends apart, and the
likely speed of a new path has only a unit test.

## What went wrong

- **The gain grew for good.** On a quiet path `rttvar` is 0.5 to 2.5 ms, which we had taken for jitter. The pace stayed at twice the speed, and a small message took 15 to 19 ms to cross, not 12.
  A probe now ends in a rest once its gain is at the most.
- **Lateness as an excuse for a probe** doubled the gain of a sender that its windows held back, until the queue overflowed.
- **Probing through jitter only where nothing has overflowed** (9e2763b1, reverted) gave 298, 298 and 355 ms a step beside two neighbours, against 267 to 273. These did not run in turn, and the machine was busier.

## What it costs

On a quiet link that three hospitals share, a step took 250, 276, 297, 313, 292 and 275 ms with these changes, and 261 and 268 ms before them. Each sender's bursts are the others' jitter, and probes and catching up then
overflow the queue more often. [Timing the grants](one-step.md#what-each-change-gains) has won that back. With the pools alone on that link, the first hospital's payload takes 48 ms, against 42 before. `speeds.py` is half as long again.

Three senders behind 2 ms of queue carried 27.2 and 27.1 of the 28 payloads that were due in a second, with medians of 169 and 79 ms at the first hospital. We changed nothing for that scene, and CUBIC's windows still bind there.

## Thin links in one job

`python -m benchmarks.mixed_links` gives each of three hospitals a link of its own, with 0.1% loss, 20 ms of queue and Linux's usual buffers. These are steps a second over 75 s.

| | 1,000 Mbit/s, 20 ms | 100 Mbit/s, 40 ms | 25 Mbit/s, 80 ms |
|---|---|---|---|
| plain TCP on 16 connections, for 40 s | 2.30 | 0.703 | 0.176 |
| 0.4.0, one run | 0.82 | 0.30 | 0.124 |
| **7d171afa, two runs** | **2.51, 2.44** | **0.682, 0.681** | **0.155, 0.181** |

The first two meet the target of 90%. The third has only about ten steps in a run, and 0.181 is more than its link carries, as steps ended in a bunch. In a trace its uploads ended 6.35 s apart, which is 0.158 a second.
**So the thinnest link gets 88% to 90%, and is at the target's edge.** A step whose payload takes over 2 s is granted only once the upload before it has arrived, so that no lease runs meanwhile. The link then carries only
the last retransmissions, or nothing, for 0.4 to 0.5 s of each 6.35. We kept that rule.

Two changes were for these links. A site whose uplink is idle gets its grant at once (fc3ec038), where it had waited for as long as its last payload took. And a path on which a payload takes over a quarter of a second is left to
TCP, unless its queue grows long (48e92c59). The host was busy whenever we tried either by itself. Side by side, the second gave 0.55 and 0.12 steps a second, against 0.58 and 0.13 without it, so **its gain is not shown**.
