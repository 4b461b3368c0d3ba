# Filling a long link

Taking turns and asking ahead have since been replaced by [flow control](flow-control.md).

**The problem.** The largest hospital has 5,625 steps, and its 1 Gbit/s link can carry 7.45 a second. On
59 virtual machines with 20 ms between hospitals and servers it saved 3.6 to 4.0, while no processor was
half busy. That is 24 minutes for an epoch that should take under 20.

**The decision.** A hospital sends its next step to the server that has just finished one, whose TCP
connection is already up to speed (3f126c3, 2b89926). And it may get a little ahead of the other hospitals
before it is made to wait (af5b02b).

We noted the time at each point of a step. Median ms at the largest hospital:

| waiting for the uplink | ask | upload | until features | until the gradient is down | backward, fsync | until told |
|---|---|---|---|---|---|---|
| 188 | 27 | 166 | 59 | 289 | 18 | 69 |

The wire needs 134 ms each way. A program that only moved the bytes, on four plain TCP connections,
reached 6.2 to 6.4 steps/s on the same links, so that is what there was to get.

## Options

Runs of 50 s, in which eight hospitals of the largest size each tried a variant. Steps saved in that time,
to the nearest 20. Variants without a commit were trials that were not kept.

| | steps |
|---|---|
| the best of three servers for each step, among 8 favourites (c288a42) | 200 |
| the same, and the next upload begins when this one is half done (18f7d07) | 200 |
| … a quarter done | 180 |
| among 3 favourites | 240 |
| among 3, with a send buffer of 8 MiB | 200 |
| **the server that has just finished a step** (3f126c3) | 220 to 240 |
| the same, with 8 MiB at the server, or overlapping the last 15% | 200 to 240 |

**Our first guess was wrong:** we took the pause between uploads for the loss. Overlapping them only
lengthened the uplink's queue, in which the downloads' acknowledgements wait too. The loss was in cold
connections. A hospital that chose afresh for every step had some twenty, each used every few seconds;
a new one takes 500 ms for its first payload, and TCP's estimate of an idle one goes stale. So a step
now follows its predecessor, and changes servers only for one that promises to be twice as quick. Three
fixed favourites did as well, but leave the servers' loads to luck.

## Then the pace held everyone

In the first whole epoch the largest hospital ran at 5.35 steps/s, and after 700 s had done 67% of its
steps. All the other 39 had done 53%, to within a few steps of each other. [The pace](pace.md) made each
wait as soon as it was ahead at all, so nobody could build up a lead against its next delay, and the
job moved at the sum of everyone's bad luck. We stopped that run. A hospital may now lead by 1% of its
steps (af5b02b), and the cluster went from 76 steps/s to 110.

## Thin links

An upload used to count as done when the kernel had taken it. A compressed one fits the kernel's
buffer whole, so four went up together and then came down together. `TCP_NOTSENT_LOWAT` (9d939b0)
took `examples/thin-link.toml` with 8-bit activations from 0.31–0.37 steps/s to 0.54.

## Asking ahead

With the coordinator's credits (bfb1e7d) the largest site made 5.1 steps a second. Mean ms:

| waiting for the uplink | ask | upload | until features | until the gradient is down | backward, fsync | until told |
|---|---|---|---|---|---|---|
| 166 | 37 | 157 | 49 | 261 | 9 | 106 |

The ask and the upload were in series, and together they are the 194 ms of a step. **So a step now asks when the
upload before it should be two thirds done, and waits for that to end before it sends** (671d8d0, 9adba57). It does so
only if grants come quickly and uploads take under a tenth of the lease, so a thin link is used as before.

The links' own speed drifted: `benchmarks/moving.py` made 6.6 steps a second at one time and 6.1 half an hour
later. So variants took turns of 10 s within a run, at eight sites of the largest size. Compare within a column only.

| steps a second at each site | one turn each | three each | four each | four each |
|---|---|---|---|---|
| ask after the upload | 5.6 | | | |
| ask half-way, and upload at once (as in 21c85c9) | 4.9 | | | |
| **ask ahead, and wait for the uplink** | 6.0 | 6.1 | 5.3 | 5.5 |
| … with 300 kB unsent in the kernel, not 2.7 MB | | 6.2 | 5.3 | |
| … and group commits every 4 to 8 ms, not 32 | | 6.1 | 5.35 | 5.5 |
| … with larger send buffers at both ends | | 6.1 | 5.4 | 5.4 |
| … at the hospital alone | | | | 5.1 |
| … paced by the kernel at 1.15 Gbit/s | | 6.0 | | |
| no asking ahead, but a buffer that takes half the payload | | 5.85 | | |

Asking at three quarters, the two commits were level in runs of a minute (5.5). The wait stays because it makes
a wrong estimate harmless. The plain program too must take turns: with overlapping uploads it made 5.4.

**Two wrong guesses.** We expected the ledger to matter. Quicker commits take 25 ms off a step, which it then spends
waiting for the uplink. And we first asked ahead at every site. The scheduler times uploads from one ask to the
next, so it let the small sites run too fast: in the simulator the first finished at 79% of the job, against 84%.

The whole epoch then took 16 min 41 s (68d97ae), against 17 min 45 s for 0.1 on other machines.

## What is left

An upload takes 160 to 180 ms and not 134. The links of these machines are tunnels, whose round trip grows to 35 ms
under load, and Linux lets a connection have about 3 MB unacknowledged. A larger buffer shortens the upload, but the
link's queue then delays the downloads and every small message by as much. The plain program has four steps in
flight too, but each of ours spends 250 ms off the wire, and so has little time to spare for a queue.
