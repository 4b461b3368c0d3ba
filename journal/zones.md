# Counting by zone

## The problem

Replicas went to three neighbours in the ring, on three machines. An operator numbers the servers of a data centre
consecutively, so those three machines were often in one building. With nine servers in three data centres, a review
destroyed one of them under load. The gradients of two saved steps and two sums were then on no disk, and training never
resumed. No setting could have prevented it, short of interleaving the servers' numbers by hand.

## One rule, with one more level

[Counting by machine](machines.md) had one rule: *N* copies are on min(*N*, servers) servers and min(*N*, machines)
machines. It now ends "and in min(*N*, zones) zones", and a machine is its own zone where none are named. The options
below were reasoned through, and only the last was built.

| option | why it lost |
|---|---|
| write the zone in place of the host | With two zones, two of the three replicas could share a machine. `require_apart` would lose the hosts too. |
| interleave the ring, and count as before | A third replica that is skipped, or a server that is full, puts two neighbours in one zone again. Nothing could say that the job is whole. |
| **a third level in the same count** | Placement, repair, the census, trimming, `drain` and `retire` all asked `Machines` already, and most did not change. |

A server that the zones leave out counts for *no* zone. Our first plan let it count as its own zone, as an unnamed
machine does, and then needed two more rules to keep such a server from enlisting. But it may be in any zone, so it can
never be the second one.

## How the zones reach the log

`Begin` is hashed into the facts of stored runs and cannot gain a field, and an alliance that exists must be able to add
zones. So they are an entry of their own, `Zoned`, at the start of a run or later.

| who proposes it | |
|---|---|
| a new command of the operator's | Each later job would begin without zones until someone gave it, and a closed job has no ledger to take it. |
| **any server whose node file has later zones than the log** | It is not ready until the log has them, so a new run saves no step without them. `add-server` needs nothing new, as the new server's file names it. |

Two versions need an order. A counter in the alliance's folder would repeat itself after a restore from a backup, and the
log would ignore the new zones in silence. So `provision` stamps a change with the time of day, or one more than the last
stamp. No node compares that stamp with a clock. `status` sends the operator's stamp with its question, and no job is
whole by earlier zones. A wrong clock and a restore together can still give new zones the lower stamp. So no job is whole
for an operator whose node file the zones in force contradict, and the message names the stamp that would win.

A closed job's log takes no entry. Under `serve`, the first server with the new zones says them in the queue, and every
server checks its closed jobs again by them.

When the zones change under way, three things could still land that were placed by the old ones:

- **A step.** Its `Seal` refuses it, if its shard is in one zone. The hospital trains the batch again.
- **A `Leave`.** `Zoned` moves the drain's position on, so the server hands over again.
- **A round.** `Round` names no holders, so the log cannot judge it. The census counts sums that the log may come to name,
  and takes no answer from a server that has yet to read of the zones.

## Two members in one zone

With fewer than four zones, two of the four members share one. We first thought that the ledger needed no change, because
a commit is on three disks and so one survives. That is wrong. A bootstrap reads only three disks, which can be the two
that came back old and a survivor that had missed the commit. With the rule below taken out, seed 1,000,000,077 loses a
committed entry in just that way.

| option | why it lost |
|---|---|
| six members | They are not safe either when one of three zones returns with old disks. |
| always read two disks outside each zone | The cluster is renewed every 100,000 entries. With one member of another zone away, training would stop at the next renewal. |
| **wait for the fourth only if both members of a zone have restarted** | A member that has voted since its process started did not go down with a lost zone. |

The price is that under `serve`, where the members restart for each job, no job begins while a member outside that pair
is away. Such a start cannot be told from a lost zone beside a member that never took part.

Seed 1,000,000,247 found the opposite mistake. A zone's two members lost their disks while a third had yet to write
anything. The bootstrap saw one disk of four that remembered, and asked for `recover`. A member of which nothing shows that
it ever took part, not even the note beside its credentials, now counts as having forgotten nothing in that case.

`spec/bootstrap.pml` has the rule under `SHARED_ZONE`. It holds through two clusters and through three (13 million states),
and Spin finds a loss at once without it. The first search with three clusters failed by a liberty of the model's: it
counted the acknowledgements of the two lost members towards a commit, although one of those had been the leader. With one
lost disk the proof never needed a leader to be alive, and with two it does.

## What stayed by machine

`certificate revoke` wants the list in two zones, but still allows only one silent *machine*. A server accepts an order
once it has compared lists with a second machine, which it judges by a node file that may lack the zones. Allowing a whole
silent zone would let two machines of that zone agree with each other.

A hospital that decides whether it has heard enough servers goes by the zones of its own node file, and not by the queue's.
A lying server could otherwise name zones that make all the honest holders of a withdrawal dispensable.

## The simulator

Every kind of seed has a twin, 1,000,000,000 higher, in two to four zones. Its checker holds a run to the zones from the
start, or from the moment at which a server first calls the job whole by zones that came later. Three planted bugs are
caught by the first few seeds: placement and trimming that ignore zones, and a bootstrap that trusts two members of one zone.
A census that ignores zones took 108 seeds, because repair soon hides it, so `test_whole.py` has that case by hand.

Seed 1,000,000,776 failed by a mistake of the simulator's. A member's read that began on a slow disk kept its length, and
outlasted the fault by more than the 15 s in which training must resume. No earlier seed needed all four members. Where two
members share a zone, the faults now count as over only when such a read has ended, as they already did for a server's
slow pass.

| seeds with zones, of every kind | failed |
|---|---|
| the first 1,500 | 2, which are the two above |
| 3,100 new ones, on 0701fc1 | 0 |

Of those 3,100, two members were lost with their zone in 582, and the zones were named during the job in 544. The longest
gap at a healthy hospital, while all servers of one zone of three stalled, was 3.2 s of simulated time.

## On real processes

One `run` had six servers in three zones, on four busy cores of an AMD EPYC. It isolated zone-0 for 8 s, destroyed zone-1,
and then slowed the coordinator for 5 s. It saved all 600 steps of the small example network, its longest gap was 3.0 s, and
`verify` and `replay` passed. We have not measured the speed that is kept without a zone, or what a delay between zones costs.

`tests/stored/test_stored_zones.py` takes an alliance of 0.2.0 whose three servers are in one zone, adds a server in a second,
and then wipes the first zone with two of the members. Its running job and its first job still verify and replay.
