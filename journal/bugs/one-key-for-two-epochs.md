# `train` and `baseline` reported different epochs under one key

**How it showed.** An independent test of a study noticed it. With `keep_best`, `auroc` was the last epoch's for a run, and the best epoch's for a
baseline.

**Cause.** The baseline summed up only the epoch that it kept.

**Fix.** A baseline gives `auroc` and `best`, as a report does. The report's keys are documented, so those stayed.

**Test.** `tests/keys/test_in_one_process.py`: `test_a_baseline_reports_its_last_and_its_best_epoch_under_a_runs_keys`. `test_kept_baselines.py`
reads `best`.

**Cost.** A script that wants a baseline's best epoch must read `best`.
