# A model with a conjugated filter was refused

**How it showed.** A layer multiplied its maps' Fourier transform by `torch.complex(real, imaginary).conj()`. Its first
backward pass failed with an error about a "negative bit". It had trained before gradients said whether they are missing.

**Cause.** PyTorch gives the gradient of `imaginary` as a view that is only marked as negated.
[The look for a missing gradient](weight-left-out-for-some-batch-sizes.md) handed that view to NumPy.

**Fix.** The look negates such a view first, and so does the backward pass before it hands a gradient on.

**Test.** `tests/learning/test_same_answers.py`, `test_a_filter_that_is_conjugated_trains_as_in_plain_pytorch` and
`test_a_single_number_that_is_conjugated_has_a_gradient`.

**Cost.** None.

**Tried and failed.** At first only the look negated the view. A reader of that fix found that a weight of one number still
failed, because its gradient is encoded without a copy.
