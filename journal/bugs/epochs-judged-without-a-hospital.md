# Epochs were judged without a hospital, or not at all

**How it showed.** With `patience = 2`, a run was stopped on one hospital's scores while the mean still rose, because the other hospital's
first score came late. A hospital that turned `share_scores` off froze the best epoch at 1 of 8. A hospital that was admitted later and shared
no score could be missing from the best snapshot. Under `serve`, a job was closed two minutes after its end even if its last epochs were unscored.

**Cause.** The log guessed who shares scores from who had shared so far, and took silence for an answer.

**Fix.** Every hospital answers for every epoch's snapshot, with a `Score` or with a `NoScore` that says "withheld" or "failed". An epoch is judged
once all have answered. Only the epochs in which every remaining hospital has a part are compared. A hospital that begins to share scores its
earlier epochs again. `serve` waits for the answers for as long as `retire_after_s`.

**Test.** `tests/protocol/test_epochs.py`, from `test_no_run_is_stopped_before_its_slowest_hospital_has_given_its_first_score` on;
`tests/simulation/test_epoch_scores.py::test_a_hospital_that_begins_to_share_shares_its_earlier_epochs_too`; `tests/installation/test_last_scores.py`.

**Cost.** The protocol has a new entry, which a hospital that does not share sends once an epoch. A hospital that is away holds up the choice of
the best epoch, early stopping and the next job until it returns or is retired.

**Tried and failed.** We first designed a field in `Join`. A hospital can finish before a new `Join` has landed, and one that shares may still have
no score for an epoch, so an answer for each epoch was needed in any case.
