# `network.weights` dropped a whole layer of an LSTM

**How it showed.** The file had an LSTM of two layers, and the model's had one. The job trained without a word on the first layer alone.

**Cause.** [The earlier check](deeper-weights-were-loaded-in-part.md) refused a further tensor only if its module was missing, or had set that name
to `None`. Any other tensor passed for a buffer. That included a second direction, a token, a scale, and the weights of a `PReLU` where the model had a `ReLU`.

**Fix.** A new job is refused for every tensor of the file that a layer of the bottom or the trunk has no place for. There are four exceptions:

- A buffer that the layer does not save, and `num_batches_tracked`. The layer has no use for the file's.
- Whatever lies where the model has `nn.Identity()`, which is how libraries drop a classifier.
- A whole named part of the backbone, such as its `pooler`.
- A tensor in a module that also holds the head.

The last three may be mistakes too, so a warning names their tensors. A stored job only gets that warning.

**Tried on** `timm/resnet18.a1_in1k` with timm 1.1, and `google/vit-base-patch16-224` with transformers 4.57. Both load. With fewer blocks,
or with `qkv_bias=False`, they are refused.

**Test.** `tests/learning/test_left_out.py`.

**Cost.** Tensors that a tool has added to the file, such as a profiler's counts, must be deleted from it.
