# One step's timeline

**The problem.** The job's length follows the largest hospital's time for a step. After [the lanes](lanes.md) and [the tiles](tiles.md), a step at 4.6 Gbit/s and 20 ms took about 215 ms. The
target is 170, a prototype without failures or child processes took 162, and three round trips with two payloads take 121.

We timed every hand-over, message and sync of `python -m benchmarks.links` on one clock. All runs had 8 cores of a shared AMD EPYC (Zen 5, AVX-512), for ten nodes and the wire. A sync alone took 1.2 ms
at the median and 2.3 ms on average.

| mean ms | at 01ff5826 | at 48e92c59 | the prototype, on a Xeon | the limit | what the limit counts |
|---|---|---|---|---|---|
| until the first byte leaves | 14 | 11 | 3 | 4 | the first part, and a sync |
| the upload | 46 | 46 | 42 | 40 | the wire, and half a round trip |
| the trunk forward | 8 | 8 | 6 | 6 | arithmetic that cannot hide |
| through the head and back | 37 | 35 | 26 | 23 | a round trip, the head, and a sync |
| the trunk backward, to its first byte | 8 | 8 | 7 | 7 | arithmetic that cannot hide |
| the download | 45 | 44 | 43 | 40 | as the upload |
| until the vote leaves | 12 | 10 | 2 | 3 | the rest of the bottom, and a sync |
| the vote's way | 12 | 14 | 11 | 10 | |
| two commits | 16 | 17 | 7 | 5 | four syncs in a row |
| the news's way, with the log's sync | 15 | 14 | 12 | 11 | |
| the update | 7 | 8 | 3 | 2 | its arithmetic |
| **the step** | **219** | **214** | **162** | **151** | |

Each of our columns is one run. No step waits for its grant, which arrives 12 ms before the step exists. The bottom cannot begin earlier either, as that would be a fifth step in flight. The update cannot be made
ahead, because the head's learning rate follows the job's progress, which only the news tells.

## What binds

**The hospital's interpreter binds.** Its four stages have 8 ms of arithmetic and three syncs, and took 42 ms. At 18 steps a second its event loop ran for 29% of the time, its passes and updates for 37% and its egress thread for 7%, much of it under Python's one
lock. The loop takes 16 to 18 ms a step in 133 callbacks, and only the looks at TCP's counters take more than a sixth of that. So each hand-over waits, and the head's 2.7 ms took 6.6.

The variants below took turns of 1.5 s within one run. The figures are the median ms of the hospital's four stages, and of the step.

| | on a busy host | with the cores kept from idling | at 10 Gbit/s, with two parts |
|---|---|---|---|
| as it is | 71, 262 | 50, 227 | 31, 160 |
| one lock around the small pieces of PyTorch | 59, 252 | 47, 224 | 29, 157 |
| those pieces on the event loop itself | 47, 238 | 40, 219 | 25, 158 |
| no sync of the egress record or the history | 52, 237 | 45, 221 | |

So neither the hand-overs nor the disk alone is worth more than 8 ms on a quiet host. We kept none of the three: a user's code that hangs must not stop the event loop, and the lock's gain is within the noise. A switch interval
of 0.3 ms gave 221 ms against 214, as no thread keeps the lock for long. What could reach 170 ms is a step whose bytes, records and timers never enter Python at the hospital, together with commits of 7 ms. We have not built that.

## What each change gains

| change | gain |
|---|---|
| Two parts of the activations in place of three, which spares a sync and four hand-overs (b5cdc9fa) | 164 to 157 ms at 10 Gbit/s, in turns within one run |
| The next batch is read later, and a message goes to the egress record before work that has time (b935e51d, 237f6e06) | From the grant to the first byte 5.3 to 3.2 ms, and from the head to its message 3.4 to 2.7 ms, in separate runs |
| One loop for the lanes' counters (1b65aa82) | None that shows: a look still takes 0.3 ms. |
| A grant is timed by when its upload will arrive (38f2f037) | Beside two neighbours, 313, 292 and 275 ms to 273, 267 and 267 ms, in turn |

A large site asks ahead, and begins to send 30 to 50 ms after its grant. A small site's step is waiting, and begins after 15 ms. So grants that were one upload apart still made two uploads meet.

## Against release 0.4.0

`python -m benchmarks.links --round-trip-ms 20 --seconds 6` ran beadade7 and 7d171afa in turn. The row with neighbours has the source of 38f2f037 on a slightly earlier base. The figures are the largest hospital's, in ms.

| | p50: 0.4.0 | now | target | p99: 0.4.0 | now |
|---|---|---|---|---|---|
| 4.6 Gbit/s | 239, 245, 241 | 243, 212, 207 | 170 | 285, 296, 307 | 335, 260, 307 |
| beside two neighbours | 289, 301, 321 | 273, 267, 267 | 200 | 530, 409, 389 | 407, 387, 383 |
| 10 Gbit/s | 200, 191, 203 | 174, 184, 169 | 140 | 274, 232, 291 | 212, 239, 224 |

The host stole 7% during the run of 243 ms, and at most 1% in the others. **A step is about 12% shorter than with 0.4.0, as it already was before these changes, and the three targets are missed.** We did not run 10 Gbit/s beside neighbours.

- Beside neighbours, an upload takes 60 to 70 ms and not 45. After an overflow of the queue, CUBIC's windows allowed 3.6 Gbit/s, and took 5 s to reach 4.2.
- TLS on one thread does not bind on this processor. At 10 Gbit/s a payload takes 28 to 30 ms, where the limit is 24.
