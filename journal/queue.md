# The queue of jobs

Release 0.3 has replaced this design with [one log](one-log.md). The port, the jobs' folders and the notices' signatures remain.

**The problem.** A run's ID was the name of its certificate authority, so every experiment needed new kits and certificates at every
hospital. An alliance should be enrolled once. The list of its jobs then has to live somewhere that survives what a run survives,
and all jobs have to share the same certificates and the one port that the hospitals' firewalls allow.

**The decision.** The queue is a set of signed notices that every node copies, with no vote. Each job is an ordinary run in a folder
of its own. A small process at each node, `serve`, starts the job's node as its child. The options below were reasoned through, and
only the chosen ones were built.

## Where the queue lives

| option | why not |
|---|---|
| in a ledger of its own | It needs a second etcd at each member, and two more ports, which an installation must not need. |
| in the running job's ledger, whose last entry names the next job | A job whose ledger is spoilt, or whose servers cannot start, would hold up every later job. The entry could also be trimmed before all had read it. |
| Paxos among the trunk servers | It needs a majority of the servers, which a run does not. An old disk breaks it, and mending that is the ledger's whole supervisor over again. |
| **signed notices, merged by rank** | Chosen. An old or empty copy is only behind. |

We first took it for certain that the queue needs agreement, for two questions. Neither does.

*Which sites does a job run with?* A site may approve at the moment at which the operator leaves it out. If the job file were cut down
to the sites that approved, two servers could begin two different runs. So the job file stays as it was offered, and the job's own
log retires the sites that stay away. That is an existing entry, decided by the existing rules. The learning rates still suit, since
a step's progress is `saved / (saved + steps left)`, and a retired site's steps are no longer left.

*Which job runs now?* Two servers may each begin another job. Every node then picks the same one from the merged notices, and stops
the other. To be stopped is a crash like any other, and the job goes on later from its own disks. Disagreement costs seconds.

## One port

A job's server cannot own the port, since the queue must be reachable between jobs and while a job's code fails to start. A relay in
`serve` would copy every payload once more. Instead `serve` peeks at the first TLS record, whose ALPN label names the job, and
passes the socket itself to that job's process. The cost is one datagram for each new connection, and nothing for each step.

The label also keeps jobs apart without a job's ID in any message: a connection of one job never reaches another's process.

## What sharing certificates broke

Three things had been safe only because each run had its own authority. We found them by listing all that a key signs or admits.

- The voucher that ties a hospital's signing key to its certificate did not name the run. A server could have replayed the first
  job's `Join` in the second, and then that job's votes.
- etcd admits any trunk server, and all jobs' ledgers use the same ports. A server that slept through the end of its job would have
  read the next job's log as its own. A cluster's bootstrap and every entry now carry the job.
- The operator's signature on a ledger's generation did not name the job, so one `recover` would have ended every job's ledger.

A fourth came with approvals. The operator holds the authority, and so can make a certificate in any site's name. A signed approval
is therefore enough for the servers, but not for the site. An answer also carries a seal that is keyed by the site's secret, and a
site runs only what it has sealed.

## Finished jobs

A hospital's `evaluate`, `predict` and `replay` go through the trunk servers. With only one job's processes at a time, a site could
not have used its model once the next job began, which may be seconds later. Handing each site the trunk would change who may see
it. So a server starts a process for a closed job on demand. That process has no ledger and no coordinator, and answers from its log
and replicas. The same process refills a lost disk, or old jobs would lose a replica with every replaced machine.

## Failure

A job that cannot go on must make way, but an expired certificate or a bad upgrade looks the same as broken code, and may strike a
job that has trained for days. We considered withdrawing a failing site automatically, and failing only jobs that have saved nothing.
Both were special cases of one simpler rule: failure destroys nothing, and `retry` offers the same run again.

## What the first review and the audit found

An independent review of 66a1602 reproduced 14 findings on real processes, and two of them lost saved steps. An audit under faults found
four more. Most had one of three causes, and we changed the design at each.

