# A job started from weights that were learned for other variables

**How it showed.** A job with `[start]` changed an age's range from `[0, 100]` to `[0, 400]`, and was accepted. With all learning rates at
zero, its predictions differed from the earlier run's. A job that dropped a variable failed only once its nodes had started, with a
message about findings and layers.

**Cause.** Only the names and shapes of the weights were compared. A range changes neither, and nor does a category that is replaced.

**Fix.** `run` and `submit` compare the two jobs' variables. They also refuse to go from one view to several, which renames the weights.

**Test.** `tests/scans/test_views.py`: `test_a_job_starts_only_from_a_run_with_the_same_variables`.
