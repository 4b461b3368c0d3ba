# Resuming after a blackout

**The problem.** Saving should resume within 5 s of the processes starting. It took 6.5 to 6.8 s with
three hospitals and three servers, and the logs showed three things in series:

| | until |
|---|---|
| servers import PyTorch and take their fingerprint. The members are up after 1 s, and wait for their high-water marks | 3.3 s |
| the new etcds start and elect a leader | 5.7 s |
| the coordinator attaches, hospitals join, and a first step is saved | 6.6 s |

**The decision.** The ledger comes back during the import, and both take less time. No check has changed.

## What was built

1. **A server gives its high-water mark while it imports** (`trunk/starting.py`). The mark is read from its
   own disk, and there is nothing to fence before it has dialled the ledger. It declines all else. Only the
   import runs beside this: building a user's network watches which files the process opens.
2. **The etcds of a new cluster start 0.15 s apart.** We had blamed the election, which takes half a second.
   etcd's own log showed a second of silence before it: a new etcd listens, asks its peers whether they know
   it, and only then answers, so those that start together wait for each other until they time out. From the
   bootstrap to voting took 2.2 to 2.4 s, and 0.6 s afterwards.
3. **No garbage is collected during the import,** and what it made is never searched again. It took 1.5, 2.0
   and 2.0 s of a processor, against 1.9, 2.5 and 2.5 in turn with those, and 1 MiB more.

## What it came to

Seconds from the start to the first new saved step, in three blackouts of one run, on 32 cores that other
work was using too. The load average includes our own.

| | load | |
|---|---|---|
| 9 nodes, before | 41 | 6.8, 6.6, 6.5 |
| 9 nodes | 16 | 4.0, 4.3, 4.2 |
| 9 nodes, with the [heap for large blocks](memory.md) | 36 | 4.6, 4.9, 4.1 |
| 9 nodes, while another alliance of 59 started | 62 | 8.5, 5.9, 4.5 |
| the main job's 59 nodes | 40 | 7.3, 7.4, 8.0 |
| 59 nodes, with that heap | 60 | 11.0, 9.0, 13.1 |

**With 59 nodes on one machine the 5 s are missed.** Fifty-six imports of 2 s share the cores, so at a load of 40
the servers were up only after 4.8 to 8.3 s. A launcher that imported once and forked its nodes would hide that, but
would help no alliance whose nodes have a machine each, and was not built. Nor was a pass to warm up: a first
one costs only 0.05 s more at a server, and 0.13 s at a hospital.

## A shortage during the start

A want of descriptors or memory ended a node that was still importing. PyTorch cannot be imported again after
a failure half way, so the node waits until a trial program can start, and then executes its own command again
under the same process ID (`cli/shortages.py`). Python's own first moments, before any of our code, are not covered.
