# `certificate revoke` succeeded when one cut-off server had the list

**How it showed.** A tester of the promises found it. The network was split, with the operator and one server on one
side. `revoke` exited with 0, and the hospital saved 70 more steps. That server was then lost, and with it the
revocation.

**Cause.** One server's answer was taken for success.

**Fix.** The command succeeds only if the list is on two machines, and the servers that lack it are on at most one,
where they cannot save a step. Servers that have left do not count, and neither does the node that is revoked.

**Test.** `tests/alliance/test_revoking.py`: `test_revoke_succeeds_only_if_the_node_is_shut_out_for_good`.

**Cost.** The command exits with 1 while two trunk machines are down, or one of only two. The servers that it has
reached obey the list all the same.
