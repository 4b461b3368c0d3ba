# A traced `forward` lost its `autocast` and its rewinding of the generator

**Found by** an independent test of users' models, from the code.

**How it showed.** A trunk in bfloat16 also rounded what `forward` had kept in float32. Two draws that `forward` had
made equal were different. The test before training saw neither.

**Cause.** The trace noted only whether gradients were on.

**Fix.** Each operation keeps any `autocast` that `forward` has entered. A traced `forward` that sets the generator and
draws is refused, since the parts draw on different machines. Stored jobs keep their arithmetic.

**Test.** `test_a_traced_forward_keeps_its_autocast_in_a_new_job`, and the test before it, in
`tests/learning/test_every_pass.py`.
