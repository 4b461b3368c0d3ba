# With `[start]`, `baseline` was scored on other studies than the run

**Found by** an independent test of a researcher's study, from the code.

**How it showed.** After `held_out_share` had been raised, the baseline held out studies that the run trains on.

**Cause.** It ignored the records of what the starting weights had trained on.

**Fix.** It divides the studies with those records.

**Test.** `test_the_baseline_is_scored_on_the_studies_that_the_run_would_hold_out` in
`tests/scans/test_inherited_models.py`.
