"""The rules that all nodes follow. This package has no I/O, no clock and no torch.

**When a step may start** is in `timetable.py`, and the memory that it gets in `budget.py`.
**Where it starts** is in `homes.py`, by the coordinator's plan (`planner.py`).

**Why a step is safe:**

1. *Computing it changes nothing.* `Save` is proposed only once its gradients are on the disks of
   the hospital and of servers in at least two zones (`trunk/passes/serving.py`).
2. *All agree on whether it happened.* The ledger puts proposals in one order, and every reader
   decides them with the same pure function (`state.py`). A `Save` counts only if it was seen in the
   log before its lease ran out (`lease.py`).
3. *A saved step is not lost.* An entry that the ledger has committed is final
   (`ledger/member/rules.py`), so every server's log, from any time, is a prefix of the one log.
4. *It is applied once, and in full.* Weights follow from the log alone: a hospital's from its saved
   steps in order (`hospital/node.py`), and the trunk's from rounds of them (`rounds.py`). A node
   that has lost its own computes them again.

The other files:

    the words     steps.py, entries.py (in the log), messages.py (between nodes), release.py
    shared sums   groups.py
    the checks    verdicts.py (which server errs), standing.py (which may be given work)
    the state     accounts.py (a hospital), roster.py and machines.py (the servers), snapshots.py,
                  generations.py (the ledger)
    many jobs     notices.py, alliance.py (reads them), queue.py (one job), turns.py (the ledger),
                  job_life.py (when a job opens and closes)
    who may       signatures.py, rights.py
    the outside   ports.py (network and disks), models.py (arithmetic), points.py (for tests)
"""
