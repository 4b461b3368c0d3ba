# `jobs` went on waiting for what had already come

**How it showed.** A tester of the fixes found it. At the end of a job with `keep_best`, it said for two minutes that
the ledger had yet to record the best epoch.

**Cause.** The words of a wait were never cleared.

**Fix.** They are cleared.

**Test.** `test_a_job_waits_for_the_scores_that_choose_its_best_epoch` in `tests/installation/test_last_scores.py`.

**Cost.** None.
