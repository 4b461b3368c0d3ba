# One wrong server on the trunk's side

**The problem.** [Passes and rounds were checked](faulty-servers.md), but an independent test found six ways in which one faulty server still got its way. A job's terms and the trunk's part of a
snapshot rested on one server's word. A witness was sent its caller's mistakes. A third server was not always asked, and an outvoted one still counted. Separately, a step could be
[saved after its lease](bugs/lease-stood-still-in-a-suspended-machine.md) when its server's machine was suspended.

**The decision.** Whoever proposes something final first hears the same result from a second server, as for rounds. No rule of the log has changed, so stored jobs get all of these checks too.
Options that lost were weighed by reading, and none was built.

## What the checks cost

Digests were timed as processor time on one virtual core of an AMD EPYC, as the median of 30, while the machine was busy. All else is counted. No whole job was timed, as no quiet machine was at hand.

| Check | When | Time | Bytes |
|---|---|---|---|
| The job's terms | once | one conversation, once the second server has built the network | one `Begin` for each server that is asked |
| A snapshot's part | each snapshot | A checker of rounds makes the part beside the coordinator. Storing waits for its digest, at 0.17 ms a MiB. | two small messages |
| The receipt | a checked step | 3.0 ms at the server and 3.0 ms at the hospital, for 16 MiB. The server's digests come before the gradient's message. | 18 |
| The receipt | any other step | 0.004 ms at the hospital, for 16 KiB of features | 1 |
| A group's gradients | each step in a group | 16 ms for 90 MiB, beside the sum's storing. Adding that gradient takes 5 ms. | none |
| Another machine's clock | each `Seal` or `SealGroup`, unless all servers share a machine | one round trip to the nearest other machine, between the `Save` and the `Seal` | two small messages, and 25 bytes a server in a heartbeat |

With the sample of one pass in 64, the receipt so costs the main job 0.1 ms of processor time a step. The main job has no groups, and on one machine it reads no other clock.

## A job's terms

| Option | Why not |
|---|---|
| `Begin` counts once two servers have proposed it | `Begin` names no server, and may not gain a field. Every reader of logs would need a second rule. |
| A later entry corrects the first | Hospitals and audits would have acted on the wrong terms already. |
| **A server asks the others before it proposes** | Chosen. `preflight` had the message already. |

A server is ready while it waits. We first meant it not to be, but `retire` needs its status, and a trial's server must hear that order. The log still takes no order before `Begin`, so
[replacing a lost server](bugs/a-waiting-job-took-no-new-server.md) then goes through the queue. And if no two servers agree, a server stops: a
network that draws its constants as it is imported would otherwise have turned from a clear error into a wait without end.

## Bytes that change in a server

| Option | Why not |
|---|---|
| The server hashes every upload | It costs each step 3 ms, and still misses a bit that flips in the download. |
| The hospital names its digests, and the witness compares | It misses the download too, and adds fields to what leaves a hospital. |
| **The server gives a receipt for a checked step** | Chosen. The hospital has the activations' digest anyway, for its egress record. |

A false receipt outvotes nobody, because a hostile hospital could then remove every server in turn. The server checks all its passes for a while instead.

## Leaving a job

We first planned a rule in the log, by which a `Drain` or a `Retire` would not count if it left too few sound servers. But `serve` must be able to retire a server that has left the installation, and
stored logs would have needed the old rule beside it. So the commands refuse, and a draining server waits.

## A suspended machine

| Option | Why not |
|---|---|
| The coordinator tells a server how long it was silent | It misses short pauses, the coordinator's own, and groups, whose entries go straight to the ledger. |
| The coordinator shortens each `Seal` by its own clock | It costs no round trip, but has the last two gaps too. |
| Clocks' readings in the log | It is exact only to their spacing, and needs a new kind of entry. |
| **Ask another machine after the `Save`** | Chosen. It is one mechanism for all servers and for groups. |

The first reading may be a heartbeat old. **We first counted that age against the lease,** which is exact, but a simulated job whose steps took 0.53 s of a lease of 0.7 s then never saved one. So the
other clock counts only once it is half a second ahead, and a shorter suspension can go unseen. A step is refused if every server on another machine has been restarted since its grant.

## What is left

- `hospital/servers.py` keeps its own tables. They are about a hospital's links, and a hospital has no roster from which a standing could follow.
- A server whose memory spoils only payloads is named in its log and the hospital's, but not by `status`.
- A doubted server that spoils an adder's subtotal as it receives it would blame that adder. It needs two faults in a row at that server.
- The sum of a group of more than two steps is still checked only by a sample of its first two.
