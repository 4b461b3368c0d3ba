# A layer that a hook called was never trained

**How it showed.** An independent test of users' models found it. A model applied its adapter in a forward hook on a frozen backbone. The
exported adapter had its first weights, and the logits were off by up to 4.7.

**Cause.** A part borrowed only what the recording saw, which was nothing inside a closed layer. The checks asked only for the gradients of
the parts' own weights.

**Fix.** The recording notes each weight and running statistic that a closed layer uses and does not hold, and the part takes it. A pass of
such a part exchanges the hollow tensor for its own wherever it is used, so closures work as methods do. A weight that two parts reach is
refused by [the one comparison](../the-whole-model.md).

**Test.** `tests/learning/test_hooks_and_modes.py`: `test_a_weight_that_a_hook_uses_is_trained` and
`test_what_the_parts_would_lose_is_refused`.

**Cost.** Such a part calls Python once more for each operation going forward. A file of `network.weights` must now have the adapter too. A
stored job goes on without it, and warns.
