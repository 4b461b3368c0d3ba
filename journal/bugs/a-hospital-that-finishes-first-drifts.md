# A hospital that finishes before the others begin gets poorly calibrated probabilities

This bug is **open**.

**How it showed.** In [the experiment with a late hospital](batchnorm-trunk-drifts-to-a-late-hospital.md), we let the hospital whose patients differ
train all its steps before the other two began. With BatchNorm in the trunk, its held-out loss ended between 0.47 and 0.69 over three seeds, where
training together gives 0.23. Before that fix, it ended between 0.90 and 1.02, and with GroupNorm between 0.25 and 0.41. The reported loss is true of
the model.

**Cause.** The trunk does most of its learning after that hospital's head has stopped.

**Fix.** None. The head would have to train again on the final trunk, which is what a further run with `[start]` does.

**Test.** `tests/learning/test_own_statistics.py::test_a_long_late_finish_leaves_the_probabilities_of_a_hospital_that_differs`, whose last case is
expected to fail.

**Cost.** None.

**Tried and failed.** Centring of 1, on top of that fix, gave 0.43 to 0.49, but raised the worst loss with a late hospital from 0.28 to 0.33.
