# A job whose last hospital declined was called finished

**How it showed.** A tester of the core found it. One of two hospitals was retired, and the other declined. `jobs` then
said `finished`, with 25 of 2,000 steps saved and "0 of 2 sites".

**Cause.** The servers counted a retired hospital as a site that takes part. So they retired the last one too, and the log
took its final snapshot.

**Fix.** They count only the hospitals that the log has not retired. The job fails, because no site takes part.

A tester of this fix found the same if the last hospital was retired after the others had declined. A job that ends with
every hospital retired is now shown as failed too (`test_so_does_a_job_whose_last_hospital_is_retired`).

**Test.** `tests/installation/test_steward.py`, `test_a_job_fails_when_the_last_hospital_that_is_not_retired_declines`.

**Cost.** None.

**Tried and failed.** Nothing.
