# A model that takes a weight's `sgn` could not be trained

**How it showed.** Its backward pass ended with PyTorch's error about a `ZeroTensor`. With `sign` it worked.

**Cause.** PyTorch gives that gradient as a tensor without memory, which cannot be encoded.

**Fix.** Such a gradient is replaced by real zeros.

**Test.** `test_the_gradient_of_a_weights_sign_is_zero` in `tests/learning/test_same_answers.py`.

**Cost.** None.
