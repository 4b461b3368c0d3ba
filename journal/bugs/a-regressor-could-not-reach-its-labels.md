# A regressor could not reach its labels

**Found by** an independent test of researchers' interfaces.

**How it showed.** A model for ages of 10 to 89 ended with Softplus, and predicted only 52 to 91.

**Cause.** `Regression` scales the labels to run from -2 to 2, so a positive output means the upper half of the range.

**Fix.** A new job is refused if the head's trials never go below -1, or never above 1. The user meant the activation for the
labels' own unit, in which the model does not compute.

**Test.** `tests/learning/test_what_users_mean.py`.

**Cost.** A bound between 1 and 2 in size is not noticed.
