# Weights in a loss were never trained

**How it showed.** A tester of the hospital's side suspected it. A loss with a learnable temperature passed every check,
and so did a loss that penalised the model's weights.

**Cause.** A step finds only the gradients of the parts' weights, and a loss sees none of those.

**Fix.** The check refuses a loss whose value has a gradient for anything but the logits.

**Test.** `tests/learning/test_beyond_the_parts.py`: `test_a_loss_with_weights_that_it_would_not_train_is_refused`.

**Cost.** A network inside a loss must be frozen with `requires_grad_(False)`.
