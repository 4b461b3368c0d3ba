# How the nodes are written, and how they talk

**The problem.** The code that runs in production must also run under a deterministic simulator, and must
be readable. It must move 32 MiB a step without a heartbeat ever waiting behind it, and tell within two
seconds a peer that is gone from one that is busy or on a 30 Mbit/s link.

**The decision.** The nodes are ordinary coroutines that reach sockets, disks and the ledger only through
a few interfaces, the *ports*. Each exchange between two nodes, a *conversation*, has a connection to
itself (2636a40, caa4778). The other ways below were reasoned through, and not built.

## State machines or coroutines

Events in and effects out is the usual way to get a simulator. But only the state machines are then
simulated, and the driver that fetches, retries and cancels is where we expected most bugs.

We split it differently. The *rules* (`protocol/`) are pure, with time passed in. The *nodes* are
ordinary coroutines in which a step reads from top to bottom, and they touch the world only through
`protocol/ports.py`. The simulator replaces the ports and the event loop's clock, and so runs every
line of both nodes.

## One connection for each conversation

Multiplexing steps and control over one connection needs chunking, priorities and flow control of our
own, and still loses to the kernel's send buffer, which holds a second's worth of a thin link. Instead
each conversation takes a TLS connection from a pool and has it to itself. Both sides are then
straight-line code, and cancelling a step is closing a socket.

Liveness is judged for each conversation, from *ticks* that both ends send four times a second, so a
hospital needs no standing connection to every server: at 400 hospitals and 64 servers that would be
25,600 of them, all beating. It has one *home* server, from which it hears its outcomes and the others'
loads.

Earlier measurements put a step's transport at 76 CPU-ms for TLS sockets read into a reused buffer, 97 for
Arrow Flight and 125 to 155 for gRPC, so we began with sockets. asyncio's own TLS copies each payload
several times; the channel drives a non-blocking socket itself. [Transport](transport.md) goes on from
there.

## Asking in order

If a hospital's four steps asked for room at once, a later one could hold a lease while an earlier one
still queued, and expire waiting for its turn to be decided. On a 30 Mbit/s link four uploads sharing
the link would take 18 s each, against 4.5 s one at a time. So a step asks only when the one before it
has been uploaded.
