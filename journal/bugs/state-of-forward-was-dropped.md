# State that `forward` keeps was dropped without a word

**How it showed.** A running mean that a traced `forward` updates was still 0 after 40 steps, so the model was scored
otherwise than it was trained. A counter, a plain attribute or a clipped weight went unnoticed in the same way.

**Cause.** Tracing keeps only what the output needs, and the check looked only at the buffers of layers that are not
traced.

**Fix.** `learning/network/stateless.py` runs the model as it was written. The model is refused if a weight changes, if
anything else differs between two passes over the same batch, or if training changes what it scores. The documents never
allowed such state.

**Test.** `tests/learning/test_same_answers.py`: `test_a_model_that_cannot_be_trained_rightly_is_refused`.

**Cost.** The check before training takes five more passes of two studies. A counter that nothing reads is refused too.
