# A revocation erased the log of servers that had been restored

**How it showed.** An independent test of the operator's tools found it. The ledger was recovered after a backup, and
the servers were then restored. A routine `certificate revoke` took the job from 753 saved steps to 0.

**Cause.** The operator's folder still had the generation of the lost time, and sent it with every revocation, to every
kit, and at the start of `recover`. Its cut was a position in another log.

**Fix.** Neither a revocation nor a kit carries the generation. Nodes learn it from the servers. `recover` passes it on
only if some server has it, and otherwise measures the logs afresh and skips its number.
A server that was not restored could bring the same generation. It withholds that while as many servers use an earlier
ledger (`Scribe.vouches_for_its_generation`, tested in `tests/installation/test_scribe.py`).

**Test.** `tests/ledger/test_recovery_rules.py`, from
`test_a_generation_of_a_lost_time_is_not_passed_on_to_restored_servers` on.
