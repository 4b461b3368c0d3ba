# A revoked hospital called the servers 25 times a second, for as long as it ran

**How it showed.** The checker's scenario `no-ledger` broke B3 with seed 1502. In the 80 s after its revocation, a hospital's link carried
about 10 MB that its egress record did not explain, and that record grew by 1,600 lines.

**Cause.** The hospital tried a rejected call again after 50 ms, as it does any other failure. Each try was a new TLS handshake.
No data of the hospital left in those.

**Fix.** After a server has rejected its certificate, a node waits a second before it dials such a server again. Other servers are
dialled at once, so a lying server slows only the calls to itself.

**Test.** `tests/contracts/test_network.py::test_a_revoked_node_calls_seldom_and_is_answered_once_renewed`.
