# The one model predicted a class that nobody had

**How it showed.** An independent test of users' models found it. `predict` filled that class's column, with no warning.

**Cause.** Any gradient counted as a label, but a softmax gives every class one.

**Fix.** A class counts once it is the one that a study or a pixel pulls up most. Having hospitals tell the servers would be
exact, but labels may not leave.

**Test.** `tests/learning/test_one_model_rules.py`.

**Cost.** A loss that smooths its labels can still make such a class count. A stored job keeps the old arithmetic.
