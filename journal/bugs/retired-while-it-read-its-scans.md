# Under `start` and `run`, a hospital could be retired while it read its scans

**How it showed.** The developer of [the same fix for `serve`](a-rebuilding-hospital-was-retired.md) found it by reading. A
hospital that rebuilds on a new machine first reads all its scans, and a hospital that rebuilds must not be retired.

**Cause.** The process sent nothing until it had read its scans, so the servers counted that time as absence.

**Fix.** Meanwhile a child process asks the servers for news, as `serve` does. Its messages are in the egress record.

A tester of this fix found that a hospital whose reading kept failing was then never retired. That has
[a file of its own](readings-that-never-finished.md).

**Test.** That fix is gone, as [absence now retires nobody by default](../one-log.md). See
`test_by_default_a_run_waits_for_an_absent_hospital_and_says_so` in `tests/simulation/test_retiring.py`.

**Cost.** One more process while the scans are read. A job waits for a hospital whose share of scans hangs as it starts,
until the operator retires that hospital. The imports and the test of the network, which come first, still count as absence.

**Tried and failed.** We rejected a thread, because the decoders are forks, which would inherit its locks.
