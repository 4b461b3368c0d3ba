# Two refusals named the wrong cause

**How it showed.** An independent test of users' models found it. A model with the older `weight_norm` or with `prune` was told to change
`input_shape`. A trunk that handed the head a tensor through a global gave a bare `RuntimeError`.

**Cause.** The first cannot be copied, and failed inside the recording. The second failed in a trial that blamed nobody.

**Fix.** Each refusal now names the tensor or the global, and the way out.

**Test.** `tests/learning/test_hooks_and_modes.py`: `test_a_refusal_names_the_true_cause`.

**Cost.** None.
