# Leases that a user need not guess

**The problem.** `lease_s` was 10 s unless the job said otherwise. At 30 Mbit/s a step of the stand-in is on the link for 9 s,
and at 6 Mbit/s for 45 s. A hospital [learned to name a better value](endless-waits.md), but a person then had to put it in
every job file and start every server again. If the servers' own replication was what was slow, no value was named, and the
hospital tried for ever.

**The decision** (1dfde23). Without `lease_s`, each `Ask` names its lease, and the server fixes that at the grant. The hospital
asks for four times what the slowest of its last eight steps took, and 1 s more (`LeaseGauge` in `protocol/lease.py`). It times
a step from the grant to the outcome, so it need not know what is slow. Promise 3 is checked as before: the `Seal` says how much
of the lease was left, and the simulator and the independent audit read the lease from the `Ask`.

| option | verdict |
|---|---|
| Work it out before the run, from `preflight`'s figures | They miss the servers' disks and the ledger, and a link changes by the hour. Not built. |
| A trial pass at every start | It stores nothing, so it misses replication, and it delays every restart by a pass. Not built. |
| The server measures | Each server sees a sixteenth of a site's steps, and a hostile site can make its steps slow in any case. Not built. |
| Extend a lease while bytes still flow | A lease would no longer be known when it is granted. Not built. |
| **The hospital times its own steps** | Chosen. |

The price is the first step after each start of a hospital. Nothing has been timed yet, so its lease is 300 s, and a server
that hangs with its connection alive holds that step up for so long. A server that is silent is still left after 2 s.

## A hostile site

It can ask for an hour, so we made sure that a lease is no right to anything that another site needs. A credit was never held
by the lease, but only until its step is overdue. Memory was. Now a step that is short of memory makes other sites' steps give
way once they have run for longer than *its own* lease (`Budget.outlasting`). So slow sites put up with each other, and a quick
site waits no longer than it did. The oldest that fit in half the budget are spared, or a quick site could keep a thin link from
ever finishing a step. With memory for only one pass that can still happen, and the thin site then says so.

The test for this found an older fault. A step gave up waiting for memory after one lease, which was the very moment at which
the holder's lease ended, so the holder went again and the honest site waited 20 s. It now waits 0.8 s longer.

## What was measured

Single runs of `splitledger run` with default settings on one busy machine, through the relay of `[[pace]]` with 40 ms. Each had
one hospital and the stand-in network. No step was refused in any of them.

| link | steps | `float32`, steps a second | `sparse` | ratio |
|---|---|---|---|---|
| 100 Mbit/s | 30 | 0.638 | 1.255 | 1.97 |
| 30 Mbit/s | 15 | 0.202 | 0.399 | 1.98 |
| 6 Mbit/s | 8 | 0.039 | 0.079 | 2.01 |

DenseNet-121 at 128 pixels, with two hospitals on one server, saved all of its 12 steps and had none refused. The median step
took 23 s from its submission to its outcome. In the simulator, replicas that take 45 s cost no step. Replicas that suddenly take
30 s cost at most eight, while the lease doubles (`tests/simulation/test_measured_leases.py`).

The trial pass stays for a job that sets `lease_s`, since whoever wants one bound for every step still needs to be told a value.
