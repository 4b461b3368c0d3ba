# Mutation testing

In release 0.1, deleting `self._ledger.fence()` passed the protocol's tests and all 400 seeds. We did not know how
many other guards were as unwatched. Now `make mutants` breaks the code that bears on safety in some 4,200 ways, and fails
unless each is noticed or explained. [The docs](../docs/explanation/testing.md#mutation-testing) say how to run it, and the last section here has the count for each file.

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

## The run at 523a21b, for release 0.2

The ledger had been rewritten since the last run, and the queue of jobs, the mirror, pruning and the sparse cut were new. So the scope
grew from 29 files to 44. Three changes were made to the tool:

- A mutant's name leaves out messages, so rewording one does not make `explained.txt` stale.
- A mutant that makes a test time out is counted apart from those that make a test fail.
- The run stops if `scope.py` names a function that no longer exists. Before, such a function silently left the scope.

| run | mutants | a test failed | a test timed out | explained | survived |
|---|---|---|---|---|---|
| the first, with 40 files and the tests as they were | 3,856 | 3,059 | 65 | 78 | 654 |
| 523a21b, with the new tests | 4,229 | 3,920 | 73 | 174 | 62 |

The 62 survivors were in code that had been added or changed between the two runs. After the run, 54 of them were given a test, 5 were explained, and 3 went
with the code that they showed to be needless. Only the mutants of those functions were run again, against the quick tests. So no survivor is
left unexplained, and `explained.txt` lists 179: 70 are equivalent, 73 bear on speed or size, 30 on wording, and 6 make other harmless changes.

The second run took about eight minutes on 18 virtual machines with 8 cores each, which ran nothing else. Of the 73 timeouts, 68 had also timed out in an
earlier run, and the other 5 delete what lets a loop pause or end. The seeds were needed for 37 mutants. The new tests add about 6 s of processor time to the suite.

On two of the 18 machines the unmutated tests failed, in `tests/contracts/test_ledger.py`, and those machines' shares were run again. Neither failure left a traceback. The test failed
once more in about 400 tries, and that time it had trimmed the ledger before one of its own background readers had read that far. The test killed no mutant, so it flatters no count.

The members' backups came in after this run, and changed `ledger/member/disk.py` and `trunk/log/reader.py`. Only the 59 new mutants of those two files
were run, against the quick tests. 21 of them survived at first, and each was given a test.

### What it found

- **A bug in `recover`.** If the server with the longest log went down while the logs were compared, `recover` called that server's log
  different. If the server came back with an empty disk, `recover` began the new ledger too early. [The list of bugs](bugs.md#recover-misjudged-a-server-that-went-down-while-the-logs-were-compared) has the details.
- **A small bug in reading the egress record.** If a record with no lines had been removed, the reader raised `FileNotFoundError`, and did not report the record as missing.
- **Guards that no quick test watched**, although they were right:
  - which copy of the log a member keeps when it deletes the others, and that it syncs that copy first;
  - that a member removes its old ID only once its new ID votes;
  - that a notice's certificate is signed by the authority, and does not merely name it;
  - that a mirror gives a lost snapshot back, and never deletes its only checkpoint;
  - that a hospital holds a server to the last chain hash in its history;
  - that the other hospitals' evaluations are told without their names;
  - all of `recover`'s decisions and all of the privacy total, which only tests on real clusters had reached.

### What is not mutated

Each mutant needs a run of its tests, so code that only a test on a real cluster exercises is left out. Promises also rest on this code:

| code | what tests it |
|---|---|
| `ledger/member/`: `process.py`, `startup.py`, `etcd.py`, `formats.py` and `recovery_endpoint.py`; `ledger/gateway.py`; `ledger/client.py` except `follow` | `tests/ledger/`, on real etcd processes |
| `installation/` except `consent.py`, and `trunk/keeper.py`: how nodes exchange notices, act on them and serve a closed job | `tests/installation/`, on real clusters |
| the declared sizes of a notice's fields, and a plan's digest | `tests/fuzzing/`, `tests/installation/` |
| `learning/network/zeros.py`, which decides whether a cut may be sparse | `tests/learning/test_sparse.py`, which trains networks |

Other code has quicker tests, but has never been in the scope: `hospital/node.py`, `attempt.py`, `boundary.py` and `history_file.py`, `ledger/member/backup.py`, `storage/records.py`,
the scheduler and the memory budget, `transport/`, `identity/` and `audit/`.

### The counts at 523a21b

| `src/splitledger/` | mutants | a test failed | a test timed out | explained | survived, and since dealt with |
|---|---|---|---|---|---|
| `hospital/egress.py` | 139 | 123 | 7 | 5 | 4 |
| `hospital/history.py` | 72 | 61 | 10 | 1 | 0 |
| `hospital/mirror.py` | 205 | 187 | 2 | 16 | 0 |
| `hospital/state.py` | 64 | 63 | 0 | 1 | 0 |
| `hospital/store.py` | 105 | 99 | 0 | 3 | 3 |
| `installation/consent.py` | 95 | 94 | 0 | 1 | 0 |
| `learning/wire.py` | 140 | 129 | 0 | 11 | 0 |
| `ledger/client.py` | 19 | 16 | 0 | 3 | 0 |
| `ledger/member/disk.py` | 201 | 196 | 0 | 5 | 0 |
| `ledger/member/member_ids.py` | 70 | 70 | 0 | 0 | 0 |
| `ledger/member/rules.py` | 73 | 69 | 0 | 4 | 0 |
| `operations/recovery.py` | 138 | 128 | 3 | 7 | 0 |
| `protocol/accounts.py` | 63 | 61 | 0 | 2 | 0 |
| `protocol/generations.py` | 13 | 13 | 0 | 0 | 0 |
| `protocol/lease.py` | 44 | 44 | 0 | 0 | 0 |
| `protocol/machines.py` | 42 | 41 | 0 | 1 | 0 |
| `protocol/models.py` | 34 | 34 | 0 | 0 | 0 |
| `protocol/notices.py` | 49 | 48 | 0 | 1 | 0 |
| `protocol/occupancy.py` | 79 | 32 | 0 | 0 | 47 |
| `protocol/queue.py` | 224 | 217 | 4 | 3 | 0 |
| `protocol/rights.py` | 39 | 39 | 0 | 0 | 0 |
| `protocol/roster.py` | 98 | 97 | 0 | 1 | 0 |
| `protocol/screening.py` | 54 | 48 | 0 | 0 | 6 |
| `protocol/signatures.py` | 43 | 43 | 0 | 0 | 0 |
| `protocol/snapshots.py` | 25 | 25 | 0 | 0 | 0 |
| `protocol/state.py` | 627 | 623 | 0 | 4 | 0 |
| `storage/blobs.py` | 80 | 78 | 0 | 2 | 0 |
| `storage/files.py` | 23 | 22 | 0 | 1 | 0 |
| `storage/mirror.py` | 24 | 23 | 1 | 0 | 0 |
| `trunk/aggregation/pruning.py` | 36 | 26 | 3 | 7 | 0 |
| `trunk/aggregation/rounds.py` | 45 | 40 | 2 | 3 | 0 |
| `trunk/aggregation/snapshots.py` | 48 | 44 | 2 | 2 | 0 |
| `trunk/aggregation/sums.py` | 29 | 26 | 0 | 3 | 0 |
| `trunk/aggregation/versions.py` | 60 | 59 | 1 | 0 | 0 |
| `trunk/coordination/attachment.py` | 17 | 17 | 0 | 0 | 0 |
| `trunk/coordination/coordinator.py` | 29 | 20 | 0 | 9 | 0 |
| `trunk/log/archive.py` | 166 | 151 | 1 | 14 | 0 |
| `trunk/log/feeds.py` | 76 | 70 | 1 | 3 | 2 |
| `trunk/log/reader.py` | 272 | 236 | 11 | 25 | 0 |
| `trunk/membership/lifecycle.py` | 40 | 33 | 5 | 2 | 0 |
| `trunk/membership/peers.py` | 19 | 16 | 0 | 3 | 0 |
| `trunk/passes/proposals.py` | 39 | 36 | 3 | 0 | 0 |
| `trunk/replicas/placement.py` | 266 | 247 | 13 | 6 | 0 |
| `trunk/replicas/repair.py` | 205 | 176 | 4 | 25 | 0 |
