# When two servers fell silent, a healthy one was called slow

**How it showed.** In a real run, two of five servers were isolated. The healthy coordinator then called its own link slow, and was
replaced. In the simulator, two of six servers lost power, and a healthy server was blamed in 4 of 8 runs.

**Cause.** A server is blamed if its transfers with two others are slow. Its replicas for the two silent servers hung until they timed
out, which is longer than the judge waits.

**Fix.** A transfer with a silent server counts only against that server. If most servers are silent, it still counts against both ends, as the
coordinator's own link may be the cause.

**Test.** `test_nobody_is_blamed_for_its_transfers_to_a_zone_that_has_fallen_silent` in `tests/protocol/test_stragglers.py`.
