# A deposed coordinator cut its successor's link every second

**How it showed.** In the simulator, one of two servers was slow, and the other lost the ledger while it coordinated. The slow one was
elected, but found the other failed once a second. In one run, no step was saved for as long as both faults lasted.

**Cause.** The old coordinator could not read of the election, and linked to itself again every 250 ms. Only a heartbeat from the
successor stopped that, and the slow successor's first heartbeat always came too late.

**Fix.** A server does not link to itself while it has a link from a later election.

**Test.** `test_a_coordinator_without_the_ledger_lets_a_slow_successor_lead` in `tests/simulation/test_slow_nodes.py`.
