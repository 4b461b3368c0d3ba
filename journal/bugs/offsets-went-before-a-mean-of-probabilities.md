# An export added the offsets before a mean of probabilities

**Found by** a review of the export, and by an independent test of a model with two views, whose mean is such a pooling.

**How it showed.** If a head pooled after its sigmoid, the exported model's scores could differ from those of `predict`.

**Cause.** The last bias was tried on noise. Where all pixels then had the same probability, moving the bias moved the
logit of their mean as much.

**Fix.** Unless the head gives logits, a bias takes the offsets only if its layer makes no more values than the head
does.

**Test.** `test_no_offset_is_added_to_a_bias_before_a_mean_of_probabilities` in `tests/learning/test_exports.py`.

**Cost.** The `state_dict` of a head that takes the maximum after its sigmoid now has `splitledger.offsets` too.
