# `revoke` missed a certificate that had renewed itself

**Who found it.** An independent test of the operator's tools, on release 0.5.0.

**How it showed.** The operator's folder was restored from before a server's renewal, and the other servers had restarted. `revoke` exited
0, and the revoked server saved steps again.

**The cause.** A list revokes by serial number, and the servers kept renewed certificates only in memory.

**The fix.** A server stores each renewal under `credentials/…/renewed/` before it passes that on. It also stores any that a peer shows,
which covers the renewals of release 0.5.0 while their holders run. If the node's newest known certificate was due and some server does not
answer, `revoke` exits 1, because it cannot know. We did not derive each serial number from the one before, which would need no record,
because two renewals of one certificate would then share a number.

**The test.** `tests/alliance/test_renewal_rules.py`.

**The cost.** A server keeps a file of under 1 KiB for each renewal. A server that cannot write passes no renewal on.