| cause | what happened | now |
|---|---|---|
| A closed job's completeness rested on one position and an empty marker file. | A server with an empty disk, whose peer was down for two minutes, marked a job as done with nothing in it. Failed jobs were never refilled. Damage to a closed job went unnoticed. | Every job that has ended is refilled. A closed server copies the log until no other server has more. The marker holds a digest of the whole state folder, and is written only when nothing is lacking. |
| Spent privacy rested on what others say of a job. | `cancel` and `retry` spent ε = 5 under a limit of 3. Lying servers hid that a job had begun. A refusal from an old disk replaced an approval. | The limit counts every approval that the site has sealed. An approval and a refusal are two notices, and neither replaces the other. |
| A server acted for good on something that it merely lacked. | One flipped bit in an approval retired a site. A server outside the job ended a cancelled job early, with 0 saved steps. | A server acts only on a notice that it has, and only on a job that it is in. |

One finding was older than the queue. A job could name one finding in 31 spellings, which all read the same column but each got noise of
its own. A majority vote then gave 99.4% of the true labels, where ε = 1 allows 73.1%. Spellings of one finding are now one name.

Our wrong guess was that a closed job needs less care than a running one. Its saved steps are promised just the same.

## What the second review found

A second review, of 27f5030, lost steps again, each time in a job that was not running. So did the audit, with `remove`.

| what happened | now |
|---|---|
| A job that had saved steps and waited for its `retry` was neither open nor ended, and nobody refilled it. | A server keeps every job that has ever begun. |
| All four members were replaced while a job was closed. Its `retry` began an empty ledger, and an empty server wrote a second `Begin`. | The queue says how far the log had come. Members that lack that much wait for `recover`. |
| A closed job counted on a machine that a later job had retired, and so never made up for its replicas. | A server that sees a retirement tells the queue, and the earlier jobs place their replicas anew. |
| `remove` was given while only a server with an old queue answered, and deleted a job from which a running job started. | A removal counts for nothing while another job needs the job, whoever knew of that. The command also needs nearly all servers. |

The last of these shows the limit of a queue without a vote. An old copy does no harm only while nothing is destroyed on its word.

## What the third review found

A third independent review, of bd379ef, reproduced 12 findings on real processes, six of them with real network partitions. Seven lost or
stranded saved steps, all in jobs that were not running. The findings had three causes.

**1. Only a job that had *ended* said how far its log had come.** A job that was stopped for another said nothing. A job whose servers could not
start said 0. Once the four members had been replaced, one at a time, such a job began an empty ledger, and its log forked.

The position is now a notice of its own, `Reached`. Every server that has a process for a job sends it when its log has grown, whatever the job's
state. For the running job that happens each time the position doubles, since every node writes every notice to its disk. The notice replaced three fields of
`Ended`, and `jobs` no longer shows 0 steps after a blackout.

The worst finding had the same cause, but no position could mend it. After a blackout, the ledger held a `Round` that no server had written to its
disk. The job then failed. The servers repaired all that *their* logs named, so two new disks later that round's sum was gone. `retry` brought the
entry back from the ledger, and the job waited for the sum for ever. The servers of an unfinished job now also keep every blob that the rest of the log
could still name. That is the rule by which they already decide what they may delete.

**2. A closed job was repaired by other rules than a running one.** It made up for a server only when a later job had retired that server, and said so in
a `Gone` notice. That was wrong in both directions: a retired server may come back, and a dead one may never be retired. `Gone` is deleted. A closed job now
makes up for a server that has not answered for 60 s, as a running job does.

Repair also needed the job's network to build. A job that had failed because of a broken import therefore lost its replicas, one disk after another, and
no command showed it. The log and the replicas are now in a class, `Keeper`, that runs none of the job's code. `jobs` shows what each server waits for.

**3. Something final rested on a copy of the queue that was behind.** A site with a new disk approved a job beyond its limit on privacy. It now needs an
answer from nearly all servers, as `remove` does, and checks the limit again at each start. A removal that crossed the offer of a dependent job was
taken back after the servers had deleted the files. Now the removal wins, unless the dependent job has begun.

