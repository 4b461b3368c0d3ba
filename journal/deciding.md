# Where a step is decided

**The problem.** Every step must end as either *saved* or *refused*, and everyone must agree which. But
any trunk server may propose an outcome, proposals may be repeated or arrive minutes late, and old entries
are trimmed from the ledger. The same log must also order rounds, snapshots, restarts and retirements.

**The decision.** etcd only puts proposals in order. Every server then reads them with the same pure
function, `State.read`, which decides what each means (2636a40). It keeps a *cursor* for each hospital:
its oldest undecided step. The first outcome for that step counts, and moves the cursor on.

## Options

**A transaction in etcd for each step.** [The starting design](design.md): compare the hospital's cursor
key, and write the outcome and the new cursor. It was worked through on paper and not built, for four
reasons.

- The rules would exist twice: as etcd comparisons, and again in whatever reads the log. A simulator
  would test the second copy, not the one that decides.
- Some rules need more than one key: a round may not cross a marker, a batch may not be saved under a
  second ID, the final snapshot is marked when the last batch of the last hospital is in.
- A gap-free position needs a shared counter key, on which all 16 proposers would conflict.
- Deciding several steps in one write would need a different transaction for each combination.

**etcd only orders; a pure function decides.** Every proposal is an unconditional write to one key.
Each trunk server reads them in order with `State.read`, which checks the cursor and ignores what is
stale. This is the shared-log pattern of Tango and Delos. Writes never conflict, a retry needs no
care, and the rules are one file without I/O that the servers, the simulator and `replay` all run.

It costs two things. A proposer learns the outcome from the watch, not from its write's answer; it had
to follow the log anyway. And stale proposals take a position: on the 40-hospital job without faults,
steps 152 to 2,585 took positions 287 to 2,757, so rounds and all waste together were 1.5% of entries.

## A variation that was not built

We rejected letting a `Save` that arrives ahead of the cursor wait in the state until its turn. It would
save a trip to the ledger when a hospital's steps finish out of order (a decision took 56 ms on average
under full load, of which the write and its read-back were 37). But a parked step could then be saved long
after its lease had ended, with its server dead and nobody to refuse it. Instead a server proposes only
when the step is at the cursor, and looks at its clock then. ([Sealed leases](sealed-leases.md) later
replaced this rule.)

## A departure: no journal of submissions

The starting design has the hospital fsync each submission. Nothing rests on that: IDs are unique because
the incarnation comes from the log, and `Join` fences whatever was open. What is left is courtesy,
reporting those steps as refused, and for that an unsynced *memo* of the open steps is written right after
the history line. That is one fsync a step fewer, and the gap in which a kill can part the history from
the memo is two system calls wide instead of one fsync.
