# Committed is final

**The problem.** Four hostile reviews in a row lost a saved step, and each time we added a guard. The fifth review
suspected one more way, and an independent reproduction then showed it in 4 runs of 4 on 0090297: a step that the ledger
had dropped was reported saved, the two sound servers stopped, and the run trained on in the forked log.

All had one cause. With three members, a commit is on two disks and a bootstrap reads two. Those sets may share a single
disk, and that disk may have forgotten. So the members asked the trunk servers how far the log had come, and kept only
what the servers remembered. An entry that etcd had committed, and a server had read, could thus be dropped. Every entry
was tentative until it was "replicated", and ten places in eight files had to remember that.

**The decision.** The ledger has four members. A commit needs three, and a bootstrap reads three disks, so the two sets
share two. [The ledger's page](../docs/explanation/ledger.md) has the design. No trunk server is asked anything.

That deleted "replicated", `Agreement`, the high-water marks, the ledger's fence, lineages, retiring without a ledger,
`Introduce`, the early answers in `trunk/starting.py`, the watch for stray writes, and `Move` with its model.

## The options

An independent study of 0090297 compared these, with a Spin model and a rough prototype. We checked its argument with
models of our own, and wrote the change afresh.

| option | verdict |
|---|---|
| Three members, and each bootstrap names where earlier clusters were cut off | It closes the known hole, but entries stay tentative and every guard stays. Not built. |
| Three members, and a bootstrap needs all three disks | It is safe. But while one member is away, the restart of another stops the run. Not built. |
| Plain etcd with four members and no supervisor | It is wrong. A leader whose disk is put back can win the same term twice. The study's model shows it. |
| Five members | It needs one machine more, and a bootstrap would still need four of them. Not built. |
| Four members, and a fifth seat that nobody takes | The study's prototype. It works, but etcd never raises its cluster version from 3.0.0 while a seat is silent. |
| **Four members, and a new seat is added before the old one is removed** | Built. The cluster has exactly four seats whenever all members vote. |

## Adding a seat before removing one

A restarting member used to have its old seat removed first. With four members that leaves three seats, of which two
are a majority, and a commit on two disks breaks the arithmetic.

etcd refuses a second seat at one address, which is why the order had been the other way. We first thought of spelling
the address differently, such as with a leading zero in the port. The leader would then post the old seat's messages to
the new etcd, so we dropped that. Instead the member moves its old seat to an address where nothing listens.

Our first version of those steps was wrong on paper. etcd has room for one learner, so a member must remove the learner
that its last process left. If that process is still alive on a replaced machine, it may promote the learner and remove
the old seat, while its successor removes the former learner: three seats are left. So the successor parks the learner
first, and a process removes old seats only after it has seen its own seat vote at its own address. `spec/seats.pml`
has both mistakes as planted bugs, and finds each within 1,000 states.

## A wrong refinement

We first let a member give up a stalled etcd only if it could count three members that were there for a new cluster. The
simulator found a deadlock within the hour. One member was gone for good, and another dropped out of a bootstrap. The other
two then ran etcds that had never had a leader, and such an etcd answers nobody, so neither counted the other. We deleted
the count. Giving an etcd up is always safe, so a member now does it after a time, whoever else is there.

## Replacing a member

`Move` put a member's new address in the log, because an old machine that is only asleep must not vote beside its
successor. That needed four rules, a model, and a trunk server's answer before every join. Now a member keeps its address,
and a machine may take a seat only while that address leads to it.

We first had each member check that for itself, and believed that one sleeping machine was harmless in any case. A hostile
review showed both to be wrong, and lost three saved steps. The old machine's check went over a connection that it had opened
before it slept. It then led a bootstrap with a member that lagged and one that had just lost its disk, so two of the three
disks had forgotten. Now every question between members is put on a new connection, and the guests of a bootstrap check their
host. A guest's nonce is newer than the loss of its disk, so its check is newer than the replacement.

## Telling a hospital

With final entries a server could tell a hospital at once, and the prototype did. But `verify` reads the servers' disks,
and after a killed run it then found outcomes that no disk had yet. We could have taught `verify` to read the members'
files too. Instead the server that tells a hospital writes its own log first. That is one local sync, where there were two
on other machines and a heartbeat. It also lets [a recovery](recovery.md) promise to lose nothing that was reported.

## What it costs

- The alliance needs a fourth machine for the ledger, and still only one member may be away.
- A stray write, or the loss of several ledger disks, no longer heals by itself.
- The servers' hashes no longer check what the reader of etcd's files returns. Instead, copies from the same leader are
  compared with each other, and a copy that two others contradict counts as the lost disk.

## What it measures

We ran `python -m tests.ledger.measure` on 0090297 and on the ledger of four members at the same time, on one machine with 32 cores and
a load average of 30 to 43. Each ran once. The time of a fault is the median and the worst of 8 tries with three members, and of 5 with four.

| | three members | four members |
|---|---|---|
| an append at 100 a second: median, 99th percentile | 5.4 ms, 18 ms | 7.1 ms, 36 ms |
| all etcds, at 100 appends a second | 0.76 cores | 0.80 cores |
| the leader is killed | 1.1 s, 2.6 s | 1.0 s, 1.5 s |
| the leader is paused | 1.6 s, 3.0 s | 1.7 s, 2.1 s |
| two members restart | 3.2 s, 4.2 s | 2.5 s, 2.6 s |
| all members restart | 3.3 s, 3.7 s | 2.5 s, 2.7 s |

So under that load an append was slower, and a bootstrap was quicker. [The table of costs](earlier-results.md#what-the-ledger-costs)
has a run on a quieter machine.

With the new ledger, `src/` had 27,062 lines of Python and C (67f67e2), where 0090297 had 27,986. That includes other changes of the same days.
The features that followed have made it larger than either: 34,786 lines at 52ac581.

## A log with a hole

Our reader of etcd's files stopped at the first record that failed its checksum, since a power cut leaves such a record at the end. So damage in
the middle gave a copy that looked sound, but short. With an empty disk and a member that lagged, a bootstrap then dropped committed entries
without a word, if they were younger than the members' notes of how far the log had come. That is beyond the fault model, but must be noticed.

| a copy counts as lost if | verdict |
|---|---|
| anything but zeros follows the record that cannot be read | A power cut may keep a later sector and lose an earlier one. A mere blackout could then need the operator. Not built. |
| that record has no sector of zeros, which is etcd's own rule | A damaged disk often returns zeros. Not built. |
| **an entry, Raft's state and a further record follow it** | Built. etcd syncs before it writes that further record, so the hole was once on the disk. |

We first threw such a copy away. The new test then still lost its entries, since three disks without any entry look like a first start.
So the copy is kept as evidence that there was a log, and its member does not count among those that remember.
