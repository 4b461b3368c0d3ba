# The export of a job with views was refused as `network.weights`

**Found by** an independent test of researchers' interfaces.

**How it showed.** The next job said that the model's first weight was not in the file.

**Cause.** With views or variables, the names in an export begin with `model.`.

**Fix.** That prefix is taken off if more of the model's names are then found.

**Test.** `test_the_export_of_a_job_with_views_can_start_another` in `tests/learning/test_what_users_mean.py`.
