# An old or damaged log passed for the whole, and gave an early model

**How it showed.** An independent test of the servers' disks found it. With old state folders at all servers, `verify`
and `replay` passed with 373 of 1,500 steps, and `export` wrote the trunk of step 81. After one flipped bit in a
finished `run`, `export` wrote the model of step 52, and `run` rewrote the report.

**Cause.** The reader of the disks hid the damage. The reader of the servers ignored what they knew to have been stored,
and each of its callers had to ask for doubts separately.

**Fix.** Every `Log` has a `Standing`, which says why it may be short. The evidence is damage, a differing copy, the
servers' notes, the queue's counts, the launcher's logbook and the hospitals' parts. `default_snapshot` refuses on any
doubt, and `verify` and `replay` do not pass.

**Test.** `tests/audit/test_short_logs.py`.

**Cost.** A command waits up to 10 s for servers that know that they lack some of the log.
