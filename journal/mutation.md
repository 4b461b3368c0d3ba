# Mutation testing

In release 0.1, deleting `self._ledger.fence()` passed the protocol's tests and all 400 seeds. We did not know how
many other guards were as unwatched. Now `make mutants` breaks the code that bears on safety in some 2,500 ways, and fails
unless each is noticed or explained. [The docs](../docs/explanation/testing.md#mutation-testing) name the files, and have the count for each.

## What the first run found

It used the code and the quick tests of 1d59f45, and 120 seeds. Tests on real processes, the planted
bugs and later seeds are too slow to run for each mutant, and may have caught some of these.

| | mutants at 1d59f45 | survived | mutants at 161ccf1 | survived, all explained |
|---|---|---|---|---|
| `protocol/` | 638 | 83 | 643 | 5 |
| `ledger/` | 205 | 19 | 268 | 7 |
| `trunk/` | 862 | 361 | 939 | 87 |
| `storage/` | 200 | 30 | 224 | 9 |
| `hospital/` | 206 | 53 | 206 | 7 |
| all | 2,111 | 546 | 2,280 | 115 |

The second run has four more files, and the code that had come in between. Among the first run's survivors:

- the fence, still, and `stop_copying` on the line after it;
- the coordinator counting a disk that has another log;
- a snapshot told to a hospital before it was replicated;
- a slot that a killed process had left unsynced, taken for durable;
- a hospital taking a step that it had no weights for, or a feed that went back;
- an `Elect`, `Mark`, `Drain` or `Leave` that landed late, and counted;
- never trimming the ledger, never deleting a blob, and never making up a lingering gradient's replicas.

None showed a bug in the code. The simulator let them through as it judges outcomes
under faults within the model, so it cannot see a guard that another covers for, or one against a liar or a
second lost disk. So `tests/trunk/` gives one server's real parts a scripted ledger and scripted peers, in virtual
time, and meets each guard alone. Those tests take about two seconds. Seeds killed 254 mutants in the
first run, and are now needed for 10.

## A review of the reasons

A second reading of the 115 reasons gave 13 of those mutants a test. None showed a bug in the code.

| the reason | what it hid |
|---|---|
| equivalent: another kind of key raises `TypeError` | An X25519 key raises `AttributeError`, so without the guard such a certificate stops whoever checks it. |
| speed: how long a server is waited for | A large blob, or one whose third server was once suspected, ends on two disks. |
| speed: how often a loop lets others run | If it never does, a server with a long log falls silent. |
| only a drill's aim | The drills of a step in doubt would pass without making one. |
| wording | It is the only sign that a history lacks an outcome. |

When `trunk/aggregation/` was first mutated, the seeds let through a part proposed before its marker or its trunk
was replicated, and a server that computes another version than the log has and carries on.

## The tool

| option | |
|---|---|
| `mutmut run` | Not tried. It deletes no statement, and passes over decorated functions, such as `ready`, `replicated` and `settled`. |
| Cosmic Ray | Not tried. It deletes no statement either, and its parser does not know `match`, in which the rules are written. |
| **mutmut's operators, and our own runner** | Adds deletion in a few lines. Each mutant gets a copy of the package, so any number run at once. |

The price is some 250 lines of our own, and a pinned version of mutmut. We left out its operators that change
strings or put `None` for a value. Deleting an assignment mostly gives a `NameError`, so the share that is killed
flatters the tests: the number to watch is that of the survivors.

## The run at 9c998cb

With the source of commit 9c998cb, 2,447 of 2,565 mutants are killed and 118 explained: 37 are equivalent, 49 bear on
speed or size, 21 on wording, and 11 make other changes that are harmless. The full run was at 884458f, and took
about three minutes on 128 cores. After it, only its new survivors and the mutants of functions that had changed or
been added were run, mostly against the quick tests alone.

| `src/splitledger/` | mutants | killed | explained |
|---|---|---|---|
| `hospital/history.py` | 59 | 57 | 2 |
| `hospital/state.py` | 63 | 62 | 1 |
| `hospital/store.py` | 84 | 81 | 3 |
| `ledger/client.py`: following and fencing | 30 | 25 | 5 |
| `ledger/member/rules.py` | 239 | 237 | 2 |
| `protocol/accounts.py` | 26 | 25 | 1 |
| `protocol/lease.py` | 14 | 14 | 0 |
| `protocol/rights.py` | 24 | 24 | 0 |
| `protocol/roster.py` | 52 | 52 | 0 |
| `protocol/signatures.py` | 41 | 41 | 0 |
| `protocol/snapshots.py` | 14 | 13 | 1 |
| `protocol/state.py` | 474 | 472 | 2 |
| `storage/blobs.py` | 106 | 102 | 4 |
| `storage/files.py`: writing durably | 20 | 19 | 1 |
| `storage/slots.py` | 120 | 115 | 5 |
| `trunk/aggregation/aggregator.py`: closing a round | 50 | 47 | 3 |
| `trunk/aggregation/snapshots.py` | 46 | 44 | 2 |
| `trunk/aggregation/sums.py`: adding up | 29 | 26 | 3 |
| `trunk/aggregation/versions.py`: checking and remaking | 60 | 60 | 0 |
| `trunk/coordination/coordinator.py`: reports, and the replicated position | 75 | 58 | 17 |
| `trunk/log/archive.py` | 192 | 177 | 15 |
| `trunk/log/feeds.py` | 50 | 49 | 1 |
| `trunk/log/high_water_mark.py` | 51 | 50 | 1 |
| `trunk/log/reader.py` | 169 | 154 | 15 |
| `trunk/membership/lifecycle.py` | 50 | 48 | 2 |
| `trunk/membership/peers.py`: counting disks | 28 | 26 | 2 |
| `trunk/passes/proposals.py` | 39 | 39 | 0 |
| `trunk/replicas/placement.py` | 185 | 177 | 8 |
| `trunk/replicas/repair.py` | 175 | 153 | 22 |
