# A missed finding made the best epoch

**Found by** an independent test of researchers' interfaces.

**How it showed.** A user's F1 was NaN while the model never called a finding. Epoch 1, with 1.0 and NaN, beat epoch 10, with 1.0
and 0.82.

**Cause.** The mean left out every undefined value, as if the labels were the cause.

**Fix.** The task measures made-up predictions too, which are right or mostly right. If those give a value, the finding counts as
0. If lower values are better, the epoch has no score. For masks, NaN or infinity counts as missed, and only `None` as too few
studies.

**Test.** `tests/learning/test_what_users_mean.py`.

**Cost.** None for the built-in tasks, whose labels alone decide what can be measured.

**A fault of the fix.** An independent test found that the first fix also made 0 of a perfect score of infinity, and of a metric whose best value is 0.
Zero now stands in only if the made-up predictions score above it, and otherwise the epoch has no score. A perfect infinity has [a fix of its own](a-perfect-metric-was-left-out.md).
