# `one_model` lost what `forward` assigned to a layer

**How it showed.** An independent test of users' models found it. `forward` gave its pooling layer a mask by an attribute. With `one_model`
the job was accepted, and `predict` was off by up to 5.5 logits.

**Cause.** With that key, the check compared the parts with themselves.

**Fix.** [The one comparison](../the-whole-model.md) is with the fresh model whatever the job's keys are. It names the first layer whose
output differs. A stored job of this kind has trained another function than its code says, and must be trained again.

**Test.** `tests/learning/test_hooks_and_modes.py`: `test_what_the_parts_would_lose_is_refused`.

**Cost.** None.
