# A user's optimiser did not see the attributes of its weights

**How it showed.** A tester of the hospital's side suspected it. A weight that was marked `_no_weight_decay` decayed all
the same.

**Cause.** The optimiser was given new parameters, without the attributes of the model's own. The check used such copies
too.

**Fix.** The copies get the attributes. The check now compares with an optimiser of the model's own parameters, and so
refuses one that finds a weight by its identity.

**Test.** `tests/learning/test_beyond_the_parts.py`: `test_an_optimiser_sees_the_attributes_of_its_weights` and
`test_an_optimiser_that_looks_for_the_models_own_weights_is_refused`.

**Cost.** The check builds the network once more for each part that has an optimiser of its own.
