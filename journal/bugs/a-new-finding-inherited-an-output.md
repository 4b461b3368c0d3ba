# After `[start]`, an output meant something else

**How it showed.** An independent test of users' models found it. A column `edema` had an AUROC of 1.00 for mass. Another test saw
a wider `Regression` range double a measurement.

**Cause.** Outputs were inherited by their places alone.

**Fix.** `run` and `submit` refuse another name in a finding's place, and another range. A new name may be a new spelling or a new
finding, which nothing can tell apart.

**Test.** `tests/learning/test_every_pass.py`.

**Cost.** Such a job must take the earlier weights through `network.weights`.
