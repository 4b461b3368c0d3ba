# Two `leave-out` commands could leave a failed job without sites

**Found by.** An independent reading of the operator's tools.

**How it showed.** Only in a test. `retry` would then have been refused for good.

**Cause.** The check went by the hospitals that the job had when it ended.

**Fix.** It leaves out those that have been left out or have withdrawn since.

**Test.** `tests/installation/test_effects.py`, `test_two_commands_cannot_leave_a_failed_job_without_sites`.
