# A bottom that the code loaded needed no consent

**How it showed.** An independent test of the defaults found it. With `allow_common_start = false`, the servers computed
80 of 80 scans exactly.

**Cause.** The policy went by three keys of the job file.

**Fix.** [The gate](../one-gate.md) builds the network with and without a secret, and compares each matrix and the
output.

**Test.** `tests/boundary/test_gate.py`.

**Cost.** One more build for each job. A hospital must set `allow_common_start` to go on with such a job.
