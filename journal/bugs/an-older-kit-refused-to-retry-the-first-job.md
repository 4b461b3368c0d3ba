# An operator's older kit refused to retry the first job

**How it showed.** A developer suspected it. The founders had declined the job `first`, which then failed for another
reason. `retry` said that no site took part, although the kit could not know whether a hospital had been admitted.

**Cause.** The command went by the hospitals in its own node file.

**Fix.** It refuses the first job only if a server has also found in the log that no site takes part.

**Test.** `tests/installation/test_operators_slips.py`:
`test_an_older_kit_retries_the_first_job_for_a_hospital_that_was_admitted`.

**Cost.** A first job that really has no site may be retried once, and then fails and says so.
