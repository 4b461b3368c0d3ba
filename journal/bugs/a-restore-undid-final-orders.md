# A restore of all servers brought a removed job back

**Found by.** An independent test of the operator's tools.

**How it showed.** After the runbook's restore, `jobs` listed a removed job as finished, and `export` wrote its trunk. By the
same cause, a cancelled job ran again, and a site that had been left out was back.

**Cause.** Those orders were only in the queue, which the backup took back. The operator's folder then replaced its own,
longer copy of the queue with the servers'.

**Fix.** The operator's folder notes each `cancel`, `leave-out` and `remove`, with the chain hash of a queue that had it
(`installation/final_orders.py`). Every command that changes the queue first repeats the orders whose hash the servers lack, and says
so. `retry` forgets what it undoes. `submit` refuses a removed job that the servers no longer know.

We did not repeat whatever the old copy of the queue had, because a restore is also how an operator undoes a thief's orders.

A removal is [now only named](an-old-order-removed-a-rescued-job.md), until the operator runs `remove` again.

**Test.** `tests/installation/test_restored_queue.py`.

**Cost.** The job is back until the operator's first such command. If the operator's folder is restored too, nobody
who may give the orders remembers them. `drain` and `retire` are not repeated, as they need the running jobs' consent.

**Tried and failed.** The first version also noted every removal that it saw in its copy of the queue. An independent test of
that fix deleted the note to rescue a job, and ran `jobs` before the ledger answered. The old copy wrote the note again, and
the next command removed the rescued job. Only the command that gives an order now notes it.
`jobs` at first repeated the orders too. It now only names them, since a script may run it before the operator has decided.
