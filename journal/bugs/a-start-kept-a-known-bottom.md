# A start carried a known bottom past the policy

**How it showed.** An independent test of the defaults found it. A job that started from a pretrained pilot gave 80 new
scans away.

**Cause.** Only the job's own keys were judged.

**Fix.** The gate holds every job from which the hospital inherits weights to the present policy, for the labels too.

**Test.** `tests/boundary/test_gate.py`.

**Cost.** A hospital with a limit on ε cannot continue from an unprotected job.
