# A sigmoid at the end of the trunk was applied twice

**Found by** an independent test of users' models.

**How it showed.** With the head `nn.Identity`, all predictions lay between 0.50 and 0.66. Separately, `network.outputs`
spoilt the training of a model that applies its sigmoid only in `eval`.

**Cause.** The trials gave the head noise, which it passed on. And the key was applied to both modes.

**Fix.** A head without a layer's matrix is tried behind the trunk. The key is not applied to a mode that plainly gives
logits while the other does not.

The script that showed it trains for 4 epochs, which is too short for a last layer at the trunk's rate. With 40, the predictions
ran from 0.50 to 0.73 before the fix, and from 0.00 to 1.00 after it.

**Test.** `test_its_kind_is_told_if_the_trunk_has_the_last_layer`, and the test before it, in
`tests/learning/test_head_outputs.py`.
