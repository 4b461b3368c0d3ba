# Open: a withdrawal that lands late holds pruning back

**Who found it.** An independent test of mirrors, from reading. The simulator reproduced it. Nothing is lost.

**What happens.** A hospital takes its waivers back, because its mirror fails. A server holds that entry back while the hospital starts again, waives anew and finishes. The entry then
lands, and `prune` refuses. Its message names the hospital and says to start its node, after which the hospital waives again.

**Why it is open.** We weighed three fixes, and built none.

| Fix | Why not |
|---|---|
| The withdrawal names the incarnation that it speaks against. | A hospital that rebuilds learns that from a server. If the server is behind, the log would ignore a true withdrawal, and could prune under the rebuild. |
| Each waiver cancels the withdrawals of a shorter feed. | The same, as the length of the feed is a server's word too. |
| The hospital notes the entry on its disk, and its next process repeats the entry before it waives. | The note is lost with the disk, and a full disk would hold the withdrawal up. |

Each would trade a refusal that is easily mended for a small risk to a model.

**The test.** `test_a_withdrawal_that_lands_after_the_hospital_has_finished_does_nothing` is expected to fail. It passes if the entry never lands.
