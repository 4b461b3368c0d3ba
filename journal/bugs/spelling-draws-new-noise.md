# Each spelling of a finding drew new label noise

**How it showed.** Fifteen jobs at ε = 1 read one column as `EFFUSION`, `EFFUSIOn` and so on. A majority vote found 97%
of the labels, where the bound is 73%.

**Cause.** The noise was keyed by the name as it was spelt, and the column was found by its plain form. The order of a
task's classes had the same effect.

**Fix.** The noise is keyed by the plain form of each name, and classes are put in order first.

**Test.** `tests/learning/test_privacy.py`: `test_another_spelling_or_order_of_the_findings_draws_the_same_noise`.

**Cost.** A protected run may get other bits than before.
