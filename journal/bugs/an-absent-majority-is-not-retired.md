# Absent hospitals were not retired while they were the majority

**How it showed.** The tester of the promises killed two of three hospitals, and neither was retired. Row L7 has no such
exception.

**Cause.** It is the price of [an earlier fix](a-hospital-beside-the-servers-retired-the-rest.md).

**Fix.** [Absence retires nobody by default](../one-log.md), and a job that waits gives up its turn. A job that sets
`retire_after_s` has asked to end without an operator, so one hospital that has finished is witness enough.

**Test.** `test_absent_hospitals_are_retired_though_they_are_the_majority` in `tests/simulation/test_retiring.py`.

**Cost.** With the key set, an uplink that is down for so long retires the hospitals beyond it, if one beside the servers
has finished.

[A later fix](a-running-hospital-was-retired-as-absent.md) removed that cost. A majority is now retired only if
[no cut can explain its absence](a-silent-majority-was-not-retired.md).
