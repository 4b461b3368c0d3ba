# Weights that were frozen with `torch.no_grad()` were refused or decayed

**How it showed.** A bottom under `torch.no_grad()` was refused with PyTorch's own error. A branch under it was
accepted, and weight decay then shrank its weights, which plain PyTorch leaves alone.

**Cause.** Every weight with `requires_grad` counted as trained, and got a gradient of zero if it had none.

**Fix.** The first trial of each part finds the weights that are used without a gradient and in no other way, and those
are not trained. A weight that is cut off by `detach()`, or is never used, still gets a gradient of zero.

**Test.** `tests/learning/test_same_answers.py`: `test_every_way_to_a_prediction_gives_the_same`, with the habits that
freeze.

**Cost.** None.
