# A trunk with BatchNorm drifts towards a hospital that trains long after the others

This bug is **open**.

**How it showed.** In [the experiment with the README's model](one-running-mean-for-all-hospitals.md), we gave the last hospital 1,280 studies, so
that it trained a third of the job alone. The held-out loss of the hospital whose patients differ rose from 0.25 to between 0.35 and 0.62 over four
seeds. With GroupNorm it ended between 0.24 and 0.36. A run on real processes gave 0.73 against 0.27. Its AUROC was 0.937 against 0.940, so the
ranking is sound and the probabilities are not. The reported loss is true of the model.

**Cause.** The statistics are not at fault: that hospital's loss in training mode rises too. The trunk's weights move on after its head has stopped.
BatchNorm makes that worse, probably because it centres each hospital's features on that hospital's own mix of patients.

**Fix.** None. The head would have to train again after the last hospital has finished, which is what a further run with `[start]` does.

**Test.** `tests/learning/test_own_statistics.py::test_a_long_late_finish_leaves_the_probabilities_of_a_hospital_that_differs`, which is expected to fail.

**Cost.** None.

**Tried and failed.** The statistics from the hospital's own last steps gave 0.51 to 1.21. The last hospital's statistics gave 0.27 to 0.35 here,
but up to 1.01 when that hospital is small.
