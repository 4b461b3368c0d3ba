# A repeated pass of the one model read activations that its first pass had changed

**How it showed.** A real run with `network.one_model`, a `float32` cut and late hospitals failed `replay`. Its trunk's first layer
scaled its input in place, but only if a value was large.

**Cause.** A trial on made-up scans decides whether a part gets a copy of its input, and the layer did not write in that trial. In
other jobs PyTorch refuses such a write, because the activations need a gradient. The one model's need none, so the layer
wrote to the room, which the repeat then read.

**Fix.** The one model's trunk always gets a copy of the activations, unless unpacking them has made one. The copy takes the memory that
the budget has for their gradient.

**Test.** `test_a_pass_of_the_one_model_leaves_its_activations_for_a_repeat` in `tests/learning/test_forks.py`.
