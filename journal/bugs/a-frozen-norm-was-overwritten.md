# A BatchNorm that was left in `eval` was trained and overwritten

**How it showed.** An independent test of users' models found it. After `backbone.requires_grad_(False).eval()`, the export had lost the
pretrained statistics, and the logits were off by up to 4.9.

**Cause.** Every build began with `train()` on the whole model.

**Fix.** `train` now passes over a frozen norm layer that is in `eval`. It also passes over a wholly frozen module that is
in `eval` while its owner is training. Keeping every mode as it was returned was rejected, as `from_pretrained` returns whole models in
`eval`, which users then mean to train.

**Test.** `tests/learning/test_hooks_and_modes.py`: `test_a_frozen_norm_that_was_left_in_eval_keeps_its_statistics` and
`test_only_a_layer_that_was_left_in_eval_on_purpose_stays_there`.

**Cost.** A new job with LoRA on a convolutional model from `from_pretrained` keeps its pretrained statistics, where it used to measure its
own. A stored job keeps its bits.
