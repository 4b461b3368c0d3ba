# Replay on every core

**The problem.** Replay must take no longer than the training did, and training uses all the cores. In log
order, one step after another, the main job's 100,000 steps would use one.

**The decision.** Replay is a graph of small pure tasks, run by one process for each core (a01d79c). That
is possible because a step needs only the two versions of the weights that it read, about a hundred steps
before it was saved. Only the rounds and each hospital's updates form chains.

All figures here are from a log of the main job's shape (40 hospitals, rounds of 32, steps 84 to 115
stale), on 8 cores of a 32-core machine that was busy with other work (load 30 to 43). That makes
each task slow, so read them as ratios. CPU time of one task, alone: a pass 74 ms, a hospital's update
1.1 ms, adding 8 gradients 1.7 ms, advancing the trunk 24 ms.

## Threads or processes

The same tasks and the same scheduler, 8 workers. The version with threads was not committed.

| workers | steps | steps/s | cores busy | CPU ms a step |
|---|---|---|---|---|
| threads | 2,000 | 12, 14 | 1.9, 2.2 | 167, 155 |
| forked processes | 2,000 | 71, 68 | 7.5, 7.4 | 106, 109 |
| threads | 400 | 19 | 3.0 | 159 |
| forked processes | 400 | 57, 57 | 5.8, 5.6 | 103, 99 |

We expected threads to do for 8 cores, since PyTorch releases the GIL in its kernels, and to fall
behind only at 32. They were three to five times slower already. The likely cause, which we did not
isolate: a pass is very many short calls that each must win the GIL back, and on a busy machine its
holder is often not running.

Processes are forked after PyTorch is imported and the studies are opened, so they import nothing:
a run of 59 steps replays in 3.5 s on 8 workers. Each value is a file in memory (`memfd`), and only
its descriptor passes through the parent, which therefore never copies a gradient. Nothing is pickled,
and nothing is left behind if replay is killed.

## Will it fill 32 cores?

Two things are serial. The parent spent 1.3 to 1.5 ms a step against the workers' 105, and the chain
of rounds 24 ms for 32 passes of 74: enough for about 75 and 100 workers.

To see what the log's own dependencies allow, tasks were replaced by sleeps in about the measured
proportions, with a pass at 30 ms:

| workers | steps/s | workers busy |
|---|---|---|
| 8 | 248 | 7.7 |
| 32 | 992 | 30.6 |
| 64 | 1,473 | 45.5 |

The main job itself (15af7e8) replayed in 298 s on 32 cores, with 29.6 of them busy. Its training took
1,046 s.

## Will it stay ahead of training?

Training got faster, so we looked for more. There is little: in a profile of the workers (`py-spy`,
400 steps) the convolutions and their gradients took about 70%, and handing values on about 6%. The
main job's 336 steps a second are already more than the 308 of the unsplit network in plain PyTorch on
a machine of the same kind ([benchmarks](benchmarks.md)). Training does the same arithmetic and moves
32 MiB besides, so on the same cores it cannot catch up, and we changed nothing. It can on separate
machines, if replay is given fewer cores than they have. `python -m benchmarks splitledger --replay`
times both: 212 steps a second against 82 for 4,000 steps at 64c640e, replay's start-up included.

## Memory

No task starts more than 24 a worker ahead of the oldest unfinished one, and a value is freed after
its last reader, so the values in memory do not grow with the run. The log and the list of tasks do:
for 100,049 steps they took 6 CPU-seconds to build, in a process of 469 MiB with PyTorch.

## Rejected

Starting each worker from a stored checkpoint would cut the chain of rounds into independent pieces.
But then replay would lean on what the run computed, and the chain is not the limit.

## Checking `verify`

One random bit was flipped in the records or the history of a small real run, 1,656 times. `verify`
failed on 1,226. The other 430 changed no record (SQLite's free space, say) or only a line's time. None
made it crash. The forgery tests did find a crash: a checkpoint that named a snapshot which the forged
log had never marked. Run 63 times on a live run while nodes vanished and lost their disks, it raised no
false alarm once the log existed.
