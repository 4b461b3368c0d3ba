# With `int8`, large activations dropped a view

**How it showed.** We found it by reading. With `one_model`, several views and `cut = "int8"`, a study's activations and its views' flags
are one flat payload. Activations above 254 then rounded every flag to 0, so the model used only the first view, and nothing said so.

**Cause.** A flat payload had one scale. That was as wrong for any cut with several tensors, for the skips of one model, and for the
gradients of all those: a tensor of large values rounded the others away.

**Fix.** In a new job each tensor has its own scale (`network/payloads.py`). A stored job keeps its bits, and so the fault. Tensors that
a user's own bottom joins still share a scale, as do the tokens of one tensor.

**Test.** `tests/learning/test_own_scales.py`.

**Cost.** Four bytes for each tensor of a study.
