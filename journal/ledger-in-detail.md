# The ledger in detail, as of beadade7

The manual explains [why a committed entry is final](../docs/explanation/ledger.md). This page has the procedures behind that, as commit beadade7 had them.

## Joining a running cluster

If the other three members are committing entries, a member that starts simply copies the log from them. The contents of
its own disk do not matter.

The member must change its ID without lowering the majority. With four or five voting IDs, etcd needs three for a
commit. With three voting IDs, etcd would need only two. The old ID and the new ID must also never vote together,
because the old etcd may still run on a machine that has been replaced. A *stand-in* therefore holds the member's vote
in between. Here, a stand-in is a voting ID under which no etcd ever runs.

1. The member points its old ID at an address where nothing listens.
2. It adds a stand-in, and removes the old ID.
3. It adds a new ID as a *learner*, which copies the log but does not vote. It then promotes the learner to a voter.
4. It removes the stand-in.

## Bootstrapping a new cluster

If no cluster can commit, the members start a new cluster. This happens at the first start, after a power cut at all
machines, and when one member restarts while another member is away. No operator is needed.

1. At least three members stop their etcd. Every cluster needs three members to commit, so no earlier cluster can ever
   commit again.
2. These members read the files that their earlier etcd processes left, and choose the most recent copy of the log. At
   least one of the three copies has every committed entry, so the most recent copy has them all too.
3. Each member writes the number of the new cluster to its disk. That number is higher than any number that the three
   have written before.
4. The members start a new cluster, whose first write is the chosen copy of the log.

The most recent copy is the copy from the cluster with the highest number. Within one cluster, Raft's own rule applies:
the highest term wins, and then the longest log. The code calls the cluster's number its `epoch`. The whole decision is
one pure function, in [`ledger/member/rules.py`](../src/splitledger/ledger/member/rules.py).

A member that missed the bootstrap joins the new cluster later. A member deletes its old files only when its new etcd
votes. It moves damaged files to the folder `set-aside/`, which you may delete.

## Two members in one zone

With fewer than four [zones](../docs/how-to/zones.md), two members share a zone, and may lose their disks together. Every
commit is then still on one of the other two disks. But a bootstrap that read the two lost disks and only one of the others
could miss a commit.

