# A revoked operator deleted a job through a server that had just started

**How it showed.** Every server had confirmed the revocation. One machine was then replaced from its old kit. The thief
kept dialling, handed the new server a `Removed`, and every server deleted the job.

**Cause.** A server opened its port before it had the lists of revoked certificates, and no other node asks who signed a
notice that a server hands on.

**Fix.** Before a server takes a notice, or an entry that an operator or a server proposes, it asks all other servers
for their lists, and checks the caller again. It takes none until it has had the lists of a server on another machine or
of two members. Servers and members now bring their own lists when they ask (`SwapRevoked`), so that a lone server is
told too. They also ask before they first compare queues. `certificate revoke` updates the kits in `kits/`. If every
node that knows of the revocation is away, the thief still gets through to a server. So a removal
[now needs the authority's key](revoked-notices-still-count.md).

**Test.** `tests/alliance/test_revoking.py`: `test_a_server_that_missed_a_revocation_takes_no_order_from_the_thief`,
`test_a_lone_server_takes_orders_once_it_has_had_the_members_lists` and
`test_the_kits_from_which_machines_are_replaced_get_the_revocation`.

**Cost.** One new message. While a server is silent, an order and the start of `serve` take up to `timing.silence_s` (2
s) longer. A server that has heard from nobody takes no order.
