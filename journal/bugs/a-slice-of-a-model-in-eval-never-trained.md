# The norm layers and dropout in a slice of a model in `eval` never trained

**How it showed.** An independent test of this release's fixes found it before the release. With `net.eval()[:3]` as a part, 10 of 10
norm layers were exported with a mean of 0, although nothing was frozen.

**Cause.** The [fix for frozen norm layers](a-frozen-norm-was-overwritten.md) took `eval` under a training owner for the user's choice.
But a slice is a new `Sequential`, and so is training. A dropout also counted as frozen, because it has no weights.

**Fix.** Only a frozen layer stays in `eval`. A layer without weights is frozen if the nearest module around it that has weights is.

**Test.** `tests/learning/test_hooks_and_modes.py`: `test_a_slice_of_a_model_in_eval_is_trained_unless_it_is_frozen`. Two cases of
`test_only_a_layer_that_was_left_in_eval_on_purpose_stays_there` demanded the wrong guess, and now demand training.

**Cost.** A trainable norm layer, or a dropout among trainable layers, that was put into `eval` on purpose is trained, as in 0.5.0 and
after PyTorch's `train()`. A `train` of the model's own keeps it in `eval`.
