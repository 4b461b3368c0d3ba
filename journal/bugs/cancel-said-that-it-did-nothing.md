# `cancel` ended the wait for scores, and then said that there was nothing to cancel

**How it showed.** A tester of the fixes found it. The job had all its steps, and its last epoch was left out of the
choice of the best.

**Cause.** The command took a job without a failure for one that it had not touched.

**Fix.** It says what happened, and exits with 0.

**Test.** `test_cancel_says_so_if_it_has_only_ended_the_wait_for_scores` in `tests/installation/test_last_scores.py`.

**Cost.** None.
