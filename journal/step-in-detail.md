# A step's path in detail, as of beadade7

The manual explains [why a step is safe](../docs/explanation/protocol.md). It used to describe the mechanisms below too, with their numbers. They decide
how a step is stored and how fast it runs, and they change with most releases, so this page records them as commit beadade7 had them.

## How a step is computed

```text
hospital                          trunk server                        ledger
 Ask ---------------------------> waits for a credit and for memory
                      <---------- Grant: the lease begins
 step ID, batch, activations ---> trunk forward, on version v
 head forward, backward <-------- features
 feature gradient --------------> trunk backward, on version v
 bottom backward <--------------- activation gradient
 writes its gradients to disk     writes its gradient to 3 zones
 Vote (versions, digests) ------> Save ----------------------------> appends to the log
                                  reads its Save in the log <-------
                                  Seal (time left on the lease) ---> appends to the log
                                  reads: saved or refused <---------
 applies the step <-------------- News
```

The hospital begins by asking a server for a step. The server waits for a [*credit*](#scheduling), which is the
scheduler's permission to start one step, and for free [memory](#memory). It then answers with a `Grant`. The server's
share of the step, which is the trunk's forward and backward computation, is called a *pass*. The hospital's `Vote` says
that its own gradients are on its disk, and gives their *digest*, which is a cryptographic fingerprint. `News` tells the
hospital the outcome.

A **step ID** has the form `run/hospital/incarnation/sequence`. The *incarnation* counts how often the hospital's
process has started, and the sequence number counts the steps since that start.

An ID is used for one attempt only. If anything goes wrong once a step has taken a `Grant`, the step is refused, and the
hospital trains the batch again under a new ID. The hospital's later steps stay valid, because a step reads only weights that
come from saved steps.

A hospital keeps up to `in_flight` steps open at once. Any trunk server can compute any step.

An `Ask` names no step, so the hospital can ask before the step exists. The hospital asks as soon as it has voted for an
earlier step, and gives each grant to its oldest step that has no grant yet. A step is therefore open for only three
round trips: one for the activations, one for the gradients, and one for the vote. If no step is ready for a grant
within 0.4 s (half of `timing.reclaim_s`), the hospital gives the grant back, and no step is refused.

## How a saved step is applied

**At the hospital.** The hospital fetches the facts that concern it from any trunk server. For each saved step, in
order, it passes the stored gradients to the optimisers of the bottom and the head. Its checkpoint holds the weights
together with the number of facts applied, so a restart can neither skip nor repeat a step.

If the gradients are not on its disk, the hospital computes them again through a trunk server. It uses the versions of
the weights that the `Save` names, and checks the result against the digest in the `Save`. This one rule recovers a
hospital from an empty, old or damaged disk.

**At the trunk servers.** The trunk changes in *rounds*. A round takes the next saved steps in the log, at least
`round_steps` and fewer than twice as many, and makes the next *version* of the trunk:

1. Each `Save` names [the three servers that hold the step's gradient](#replicas). The first of them adds up its steps'
   gradients, in the order of the log. The result is that server's *subtotal*. If a gradient is larger than 6 MiB, the
   server adds it as soon as its step is saved. If that server fails, the coordinator computes the same subtotal from
   the other replicas.
2. [The coordinator](#the-coordinator) adds the subtotals, in the order of their first steps, and runs one step of the
   optimiser. The log thus fixes the order of all additions, and with it every bit of the result.
3. The coordinator stores the sum in three zones, and proposes a `Round` entry with the digest of the new weights.
4. The new weights spread from server to server. Each server checks them against the digest in the log.

The servers also store a checkpoint of every 16th version. From the checkpoints and the sums, they can compute any
version again.

In a large trunk, several threads share the optimiser's step. Each thread *owns* one weight tensor at a time, so the
result has the same bits with any number of threads. An optimiser of your own gets all the weights at once, in one
thread. Versions and checkpoints leave out the frozen weights, because every server has those weights from the start.
Snapshots include them. A run that release 0.2.0 began keeps its frozen weights in every version.

Each step's gradient is multiplied by a factor before it is added to the sum. The factor depends only on the log, so a
replay finds the same factor:

```text
factor = min(1, (staleness_steps ÷ staleness)²) × min(1, (norm limit ÷ gradient norm)²)
```

A step's *staleness* is the number of steps that were saved before it, but were missing from the version of the trunk
that it read. The second `min` keeps one hospital from ruining the trunk with a huge gradient. The norm limit is 8 times
the usual gradient norm of the median hospital, and at least 1. The limit is 100 for the run's first step, and rises
above 100 only if more than half of all hospitals have such large gradients. A job with one hospital and
`training.staleness_steps = 0` has no norm limit, so that it trains as plain PyTorch does.

The log also determines a round's learning rate. The round's
position in the schedule follows the job's progress, unless the round's hospitals are behind the job:

```text
job's progress  = steps saved before the round's last step ÷ all steps of the job
step's progress = the number of the step's batch ÷ its hospital's batches in all epochs
position        = min(job's progress, mean progress of the round's steps)
```

If a round would make a weight or the optimiser's state infinite or NaN, every server *skips* that
round. The new version then equals the previous version. The round's steps stay saved, and their hospitals still apply
them. The servers therefore refuse every step on that version and on later ones, so the hospitals stop with an error, and
`verify` fails for a later snapshot. The log marks such a snapshot as *spoilt*, so the job fails even if no step follows,
and no command uses that snapshot's model. A job that release 0.3.0 or 0.2.0 began trains on instead.

## Replicas

Before a server proposes `Save`, the step's trunk gradient is on the disks of three servers in three different zones.
Each copy is a *replica*, and those servers are the step's *trunk shard*. They delete the gradient once its round is in
the log. Sums and checkpoints are also stored in three zones, and stay until they are pruned.

The servers form *teams* of three, and each team stores the gradients that its own servers compute. All servers
therefore write about the same amount. The servers of a team take turns at adding up its gradients, for 16 rounds each.
A team with fewer than three servers gives the remaining replicas to the other servers in turn.

With `numerics.trunk = "bfloat16"`, most tensors of a gradient have only 16 significant bits. The server checks every
value, and sends and stores a tensor in 16 bits only if that loses nothing. Sums always have 32 bits, and so do the
gradients of a run that release 0.2.0 began.

Replicas travel in chunks of 4 MiB, which the receiving server hashes and writes one at a time. The memory that they
take at a server does not depend on the number of passes at other servers:

| For | At most |
|---|---|
| Replicas that the server stores, sends from its disk or checks | One chunk for each server, and 8 more chunks |
| Gradients and subtotals that the server adds up | 3 times the trained weights, or 24 MiB if that is more |

A server that fetches a large sum or checkpoint writes it to a temporary file in its state folder. The server does the
same with gradients that exceed the second limit during a fault. If its disk is full, the server keeps that data in
memory.

If only two zones can be reached, two replicas are enough, because the step still survives the loss of one zone. The
third replica goes to another machine if there is one, and to the third zone later. If only one zone can be reached,
training waits. A trial in a single zone counts machines instead, and a trial on a single machine counts servers.

The log records the zones, so all servers count replicas in the same way. If a server's node file names newer zones than
the log does, the server proposes those zones before it computes any step. Every server then fetches the replicas that
the new zones assign to it.

Every trunk server stores the whole log, and writes an entry to its own disk before it tells a hospital about the entry.
The ledger discards an entry only when three zones have stored it, or all zones if there are fewer. If the third
zone is more than 2,000 entries behind, two zones are enough.

## Snapshots

A snapshot is a position in the log. A round always ends at that position. Each party writes its weights and optimiser
state as of that position to `snapshots/N.safetensors`, and adds the file's digest to the log in a `Part` or
`SettledPart` entry. Training continues meanwhile.

A hospital waits for the trunk's part before it files its own, and then takes these steps:

1. If the trunk has BatchNorm, a server
   [measures this hospital's running statistics](../docs/explanation/learning.md#batchnorm-in-the-trunk) on the trunk's part.
2. The hospital [settles its model](../docs/how-to/results.md#how-a-model-is-settled) on the trunk's part. It sends up to 32
   trained batches forward, and writes the result, its *settlement*, to `snapshots/settlement-N`.
3. The hospital proposes a `SettledPart`, which names its weights, the statistics and the settlement by their digests.

These passes are not steps. They have no lease, send no gradient and change no weight. A hospital makes one such pass at
a time if it still has steps left, or if its link is slow. Any other hospital makes `in_flight` passes at once, and
spreads the final snapshot's passes over several servers.

| What happens | What becomes of the settlement |
|---|---|
| The hospital stops before its part is in the log. | The hospital settles again when it returns. A snapshot's trunk outlasts pruning. |
| The hospital hears that its part is in the log. | The hospital copies the settlement into its checkpoint, and so into its mirror. |
| The settlement's file is lost or damaged. | The hospital writes the file again from its checkpoint when it starts. |
| The state folder is lost, and no mirror has the settlement. | The rebuild settles again, and compares the result with the digest in the log. |
| The model's outputs are not finite, or the hospital has lost its weights of that snapshot. | The hospital files a plain `Part`, and cannot use that snapshot as a model. |

A run that release 0.2.0 began is never settled, and its hospitals file a plain `Part`.

The snapshot is *pending* until every party's part is in the log. A hospital that is away adds its part when it returns,
and a retired hospital is left out. When nothing is left to train, the log takes the final snapshot by itself.

## Speed and fairness

Nothing in this section can make a step unsafe. These mechanisms decide only when and where a step runs.

### The coordinator

The log names one trunk server as the *coordinator*. The coordinator does the work that would be costly if every server
did it:

- It schedules steps.
- It writes all servers' `Save` and `Seal` entries to the ledger. While few steps run, it writes each entry at once.
  Under load, it collects entries for up to 64 ms, and writes them as one *group commit*. The busier the servers are,
  the longer it collects.
- It tells all servers which servers are alive, and [which nodes are slow](#slow-servers-and-members).
- It closes rounds, trims the ledger, prunes history and, if the job sets `retire_after_s`, retires absent hospitals.

The coordinator decides no step. If there is no coordinator for a moment, or two servers both act as coordinator, steps
are only slower. When the servers stop hearing from the coordinator, they elect another with an `Elect` entry. The new
coordinator needs nothing from the old one.

A coordinator whose writes to the ledger are late asks to be replaced. The other servers keep that coordinator if the
ledger is as slow for them.

A new coordinator does need the optimiser's state, which it computes from the last checkpoint and the sums since. With a
large trunk, that could take a long time. The server that would be elected next therefore acts as a *standby*. The
standby applies the rounds to its own copy of that state, and aims to leave no more than 32 MiB of sums unapplied.

A network fault may split the servers into groups that all reach the ledger, but not each other. Those groups could take
the coordinator's role from each other for ever. To prevent that, a coordinator that cannot hear two or more servers
writes `Preside` entries, which say how many servers and zones it still hears. While those entries appear, only a
stronger group elects another coordinator. A group that spans two zones is stronger than a group within one zone, and
otherwise the larger group is stronger.

### Cut links

When a link is cut, the servers that still reach the coordinator usually do all the work. Where that is not enough, a
server takes a *detour*, and reaches another server through a ledger member:

| What the server cannot reach | What takes the detour |
|---|---|
| Any server with free disk space in a second zone | All its connections to the servers that it cannot reach |
| Servers in two zones, which could hold every replica of a gradient, sum or checkpoint | Only its requests for such replicas |

The two servers use TLS from end to end, so the member can neither read nor change what it carries. The member dials
both servers, and needs no further port. A server that takes a detour logs `reaches trunk-2 only through ledger-1`, and
returns to the direct link when that works again. Training waits if no single member reaches both servers.

A server's `serve` also takes detours while it reaches no second zone, so jobs still end and begin. A closed job's replicas
are repaired only over direct links.

A hospital that cannot reach a server sends its steps to the other servers. It tries that server beside its steps, and
uses the server again once the server has answered. A server takes back a grant that no step has used if the hospital has
been silent for `timing.silence_s`, and for as long as the hospital's other steps could have blocked its link.

### Slow servers and members

The coordinator compares each trunk server and each ledger member with its peers, and calls a node that is far slower a
*straggler* ([`protocol/stragglers.py`](../src/splitledger/protocol/stragglers.py)). Only work that all peers do is
timed, so a long round does not make the coordinator itself look slow.

| Cause | What is timed | The least delay that counts |
|---|---|---|
| `processor` | How late a timer fires | 80 ms |
| `disk` | A server's write of the log | 80 ms |
| `commits` | A member's commit, without the round trips to the other members | 80 ms |
| `link` | A server's transfers with at least two other servers | 0.6 s for up to 8 MiB |

A node becomes a straggler when its delay stays above this limit for 1.5 s, or for the usual time of a step if that is
longer. A ledger member is allowed twice as long.

```text
limit = max(least delay, usual time of a step ÷ 10) + 3 × the peers' median delay
```

The coordinator has the most work, so it is compared with the slowest server that is not a straggler. If more than half
of the peers would be stragglers, none of them is treated as one.

- **A slow server** gets no steps, adds up no gradients and passes no weights on. Hospitals read the log through other
  servers. The slow server gets a new replica only if that replica could not otherwise reach two zones. Once the server
  has held a step for 2 s, the hospital has that step refused, and trains the batch at another server. Hospitals do the
  same with a server that the coordinator no longer hears.
- **A slow coordinator** also asks to be replaced. If its successor is slow from the start, the role itself may be the
  cause, so the successor waits twice as long before it asks.
- **A slow ledger member** is avoided, and the servers use the ledger through another member. If the slow member is
  etcd's leader, another member first takes over that role.

A server whose backward passes take 0.6 s more than three times its peers' is reported as slow too. So is a server at which most
of its hospitals, and at least two, lag 0.6 s more than three times what they lag at another server. Such a server is not a
straggler, and the scheduler gives it a smaller share of the steps.

A straggler gets work again when it has been quick for 3 s, or for 10 s if its link was slow. That time doubles whenever
the node soon turns slow again, up to 32 times the original. If a hospital has been able to reach only stragglers for
10 s, those servers get work again for a minute.

### Scheduling

A step needs a *credit* from the coordinator before it reads any weights, and holds the credit until its `Save` is
proposed. The pure function in `protocol/scheduler.py` hands out credits
by four rules:

1. **Few steps run at once,** which limits staleness. Each server offers a number of credits, and the job limits their
   total. [Slow hospitals](#slow-hospitals) may run further steps, up to half of that total.
2. **Hospitals get credits in proportion to their remaining steps,** so that all hospitals finish together. A hospital
   goes first once it has waited for 1.5 s, or for 1.2 times its mean time between steps if that is longer.
3. **A small hospital is held back to the pace of the largest hospital.** The small hospital waits at most 2 s between
   steps, or the time of 12 steps of the largest hospital if that is longer.
4. **A step runs on the server that its hospital asked,** unless that server is full.

A step that takes three times as long as usual is *overdue*, and no longer counts as holding a credit. A step also has
no place in the log until it is ready to be decided. For these two reasons, a stalled hospital does not hold up the
others.

### Memory

A server reserves a step's memory in two parts:

| Part | What it holds | When it is reserved | Size in [the main job](../docs/reference/measurements.md) |
|---|---|---|---|
| *Room* | The activations, then their gradient, and the version of the trunk | From before the upload until the end of the download | 17 MiB |
| *Workspace* | Everything else that computing takes | From the end of the upload until the trunk's gradient is stored | 36 MiB |

If a hospital is late in sending the gradient from its head, and another step needs the memory, the server takes the
workspace back. When the gradient arrives, the server runs the trunk forward again on the same version, which gives the
same bits. A late step therefore holds only its room. While no hospital is late, a server starts only as many steps as
it has workspaces for, so it computes nothing twice.

The reservations cannot exceed the server's *memory budget*, which is `trunk_memory_mib`. If the budget is used up, the
next step waits without sending anything. Each [stripe](#flow-control) of a step adds 256 KiB to the step's room. A
server allows no stripes if they would leave it too little memory for one of its first two steps. The kernel's socket
buffers are outside the budget.

When memory is short, hospitals take turns, and no hospital gets more than half of the budget unless a single step needs
more. If a hospital has been silent for 0.8 s (`timing.reclaim_s`) and another pass needs its memory, its step is
refused. If one server has no room for a step, the hospital asks another server, without losing its place in the line
for credits.

The budget also covers rounds, and the old versions of the trunk that a server makes for hospitals that rebuild or
score. A server reserves at most this much for that work:

```text
reserve = 144 MiB + 12 × the size of the trunk's trained weights + 4 × the size of its frozen weights
```

With Adam, the factor 12 becomes 13, and with an optimiser of your own it becomes 18. A server may exceed its budget by
a quarter to hold this reserve, and takes the rest of the reserve out of the budget. If the trunk has less than 1.4 MiB
of weights, the reserve takes at most a quarter out of the budget. Old versions and optimiser states of over 6 MiB are
kept in temporary files in the state folder, and stay in memory only if the disk is full.

`run`, `preflight` and the servers refuse a budget that leaves no memory for a step. `provision` and `submit` refuse it
too, if they can build the job's network.

### Slow hospitals

The *lag* of a pass is the time for which the server waits for the hospital: for its upload, its head, its download and
its vote. A hospital is *slow* if its last lag was at least 0.8 s (`timing.reclaim_s`) longer than the lag of the
quickest hospital that is at work, and at least twice as long. As a result, no hospital counts as slow if all have
equally slow links, or once the quick hospitals have finished. The quickest hospital is judged by the second longest of
its last five lags, so that one unusual pass changes nothing. The coordinator tells all servers which hospitals are
slow.

- **The slow hospitals share half of each server's memory.** A pass that began in that half runs to its end, and the
  slow hospital that was served longest ago goes next. A pass that turns slow outside that half is refused only if a
  quick hospital needs its room.
- **If each server has memory for only one step,** half of the servers serve the slow hospitals instead. `run`,
  `preflight` and the servers warn of such a budget. They refuse the budget if several hospitals would share a single
  server, and `admit` refuses to add a hospital to such a job. A job may still be left with a single server after
  failures. The slow hospitals then use that server whenever the quick hospitals have left it idle for 0.8 s, or have
  saved no step for 10 s.
- **Slow hospitals have credits of their own,** and do not set the pace of the quick hospitals. The quick hospitals may
  therefore finish long before the slow ones.
- **One slow hospital cannot shut out another.** A slow pass is refused once it has lasted longer than the lease of
  another slow hospital that is waiting. The refused hospital then waits for as long as its pass lasted, and is allowed
  twice that time for its next pass.
- **A hospital is quick again after one quick pass.** From time to time, the coordinator treats one slow hospital as
  quick, so that a hospital that was late only once need not wait behind the slow ones. If the hospital is still slow,
  that step may be refused, but the hospital keeps its place among the slow hospitals.

When many hospitals turn slow at the same moment, the servers can find the hospitals that are still quick only by
running their steps. To find them sooner, the scheduler starts two more steps for each step that proves slow. If memory
then runs out, a server refuses each pass whose lag reaches twice the lag of the quickest hospital.
[The measurements](results-before-0.5.md#hospitals-that-turn-slow-together) show what the quick hospital loses.

### Flow control

A hospital measures its link by timing its own steps, and has no settings for this. It keeps the link busy and the
link's queues short:

- It sends at 95% of the measured speed. Every fourth transfer goes 9% faster, to find out whether the link can carry
  more. After a slow transfer, only about one transfer in 20 goes faster.
- It divides the activations and their gradient into up to 8 *stripes*, one for each 16 KiB that the link carries in a
  round trip. Each stripe travels on a TLS connection of its own. With Linux's defaults, one connection cannot fill a
  link that is long or fast, or that loses packets.
- It keeps those connections in use, because TCP slows an idle connection down. It sends small messages on each
  connection for 2 s after a stripe. If a server fails, the hospital moves all its steps to one other server.
- It begins each upload just as the previous upload ends.
- On a slow link, it lets only one download run at a time.
- It opens no more steps than can finish within their leases.
- It avoids a server for a minute if the path to that server is much slower than usual for 6 steps in a row, or for 32
  steps that have stripes.

Connections use the TCP congestion control that their machine is set to. The algorithm BBR would pause each connection
for 200 ms in every 10 s, so a node restarts BBR every 8 s on a connection that is sending at the hospital's measured
speed.

### Noticing a failure

Both ends of a busy connection send a *keepalive* message four times a second.

| After this much silence | This happens | Setting |
|---|---|---|
| 2 s from a trunk server | The hospital has the step refused through another server, and trains the batch again. | `timing.silence_s` |
| 1.25 s from the coordinator | The servers elect another coordinator. | `timing.failover_s` |
| 2.5 s from the ledger or the coordinator | The server accepts no new steps. | Twice `timing.failover_s` |
| 60 s from a trunk server | The other servers make its replicas again. | |

A timeout that fires wrongly costs time, and never safety. All timeouts are in
[`config/timing.py`](../src/splitledger/config/timing.py).

## Cores and memory

| Node | Processor time for one step of the stand-in | Cores | Memory with the stand-in |
|---|---|---|---|
| Hospital | About 0.1 s | 2 to 4 | Under 1 GiB |
| Trunk server | About 0.15 s | The server's steps per second ÷ 2, and at least 2 | About 1 GiB |
| Ledger member | Negligible | 2 | Under 0.5 GiB |

The main job uses 16 trunk servers with 4 cores each. Add trunk servers before the existing servers reach 50% load,
because a step that waits at a server leaves the hospital's link idle. A large network such as DenseNet-121 needs
seconds of a server's processor time for each step, so the servers' cores then limit the speed, and the links do not.

Run one trunk server on each machine, and set `threads.trunk` in the alliance file to the machine's cores. These
settings tune a server further:

| Setting | File | When to change it |
|---|---|---|
| `trunk_memory_mib` | Job file | This is the server's *memory budget*: the memory that it may use for steps and for [updating the trunk](../docs/explanation/protocol.md#memory). Allow for two steps for each of the server's threads. |
| `numerics.threads_a_pass` | Job file | With a value of 1, one core computes one step, so a large server holds many steps at once. With a value of 4, four cores share each step. That needs less memory, and each step uses more recent weights. |
| `credits` | The server's node file | This is the number of steps that the server runs at once. Raise it if the hospitals are far away and a step needs little computing. |

A server's whole process needs 1.25 times its memory budget, plus the memory of Python and PyTorch. **If the budget has
room for only one step, slow hospitals may use only half of the servers,** and `preflight` warns you. A job of several
hospitals is refused if its only server has such a small budget.

With a network as small as the stand-in, one server process cannot move data fast enough for more than about eight
cores. Run several servers on a larger machine.

## Settings that are chosen for you

If your job has a network of your own, you can leave the settings below out of the job file. splitledger then chooses
values that keep the servers' cores busy. `run` chooses them for this machine's cores and free memory. `provision` and
`submit` choose them for `threads.trunk` and `server_memory_gib` in the alliance file.

In the table, a *pass* is a trunk server's share of one step: the trunk's forward and backward computation.

| Setting | How it is chosen | ResNet-50 at 224 pixels, for the main job on 16 servers of 64 cores |
|---|---|---|
| `numerics.threads_a_pass` | More threads for each pass mean fewer passes at once. splitledger takes the fewest threads with which those passes fit in memory, and it allows a short job fewer passes at once. Passes with under 256 MiB of activations get one thread. | 8, so 128 passes run at once |
| `in_flight` | Twice as many steps as passes run at once, shared among the hospitals by their size, with at least 4 each. | 4 at the smallest hospital, and 15 at the largest |
| `training.round_steps` | At least half as many steps as passes run at once. | 64 |
| `trunk_memory_mib` | Enough for twice as many passes as a server computes at once, if its memory allows, and at least 512 MiB. | About 48 GiB |

A run records the first three settings, and keeps them when it resumes or is replayed on other machines. Set them yourself
if two runs on different machines must have the same settings. If a server has less memory than expected, it lowers the
chosen `trunk_memory_mib`. A hospital lowers the chosen `in_flight` until its steps fit in half of its memory. Each node
reports such a change in its log.

The more passes run at once, the older are the weights that each pass uses, which
[costs accuracy](busy-cores.md). If accuracy matters more than time, set `training.round_steps = 24`. At
most about 48 passes then run at once.

## How a node recovers

| Node | After a restart with a good disk | With an empty, old or damaged disk |
|---|---|---|
| Hospital | It loads its checkpoint, and applies the steps that were saved since. | It starts from its mirror if it has one. It then computes each missing step again through a trunk server. |
| Trunk server | It loads its checkpoint, and reads the rest of the log. | It keeps the undamaged part of its own log, copies the rest from another server, and starts serving. It fetches its share of the replicas meanwhile. |
| Ledger member | It [joins the other members, or bootstraps a new cluster with them](../docs/explanation/ledger.md). | It does the same, because a member never trusts its own disk. |

With a good disk, a restart does not take longer as the log grows.
[The known issues](../docs/reference/known-issues.md#known-issues) list any exception.

A trunk server also reads all its files after every start and once an hour, to find damage early. A damaged file does
not count as a replica, but the server keeps the file until a good copy has replaced it. Between those readings, the server
reads every file whose size or time of change differs from what it last saw. The files of the queue are read back all the time, 16 a second.

A bit that decays on the medium changes neither a size nor a time. So the servers read all their files again whenever an operator runs `status`,
`jobs`, `drain`, `verify` or `replay`. `status` and `jobs` wait only some seconds for that, and otherwise say that files are still being checked.
A reading that takes more than 2.5 s also answers the next questions, for 20 times as long as it took, and at most for 10 minutes.

The servers also count each other's replicas (`trunk/replicas/census.py`), and copy whatever is in too few zones. Each
server does that after it starts. The coordinator does it every 30 seconds, and whenever a server comes or goes.
