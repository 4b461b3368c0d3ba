# `leakage` solved for the labels with another loss than the hospital's

**Found by** an independent test of users' models, from the code.

**How it showed.** With protected and missing labels, the attack with the known head recovered wrong answers. For a head
with a sigmoid, it added log odds to probabilities.

**Cause.** The hospital kept its loss both with and without the weights for missing labels.

**Fix.** It keeps only the loss of its steps, and the attack works with logits.

**Test.** The last test in `tests/audit/test_leakage.py`.
