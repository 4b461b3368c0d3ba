# What the start and the end of a job wait for

**The problem.** A job's speed counts from its first submission to its durable final snapshot. The two ends cost a short job 14% of its
steady speed. We suspected polls, fixed sleeps, the last round and the filing of parts.

**That was wrong. Both ends are work, and the cores are full throughout.** The one real fault was that final scores got in the way of
settling. It is mended, but the ends still cost the main job over 6 s on one machine. [Forks](#hospitals-start-as-forks) have since taken most of the start away.

## Where the time goes

`python -m benchmarks.ends` reads a run's histories and egress records. These are four runs of 40 hospitals and 16 servers on 32 cores of
a virtual AMD EPYC, with 822f43c7 at about 142 steps a second. The first three had one held-out batch, as the usual benchmark has.
The fourth had 64, as the main job has.

| seconds | run 1 | run 2 | run 3 | run 4 | busy cores |
|---|---|---|---|---|---|
| from the first hospital's first submission to the last one's | 3.9 | 1.9 | 2.9 | 2.9 | 29 |
| from the last saved step to the first pass that settles | 0.11 | 0.09 | 0.12 | 0.10 | 15 to 21 |
| the 1,280 passes that settle | 4.5 | 4.1 | 4.1 | 4.1 | 31 |
| fitting the offsets, until the last part is proposed | 1.1 | 1.1 | 1.2 | **4.0** | 26, and 31 in run 4 |
| until the snapshot is complete | 0.15 | 0.02 | 0.02 | 0.34 | |
| all that the ends cost, beside the steady speed | 8.6 | 6.8 | 6.5 | 10.5 | |

- **The start** is other hospitals' processes starting on the same cores. Each takes 3.4 s of processor time alone, of which 2.3 s
  imports PyTorch. A server's first pass takes only 50 ms more than its later ones.
- **The mark, the last round and the trunk's part** take 0.1 s together. All hospitals save their last steps within 1.7 s.
- **Settling** is 1,280 passes of about 100 CPU ms, which is half of a training step each.
- **In run 4,** the first hospitals to file their parts began to score. The last ones then fitted their offsets on full cores.

## What we changed

No change alters a bit of any model or score.

| change | its own gain |
|---|---|
| A hospital's final score waits while others still settle. The news says when they have finished. | From the last step to the complete snapshot took 3.4, 2.3 and 3.0 s, against 7.5, 4.6 and 6.5 s in turn. That was four hospitals and two servers on two shared cores. Runs 1 to 4 suggest 3 s of 8.5 for the main job, which we have not run again. |
| The offsets' search takes its slopes without the seed that a pass needs. | One fit takes 0.20 s in place of 0.27 s, in turn in one process. |
| While a trunk's running statistics are measured, the next batch's bottom runs. | It hides 31 of 32 bottoms behind the wire, by count. We did not time it, and the stand-in has no such statistics. |

A hospital waits at most as long as its own part took, and at most 10 s. So one that is slow or away delays the others' scores little.

## Hospitals start as forks

A later profile showed that a hospital's start is almost only imports. So `run` now starts one process that makes them, and each hospital's first process is a fork of that
one (`cluster/forking.py`, 072049ef). A hospital restarts as before. Servers are not forked, as their numerics may differ, and they now take longest to start.

`python -m benchmarks.ends --steps 6000 --held-out 32` ran in turn without and with the forks, on 32 cores of a virtual Zen 3. The second version also has [the new event loop](event-loops.md).
**The host was so busy that the cores waited for it 690 to 2,300 s in each run,** and less in each later run, which favours the second version. So the speeds show nothing, and the start is longer than on a quiet machine.

| | without | with |
|---|---|---|
| from the first hospital's first submission to the last one's, s | 9.9, 4.6, 3.7 | 0.7, 1.0, 0.5 |
| steps saved in the first three seconds | 0, 8, 34 | 113, 98, 146 |
| from the last saved step to the complete snapshot, s | 11.6, 8.1, 7.8 | 8.3, 5.6, 7.0 |
| processor time of the whole command, s | 2,130, 1,876, 1,852 | 1,749, 1,688, 1,731 |
| steps a second over the whole job | 45.0, 63.5, 71.9 | 64.2, 75.1, 76.3 |

The end is as it was. With 5 hospitals and 2 servers on four cores of a Zen 5 it took 1.9 s, of which 1.55 s were the passes that settle, at 38 CPU ms each, on full cores.

## What we did not keep

| idea | why not |
|---|---|
| The bottom's joined or tiled layers for passes that only go forward | They took 3.5 and 3.9 ms against 3.6. A first trial had shown 11 to 15 ms, but that lacked a node's allocator. |
| One backward pass for all 32 batches of a fit (not built) | A user's loss may change a tensor that an earlier call has saved. |
| Holding the first step until all hospitals have started (not built) | It would raise the figure, and end no job sooner. |
| Leaving a sparse cut's zeros out of held-out passes again (not built) | Their sizes would then tell of fixed studies. Those passes come after the snapshot. |

## What is left

We measured nothing on separate machines. There the 1,280 passes need at least 2.3 s on 16 links of 4.6 Gbit/s, and the 2,560 that score
need twice that. The [47 s of the last whole job](whole-job-apart.md) came before a hospital's passes were shared among servers.
On one machine only a cheaper pass can shorten the end further, or fewer batches to settle on, which would change the models.
