# Flow control for a hospital's link

Its probes, its wider send buffer and its rejection of stripes have since been replaced: see [stripes](stripes.md).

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

### Downloads take turns

With all that, 4 steps of 348 were still refused at 30 and 6 Mbit/s. Downloads were a little slower than uploads, so that two or three came to overlap.
We had blamed a long queue, and that was wrong. `ss -ti` showed a round trip of only 90 ms, but a steady loss of packets, because the link's queue was short.
TCP doubles its wait each time that it loses a keepalive, and so a healthy server seemed silent.

Each design ran on several links at once, with whole payloads, at 100, 30 and 6 Mbit/s.

| design | mean overlap of two downloads at 30 Mbit/s | link in use | refused |
|---|---|---|---|
| as before (52ac581) | 0.9 to 3.8 s | 78 to 94% | 2 of 606 |
| only two steps after a slow download, tried earlier | | down to 82% | 1 of 1,679 |
| uploads are spaced by the last download's time (10f5c9b) | 0.6 to 0.7 s | 86 to 95% | 0 of 271 |
| and a step asks for its gradient only when the download before has ended | none | 88 to 93% | 0 of 269 |
| the same, or when that download has had 1.1 times its usual time | 0.01 s | 87 to 94% | 2 of 674 |
| and no download is sent above its pace (bf5ecc4) | 0.07 s at most | 88 to 94% | 1 of 1,584 |
| **and a step bears silence for as long as a download takes** (0cee0fe) | 0.01 s | 89 to 94% | **0 of 2,245** |

- Spacing alone corrects an overlap two steps too late.
- Waiting for the download's end leaves the link idle during the trunk's backward pass. That is 30 ms with the stand-in, but seconds with DenseNet. Hence the 1.1.
- Both refusals of the fifth row were uploads that ran beside a download at 1.25 times its pace. Such a probe is needless, since downloads follow the uploads' pace.
- The one refusal of the sixth row was of a step that had voted, beside an ordinary upload. Small packets can be lost beside any payload, so a step now outlasts one.

The last change makes a refusal rarer, and not impossible. It also costs a thin site up to 10 s more to notice a dead server.
At 6 Mbit/s a hospital's request for news is still given up every few minutes. The hospital logs that and asks again, and no step is refused.

## The largest site has the best link

The scheduler holds each site to its share of what the largest could do. It took that from the median site's link, so that a slow or hostile
largest site could not hold up the rest. But our sizing guide tells smaller sites that they need only smaller links. With 600 Mbit/s at 34 sites,
the largest was held to 4.65 steps a second on its 1 Gbit/s.

| what sets the pace | |
|---|---|
| the median site's link | It wastes the largest site's link. |
| the largest site's link | That site could slow all others to one step in 2 s. Not built. |
| **the quicker of the two** (839894f) | 5.84 steps a second. A largest site that lies can only let the others run ahead. |

## Fewer servers

On 16 servers the largest site makes 6.2 to 6.4 steps a second. With 4 steps in flight it has almost no time to spare, so every millisecond at a server counts.
Eight servers were 50 to 70% busy, and about a third of that was the machines' tunnels. A step then took 720 ms and not 640, and the difference was spread over all its stages.
These are runs of about a minute with five dominant sites. The first three are of 52ac581. The last two are of 839894f, in a quarter of an hour when all runs on these machines were slower.

| on 8 servers | steps a second at the largest site |
|---|---|
| as it is | 5.5 |
| `credits = 14` and `trunk_memory_mib = 1024` | 5.3 |
| spacings 17% longer, so that smaller sites do not run ahead | 5.5 |
| the same, and a server is full at 0.9 times its credits and not 1.5 | 4.5, as half of the steps changed servers |
| the same spacings, more credits and memory, and a server is full at 3 times its credits | 4.2 |

On busy servers the measured speed of the link sank to 800 Mbit/s, and we suspected that. So four large sites each tried four paces in turn, on 10 servers. The usual pace gave
4.96 steps a second, and three higher ones 4.73 to 4.75. `benchmarks/moving.py` made only 3.8 to 4.9 to the same busy servers. So the measurement was right, and the
servers' machines were the limit. Nothing was changed.

On other machines, the whole epoch of `alliance.toml` then took 29% longer on 8 servers than on 16. The largest site made 4.85 steps a second there with 839894f, and 4.83 with
52ac581, so the change to the spacings is not the cause.
