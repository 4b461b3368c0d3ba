# A score beyond a closed job's end could change its best epoch at some servers

**How it showed.** A reader of the code suspected that two parties could name different best epochs. After
`StopWaiting` they cannot, as every reader takes the best epoch from the same state. But in a test, `serve` chose the
end of a log that lacked that entry. Only some servers need have what follows the end, so a late score there would have
given them another best epoch than the rest.

**Cause.** `serve` did not wait for its `StopWaiting` to land. And it proposed none if all hospitals had answered,
although one may still share a score that it had withheld, or be retired.

**Fix.** Every job with `keep_best` gets a `StopWaiting`, and its end is chosen only after that entry.

**Test.** `test_a_log_is_not_closed_while_a_late_score_could_change_its_best_epoch` in
`tests/installation/test_last_scores.py`, and `test_the_best_epoch_is_open_to_change_until_the_log_says_otherwise` in
`tests/protocol/test_epochs.py`.

**Cost.** Such a job needs one more entry before it is closed, and so waits for a ledger that is down.
`may_change_best` in `Status` now holds until that entry.
