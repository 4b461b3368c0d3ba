# Three ordinary networks were refused by the new checks

**How it showed.** A tester of the fixes for shared draws, losses with weights and optimisers found it. They refused a
model that tries itself through BatchNorm to find a width, a loss that begins a sum with `requires_grad=True`, and a
weight that wraps a global tensor.

**Cause.** Running statistics were taken for constants, and any leaf of the loss for a weight. The check of an optimiser
stepped the global tensor in place.

**Fix.** The checks leave running statistics out, count only leaves that last from call to call, and every build copies its weights.

**Test.** `tests/learning/test_beyond_the_parts.py`: `test_ordinary_habits_are_accepted`.

**Cost.** None.
