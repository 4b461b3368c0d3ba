# `[start]` began from another trunk than the one that was scored

**How it showed.** A tester of the hospital's side found it. A job started from an epoch's snapshot with every learning
rate at 0. Its predictions differed from the snapshot's by up to 0.016.

**Cause.** Scores, `predict` and `export` use the trunk's weights plus their lead. A new run took the weights alone.

**Fix.** A new run starts from the weights plus their lead.

**Test.** `tests/learning/test_users_habits.py`: `test_a_run_starts_from_the_trunk_that_was_scored`.

**Cost.** A job with `[start]` gives other bits than before.
