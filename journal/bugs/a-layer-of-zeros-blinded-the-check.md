# A last layer that starts at zero blinded the check of the cut

**How it showed.** A tester of the clients and connectors found it. `forward` called a gradient function of its own,
which the cut loses. The network was accepted, and only the head ever learned.

**Cause.** Gradients were compared only at the first weights, where all those before that layer are zero.

**Fix.** They are compared once more after the weights have been moved.

**Test.** The case `own gradient behind zeros` of `test_a_cut_that_cannot_be_made_is_refused_with_the_fix` in
`tests/learning/test_cutting.py`.

**Cost.** The check takes one more trial.
