# The one model centred the gradient of its probabilities

**Found by** the test of [the mean over views](views-averaged-probabilities.md).

**How it showed.** With `one_model`, a model that ends with a sigmoid got another gradient than its twin that gives logits. For
the last bias, the difference was up to 12 times the right value.

**Cause.** The trunk takes most of the batch's mean out of the features' gradient. Those features were probabilities, on which one
study that is surely wrong pulls without bound.

**Fix.** The mean is taken of the pulls on the logits.

**Test.** `test_a_study_has_the_mean_of_its_views_logits` in `tests/learning/test_head_outputs.py`.

**Cost.** A stored job keeps its bits.
