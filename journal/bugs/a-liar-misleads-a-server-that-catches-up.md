# Open: a lying server can hide notices from a server that catches up

**How it showed.** We found it by reading, and then with one real scribe and simulated peers. A server with an empty disk asked three
others for the trimmed part of the queue. The first to answer left out a hospital's withdrawal. The server called its queue current
without that notice, although the other two had it.

**Cause.** `Scribe._bridge` took the first answer, and `Scribe._compare` ignores a server whose queue differs. Signatures show that a notice is real, but not that none is missing.

**Why it is a bug.** The fault model has no liars. But a hospital waits for two current machines in case one of them lies, and the liar and
the misled server are two such machines. If no other server answers, a restored hospital can miss a withdrawal that the ledger had taken.
A `Revoke` can be left out in the same way. We have reasoned these consequences through, and have not played them.

**Fix.** It now gives the other servers a second more, and takes what most of them tell. The bug remains if the liar alone answers in that time.
The server could compare its chain hash with the others', and copy again if most of them differ. It cannot
simply wait for two that agree, as an alliance may have only two servers. Deleting the server's `jobs/.queue` makes it copy again.

**Test.** `test_one_server_hides_no_notice_from_a_server_that_catches_up` in `tests/installation/test_scribe.py`, whose case with a lone liar is expected to fail.
