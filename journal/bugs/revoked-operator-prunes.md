# A revoked operator could prune through two servers that had missed the revocation

**How it showed.** By reading, and then in its test. Two servers came back while the servers that knew of a revocation
were away. They took each other's lists for enough, and then took an order to prune from the revoked operator.

**Cause.** The ledger members knew, but each tells one server after another, and no server waited for them.

**Fix.** A member now gives its lists to all servers every 2 s. A server takes an order to prune only if two members have
done so in the last 8 s. The order needs three members to reach the log in any case. A thief still gets through if three
members have missed the revocation too. They learn of it within seconds, unless they or all the servers that know are down.

**Test.** `tests/alliance/test_revoking.py`: `test_servers_that_missed_a_revocation_do_nothing_for_the_thief`.

**Cost.** Each member holds a short conversation with every server every 2 s, where it held one with one server.
