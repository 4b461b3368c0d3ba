# After a restore, one later server made `recover` stop a sound alliance

**How it showed.** An independent test of the operator's tools found it. A server that had been added after the backup
kept its disk, and asked for `recover`. The command ended the ledger, and then waited for a position that the others
could never reach. `status` showed that server's steps.

**Cause.** `recover` believed one server, and compared the queues only after it had ended the generation. `status` took
the furthest server, ready or not.

**Fix.** While the ledger works for some server, `recover` first compares the others with it, and names any that
differs. `status` prefers a server that follows the ledger.

**Test.** `tests/ledger/test_recovery_rules.py`: `test_a_server_of_a_lost_time_is_named_and_stops_nothing`, and the test
after it.

**Cost.** If a ledger has lost notices and a lagging server already follows it, that server must be named after
`--without`.
