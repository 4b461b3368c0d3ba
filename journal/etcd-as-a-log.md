# etcd as a log, through its JSON gateway

**The problem.** Trunk servers need to append to one ordered log and follow it from asyncio, with mutual
TLS, and to lose no more than about 3 s when a ledger member dies or falls silent. The Python clients for
etcd were known to be thin or stale, and none was tried: we need a dozen calls, and our own rules for
failing over.

**The decision.** A small client of our own speaks JSON to etcd's HTTP gateway, and sends a slow write to
a second member too (a4f40d9). The gRPC client below was a trial, and was not committed.

**The wire.** 16 followers, 300 appends a second of 200 bytes, two runs of 8 s each, with
`GOMAXPROCS=4`, on a shared 32-core machine:

| | append, median | cores in etcd | cores in clients | in all |
|---|---|---|---|---|
| JSON gateway, aiohttp | 23, 25 ms | 3.2, 3.3 | 0.8, 0.9 | 4.1, 4.2 |
| gRPC, `grpc.aio` with hand-packed messages | 16, 12 ms | 2.6, 2.7 | 1.4, 1.5 | 4.0, 4.2 |

The guess was that gRPC would halve the cost. It only moves some of it from etcd into the trunk
server's process. We took the gateway, which needs no generated code and uses the same `SSLContext`
as every other link. A client spends about 0.2 ms of CPU for each entry that it follows.

**etcd's own CPU** is more than we expected, and grows much less than the rate does:

| `GOMAXPROCS` | cores at 100/s | at 300/s | append at 300/s, median |
|---|---|---|---|
| 1 | 1.3 | 1.7 | 71 ms |
| 2 | 1.7 | 2.9 | 17 ms |
| 2, with `GOGC=400` | 1.7 | 2.9 | 23 ms |

We began with 4 (a4f40d9), and use 2 since 0618a72. [Bundles](bundles.md) have since taken most of these
writes away.

**Failing over.** A proposal that a follower forwards to a dead leader is dropped without an answer,
so one long timeout is too slow and one short one fails on a busy disk. Instead a write is *also* sent
to the next member every 0.4 s, and the first answer wins. Duplicates are harmless by design.

With etcd's default election timeout of 1 s (a4f40d9), a paused leader cost 3.2 s (median of 8; worst
3.9 s) at 300 appends a second on three saturated cores. With 0.7 s (0618a72) it cost 1.9 s (worst 2.1 s)
at 100 a second. The loads differ, so not all of that is the timeout. To see whether 0.7 s is too nervous,
the ledger ran for 60 s on four cores beside 24 busy loops and four loops of 16 MiB synced writes: appends
took 138 ms (99th percentile 444 ms), and there was no election.

**A probe that adds nothing.** Deleting an absent key goes through Raft like any write, but makes no
revision. Members and idle followers use that to learn that a quorum is there, and where the log ends.
