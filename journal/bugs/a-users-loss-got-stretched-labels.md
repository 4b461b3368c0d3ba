# A user's loss was given labels beyond 0 and 1

**Who found it.** An independent test of users' models, after release 0.3.0.

**What happened.** With `label_epsilon`, missing labels and a focal loss, the AUROC was 0.02 instead of 1. `binary_cross_entropy` stopped
the hospital.

**The cause.** Our fix for missing labels stretches the answers, and only a loss that is linear in its labels can take those.

**The fix.** A user's loss is called with plain answers and with their opposites, and the results are weighed. That costs one more call of
the loss for each finding that has missing labels, or for each class.

**The test.** `tests/learning/test_protection.py`: `test_a_users_loss_sees_only_plain_labels_and_still_finds_the_truth`.
