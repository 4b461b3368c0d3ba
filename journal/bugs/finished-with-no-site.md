# A job whose last hospital declined was called finished

**How it showed.** A tester of the core found it. One of two hospitals was retired, and the other declined. `jobs` then
said `finished`, with 25 of 2,000 steps saved and "0 of 2 sites".

**Cause.** The servers counted a retired hospital as a site that takes part. So they retired the last one too, and the log
took its final snapshot.

**Fix.** They count only the hospitals that the log has not retired. The job fails, because no site takes part.

**Test.** `tests/installation/test_steward.py`, `test_a_job_fails_when_the_last_hospital_that_is_not_retired_declines`.

**Cost.** None.

**Tried and failed.** Nothing.
