# Mirrors, and a bounded history

**The problem.** The servers kept every round's sum for ever, so that a hospital could rebuild its weights from an empty
disk. ResNet-18 wrote 5.3 GiB in 54 steps, with no warning. The rebuild that this paid for made about 3 steps a second, so
the largest site would have needed longer than the epoch.

**The decision.** A hospital copies its checkpoint to a *mirror* every few seconds. If the job sets a size, the hospital
then signs a `Waive`: it will never compute its first so many steps again. The coordinator proposes the same `Prune` entry
that an operator does, and the log lets it count only if no hospital needs an older version.

## What may be pruned

The two options that lost were reasoned through, and not built.

| option | why not |
|---|---|
| The coordinator marks snapshots, and prunes to one whose parts are all mirrored. | It needs no new entry. But every server keeps each snapshot twice, as a part and as a replica: 214 MiB for DenseNet-121, or eight rounds' sums. History would still grow without end, unless there were a second kind of snapshot that is deleted again. `verify`, `replay`, `predict`, repair and both kinds of node would all have had to know the difference. |
| The hospital names the oldest version that it needs. | It cannot know that. A slow step, which read an old version, can be saved while the entry is on its way. Only the log sees both in order. |
| **The hospital names a number of steps, and the log knows what they read.** | Chosen. It costs each account a table of at most eight numbers. |

Three rules came from asking what could go wrong.

- **Consent is the hospital's.** With `prune_unmirrored`, the coordinator could simply have ignored hospitals that have no
  mirror. Instead such a hospital waives its steps itself, on reading the key in its own copy of the job. The log has one
  rule, and a server with the wrong job file can take nothing away.
