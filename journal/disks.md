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
- **The size gives way.** To hold it strictly, steps would have to wait while a hospital is away. That is one stalled hospital
  holding up the others. So history grows, and the coordinator says for whom it waits.

A mirror holds the markers of snapshots too. Without them a hospital would come back with its weights, but without its parts
of the snapshots from before the pruning. That is one of four planted bugs which the simulator catches.

## Starting from the mirror

The obvious way is to read the mirror before starting, with a timeout. But a mirror that answers a second too late would then
cost a whole rebuild, or the hospital, if history is pruned. So the hospital starts at once from what its state disk has, and
the mirror is compared beside that. Whenever the mirror turns out to have more, the hospital copies it and starts again.
A share that hangs holds up nothing, and there is no timeout to choose.

## Estimates

Sizes on disk follow from the trunk's weights and the job. For memory we first took this process's own size and added what
training holds. That gave 506 MiB for a hospital with DenseNet-121, which took 1,207. Every node trains the whole network
once as it starts, to compare its arithmetic with the others', and that is a hospital's peak. So the estimate now does the
same in its own process, and measures the result.
