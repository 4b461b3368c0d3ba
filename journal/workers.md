# One server on many cores

**The problem.** One server with 32 cores should serve 80% of what eight with four each do. We thought that
its event loop filled first. But with `threads = 32` it did not finish 2,000 steps in the 70 s that we gave
it, where eight servers took 43 s with their start. Passes at the usual niceness changed nothing, and nor did
cores of its own.

**The decision.** Every pass has [a process of its own](#a-process-for-each-pass). The sections before that one describe the first design.

**The first design.** A server with more than four `threads` forks as many processes, which compute its passes
(`trunk/forks.py`). Connections, the budget and the lease stay with its one event loop.

## What fills first

A prototype (04a2c31, `python -m benchmarks workers workers:threads --servers 1 --seconds 8`) had no event
loop, ledger or disk. Each worker received, computed and sent on one thread, into a buffer made once. One run
each, on 32 AMD threads with 40 hospitals:

| one server's workers are | steps/s | the server's CPU ms a step | of which in the kernel |
|---|---|---|---|
| threads | 31.7 | 153 | 82 |
| processes, each with a trunk of its own | 190.3 | 95 | 12 |

So it is not the loop. It is not the time for which Python's lock is held either, but how often it changes
hands. PyTorch lets go of it for every operation, and whenever it frees a tensor. With eight threads `perf`
counted 580 context switches a step, nearly all in `take_gil`.

## Forks

The prototype's workers own their connections. Real ones would then each need the versions, the budget, the
lease and the replicas, which is to be a server. So only the arithmetic moved, behind `TrunkModel`, at the price
of copying 16 MiB into shared memory and 16 MiB back.

On eight cores that others used too, with 10 hospitals, 700 steps, two runs each in turn:

| | steady steps/s |
|---|---|
| one server, 8 threads | 19.7, 17.0 |
| two servers, 4 threads each | 28.2, 34.3 |
| **one server, 8 forks** | 40.8, 29.1 |

A lone server sends no replicas, which favours it. These forks had one pool of slots, and trimmed their heaps
so often that a pass spent 17 ms in the kernel. With slots of their own and twice the allowance it is 3.

## What it costs

Memory: with eight forks the processes came to 992 MiB together (PSS), where eight threads had a peak RSS of
about 840. A server's reported RSS is that of its first process alone. At first a fork that was killed stopped the server, and
[now it is replaced](shortages.md). With four threads or fewer, as in the main job, nothing changes.

## The target is missed

`python -m benchmarks splitledger --steps 2000` with `--servers 8` and `--servers 1`, on 32 threads, three runs
each in turn. Eight servers made 82.2 steps a second (73.5 to 83.1), and took 47 to 57 s in all. One server with
32 forks never finished in the 60 s that we gave it, and kept about ten cores busy, against six or seven with
threads.

It waits for its event loop. On a quicker machine, which had other work, one such server made 51 to 81 steps a
second while `top` showed the loop's thread at 100% and no other above 11%. That is 12 ms a step or more, over half
of it in the interpreter, and spread over about a hundred callbacks. No single thing was over a tenth: a sixth of the
callbacks are keepalives of steps that wait for a credit, and three signatures are checked. So the prototype was
right that workers must own their connections. Until they do, run several servers on a large machine.

## A process for each pass

That left three ways to use a large machine: threads, forks, and several servers. We ran each with DenseNet-121 on 32 cores
(`python -m benchmarks.networks densenet`; 619a2a0 is the last commit with the old ways, and its limits on threads were lifted by hand).
[The results](results-before-0.2.md#real-networks-against-pytorchs-ddp) say why these figures are rough.

| one server, portable, every run | studies a second |
|---|---|
| 32 threads | did not finish 96 steps in 220 s, with its start |
| 32 forks that each hold up to four passes | 214 |
| **a fork for each pass** | 185, 202 |

Eight servers were no quicker than one. The two kinds of fork cannot be told apart by these runs, and the old kind may be a little quicker.
We kept a fork for each pass, on servers of every size, for other reasons. A crash then costs exactly one step. No pass can fall back to the server's own
process, which therefore needs no PyTorch and never replaces its threads. And the trunk can have [numerics of its own](native-kernels.md).
We had hoped that the source would shrink, but the nursery as a program of its own took more lines than the old ways had.

The first version copied the activations into the fork's slot, and a server with a budget of 256 MiB grew by about 520 MiB. Now the socket is read straight into the slot, and the
budget counts 12 MiB for each fork. Even so a server takes about 230 MiB more than with threads, which shared what they had freed.

## Several cores for one pass

`python -m benchmarks.sharing native` times two ways. These are single runs on a busy machine.

| a pass of DenseNet-121's trunk | seconds | CPU seconds |
|---|---|---|
| one thread | 1.41 | 1.41 |
| four slices of 8 studies, one after another | 1.97 | 1.97 |
| **four of PyTorch's threads** | 0.48 to 0.95 | 1.92 to 2.90 |
| the same four threads on one core | 1.99, 2.21 | 1.99, 2.21 |

Slices would change what BatchNorm computes, and each would have a gradient of 28 MB to add up. Threads gave the same bits on one core as on many, so the job fixes their number and a server
supplies whatever cores it has. They cost a third more processor time at best, so the default is one.
