# A member that missed an order let a revoked server write

**How it showed.** An independent test of the operator's tools found it. A member was down during `upgrade --to`,
returned without the release, and voted on. 75 s after `revoke` had exited 0, the revoked key still wrote to the log
through that member.

**Cause.** Members hear revocations only from the trunk servers, which sent a caller of another wire the order and
nothing else.

**Fix.** A second `OtherRelease` carries the core authority's signed list, and a caller of an earlier wire takes it.
Release 0.5.0 cannot be taught that, so `revoke` exits 1 while such a member calls, and names it. We did not have a late
member stop its etcd: that costs the ledger its spare vote, and would not bind 0.5.0 either.

**Test.** `test_a_caller_on_an_earlier_wire_hears_of_revocations` in `tests/contracts/test_network.py`, and the test of
`deaf_members` in `tests/protocol/test_switching_rules.py`.

**Cost.** A list of some hundred bytes for each call on another wire, and one more survey when a server or member is
revoked. A late member still cannot renew its certificate until it has switched.