| option that lost | why |
|---|---|
| A job gives the ledger up only by a `Close` entry that is on two machines. The reviewer proposed this, and it would remove the first cause altogether. | A job whose ledger is lost would hold up every later job until `recover`. It also needs a reader of the ledger inside `serve`. |
| A resumed job always takes a new ledger from the servers' logs, and members keep nothing. | A hospital is told of a step once one server has it on its disk. If that machine is then lost, only the old ledger has the step. |
| A `Keeper` first, which builds the network only when a hospital asks. | The hospital would move on to the next server while the first builds, so all servers would build it. |
| A restored site runs nothing until it has heard from nearly all servers. | With two trunk machines down, no restarted hospital could train. So a site that is restored from a backup, on the wrong side of a partition, may train on in a job from which it had withdrawn. [The guide](../docs/how-to/jobs.md#what-happens-when-a-machine-fails) says how to avoid that. |

None of these four was built.

## What the fourth review found

A fresh review of those mends forked a log again, and found a repair that never ended. Our wrong guess was that a server could simply *ask* its processes how far their
logs had come. One slow answer blinded it to every job for two minutes.

| what happened | now |
|---|---|
| A closed job's process came and went between two questions, so its position was never told. | Nobody asks. The process writes where its log ends as its last act, and `serve` tells the queue whenever it finds the job whole. |
| `Reached` named a position that was on one disk only. That disk was lost, the other servers waited for it for ever, and advised `recover`, which dropped 9 saved steps. | Servers wait only for the end of a finished job, which is on two machines. |
| A server that was opened to answer a peer checked itself too, and so opened that peer again. With 22,000 steps this never ended. | A server that holds all of a job only answers. |
| `jobs` listed no repair in a new server's first seconds, so a script that followed the guide wiped three servers in 4 s. | A job is listed until it has been found whole. |
| A server whose disk had died still answered for the queue, so nobody made up for its replicas. | `serve` tries its disk every 5 s, and does not answer while that fails. |

**The ledger of a stopped job.** One loss was left. A job stopped while its last steps were on one server's disk and in the ledger. That server got a new disk, and later so did the
members, one at a time. Nobody had repaired that ledger, so two steps that a hospital had been told of were gone. This was the fourth finding with that one cause, so we looked again.

| option | why not |
|---|---|
| Say in the guide that such a job must be tried again first. | We did, for half an hour. A promise with an exception is a broken promise. |
| Tell a hospital of a step only when two machines have its entry. | It puts a round trip between servers on every step of every run, and brings back [the witnesses](witnesses.md). |
| Let a job give up the ledger only when two machines have read it to the end. | A job that is stopped for another cannot wait for that. Without such stops, a job whose servers are all gone would block the queue for good. |
| **Each member keeps a backup of its stopped disk at the trunk servers.** | Chosen. |

A backup is what the member would have read from its own disk at the next bootstrap. So the ledger's argument needs no change: a restored backup is at worst an old disk. Neither side is in
charge, since the member and each server compare ranks and the one that is behind takes the other's file. A failed job now needs no `recover` however many members have been replaced.

## What the fifth review found

It attacked the backups, and lost saved steps in two ways. Both were mistakes in keeping the books, and neither touched the ledger's argument.

| what happened | now |
|---|---|
| A job was retried while a member was writing its backup. The member then took that backup for the one of the job's *next* stop. | No etcd starts while a backup is being made. |
| `jobs` counted backup files, so those of an earlier stop passed for new ones. | A server counts the members that it has heard from since the job stopped. |
| A member asked for its backup once, reached only a new server, and then advised `recover`. | It waits for servers on two machines. |
| Damage that came while a closed job was open was hashed into the note that the job is whole. | The process reads everything once more as its last act. |
| Two members that lost their disks together took old backups, and the loss went unnoticed. That is beyond the fault model. | A resumed job tells the queue of its first new entries at once, so an old backup is seen to be short. The member reads the queue from two machines first, and a short backup does not count as a sound disk. |
| A server with a full disk held up the others' repairs, and `jobs` named the wrong server. | `jobs` says whose disk is full. |

The audit of dd252ae then saw a running job stopped for another, probably because a server came back alone with an old queue and began that other job. A server now begins no job until it has heard from a second machine.

## Stolen keys

A notice used to count for ever, so one from a stolen key could end the queue. [That bug's file](bugs/revoked-notices-still-count.md)
says what now becomes of a revoked key's notices, and which other designs we rejected.
