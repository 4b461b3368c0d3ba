# A stricter policy did not reach a running job

**How it showed.** An independent test of the defaults found it. Scores left for six epochs after `share_scores` was
turned off.

**Cause.** The job's process read the policy once.

**Fix.** The gate reads it again whenever the file changes.

**Test.** `tests/boundary/test_gate.py`.

**Cost.** A change of sharing or pruning restarts the node, which repeats its open steps.
