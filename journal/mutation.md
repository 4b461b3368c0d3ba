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
