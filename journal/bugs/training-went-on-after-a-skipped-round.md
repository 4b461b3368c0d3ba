# Training went on after the trunk had skipped a round

**How it showed.** A review of the known gaps found it. By the code, a user's optimiser that divides 0 by 0 has every round
skipped, while the hospitals apply every step and the job succeeds.

**Cause.** A skip was only logged. Its steps are saved before the round is computed, so they cannot be refused.

**Fix.** Every later version is marked, and takes no step. The hospitals then stop with an error, and `verify` fails.

**Test.** `tests/learning/test_finite.py`.

**Cost.** One skipped round ends the job. A skip in a job's last rounds shows only in `verify` and the servers' logs.
