# One hospital's missing score kept all the others from sharing their evaluations

**How it showed.** A reader of the code found it. Under `serve`, with `keep_best` and `share_evaluation`, one of two
hospitals withdrew after the last step and before its last score. The job finished with no shared evaluation, and a closed
job takes none. A hospital that stayed silent for `retire_after_s` had the same effect.

**Cause.** The servers' `serve` stopped waiting for that score, but the hospitals were
[still told that the best epoch might change](evaluation-shared-before-the-best-epoch.md).

**Fix.** When `serve` stops waiting, it says so in the log. We did not retire the silent hospital instead, as it has
trained all its steps and would lose the use of its model.

**Test.** `tests/installation/test_shared_best.py`,
`test_a_hospital_that_withdraws_before_it_has_scored_keeps_no_other_from_sharing`, and the last test of
`tests/installation/test_last_scores.py`.

**Cost.** The log has a new entry, `StopWaiting`, and `Status` has a new field. A score that comes after that entry
is recorded, but no longer changes the best epoch (`test_a_score_that_was_given_up_changes_no_best_epoch` in
`tests/protocol/test_epochs.py`).
