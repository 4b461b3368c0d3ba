# Filling long and fast links

**The problem.** With Linux's default buffers, one TCP connection keeps about 3 MiB on its way. At 1 Gbit/s and 80 ms the path holds
10 MB, so the largest hospital made a quarter to a half of the steps that its link carries. With CUBIC it fell short even at 20 ms.

**The decision.** A payload travels in up to 8 *stripes*, on *lanes* that all steps between a hospital and a server share. The
link's speed is found by probes that are too gentle to lose a packet. [Early grants](early-grants.md) save a round trip or more.

**Of the four targets, one is nearly met and three are missed.** [What is left](#what-is-left) says what binds, and what to do next.
[Stalls and cold lanes](stalls.md) has what was done about it, and later figures.

**The question for separate machines** was whether this holds at 19 steps a second and more, which one machine's spare cores could not
make, and over a wire that is not our own program.

## The roofline

A step holds its place for 3 round trips, two payloads, and whatever work overlaps neither. Four places give 4 ÷ that time.

| path | round trips | two payloads at 95% | floor, with no work | the target needs | so work may take |
|---|---|---|---|---|---|
| 1 Gbit/s, 20 ms | 60 ms | 283 ms | 343 ms | 588 ms, for 6.8 steps/s | 245 ms |
| 1 Gbit/s, 80 ms | 240 ms | 283 ms | 523 ms | 667 ms, for 6.0 | 144 ms |
| 4.6 Gbit/s, 20 ms | 60 ms | 61 ms | 121 ms | 211 ms, for 19 | 90 ms |
| the same, 8 in flight | 60 ms | 61 ms | 121 ms | 286 ms, for 28 | 165 ms |

The work is about 200 ms on a Zen 4. These are medians of one run at 80 ms with CUBIC, in which a step took 725 ms:

| work that overlaps nothing | ms |
|---|---|
| the bottom forward, with its digest (3.6) and its studies (1.5) | 24 |
| the trunk forward | 18 |
| the head, its line in the egress record, and the trunk backward | 54 |
| the bottom backward, two syncs, and the update | 28 |
| the commits of `Save` and `Seal` | 49 |
| the log's sync before the news | 12 |
| waiting for the link behind another step | about 17 |

## On separate machines

One hospital with 180,000 studies trained against four servers, each with a ledger member. All five were virtual machines with 8 cores
of a Zen 4, which has AVX-512. Their traffic went through tunnels in packets of 60 kB. Old and new took turns. Each run lasted 26 to
41 s, and its first 12 s of steps are left out. The old version is 90df1a5. No step was refused in any run. `benchmarks/moving.py` had 16
connections. These are saved steps a second:

| path | | only the bytes | old | new | target |
|---|---|---|---|---|---|
| 1 Gbit/s, 20 ms | CUBIC | 7.47 | 4.97, 5.76, 5.68 | 6.77, 6.90, 6.27 | 6.8 |
| | BBR | 7.37 | 3.96, 5.44, 5.37 | 7.04, 6.84, 6.32 | 6.8 |
| 1 Gbit/s, 80 ms | CUBIC | 7.29 | 3.49, 2.94, 2.99 | 5.24, 5.19, 5.00 | 6.0 |
| | BBR | 7.56 | 3.33, 3.58, 3.87 | 4.58, 5.12, 4.86 | 6.0 |
| no limit, 20 ms | CUBIC | 15.1 | 5.67, 7.02, 4.66 | 6.85, 7.24, 7.85 | 19 |
| | BBR | 14.2 | 7.18, 4.53, 7.36 | 7.66, 6.63, 8.43 | 19 |
| the same, 8 in flight | CUBIC | 15.1 | 5.70, 6.20, 6.52 | 9.21, 8.23, 9.71 | 28 |
| 1 Gbit/s, 20 ms, 0.1% loss | CUBIC | 7.41 | 3.39 | 6.59 | |
| | BBR | | 5.20 | 6.27 | |

Two earlier turns without a limit had another machine for the hospital, on which plain TCP carried 11 to 13. With BBR and 4 in flight the new
version was then the slower one: 8.18 and 6.99, against 9.00 and 7.39. With CUBIC it made 9.02 and 7.48, against 6.61 and 4.47. With 8 in
flight it made 3.1 to 11.3, against 2.8 to 6.7. In the quietest hour, plain TCP carried 26.6, and a version with bolder probes made 9.65
with BBR (the old one 9.34), 11.2 with CUBIC, and 13.5 with 8 in flight.

The rows for 1 Gbit/s without loss were measured before the last changes to when a hospital asks. The old version widened its send buffer to 8 MiB,
which these kernels allow. Many kernels allow only 208 KiB to be asked for, and it is then slower.

**These machines had no path of 4.6 Gbit/s.** One thread in each machine carries its tunnels, and the hosts took 18% to 40% of the
hospital's processor time for other work. Plain TCP carried between 11 and 27 steps a second from one hour to the next, and to a single
server two thirds to nine tenths of what it carried to several. So the rows without a limit say little about the targets.
Even so, the new version reached only half of what plain TCP carried with 4 in flight. The roofline explains part of that: with 200 ms of work, four places
allow 12.5 steps a second even at 4.6 Gbit/s.

### What each change gains

One run each, at 1 Gbit/s and 80 ms with BBR. The three runs with everything made 4.58 to 5.12 steps a second.

| without | steps/s |
|---|---|
| stripes (and without the old version's wider buffer) | 1.67 |
| early grants | 3.59 |
| news that stays | 4.68, which is within the noise |

The news gains little here because steps are further apart than a round trip. It gains a whole round trip when they are closer.

## On one machine

`python -m benchmarks.links` has real TCP with CUBIC and packets of 1,500 bytes, which is harder: a cold connection starts with 14 kB and
not 600. Each row is one run at 1 Gbit/s on five cores of a busy machine, and adds to the row before.

| | 80 ms | 20 ms | 20 ms, packets of 60 kB |
|---|---|---|---|
| only the bytes, on 16 connections | 7.12 | | |
| 90df1a5 | 1.01 | | |
| early grants, news that stays, and each stripe as a conversation on a pool of connections | 0.69 | | |
| a hospital's places start at one server, and the first payloads are paced at 1.6 times the best rate (ce19185d) | 2.31 | | |
| **shared lanes** | 4.58, and 3.90 in a longer run with rarer probes | 6.11 | 6.42 |
| **gentle probes** | 4.86 | 6.35 | 6.88 |

Thin links are as full as before. These runs had 20 ms, CUBIC and packets of 1,500 bytes, on overloaded cores, and refused no step:

| steps/s | only the bytes | old | new |
|---|---|---|---|
| 200 Mbit/s | 1.39 | 0.82, 0.89 | 1.06, 0.95 |
| 30 Mbit/s | 0.21 | 0.17, 0.17 | 0.17, 0.17 |

## What failed

**Stripes on a pool of connections made it slower.** Each stripe was a request and an answer, so a connection was taken for a payload and
a round trip, and two or three sets of connections took turns. Linux halves the window of a connection that is idle for about 280 ms.
A payload on a cold set went at 170 Mbit/s, the hospital took that for the link's speed and paced to it, and the slow pace kept all sets
cold. Two sets could also send at once, each at the whole pace, and so lost packets. On shared lanes a stripe waits for no answer, so one
set is always in use, and the lanes together can never pass the pace. We had expected the windows to be the problem, and it was idleness.

**Probes without a limit, and even at 1.25 times the pace, cost more than they found.** They overran a queue of 20 ms. CUBIC then needs
seconds to regain its window, and the slowest lane sets the time of a payload. The estimate settled at 880 Mbit/s, because no probe ever
arrived without a loss. A probe at 1.09 times the pace builds a queue of 5 ms. Its boldness doubles while probes keep up and halves when
they do not. That one rule replaced the unpaced start, the timer for probes, and the wider send buffer.

**Reading the next batch ahead** would gain 1.5 ms with the stand-in, so we did not build it. It should matter with real scans.

**A false alarm.** `top -H` showed the hospital's event loop at 100%. That line is the whole process. `py-spy` found the loop idle for 71% of the time.

## The rules

- A hospital asks for one stripe for each 256 KiB that the path holds, rounded up to a power of two. It measures the path itself, so a proxy
  hides nothing. If windows limit the measured speed, they are larger than 256 KiB, so the number grows. Thin links and loopback get none.
- If it cannot open a lane, it halves the number for ten minutes, as a proxy may limit its connections.
- A stripe counts 256 KiB in the server's budget, which is what its TLS session holds. The kernel's buffers are not counted, as before,
  and a pass's lanes can now have a whole gradient in them.
- The stripes of an upload have one line in the egress record, which is synced before the first of them leaves.

## What is left

1. **Work that overlaps nothing binds:** 200 ms, where 144 are allowed at 80 ms and 90 on the fast path. Computing is not yet overlapped with sending. The bottom and
   the trunk's first layer could work on a few studies at a time as stripes arrive, but that changes the order of sums, and so needs a
   new version of the arithmetic. Sending the activations' gradient before the trunk's weight gradients are computed changes no bit.
   We expect 40 to 60 ms from quicker kernels.
2. **Stalls of 200 to 300 ms** strike a payload every few seconds, and cost about a tenth. We suspect lost tails, and BBR's pause every
   10 s. Equal stripes make a payload wait for its slowest lane, so lanes should perhaps take pieces as they become free.
3. **A change of server costs about 4 s at 80 ms,** as the new lanes are cold. The scheduler does not know that, and `servers.py` leaves a
   "slow path" too readily where the path's speed wavers. Reaching full speed at the start takes 12 s there.
4. **Not measured:** the whole main job, with or without failures; what it does to 16 servers that a hospital's places now start at one
   server; the processor time that stripes add; one machine with 40 hospitals; 8 in flight with BBR, three times; and the other frameworks at 80 ms.
5. Passes that rebuild or score, and `preflight`'s test of the link, still use one connection. So does a step at a server whose budget holds
   exactly one or two passes, which is now slower than before where the kernel allowed the wider buffer.
6. The independent audit and the check of the promises run over loopback, so they have seen early grants but no stripes.
