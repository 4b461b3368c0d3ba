# A starved ledger member never joined, and blamed its address

**How it showed.** The checker's scenario `replaced-member` broke C6 with seed 1504, at a load of up to 160. The new machine had no vote after
150 s, and said that its address did not lead to it. Nothing was lost.

**Cause.** A waiting member had a fixed second for each call to a recovery endpoint. In the call to itself it does both ends of a TLS
handshake, beside its calls to the others. A member that we let run for 2 ms in every 40 or 100 wrote the same log, and had not joined after 60 s.
Members that are more than about 330 ms apart would miss that second too, and never bootstrap.

**Fix.** One long deadline would let a dead member delay every bootstrap. So the deadlines start short:

| Deadline | Before | Now |
|---|---|---|
| A nonce | 1 s | 1 s and twice what the last answer took. A late member is timed by a call of 32 s, for which nothing waits. |
| Whether the others commit | up to 4.5 s | The same, and beside it 32 s for one member at a time |
| The admission | 6 s | 9 s, doubling to 64 s, and 11 times what the call to itself took |
| The promotion, and the first writes | 4 s, while its etcd commits | It doubles to 32 s. |
| A copy of the log | 20 s | It doubles to 160 s. |
| Timing the way to another member | 1 s | 4 s |

With 3% of a core the member voted after 78 and 84 s, of which a first admission that ran out of time cost over 25 s. That is why the
admission's deadline now follows the call to itself.

**What this left.** [Slow disks](slow-disks-stopped-the-ledger.md) and [a thin link at the leader](a-thin-link-at-the-leader.md) were fixed later.

**Test.** `tests/ledger/test_slow_members.py` covers the first three rows. Each of its tests ran out of its 180 s without the fix.
