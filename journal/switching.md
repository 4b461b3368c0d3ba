# Switching to a later release by one order

## The problem

Every release has changed the wire, and nodes of two wires cannot talk. So all servers and members had to be stopped and
upgraded within one hour, and each hospital was out of the job until its staff had done the same. In a trial with one
hospital on 0.3.0, the job gave up its turn and then refused `snapshot`. The hospitals that had trained all their steps
could not `export`.

To speak two wires was ruled out from the start, as every message would need a second data path. The options below were
compared by reasoning. Only the chosen ones were built.

## How the order travels

| Option | Why not |
|---|---|
| A notice in the queue | Members do not read the queue. A hospital that was down cannot read it once the servers have switched, and one that is slow to ask loses the race with them. So a second way is needed in any case. |
| No order: a node switches when a server shows a later wire | One server's key, or one early upgrade by hand, would take hospitals out of the job for good. |
| **A signed value that only grows** | Chosen. It travels with the revocation lists, which every node asks for anyway, and as the payload of `OtherRelease`. |

The order names a release and its wire, and nothing else. It needs no ledger and no sequence, so an order that is given
twice, cut short or replayed needs no rule of its own. The core authority signs it, since it cannot be taken back.

`OtherRelease` already was the one message that every release must understand. Releases before 0.5 never read its payload.

## Which program a node may run

| Option | Why not |
|---|---|
| A key of the node file, or a note that a command leaves in the kit | Kits come from the operator, and the node can write its own kit. A path there would let either choose the program. A path also goes stale when a hospital moves. |
| A link that the node turns, and that the service manager starts | The unit and the container let a node write only its kit. |
| **A folder inside the installation, which the node only reads** | Chosen. To install there is to consent, so the site needs no further command. |

The kit keeps only the number of the release that it has switched to. The first program reads that before anything else,
and becomes the later one with `execve`. That one rule serves systemd, containers, a restart without any server, and a
person who types the old command. It costs two more starts of Python, one of them to ask the program for its release.

We did not keep the old process as a parent that could fall back. The new release may have written to the disk by then,
and the old one cannot reach the servers any more. So the effort goes into the *rehearsal*, before a node calls itself
ready. The later release loads the kit and imports the role's modules. Both releases then compute the fingerprints of each
open job, which must be equal. That finds the likely mistakes: another PyTorch, or a library that only the job's network needs.

## When an order is refused

`objection` in `protocol/switching.py` refuses an order while a server or member runs that could not switch. Those that
are down may be few:

- Most servers must be ready, or the others might read on past `Upgraded`. See [late upgrades](late-upgrades.md).
- Three members must be ready, and servers in two zones.
- At most one zone's servers may be missing. We first overlooked this. A hospital that has switched is a new process, and
  waits for nearly all servers in case one holds its withdrawal. With two zones down, the order would have stopped
  hospitals that were training well.

## A hospital that is not ready

A snapshot is complete only with every hospital's part. But a hospital's model needs only its own part and the trunk's,
and both are final once the log has them. So a named snapshot may now be used while it waits for other hospitals. The
default still needs a complete one, so no script takes an early model for the result.

Once only late hospitals have steps left, the servers take that snapshot by themselves, and the job keeps its turn until
the others have filed their parts. For that, a server's own `serve` may now propose `Mark`. Its key could always write
that entry to the ledger.

## The first start of a server

A server discarded every checkpoint of another wire, and read the whole log again. That takes a time which grows with the
job, so no bound on the gap could hold. A checkpoint now says whether its writer has ever skipped an entry that it could not
decode. If not, the next release starts from it.

## Wrong guesses

- **That the rehearsal could compare with the terms on the node's disk.** A hospital has those only from its first
  checkpoint on. A rehearsal follows at once when a job opens, so it would usually have compared nothing.
- **That an image's environment can be copied as it is.** Its own OpenSSL was loaded by an absolute path, which is now relative.

## Measurements

`pytest -m drill -s tests/operating/test_switching.py` trains a tiny network on three servers, four members and two
hospitals. It then orders a copy of the package that has the next wire. `verify` and `replay` must pass afterwards. The
machine was a shared and busy AMD EPYC (Zen 5, AVX-512).

| Cores | Result |
|---|---|
| 1 | It failed before the order. The servers' rehearsals, beside all the training, outlasted the test's 300 s. A node with an open job then made three rehearsals, and now makes two. |
| 1 | With two rehearsals it failed at the same place. No rehearsal hung: each got 5% of the core, beside over 20 other processes. The members were ready after about a minute, the hospitals after 2.5 minutes, and the first server after almost 5. So the drill needs more than one core. |
| 7 | The longest gaps were 7.1 s and 6.5 s at the two hospitals. This is a single run. |

Three rehearsals took 14 s on an idle core at a server or a hospital, and a member's one took 3 s. A node that was down when
the order came rehearses before it switches.

1,200 seeds of `tests/simulation/switches.py` passed, and those seeds catch five planted bugs. The simulator has the real
switcher, order and rules. Its programs and its calls between nodes are models.

## What is left, and what has not been run

- **The gap of a large job has not been measured.** It includes the time in which a hospital opens its studies and a server
  builds its trunk, as after any restart. Nor has the gain from keeping a checkpoint been timed.
- **A rehearsal builds the job's network beside the running one,** outside the server's memory budget. That has not been
  tried with a large trunk.
- **No real systemd or container has switched.** `tests/deploy` has no such drill. A copied environment was tried by hand,
  and the tests check that the process ID stays and that the first program hands a restart on.
- Only the simulator has switched within one wire, or twice in a row. No real process has switched in a later job, or
  under `start`. No test exports one model from a pending snapshot.
- [The drill of a long job](promises.md#the-drill-of-a-long-job) checks rows U9 to U13. The
  independent audit's patterns allow the new field of `AskRevoked`, but that audit has not been run since.
- An order cannot change PyTorch. A release that needs another PyTorch must still be installed by hand.
- A server that is restored from before the order hears it again from the others. If all servers are, somebody must start
  one with the later release by hand, and give the order again.
- The web console and the alerts do not show who is ready.
