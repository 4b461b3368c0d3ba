# One coordinator

**The problem.** In 0.1 six slices of the ring said which server had which duty, each by its own rule, and each
server judged for itself who was alive. Two servers could disagree about who was to close a round, and a reader
had to know all six rules to tell what happened when one failed.

**The decision** (621f7e6). The log names one coordinator. It hears every server's heartbeats, hands out
[credits](scheduler.md), and closes the rounds. Any server may propose to replace it, and the log decides.

## Against a scheduler at every server

The other design runs the same function at every server, on its own requests and on what the log shows of the
rest. It was built as 06a63d3, and again as 8e2b33e, where each server also takes its share of the job's credits.
Rounds and group commits stayed with the coordinator, so it is the schedulers that are compared.

`examples/growth/400-on-64.toml` ran with rounds of 48 and a staleness bound of 420: one run of each, back to
back, of which 50 s are measured. Two servers shared a machine of 4 cores, and the hospitals were 20 ms away.

| | at the coordinator (7fa7b51) | at every server (8e2b33e) |
|---|---|---|
| steps a second | 379 | 354 |
| staleness: median, 99th percentile | 318, 550 | 290, 582 |
| from grant to outcome, 99th percentile | 1.6 s | 1.8 s |
| the longest gap at a site | 5.4 s | **32 s** |
| steps a second at the eight largest sites | 1.9 to 2.1 | 1.1 to 2.0 |
| … at the two smallest, which have a ninth of the steps | 0.2 | **0.65** |
| share of a core for the event loop: median server, coordinator | 21%, 56% | 25%, 51% |

Both runs were made just before these commits were rebased.

For its speed the derived scheduler is as fresh, but **it cannot share**. A server sees five of the 300 steps that
wait, and can neither prefer a site that waits elsewhere nor send a step to a server that is free. Small sites went
three times too fast, while some others stood still for half a minute. Nor did it relieve the coordinator much:
scheduling was 13% of a core there. It was removed by 7fa7b51.

## From the forward pass to the version

Mean ms, at 400 hospitals on 64 servers with rounds of 64, which is now the default for so many.

| | two servers to a machine | one each (96c5a8e) |
|---|---|---|
| forward | 26 | 17 |
| features out, their gradient back, and backward | 74 | 59 |
| the activations' gradient sent, and three replicas | 168 | 160 |
| until the vote | 49 | 52 |
| `Save` and `Seal` | 99 | 84 |
| waiting for its round to fill | 75 | 64 |
| the round's sum | 112 | 107 |
| the optimiser, and storing the sum | 67 | 52 |
| `Round` | 25 | 17 |
| **in all** (0.1: about 1,700) | **695** | **612** |
| steps a second, and median staleness | 379, 276 | 483, 296 |

Since 0.1 a step queues before it reads the weights, rounds are half the size, and passes are cheaper. We did not
separate the three. Nothing else that we tried helped, with two servers to a machine:

- **Rounds of 48** came out at 65 steps and a staleness of 273, as the aggregator lets a round grow while it is busy.
- **A bound of 420** in place of 384 gave no more speed, and a staleness of 318.
- Group commits every 15 ms, fewer looks at the queue, and few passes on partial aggregators each ran for 10 or
  20 s of one run. Staleness stayed at 310 to 326, which is within the noise.

The sum is the part that is still too long: it takes 30 ms on 16 servers, and here waits for the slowest of eight.
