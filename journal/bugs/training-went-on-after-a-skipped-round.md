# Training went on after the trunk had skipped a round

**How it showed.** A review of the known gaps found it. By the code, a user's optimiser that divides 0 by 0 has every round
skipped, while the hospitals apply every step and the job succeeds.

**Cause.** A skip was only logged. Its steps are saved before the round is computed, so they cannot be refused.

**Fix.** Every later version is marked, and takes no step. The hospitals then stop with an error, and `verify` fails. No step follows
a job's last rounds, so the coordinator files a marked trunk as a `SpoiltPart`. The queue and `run` then fail the job, and
`export`, `evaluate`, `predict`, `fit` and `[start]` refuse that snapshot. An earlier fix read the servers' disks, which only `run` can do. We tried it on real nodes, with an optimiser that gives NaN
from round 8 or round 30 of 30.

**Test.** `tests/learning/test_finite.py`, `tests/protocol/test_what_parts_tell.py` and `tests/installation/test_steward.py`.

**Cost.** One skipped round ends the job. The log has a new kind of entry.
