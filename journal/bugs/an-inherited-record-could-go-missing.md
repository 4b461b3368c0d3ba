# On one machine, the lost record of a hospital that sat a run out went unnoticed

**How it showed.** A tester of the fixes found it. The hospital returned in a third run, and held out new pictures of 20
patients who had trained the trunk in the first.

**Cause.** Only those who had trained in the run just before had to have a record.

**Fix.** A run lists the hospitals that were given a record, and the next run requires each of those records.

**Test.** `test_nor_may_one_that_sat_the_run_out_lose_what_it_inherited` in `tests/scans/test_inherited_models.py`.

**Cost.** A run with `[start]` has one more file, `start.heirs`.
