# Open: a server that erases the ledger can hide notices from a server that catches up

**How it showed.** We found it by reading, and then with one real scribe and simulated peers. A server with an empty disk asked three
others for the trimmed part of the queue. The first to answer left out a hospital's withdrawal. The server called its queue current
without that notice, although the other two had it.

**Cause.** Signatures show that a notice is real, but not that none is missing.

**Why it is a bug.** The fault model has no liars. But a hospital waits for two current machines in case one of them lies, and the liar and
the misled server are two such machines. A `Revoke` can be left out in the same way.

**Fix.** Each announcement of a trim, which we call a *sign*, now has the queue's chain hash at that position. A server takes only records
that fit every sign in the ledger, so one honest server is enough and a liar's answer is never taken. Counting servers had failed, because
an alliance may have only two. These are the other ways in which a server got records:

- A liar can write a false sign. A server that reads one answers it with a true one, and trims only behind a true one. Two machines that
  tell the same overrule the signs, so a false sign does not stop a server for good.
- `recover` discards the whole ledger. Each server now writes a sign into the new one, and a server that lacks records waits for that.
  The servers also copy from each other during `recover`, with no ledger, so `recover` refuses if their queues then differ.
- `jobs` in a server's kit stored what any server told it, and `serve` went by that. It now stores nothing there.

**What is left.** A server's key can also trim the ledger. Suppose that the liar erases every true sign while no honest server with
the queue reads the ledger. The ledger and the liar can then show exactly what they would show in an honest alliance in which the
withdrawal was never made, and the other servers are down. There the server must catch up, so it does so here too. Two signatures on each
sign would not help: the liar can leave no sign at all, as a kit does that ran `trunk` or release 0.2.0 before its first `serve`.
Only members that read the queue themselves could refuse such a trim, and the members know nothing of what the ledger holds.

A second reader found that this argument fails with three or more trunk machines, and proposed three fixes.

| Proposal | What we did | Outcome |
|---|---|---|
| A server takes trimmed records only from two machines that agree. | We built it. | The expected failure passed. But 7 of the 60 seeds from 500,000,000 then failed with no liar at all. Those that we read were stuck in `recover`, with servers that could not catch up. We dropped it. |
| A hospital counts a server that has copied from one source as the same machine. | We counted such copies in those seeds, and did not build the rest. | There were 11, and in 7 of them every other server was silent, so an honest alliance would have kept a hospital waiting. A liar that leaves no sign also avoids it, as the server then copies from nobody. |
| Servers compare their chains, and put a misled one right. | We only reasoned about it. | With three machines, the misled server sees one peer that agrees, and one with a further signed notice. An honest server sees the same if a liar adds a notice, as no signature names a position. So any rule that mends the first lets a liar rewrite the second. |

These trials showed a worse hole, which is fixed. A restored hospital waited for the honest server, but then ignored its queue, because the
liar and the misled servers outvoted it. A server now tells a hospital whose copy differs all that hospital's own answers, with or without
the ledger. The hospital knows its own seal, so one honest server is enough. `tests/installation/test_withdrawals.py` shows that.

**Test.** `tests/installation/test_queue_follower.py` has each case. `test_nor_is_a_liar_believed_that_has_erased_the_true_signs_from_the_ledger` is expected to fail.
