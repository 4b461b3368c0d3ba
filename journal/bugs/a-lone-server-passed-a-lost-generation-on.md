# A server that was not restored could erase the restored log

**How it showed.** An independent test of [the earlier fixes](an-outage-let-a-lost-generation-through.md) left one case open. The ledger is recovered after a
backup, and all nodes but one server are restored. That server returns while the other servers are down. The members took its
generation and gave up the restored ledger. The restored servers then followed, and set their logs aside.

**Cause.** A node took any later generation that the authority had signed. Only the sender judged whether to pass it on, and a lone sender cannot know.

**Fix.** The receiver decides, and the sender's guards are deleted. [The design](../histories.md#generations-of-a-lost-time) has the proofs that it accepts.
Each cut also names its chain hash, and a log or a queue with another hash there is never cut. While no ledger works, `recover` refuses
servers of different generations unless the earlier ones took part in that recovery.

A twin lay in `recover`. After restores from two backups, it derived the servers' generation from a later one with other cuts. The operator's
folder now keeps every generation that it has declared.

**Test.** `tests/ledger/test_succession.py`, and `test_a_lost_generation_is_not_passed_on_while_the_ledger_is_down` in `tests/ledger/test_recovery_rules.py`.

**Cost.** If `recover` ends before three members have run, it must be run again. A server that `recover` went without, and whose log differs
before the cut, stops until its state folder is moved aside.
