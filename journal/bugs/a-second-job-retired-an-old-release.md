# The second of two jobs retired a hospital that was waiting for its upgrade

**Who found it.** An independent test of the operator's tools.

**How it showed.** The servers were upgraded from 0.3.0 while two jobs ran side by side. The second job had `retire_after_s`. It retired a
hospital whose old `serve` still ran, and its `status` never named that hospital's release.

**Cause.** A server's port handed every caller of another wire to the first running job, so only that job saw the caller.

**Fix.** The port turns such callers away itself, and puts them on [the roll](a-running-hospital-was-retired-as-absent.md), which every
running job reads.

**Test.** `test_every_job_learns_of_a_hospital_that_calls_on_another_wire` in `tests/installation/test_roll.py`.
