# A weight that a layer leaves out for some sizes of batch is still decayed

This bug is **open**.

**How it showed.** A layer with `if len(x) > 4: gains = gains.detach()` trains to other weights than in plain PyTorch,
whose optimisers pass such a weight over. Here weight decay and momentum still move it. The layer was written to show the
bug. `evaluate`, `predict` and `export` are true of the weights that were trained.

**Cause.** A missing gradient travels as zeros, and [one pass of two studies](weights-frozen-by-no-grad.md) decides for
which weights zeros mean that it is missing.

**Fix.** None. To take all zeros for a missing gradient would be wrong for a model whose last layer starts at zero. To
refuse the model would also refuse one that skips BatchNorm for a last batch of one study, where the harm is one step of
decay an epoch. A whole fix must say with each gradient whether it is missing, across both cuts and in a round's sum. We
have not tried that.

**Test.** `tests/learning/test_same_answers.py`:
`test_so_is_a_weight_that_a_layer_leaves_out_for_some_sizes_of_batch`, which is expected to fail.

**Cost.** None.