So if both members of a zone have restarted, or have damaged disks, a bootstrap waits for all four members. The
bootstrap need not wait if one of those two members has voted since its process started, because that member's disk is
then known to be current. This is the case when the members [renew the cluster](#how-damage-is-kept-from-spreading) to
keep Raft's log small. Each member reads the zones from its node file. If the files differ, the bootstrap uses the
newest zones.

## How damage is kept from spreading

etcd stores Raft's log, in which every record has a checksum, and a database, which has no checksums. Normally etcd
discards old parts of Raft's log, and sends its database to a member that is behind. One flipped bit could then spread
to every member.

splitledger therefore never lets etcd discard Raft's log or send its database. To keep Raft's log small, the members
bootstrap a new cluster whenever that log reaches 100,000 entries. Training pauses for a few seconds each time.

A record's checksum does not cover the record's kind or length, so a member checks that both fit the record's data.

Each member also reads its copy of Raft's log back from the disk every 30 s. If the copy is damaged, or the disk fails three
of those readings in a row, the member stops its etcd and joins again.

## How the log is stored in etcd

Each entry is written, with a checksum, as the new value of one key. The history of that key is the log. etcd numbers
its writes without gaps, so a reader notices a missing entry. To trim the log, a trunk server compacts etcd's history.

If a member does not answer a write within 0.4 s, the server sends the write to the next member as well. The entry may
then appear twice, which [the protocol tolerates](../docs/explanation/protocol.md#how-a-step-is-decided).

## One ledger for all jobs

Under `serve` and `start`, the same ledger holds the queue of jobs and the log of every job. Each entry says which log
it belongs to. Only the trunk servers tell the logs apart, and the members treat all entries alike.

**The queue is a log of signed *notices*.** A notice offers, approves, opens, stops, closes or removes a job, reports on a job,
adds or removes a server, or revokes a certificate. Every node reads the notices with the same pure function, in
[`protocol/alliance.py`](../src/splitledger/protocol/alliance.py), which ignores notices that are late, repeated or
invalid. If two commands conflict, every node therefore obeys the command that comes first in the ledger.

**A job writes to the ledger only during its *turns*.** A turn lasts from the notice `Open` to the notice `Close`, and
the turns of different jobs may overlap. Every entry of the ledger during a turn takes one position in the job's log,
where the entries of other logs count as empty. `Close` therefore marks the exact end of the job's log. If the job is
opened again, for example after `retry`, its log continues from that position.

**The ledger keeps every entry that some log still needs.** It keeps a closed job's last entries until servers in two
zones have stored them, and one of those servers has confirmed that with the notice `Kept`. Those servers need not be
among the job's own servers. When a job is opened again, even the servers that it does not use therefore read its log,
and pass that log on when asked.

**Each trim leaves the queue's hash in the ledger.** A server that has fallen behind copies the queue from any one server
whose records fit that hash, so the other server cannot leave a notice out.

**One job cannot fill the ledger for the others.** If a job's servers leave 8,000 entries unstored while another job is
open, the job is closed until its log has been stored. The limit grows by 8,000 entries with each turn, up to 32,000. A job that
is slow to start keeps its turn, because its servers store its log while they build its network.

**A revocation has a position in the queue.** Notices that a key signed before the notice of its revocation count, and later
notices do not. The lists of revoked certificates also go to the nodes directly, because a thief with a server's key
could corrupt the ledger.

While the ledger is down, no command can change the queue. `decline` still stops a hospital at once, and the servers
hold its withdrawal until the ledger returns. The servers also still answer for each closed job whose data they have in
full.

## A slow leader

In Raft, one member is the *leader*, and the others are *followers*. Every commit waits for the leader, but Raft
replaces a leader only if it is silent, and not if it is slow. A follower whose commits are slow therefore compares how
long each member takes to answer and to write to its disk. If the leader alone is far slower than the others, the
follower becomes the leader, and logs the slow member's name. If several members are slow, nothing changes.

A member that has taken over in this way does not do so again for 10 s. That time doubles, up to an hour, whenever the
member soon has to take over again.

A leader whose link is very thin cannot be asked to hand over. So a leader stops its own etcd if all three followers suddenly take
over 0.4 s longer to answer it. They elect a new leader, and that member joins again as a follower.

If two or more members need most of `timing.election_s` for each write to their disks, no leader may last. The members then bootstrap
a cluster whose timeouts fit those disks, and training continues slowly. They return to the usual timeouts, one after another, once
commits have been quick for a minute.

## Beyond the fault model

The ledger survives the loss of one member's disk between repairs, or of the disks of one zone's two members. A disk
counts as repaired when its member votes again. These checks notice a greater loss, and the nodes then wait for the operator:

| Who notices | What they notice |
|---|---|
| The members | Fewer than two of the disks in a bootstrap remember anything, or two copies of the log contradict each other. |
| The members | The log is shorter than it once was. Every 5 s, each member notes the log's length in a file beside its credentials. |
| A trunk server | The ledger ends before an entry that the server has already read, or it holds a write that no server would make. |
| A trunk server or a hospital | Another node has a different *chain hash*, which is a digest of the whole log up to a position. |

[`splitledger recover`](../docs/how-to/runbook.md#recover-the-ledger) then builds a new *generation* of the ledger from the
trunk servers' copies of the log:

1. The command signs a notice that the present generation is ending. Each trunk server stops reading that ledger for
   good, and writes what it has read to its disk.
2. When every server has done so, the command signs a new generation, which begins at the end of the longest log.
3. The members learn of the new generation from the servers, and bootstrap an empty cluster at that position.

Under `serve`, the command takes the second step for the queue and for each job that could still continue. Each of those
logs continues from its own longest copy.

A server tells a hospital only what is on the server's own disk. A recovery that hears from every server therefore loses
no step that was reported as saved, unless the servers' disks have lost that step too. The command notices such a loss.
Every 5 s, each server notes in a file beside its credentials how much of the log has been stored. The ledger trims only
stored entries, so its trimmed position is further evidence. The command refuses to begin a generation before either
position, unless the operator accepts the loss.

The command acts only if a member or a server reports that the ledger is lost. A ledger that is merely down may hold
steps that no server has read yet. If the ledger works for some servers while another has a different log, the command
names that server and changes nothing.

After the servers were restored from a backup, the operator's folder may know of a generation that no server has. No
command passes that generation on. A later `recover` measures the logs afresh, and gives its generation a higher number.

A server that was not restored may still have such a generation. So no node takes a generation on another node's word. It needs one of these proofs:

| Proof | When a node has it |
|---|---|
| `recover` has signed the generation together with a random number that the node drew at its start. | The node runs during the command. |
| The ledger commits in that generation. | The node was down during the command, or has been installed anew. |
| Two other members wait in that generation, and this member has never taken part in any ledger. | Two members have been installed anew. |

The generation also names the chain hash at each cut. A server whose log or queue has another hash there keeps all of it, and says so.

## When two logs differ

Servers compare chain hashes in every heartbeat, in every count of the copies, and whenever one asks another for the log.
If the hashes differ, both logs are compared entry by entry (`trunk/log/comparing.py`).

| The comparison shows | The servers |
|---|---|
| One log has only empty entries where it differs, and release 0.3.0 or an earlier one began the job. Release 0.3.0 could store such a log after a disk was emptied. | That server moves its records into a folder `blanked-TIME`, and takes the other log. |
| The logs differ in any other way. | Both keep their logs, and neither counts the other as a copy. A server of a running job stops with `different logs`. For a closed job, `splitledger jobs` lists the difference. |

## Limits

- The ledger stops while two members are away. A member that has just restarted counts as away until it has copied the
  log.
- A bootstrap must copy every entry that has not been trimmed. If the trunk servers are in three zones and one zone is
  away, there are up to about 4,000 entries, and a bootstrap over slow links is then slow.
- The ledger discards no entry that only one zone has stored. If no second zone stores the log, training stops after at
  most 10,000 entries, and the nodes say which server they wait for.
- If the disks of members in two zones are put back to an earlier time together, the members may not notice the loss of
  the last 5 s of commits. The same is true if the end of one member's log is damaged while another member's disk is
  lost. Both cases are beyond the fault model. Servers and hospitals that had read those entries do notice.
- The members cannot notice the loss of all their disks if their `credentials/` folders are put back to an earlier time
  as well.
- Someone with [a stolen server key](../docs/explanation/privacy.md#a-stolen-server-key) can forge entries or remove members until the key
  is revoked.
- A bootstrap reads etcd's files directly, so a member accepts only etcd 3.4 from 3.4.23 on, and etcd 3.5 from 3.5.16
  on. All tests have run on 3.4.23, and the ledger's own tests also on 3.5.16 and 3.5.30. Other patch releases are
  accepted untested, so that you can install etcd's security fixes.
- etcd 3.6 and later are refused. They keep only the last 5,000 entries of Raft's log in memory, and send a member that
  joins later a copy of the database. A bootstrap cannot use such a member's disk, because it needs the log from its
  first entry.

## How the ledger is checked

- `tests/ledger/` runs real members through empty, old and damaged disks, power cuts, replaced machines and random
  overlapping faults. It also corrupts a real ledger in several ways, and recovers it each time.
- `spec/` has models of bootstrapping, joining and deciding a step, for the model checker Spin.
  `pytest -s tests/test_spec.py` checks every order of events in each model, and requires that each of several planted
  bugs is found. The model of bootstrapping also covers [two members in one zone](#two-members-in-one-zone). The models
  are small, and they check safety but not progress.
- [The simulator](../docs/explanation/testing.md#simulation) runs the members' real code under random faults.
- `python -m tests.ledger.measure` measures how long a write takes, and how long each kind of failure stops the ledger.
