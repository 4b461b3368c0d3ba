# Flow control for a hospital's link

**The problem.** The largest hospital's link sets the epoch, and that hospital made 5.3 steps a second where its link
carries 7.45. With half the bytes and 8 steps in flight it made 9.2 of 14.9. On a thin link, steps crowded each other out
of their leases. One large site had once run at 2 to 3 steps a second for three minutes.

**The decision.** The hospital measures both directions of its link, and the kernel paces every payload just below that
speed. Uploads follow a timetable, and steps ask just in time (7f1ea4c, 2c1ff5a). This replaces
[taking turns and asking ahead](long-links.md), the narrowing of `in_flight` after an overrun, and the scheduler's own timing of uploads.

All figures are from virtual machines, with hospitals' links of 1 Gbit/s and 20 ms unless others are named. The links were
tunnels with packets of 60 kB, and the kernels used BBR. The hosts took up to 43% of some machines' processor time for other
work, and that changed by the minute. So variants took turns within a run where they could. Differences under 5% mean little.

## The cause

`ss -ti` showed a round trip of 45 to 52 ms on busy connections, against 21 ms when idle. A connection that pauses between
payloads never leaves BBR's start, so it sends at three times the link's speed until its 4 MiB of send buffer are on the way.
Both directions did so. The acknowledgements of each then waited behind the payloads of the other, and 4 MiB in 45 ms is
93 MB/s, or 180 ms for a payload that needs 134. Every small message of a step waited in the same two queues.

## The designs

Mean steps a second at eight sites of the largest size, on 8 servers, over 10 to 15 s each. These were trials with fixed
settings, and were not kept.

| | 16 MiB, 4 in flight | 8 MiB, 8 in flight |
|---|---|---|
| taking turns and asking ahead, as before | 5.3 | 9.2 |
| grants ahead, and send buffers of 8 MiB | 5.1 | 9.9 |
| grants ahead, and two uploads at once | | 10.1 |
| grants ahead, paced at 980 Mbit/s at both ends | 5.9 | 10.9 |
| the same at 930 Mbit/s, with send buffers of 8 MiB | 6.2 | |

Both designs were then built in full, and run with all 40 sites on 16 servers. Steps a second at the largest site:

| | the main job | sparse, 8 in flight, first minute |
|---|---|---|
| grants ahead and two uploads at once (0a6ef6f) | 4.5 | 9.7 |
| **paced, by a timetable** (7f1ea4c and later) | 5.7 to 6.3 | 10.7 to 13.1 |

**Stripes and one multiplexed stream were tried only in a model,** which has a step's waits but no arithmetic, TLS or disk.
Medians over the same eight sites, 7 s each:

| the model | 16 MiB, 4 in flight | 8 MiB, 8 in flight |
|---|---|---|
| a connection for each step | 5.9 | |
| a connection for each step, paced | 6.4 | 12.8 |
| the same with Reno in place of BBR | 6.1 | 11.9 |
| two stripes for each step | | 12.3 |
| one stream each way for all steps, paced | 6.4 | 13.5 |
| one stream each way, in two stripes | | 14.1 |

A striped stream is a tenth better than pacing with 8 in flight. But it ties a hospital to one server, needs a
second connection for small messages, and ends all steps when one fails. Pacing is one socket option, so we did not build it.

The journal had [rejected pacing](long-links.md#asking-ahead) before. That trial paced at 1.15 Gbit/s, which is above the link's speed.

## Measuring the link

A pace that is too high costs little, because it is then as if there were none. One that is too low hides the evidence
against itself. Our first three estimates were wrong:

| the link's speed is | what happened |
|---|---|
| the second best of the last 32 payloads | It sank to 650 to 870 Mbit/s, and the sites were slower than before: 5.0 steps a second. |
| the same, of 64 | The downlink stayed at 740 Mbit/s. Downloads paced slower than uploads overlap, and then measure slow. |
| the second best of 256 | It rose to 1,200 Mbit/s with sparse payloads, because a receiver that reads late finds too high a rate. |
| **the ninth best of 256, and downloads are paced no slower than uploads** | 880 to 970 Mbit/s with whole payloads, and 940 to 1,100 with sparse ones. |

Pacing cost 4% on one machine, where no queue forms, so connections over loopback are not paced.

## The other waits of a step

Mean ms at the largest of 40 sites. `benchmarks/waits.py` prints them, though it joins some columns.

| | bottom, and waiting to ask | ask | waiting for the uplink | upload | until features | head | until the gradient begins | download | backward, fsync | until told |
|---|---|---|---|---|---|---|---|---|---|---|
| the main job | 45 | 35 | 36 | 148 | 54 | 5 | 56 | 171 | 15 | 70 |
| sparse, 8 in flight | 89 | 47 | 29 | 60 | 75 | 7 | 71 | 95 | 28 | 108 |

A step of the main job still takes 640 ms, of which the wire needs 268.

- Group commits now collect for 1 ms a server and not 2. With 8 in flight, commits every 8 ms in place of 32 gave 3% more steps.
- A new connection took 440 ms for its first download, because its receiver opened its window slowly. Setting
  `SO_RCVLOWAT` for a moment makes Linux open it at once, with no privilege. That download now takes 240 ms.
- The egress record is now synced while an upload waits for its turn, and not during its turn.
- While a server's passes shared one interpreter, the fast job was bound by the servers: 187 to 201 steps a second in all, and
  8.3 at the largest site. More credits and a higher `staleness_steps` did not help. [A process for each pass](workers.md) gave 232 to 258.

## A spacing that fed itself

In the first long run of the main job (7c72050), all sites fell to six tenths of their speed after 160 s, and stayed there. No shorter run had shown it.
A hospital tells the scheduler how often it could start a step, and counted in that the quickest of its last 64 asks. But a site that is
held to its spacing waits in every ask. Once the last quick ask was forgotten, the wait lengthened the cycle, and the cycle lengthened the wait.
Only the quickest ask that a hospital has ever made is free of that. The hospital now counts that one (9cc92e1).

## The slow site

We could not run that site's three minutes again, so this is the likely cause and not a proof. Uploads go one at a time, and a
step follows its predecessor to the same server. So one slow path holds up all of a site's steps, and nothing made the site leave it: the scheduler
sends a step away only from a server that is full. Such paths exist on these machines. `benchmarks/moving.py` once made 3.0 steps a
second at one site while the seven others made 5.1 to 6.7. The model made 3.1 there with the same four servers, and 5.3 with only the first.

A site now leaves a server after six slow payloads in a row. Our first rule, four in a row in either direction, left healthy
servers about every 10 s, and the new connections cost a tenth of the site's speed.

## Thin links

A hospital opens one step until one is saved, and then as many as fit the lease. At first thin links were not paced, and at 6 Mbit/s
two steps in eight were refused: a queue of seconds made their servers seem silent. Pacing alone left two in fifteen,
since Linux sends a new connection's first ten packets at once. So a step now allows for that queue too.

**What is left.** On a thin link, whole downloads are sometimes a little slower than uploads, so that two or three come to
overlap. In [our runs](../docs/results.md#thin-links-and-slow-paths) 4 steps of 348 were refused at 30 and 6 Mbit/s. We traced one, and that queue was its cause. We tried allowing only two steps after a download that took 1.3 times its upload. That refused none of 428 steps at those speeds, but one
of 1,251 at 100 Mbit/s, and one link fell to 82% full. It was not kept.
