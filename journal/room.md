# Who gets room on a server

**The problem.** A trunk server holds a step's activations from the moment that they begin to arrive
until the hospital has run its head and the gradient has gone back. With 160 steps of 16 MiB in flight,
and hospitals that may stall at any point, nothing would bound that memory.

**The decision.** A hospital asks for *room* before it sends a byte, and the server grants all the memory
that the pass will ever hold, or makes it wait (2636a40). The step's lease begins with the grant. A
hospital that falls silent for a second (0.8 s since 81a650e) loses room that others are waiting for. The
rules are in `protocol/room.py`.

Bytes are a hard limit. But passes beyond what the processors can work on only wait inside
the server and grow stale, so it also has *slots*: a soft limit on the passes under way. That rule was
wrong twice.

| a pass counts against the slots | what went wrong | then |
|---|---|---|
| for its first second, since after that its link must be slow (2636a40) | On a starved machine every pass was slow, so all 160 began and none ended in time. With 40 hospitals and 16 servers on 4 cores, 2 steps were saved and 392 refused. | A server times its own computing, and has fewer slots the slower that is (41d242c). The same nodes saved all 400 steps in 89 s, with 284 refusals. |
| whoever it belongs to (4beec98) | A hostile site that took room for 0.3 s at a time and sent nothing kept the others from saving 300 steps in 600 s, in simulation. | One site counts against the others for half of the slots at most (26c258d): [9.2 s](hostile-peers.md#taking-room-and-sending-nothing). |

Slots do not bound the steps that have left the server and wait for their hospital's vote, so with 400
hospitals there is also [a window](staleness.md#400-hospitals) (01eda89).

We also hoped that serving the queue by work left would make all sites finish together. [It did
not](pace.md). And a budget for passes is not a bound on the process: see [memory](memory.md).
