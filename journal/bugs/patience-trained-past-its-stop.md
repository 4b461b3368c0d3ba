# `patience` trained far past its stop

**How it showed.** An independent test of a study saw it once. With `patience = 2`, a run that was due to stop after epoch 7 trained 11.4 epochs, and
chose epoch 11.

In the simulator, with slow scores, a patience of 2 and of 8 trained 5 and 13 epochs past the stop. Those are now 3 and 5.

**Cause.** A hospital trained on until it owed `patience` + 3 scores, and the log chose among all scored epochs. So the delay of the scores chose the
model.

**Fix.** From rules 5, epochs after the one at which the patience ran out do not count, as in a baseline. A hospital waits once it owes three.

**Test.** `tests/protocol/test_epochs.py`: `test_an_epoch_that_only_late_scores_let_be_trained_is_not_the_best`. The simulator's own reading of the
log follows the new rule, and `tests/evaluation/test_calls.py` expects the best of the epochs that count.

**Cost.** With `patience`, training waits sooner for scores that take longer than an epoch.

**A wrong guess.** Waiting at two owed scores failed a test of absences, as a hospital that had died then passed for one that was scoring.
