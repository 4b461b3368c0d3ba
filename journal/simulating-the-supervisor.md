# The supervisor and the operator in the simulator

**The problem.** The simulator's ledger never lost an entry, its operator never gave up, and no read ever failed.
So it could not find the two ways in which release 0.1 lost saved steps, and passed without the fence that comes
before a high-water mark.

**The decision.** Three members run the real supervisor, recovery endpoint and rules against the real servers'
high-water marks, in front of a model of Raft. The operator runs the real commands, in processes that can be killed.
Neither of these was built:

- *Only `rules.decide`,* with the bootstrap around it modelled. The order of asking for nonces and high-water marks
  is as much part of the proof as the rules are.
- *The real client too,* over a fake etcd. Every entry would be encoded as JSON once for each server.

A bootstrap may now lose entries that were committed but never replicated. The checker then reads the log again from
its start, and complains if any lost entry was on two trunk disks, or was told to anyone as final.

**Faults must be aimed.** A missing fence shows only if an entry is on two members and no server, one of the two
loses its disk, and the other wakes just as the rest bootstrap. We guessed that breaking the quorum at a commit
would do. Each figure is of seeds that end in 7, which draw most of their faults against the ledger.

| faults | no fence is caught by | a `retire` that outlasts its command |
|---|---|---|
| the quorum breaks at a commit, for a random time | 1 of 400 | 0 of 400 |
| the member that the servers watch wakes at the bootstrap | 6 of 300 | 1 of 800 |
| also: one server alone has read the entry, often one whose `retire` was just given up | 5 of 300 | 3 of 300 |

An unreadable blob that is taken for damaged needs no aim: 7 of the first 100 seeds of all kinds caught it.

**Cost.** 7,000 seeds, 28 of them with 40 hospitals and 16 servers, took 392 s on 6 cores of a busy machine: 0.34 s
each. Before, 160 took 0.25 s each.

**Where the simulator itself was wrong.** It took a server for retired when a bootstrap had lost the `Retire`. It
took a hospital for finished while that waited to start again after a passing error. And it asked a hospital for a
damaged part that pruning had made impossible to compute again, now that this no longer stops the hospital.

## Later: the whole member, and the real client

The above is of three members. With four, the safety of the ledger also rests on how a member changes its seat, and its
speed on when a member gives an etcd up. Both had been modelled, as had the servers' client.

Now the model begins below them, at the calls to etcd, and counts each majority from etcd's seats. Keeping the modelled
member was not tried: it would have been a second copy of the rules that it is meant to test. A seed costs about as much
as before, 0.25 s of one core. The new model found a deadlock and three stalls in the member's own code in its first
sweeps. The deadlock showed only because a simulated etcd, like a real one, answers no client before it has had a leader.

A bootstrap that believes only two disks loses a committed entry in 6 of the first 100 seeds against the ledger. A
forgotten epoch would rarely lose an entry, so the checker watches the promise itself: no two clusters with a leader share an epoch.