- **No size is set by default.** After pruning, a hospital that loses its state disk and its mirror together is lost, and a
  kit cannot replay from the seed. A site that sets up a mirror to be quicker should not get that unasked.
  [Large trunks changed this](#a-limit-that-nobody-sets) for a history that fills the disks.
- **The size gives way.** To hold it strictly, steps would have to wait while a hospital is away. That is one stalled hospital
  holding up the others. So history grows, and the coordinator says for whom it waits.

A mirror holds the markers of snapshots too. Without them a hospital would come back with its weights, but without its parts
of the snapshots from before the pruning. That is one of four planted bugs which the simulator catches.

## Starting from the mirror

The obvious way is to read the mirror before starting, with a timeout. But a mirror that answers a second too late would then
cost a whole rebuild, or the hospital, if history is pruned. So the hospital starts at once from what its state disk has, and
the mirror is compared beside that. Whenever the mirror turns out to have more, the hospital copies it and starts again.
A share that hangs holds up nothing, and there is no timeout to choose.

`python -m benchmarks.mirror` deletes a hospital's state folder after 5,000 steps of the stand-in, with history pruned. From
the kill until new steps were saved took 9.0, 5.6 and 6.3 s, the start of the process included.

Unless it says otherwise, the figures on this page are from one 32-core machine that was busy with other work, at a load of 40 to 225.

## Rebuilding without a mirror

We expected the limit to be the one server that made each old version of the trunk again. But a rebuild used only about 60% of
the link at 100 Mbit/s too, where that server had a second to spare for each step. The steps in flight all began at once, so
they went up together and then came down together, and each direction stood idle in turn. Now they upload one after another.

Steps also go to all servers, but in runs: one server takes all that read the same checkpoint of the trunk. Dealt out one by
one, every server would make every version. We did not measure that change by itself.

The table has the share of the link's speed that `python -m benchmarks.rebuild --mbit-s N` reached, with a round trip of 20 ms.

| link | before | after | load |
|---|---|---|---|
| 100 Mbit/s | 67%, 71%, 62% | 98%, 100%, 96% | 140 |
| 200 Mbit/s | | 95%, 93%, 97% | 115 |
| 300 Mbit/s | 61%, 58% | 71%, 83%, 76% | 60 before, 200 after |
| 1 Gbit/s | about 3 steps a second, or 40%, on another occasion | 67%, 70%, 73% | 85 |

**The misses on the quick links came from the machine's load.** At 1 Gbit/s a step is on the link for 134 ms each way. With four in flight,
the link stays full only if the rest of a step takes under 270 ms, and on the loaded machine it took about 500. A rebuild cannot keep
more in flight than the training did, since each step needs the weights from four steps before.

On an idle machine (32 cores of an AMD Zen 3) the same code reached 80%, 88% and 88% of 1 Gbit/s, and 93%, 95% and 94% of 300 Mbit/s, so we changed nothing.
We have not measured a rebuild over a real long link, where the uploads are not paced as those of training are.

## The size

`python -m benchmarks.disks` trains DenseNet-121 for 2,000 steps with `history_mib = 2048`, while a trunk server, a hospital and a
ledger member each lose their disk. In three runs, no server ever held more than 1,529 MiB of history, or 2,258 MiB in its whole
state folder. Unpruned, the history would have been 6,650 MiB. `verify` passed after all three, and
`replay` of the second, from the seed, was identical at every party.

## A limit that nobody sets

An epoch of ResNet-50 keeps [about 1 TB](large-trunks.md). Such a job got a warning, trained until the disks were full, and then
waited. To avoid that, a user had to know of `history_mib`, and work out a value for it.

Now a hospital with a mirror waives its steps every 16 s in any new job. Each server prunes once the history has half of the room
that it could have on that server's disk. The other half is for the rounds that close while a hospital is away. The log's rule is
unchanged, so nothing that a hospital without a mirror needs can go. The options that lost were reasoned through, and not built.

| option | why not |
|---|---|
| A fixed default for `history_mib` | Any value gives up replay on disks that had room, or is too large for others. |
| A limit that is worked out once, at the start | It must be stored and agreed, and it misses whatever else fills the disk later. |
| Pruning only if the rest of the job would not fit | Every large job would end with full disks. |
| `submit` refuses the job | The operator knows neither which hospitals have mirrors, nor the room on the day that the job's turn comes. |
| No step starts until every hospital has joined with a mirror | One absent hospital would hold up all the others. |

So across machines the refusal comes where both facts meet: a server turns down a hospital's first `Join`.

What is bounded, and what is not:

| on a server | |
|---|---|
| gradients | Each is deleted once its round is on the disk. |
| sums and checkpoints | They are pruned, except for what an absent hospital has not waived. |
| the log | It grows by about 400 bytes a step, which is 40 MB for an epoch of the main job. `verify` needs all of it. |
| snapshots | There is one, or with `keep_best` one for each epoch. None is ever deleted, so the refusal counts them all. |

## Estimates

Sizes on disk follow from the trunk's weights and the job. For memory we first took this process's own size and added what
training holds. That gave 506 MiB for a hospital with DenseNet-121, which took 1,207. Every node trains the whole network
once as it starts, to compare its arithmetic with the others', and that is a hospital's peak. So the estimate now does the
same in its own process, and measures the result.

The table gives the estimate and then the peak of the worst node, in MiB, from one run each (`python -m benchmarks.disks --job`).
The counts of states and passes in a server's memory were fitted to the first three runs, and no other network has tested them.

| job | server's disk | server's memory | hospital's disk | hospital's memory |
|---|---|---|---|---|
| the stand-in, 600 steps | 289 and 278 | 781 and 909 | 5 and 4 | 513 and 578 |
| `examples/small-network.toml` | 60 and 58 | 555 and 595 | 5 and 4 | 369 and 419 |
| DenseNet-121, as above | 2,250 and 2,231 | 3,070 and 3,418 | 6 and 6 | 1,020 and 1,204 |
| the same, in a later run that was not fitted to | about 2,250 and 2,258 | about 3,170 and 3,949 | 6 and 9 | about 1,130 and 1,206 |

Every node took more memory than was estimated, by 7% to 25%, and so did a server of
[the whole main job](whole-job-with-faults.md), by 15%. `run` announces the figure as an upper limit, so both estimates of
memory have since been raised by a quarter. That margin is fitted to these five runs.

The first estimate of time counted only the passes, with the default kernels, and these runs took 4 to 35 times as long.
`operations/duration.py` now also times a round, uses the job's kernels, and adds the start, the scoring, the moving and the log.

Its check is thin. We had two cores of an AMD Zen 5, and other work took most of those, at a load of 40 to 70.

| job | estimate for two idle cores | what happened |
|---|---|---|
| the stand-in, 400 steps | about 60 s, and 291 MiB a server | Before the quicker kernels, it took 143 CPU s, or 72 s of two cores, and left 266 MiB a server. |
| 4 blocks of ViT-B/16 with LoRA, at 32 pixels, 60 steps | about 31 s | It had taken 66 CPU s, or 33 s of two cores, when we stopped it at step 55. The costs of starting are fitted to this run. |
| the stand-in, 1,200 steps of 2 studies, a round for each step | about 70 s | It saved 1,061 steps in 170 s on shared cores, and a hospital lost its disk on the way. |
| ResNet-50, at 32 pixels, 24 steps | about 50 s | Its nodes were still starting when we stopped it, so it checks nothing. |

In the run with LoRA a hospital took 55 MiB of disk, where 39 were estimated. Its gradients now count twice, for SQLite's journal.

The third run had mirrors, no `history_mib`, and a disk of 3,200 MiB. Without mirrors it was refused, as it would need 3.7 GiB. It grew to
1,885 MiB, and then stayed between 1,835 and 1,885 MiB. It reached 2,062 MiB while the hospital was away, and fell back. `verify` passed.

## What a review found

A marker was written to the mirror once and then trusted. If it rotted there, a later loss of the state disk cost that
snapshot's part for good. One marker is now read back with each copy. And a hospital with no mirror waived the steps that it had
applied, although those of a rebuild are on no disk until the next checkpoint. It now waives only what a checkpoint has.
