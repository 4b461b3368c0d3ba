# One wrong bit in an old round stopped every server

**Who found it.** An independent test of operations, which flipped one bit in one update at the coordinator.

**What happened.** Training went on. Later a hospital ran `replay`, or had to rebuild its weights. Each server that it asked stopped, and advised checking its own memory, so the job failed for
everybody. After one wrong number in a pass, a hospital that rebuilt was told to restore its studies and its secret, which were sound.

**The cause.** A server raised `FatalError` for any round that gave other weights than the log has, also if only a hospital had asked for that version. A hospital blamed its studies for
any step that gave another result.

**The fix.** The server answers that one request with `Miscomputed`, which names the round and the server that made it. The hospital asks another server, as the first may be the faulty one, and
gives up when two agree. A snapshot's version is served from the snapshot. A coordinator that cannot make a snapshot's trunk leaves that snapshot incomplete, and goes on.
A hospital whose step differs names the server that computed the step, and blames a study only if its fingerprint shows a change. Without a fingerprint, it says that it cannot tell.

A coordinator still stopped for one wrong bit while it made a logged round again, as it does after a skipped round of a large trunk. The test showed this
once it also ran with two checkers. A server now begins again from the checkpoint, and only a second difference stops a coordinator.

**What remains.** A wrong bit in a round no longer counts, as [each round is made in two zones](../fast-rounds.md). One in a pass is saved unless
[that pass is checked](../faulty-servers.md), and a hospital then rebuilds past it.

**The test.** `tests/simulation/test_wrong_bits.py`.
