# Open: absent hospitals are not retired while they are the majority

**How it showed.** The tester of the promises killed two of three hospitals, and neither was retired. Row L7 has no such
exception.

**Cause.** It is the price of [an earlier fix](a-hospital-beside-the-servers-retired-the-rest.md).

**Fix.** None is possible without that bug, which was worse. The servers see exactly the same if their own uplink is
down and one hospital is on their side of it. Retiring is final, and waiting costs only time. `status` names the command
that retires them.

**Test.** `test_absent_hospitals_are_retired_though_they_are_the_majority` in `tests/simulation/test_retiring.py`, which
is expected to fail.

**Cost.** None.
