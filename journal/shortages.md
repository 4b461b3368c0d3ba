# After a short lack of memory

**The problem.** An independent review took all new memory from running nodes for a few seconds, with `prlimit`.
Afterwards a server failed every batch size that it had not met before, while it reported that it was ready. A
hospital hung for good. And a large server whose fork was killed ended with status 1, which neither `run` nor
systemd restarts.

**The decision.** What computes a pass can be thrown away. A pool of threads that has run short of memory is
replaced, and so is a fork that has run short or has ended. The passes that they held are refused, and their
hospitals train those batches again. `tests/faults/test_shortages.py` has each case on real processes.

Since every pass and round has [a process of its own](workers.md#a-process-for-each-pass), no pool of threads is replaced any more. A hospital makes
new threads whenever it starts again. The nursery is now a program of its own, and no longer a fork of the server.

## The causes

| symptom | cause | fix |
|---|---|---|
| A server fails new batch sizes. | oneDNN compiles a kernel for each new shape. A thread in which that has once failed never succeeds again. | `ThreadWorkers` starts new threads, and `ForkedTrunk` a new fork. |
| A hospital ends with a traceback. | oneDNN says "could not create a primitive", which we did not take for a shortage. | `is_passing` knows those words, so the hospital waits and starts again. |
| A hospital hangs as it ends. | Python's `Thread.start` waits until the new thread runs. glibc gave that thread the stack of an earlier one, and then the thread died for want of 16 KiB. asyncio starts a thread as it ends. | A node starts a thread only if it can map 1 MiB. |

The last fix replaces `Thread.start` in a node, which we did reluctantly. Seven pools start threads from the event
loop when they first need them, and each could hang in the same way. An audit hook would have been the public way to
do it, but our Python 3.11.7 raised no audit event for a new thread.

## Why not start the whole node again

One rule would have covered everything: on any shortage, execute the node's command again. We did not build it. It
costs every step on that server and several seconds of importing PyTorch. And a hospital that found a batch on
which oneDNN always fails could restart one server after another.

## Where a new fork comes from

By then the server has threads, sockets and a locked folder, and a fork of it would inherit them all. So at its
start the server forks a *nursery*, which only forks. Starting a fresh Python instead would import PyTorch again
for each fork, and share none of its memory. If the nursery itself is killed, the server ends by SIGKILL, and
`run` and systemd start it again.

A new fork gets new shared memory. The server may have given up on a fork that is still alive, and that fork must
not write a late gradient over another pass's activations.
