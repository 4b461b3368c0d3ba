# Label smoothing made a class that no study had count as trained

**Found by** a review of the known gaps.

**How it showed.** With `one_model`, such a class got no warning and kept its predictions.

**Cause.** A server takes the class that a study pulls up most for its label. Once the model is surer than a smoothed
label, that is another class.

**Fix.** The servers try a user's loss on made-up labels. If it pulls up an absent class, a class counts only when it is
pulled up while its probability is within 0.5 of the likeliest. The hospitals do not send their own flags, because with
batches of one study those would be the labels.

**Test.** `test_nor_by_a_loss_that_pulls_up_other_classes` in `tests/learning/test_one_model_rules.py`.

**Cost.** With such a loss, a class that first occurs late and that the model never begins to recognise counts as
untrained.
