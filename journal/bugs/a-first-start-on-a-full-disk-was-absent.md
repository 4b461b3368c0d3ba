# A hospital whose state disk was full at its first start was retired as absent

**How it showed.** A tester of the fixes found it. Under `start`, it could not open its records, and started again every
6 s.

**Cause.** It asks for news only once its records are open.

**Fix.** At each such start it shows itself to the servers, if that disk has under 1 MiB free.

**Test.** That fix is gone, as [absence now retires nobody by default](../one-log.md). See
`test_by_default_a_run_waits_for_an_absent_hospital_and_says_so` in `tests/simulation/test_retiring.py`.

**Cost.** None.
