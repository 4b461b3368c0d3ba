# A trunk that ends with a sigmoid had the gradient of its probabilities centred

**Found by** an independent test of researchers' interfaces, from reading the code.

**How it showed.** With a head without weights, the trunk got another gradient if the last sigmoid lay before the cut than if it lay after it.

**Cause.** [The fix for the one model](the-one-model-centred-probabilities.md) asked for `one_model`, and not whether the features are the outputs.

**Fix.** It now applies whenever the head has no weights and passes the features on unchanged.

**Test.** `test_a_last_sigmoid_gives_the_trunk_one_gradient_on_either_side_of_the_cut` in `tests/learning/test_what_users_mean.py`.

**Cost.** A stored job keeps its bits.
