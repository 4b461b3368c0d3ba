# A hospital that finishes long before the others gets poorly calibrated probabilities

This bug is **open**.

**How it showed.** In [the experiment with a late hospital](batchnorm-trunk-drifts-to-a-late-hospital.md), we let the hospital whose patients differ
train all its steps before the other two began. With BatchNorm in the trunk, its held-out loss ended between 0.47 and 0.69 over three seeds, where
training together gives 0.23. Before that fix, it ended between 0.90 and 1.02, and with GroupNorm between 0.25 and 0.41. The reported loss is true of
the model.

Two more cases show it, each on two seeds. If that hospital has a quarter of the others' studies and trains as fast, its loss rises from 0.34 to 0.56,
or from 0.42 to 0.70, after its own end. The scheduler normally prevents that, by letting the hospitals finish together. And with `optimiser = "adam"`,
if that hospital comes last, the others' loss rises from about 0.3 to between 1.4 and 1.9. Before that fix it rose to 2.3.

**Cause.** The trunk does most of its learning after that hospital's head has stopped. With Adam, the trunk has no centring and the heads have no
faster bias. Nor do a network's own optimisers, which we did not measure.

**Fix.** None. The head would have to train again on the final trunk, which is what a further run with `[start]` does.

**Test.** `tests/learning/test_own_statistics.py::test_a_long_late_finish_leaves_the_probabilities_of_a_hospital_that_differs`, whose last case is
expected to fail, and `test_so_does_any_other_uneven_finish` beside it.

**Cost.** None.

**Tried and failed.** Centring of 1, on top of that fix, gave 0.43 to 0.49, but raised the worst loss with a late hospital from 0.28 to 0.33.
With Adam, the faster bias left the others at 1.1 to 1.4. Centring as well left them at 0.8 to 1.0, and raised every loss when all trained together.
