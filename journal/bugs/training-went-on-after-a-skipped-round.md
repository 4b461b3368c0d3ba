# Training went on after the trunk had skipped a round

**How it showed.** A review of the known gaps found it. By the code, a user's optimiser that divides 0 by 0 has every round
skipped, while the hospitals apply every step and the job succeeds.

**Cause.** A skip was only logged. Its steps are saved before the round is computed, so they cannot be refused.

**Fix.** Every later version is marked, and takes no step. The hospitals then stop with an error, and `verify` fails. No step follows
a job's last rounds, so `run` also looks for the mark at the end. We tried both on real nodes, with an optimiser that gives NaN
from round 8 or round 30 of 30.

**Test.** `tests/learning/test_finite.py`.

**Cost.** One skipped round ends the job. On separate machines, a skip in a job's last rounds shows only in `verify` and the servers' logs.
