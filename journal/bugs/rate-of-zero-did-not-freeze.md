# A learning rate of 0 did not freeze a part that has its own optimiser

**How it showed.** With `trunk_learning_rate = 0` and an optimiser for the trunk, the trunk was trained.

**Cause.** A part's own optimiser was given only the schedule's factor.

**Fix.** Its step is left out.

**Test.** `tests/learning/test_same_answers.py`: `test_a_learning_rate_of_0_freezes_a_part_that_has_its_own_optimiser`.

**Cost.** None.
