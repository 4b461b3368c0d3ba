# A `forward` that bounds a weight passed the check before training

**How it showed.** A tester of the clients and connectors found it. A trunk layer kept its weights to a largest norm.
The run finished, but `replay` failed, and a hospital that had lost its disk could not rebuild its model.

**Cause.** [The check](state-of-forward-was-dropped.md) ran only on the first weights, which lay within the bound.

**Fix.** It also runs `forward` with all weights at 1,000 and at -1,000, and refuses the network if one changes.

**Test.** The case `bounds a weight` of `test_a_model_that_cannot_be_trained_rightly_is_refused` in
`tests/learning/test_same_answers.py`.

**Cost.** The check takes two more passes.
