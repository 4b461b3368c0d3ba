# A new copy of a hospital that started behind a closed firewall was stopped by the old one

**How it showed.** A tester of the fixes found it. A restored kit started `serve` twice before it could reach a server.
Later the old copy took over, and in one run of three both stopped.

**Cause.** `serve` signed its notice before it had heard any server. That notice outranked the old copy's without naming
it.

**Fix.** `serve` signs it only once it has heard the servers, as it must before it trains.

**Test.** `test_a_new_copy_that_starts_before_it_can_reach_a_server_still_takes_over` in
`tests/installation/test_two_copies.py`.

**Cost.** An old copy goes on until the new one has heard the servers.
