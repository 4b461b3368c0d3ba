# A weight that a layer left out for some sizes of batch was still decayed

**How it showed.** A layer with `if len(x) > 4: gains = gains.detach()` trained to other weights than in plain PyTorch,
whose optimisers pass such a weight over. Here weight decay and momentum still moved it. The other way round, in a part
that reads a tensor's values, a gradient that was exactly zero was taken for none.

**Cause.** A missing gradient travelled as zeros, and [one pass of two studies](weights-frozen-by-no-grad.md) decided
for which weights zeros meant that it was missing.

**Fix.** A missing gradient has −0.0 for every value, and a real one never has. That holds across both cuts in every
format, and in a round's sum, which is missing only if the gradient of every step is. The guessing is deleted.

**Test.** `tests/learning/test_same_answers.py`: `test_so_is_a_weight_that_a_layer_leaves_out_for_some_sizes_of_batch`,
`test_so_is_a_weight_before_a_part_that_may_detach_its_input`, and the four tests that follow them.

**Cost.** Each gradient's first value is looked at. A network in which every weight gets a gradient trains to the same
bits as before.
