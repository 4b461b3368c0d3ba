# Open: a job cannot start from a model that was rebuilt past a wrong step

**How it shows.** A server has saved a wrong step, and a hospital has since lost its disk and [rebuilt its weights past that step](../faulty-servers.md).
`evaluate`, `predict` and `export` use those weights, with a warning. But for a job with `[start]`, that hospital counts its part as lost.

**Why it is open.** The new job's plan names the digest that the log has for the part. The rebuilt part has another digest, and a closed job's log takes no new one.

**Test.** `test_a_job_starts_from_a_part_that_was_rebuilt_past_a_wrong_step` in `tests/installation/test_heirs.py`, whose second case is expected to fail.
