# Slow and cut links, without root

**The problem.** Drills must slow a hospital's link and cut any node off in silence, from outside it.
Packet filters and netem need root, and a switch inside our transport would test the switch.

**The decision.** Traffic goes through *relay* processes, on only those links that the job slows or may
cut (9e78495).

A cut stops forwarding and closes nothing, so the bytes arrive after it heals, as they would by
retransmission. One thing differs from a real cut: `connect` succeeds, and the silence begins with the TLS
handshake.

**Who is dialling?** A relay must know both ends of a connection. Each dialler's node file names its own
relay ports, which settles that for all but etcd's peer traffic: the members learn each other's addresses
from the cluster, so all use the same one. There the relay answers with the target's credentials,
reads the dialler's certificate, and dials on with the dialler's credentials. `run` has all of those anyway. Cutting only what is dialled *to* a member would leave
the streams that it opened itself running.

Until 0.3, the relay looked for the dialling socket among the members' descriptors in `/proc`, and
[their retries could outrun it](bugs/relay-outrun-by-retries.md). A proxy for each member was only thought through: Go
uses no proxy for a loopback address. One cost of the certificates is that a member's handshake now succeeds across a cut.

The first version (9e78495) read `/proc/net/tcp` to find the socket. On a saturated machine with 26,000 sockets one
reading took 118 ms of processor time, and two drills sat for three minutes without a first leader. Asking
for the one socket by `sock_diag` (c675ef9) takes 0.2 ms, and the whole search 10 ms. The members' traffic
now also has a relay to itself, so that it never waits behind a hospital's.

**Sharing a link.** Each connection books 4 ms of its hospital's wire at a time. Two bulk streams and
single bytes on a third connection, through one relay, on a machine busy with other work:

| asked for | got, Mbit/s | a tick one way, median / worst | relay's processor time for 32 MiB |
|---|---|---|---|
| no limit | 5,324 | 7.5 / 15.5 ms | 48 ms |
| 1,000 Mbit/s, 20 ms | 995 | 17.6 / 21.9 ms | 81 ms |
| 100 Mbit/s, 40 ms | 99.4 | 25.8 / 28.4 ms | 380 ms |
| 30 Mbit/s, 80 ms | 29.6 | 45.7 / 46.6 ms | 1,180 ms |

A busy paced link thus costs a tenth to a third of a core, mostly in waking up. At 1 Gbit/s that is
about half of what the step itself costs, so **a paced job on one machine is slower than it would be on
real links.**

**A wrong guess:** that `splice` through a pool of 256 KiB pipes would be much cheaper than copying. In
two alternating pairs of runs it took 63 and 61 ms against 58 and 65 ms at 1 Gbit/s, and 41 and 28 ms
against 40 and 40 ms with no limit. It was not committed, as that did not pay for the pool, or for the
limit on an ordinary user's pipes.
