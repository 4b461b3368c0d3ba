# Fewer concepts in the servers and the ledger

**The problem.** Before release 0.2 the glossary had about 60 terms, and half of them belonged to the trunk
servers and the ledger. We read `storage/`, `trunk/`, `protocol/`, `ledger/` and most of `transport/` to find
which of those terms stood for a mechanism that costs more than it gives.

**The decision.** We removed two mechanisms: slots, and the second order of the servers. Eight more terms were
private names for ordinary things, so we renamed them. That makes the code easier to search, but no
shorter. The other candidates each have a job that nothing else does, and they stay.

A run of 70 steps that was recorded at bd379ef still verifies after all these changes, and replays to the same
bits at every party.

## Slots are gone (f56c861)

[A slot](slots.md) was a file that a server wrote one gradient after another into. A gradient is now a file
that is named by its digest, as sums and checkpoints always were. `src/` lost 272 lines.

Slots had cost more than their own module. A slot's name did not say which gradient it held, so a slot that
could not be read might hold any gradient. That needed a second search for gradients while the server ran, and a
rule for `drain`: wait out a lease, and then hand over every gradient that the log needs. `verify` and the
independent audit each needed a reader for slots too. An unreadable file still has its name, so the rule that
all blobs already had now covers this case. The replica is in doubt, and a draining server stays until it has
fetched another replica and handed that over.

We ran both commits alternately on an otherwise idle machine with 32 cores, three times each.
The first command was `python -m benchmarks splitledger --steps 3000 --repeats 1`.

| over loopback | with slots (bb34697) | without (f56c861) |
|---|---|---|
| steady steps a second | 108.3, 111.4, 109.3 | 98.3, 109.1, 110.6 |
| CPU-ms a step, in the threads that store blobs | 6.2, 5.7, 5.9 | 11.3, 10.0, 10.0 |
| CPU-ms a step, in all | 257, 248, 260 | 278, 256, 256 |

So files cost about 4 CPU-ms more for each step, which is 1.6% of a step. The median speed is the same. During
the run at 98.3 steps a second, the virtual machine waited 26 s for its host's processors. In the other five runs
it waited 0.5 to 10 s.

The second command was `splitledger run`, on a job with 8 servers, `in_flight = 4` and
`studies = [6400, 4800, 3200, 3200, 1600, 1600]`. Each hospital had a `[[pace]]` of 1,000 Mbit/s and 20 ms.

| over paced links | with slots | without |
|---|---|---|
| steps a second | 22.2, 21.8, 22.0 | 22.3, 21.7, 22.6 |
| median time from submission to outcome, in s | 0.71, 0.72, 0.68 | 0.68, 0.70, 0.68 |

A file needs two syncs where a slot needed one. A step does not notice, because the server stores the trunk's
gradient while it sends the activations' gradient to the hospital. We did not measure disks that are slow to
sync, or separate machines. A slow disk will limit a server sooner than it did with slots.

The independent audit had checked that a slot held its whole gradient when it was synced. The audit now checks
the same of every blob's file, so its check of sums and checkpoints has become stricter.

## One order of the servers (3480cec)

The *ring* is the servers in a fixed order. The *line* was the ready servers in the same order, but beginning at
the coordinator. The line existed so that the servers which add up gradients, the last √N of N, would not include
the coordinator. Those servers are now the last √N ready servers of the ring, leaving the coordinator out. While
`trunk-0` is the coordinator, they are the same servers as before. `protocol/duties.py` is deleted.

This cannot lose a step or spoil a replay. Each `Save` names the servers that hold its gradient, and the order of
a round's additions follows from the log alone.

## Renamed

| before | now | why the name was not needed | commit |
|---|---|---|---|
| aggregator | the coordinator | No other server has closed rounds since there has been [one coordinator](coordinator.md). | 3480cec |
| partial aggregator | the first server of a shard | That is all that the log says of it. In federated learning, an aggregator is the central server. | 3480cec |
| term | the number of an election | The code also has Raft's terms, the run's terms and a sum's terms. | a8ced36 |
| cursor | a hospital's next step | It was the ID of the oldest undecided step, and nothing more. | d91a9f0 |
| seat | member ID | That is etcd's own word. | 6713715 |
| supervisor | a member's startup | The class supervised nothing. It found a cluster for the member to enter. | 6713715 |
| nursery | fork server | That is the word in Python's `multiprocessing`. | 704d3a0 |
| marker | a snapshot's position, or a hospital's checkpoint there | One word stood for both. | 2c8778b |

The simulator's checker and the independent audit read the log with rules of their own, and keep some of the old
words. The timeouts that lay in `transport/`, `storage/` and `trunk/` have moved to `config/timing.py`.

## Considered, and kept

We reasoned through these, and built none of the alternatives. The figures are from the files that the rows name.

| candidate | why it stays |
|---|---|
| adding up gradients on √N servers | If the coordinator fetched every gradient, [a trunk of 28 MB would hold any cluster to about 12 steps a second](summers.md). |
| `drain`, beside `retire` | `retire` gives a disk up at once, which uses up the one lost disk that a run survives. `drain` hands the replicas over first, so a planned removal risks nothing. |
| handing over in a drain, beside repair | Repair fetches only what the log names. A gradient whose `Save` is still on its way is known only to the servers that hold it. |
| entry and fact | An entry may be late or doubled, and then decides nothing. Two types keep a reader from acting on an entry that did not count. |
| feed | A hospital must not read the other hospitals' steps, so it is told a numbered selection of the facts. |
| memory budget, beside credits | Credits come from a coordinator, and there may be two coordinators for a moment. The budget is each server's own hard limit, and it also covers scoring and rebuilding, which take no credit. |
| keepalives, beside heartbeats | A keepalive shows that one connection works, also to a hospital. A heartbeat tells the servers of each other. |
| group commits | [Every write to the ledger wakes every server](bundles.md). The name is the usual one in databases. |
| blob, replica and shard | They are a content, one copy of it, and the servers that hold a step's copies. |
| forks, beside threads | [A pass that crashes or lacks memory costs one step](workers.md), and not the server. |
| `session.c`, beside Python's `ssl` | With `ssl` alone, one machine made [62 steps a second, against 86](public-tls.md#the-main-job). |
| our replacement for `Thread.start` | Without it, [a node that has run short of memory can hang for good](shortages.md#the-causes). We know no public hook for this in Python 3.11. |

A search for names that are defined in these packages and used nowhere else in `src/` found none.

One clash of words remains. The ledger's members number their etcd clusters by *epoch*, which has nothing to do
with an epoch of training.

## The count

At 0090297 the glossary defined 61 terms, counting those in italics. It now has 38 rows, and 53 terms by the same count. **The aim of about 40 terms is
missed.** Release 0.2 removed the mechanisms behind three terms (replicated, high-water mark and line), and renamed eight after the ordinary things that they
were. Four more are no longer listed because they are common words (drill, keepalive, group commit and main job). The release also added terms for its new features, such as
task, mirror, machine, generation, notice and closed job.
