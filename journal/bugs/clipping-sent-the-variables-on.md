# An optimiser that clips made the trunk depend on the variables

**How it showed.** An independent test of users' models found it. Other ages changed the trunk by 4.5%.

**Cause.** The head's own optimiser was given the regression's weights together with the head's.

**Fix.** The regression follows the job's built-in rule.

**Test.** `tests/learning/test_one_model_rules.py`.

**Cost.** A stored job keeps the old arithmetic.
