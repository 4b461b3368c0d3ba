# A protected regression accepted a loss that cannot learn from its labels

**Found by** a review of the known gaps.

**How it showed.** `label_epsilon` with `L1Loss` or `SmoothL1Loss` passed the test before training. Each protected label
is one of two values beyond the range, so such a loss seeks their median, which is one of the two.

**Cause.** Only a loss for `Findings` was tried.

**Fix.** A new job is refused unless the loss's gradient is linear in the label, also far beyond the range. Our first trial
kept to the range, and so passed `HuberLoss(delta=5)`. On real jobs, an independent test found a bias of about 30 on a range of 100.

**Test.** `test_a_protected_measurement_needs_a_loss_that_seeks_the_mean` in `tests/learning/test_every_pass.py`.
