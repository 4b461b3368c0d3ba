# `approve` ignored a wrong digest

**How it showed.** An independent test of the defaults found it. Any digest passed for `first`, and for a job that was
approved already.

**Cause.** Every check was skipped for such a job.

**Fix.** The digest and the policy are checked first.

**Test.** `tests/boundary/test_gate.py`.
