# Changing who is in a live run

**The problem.** The job file named every hospital and server, and each node took its peers from it. A
real alliance gains sites and replaces machines in mid-run.

**The decision.** The job file never changes. Admitting a hospital, adding or draining a server, pausing,
pruning and moving a ledger member are all entries in the log, so everyone sees them at the same point and
replay still works (8813a7c, e214bc2, d4beaa6). Of the plans that lost, only the one with a commit below
was built.

**The job stays as it began.** Editing `studies` was the obvious way, and is wrong: the rates, the size
of a round and the staleness bound follow from the job's size, so the log would replay to other
weights. Admissions are entries instead. `Job.grown` adds them for whoever needs a list of names, and
leaves `total_steps` and the job's identity alone. The audit needed little more than that.

**A server comes in two moves.** With `Add` alone, the new server and one old one could witness an entry
while no other had read the `Add`. If that old one then lost its disk, a
[founding of the ledger](ledger-gate.md) would hear "every" server and still miss the entry. So the new
server counts only from its own `Enlist`, which it proposes when two others have the `Add` on disk. It
also means that a server which is added and never started holds up no step.

**Copies mostly stay where they are.** Round *v* lay on the three servers from *v* mod *N*. With
*N* + 1 that moves 16 rounds in 17 of a run on 16 servers. Now the new server takes one round in 17,
and no other round's first holder changes (`tests/protocol/test_membership.py`).

**A draining server pushes.** Repair would pull its copies in time, but it could not tell when that was
over without asking every server about every blob. It stores each blob that it holds on the servers
that stay, through the same code as a new one, and declines stores from the moment it reads `Drain`.
That sends up to three times its share, once.

**A pause needs no rule about steps.** Refusing the open steps, or having servers decline, would both
throw work away. A hospital submits a step only on hearing an outcome, and the pause is ahead of those
in its feed, so at most `in_flight` more are decided. `verify` and the simulator check that bound.

**A member at a new address.** The first plan was to edit the node files. That is unsafe if the old
machine is only asleep: it and ledger-1 are a quorum, and so are its successor and ledger-0. Shutting
it out by its certificate would need both other members to remember that across a lost disk. The log
remembers instead, and [the gate](../docs/explanation/ledger.md#replacing-a-member) asks the trunk servers before
it takes a place. The price is that a member joins only while some trunk server is ready.

The second plan (5a28858) let the successor strike the old member off, if two other voters remained. It
cost no outage, passed its test on real processes, and was wrong. `spec/replacing.pml` gave a run of 14
steps: the successor counts the voters; ledger-1 restarts and strikes off its own old identity; the old
member, still awake, helps to commit its own removal; ledger-0 now commits alone while the other two
found a cluster. Striking off only a *learner* that the old member had left failed too. So nobody
strikes off a seat at another address, and the ledger is founded anew instead (443,041 states, no error).

**What the simulator found,** with these orders added to its faults (1f91a57):

- A server that was behind crashed on a heartbeat that named a hospital whose admission it had yet to
  read: 18 of the first 1,000 seeds.
- Worse, it took that hospital's steps for *over*, as "unknown" had always meant "retired", and deleted
  their gradients. None of those 1,000 seeds showed it; seed 124 did after other changes (mended in
  4c52e1e).

After those two, 3,000 seeds passed (`python -m tests.simulation --seeds 1000:4000`), of which 277 admitted
a hospital, 371 added a server, 221 drained one and 89 pruned.
