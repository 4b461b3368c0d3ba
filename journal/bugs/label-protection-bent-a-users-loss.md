# Label protection was wrong for a loss that is not linear in the labels

**How it showed.** A review of the known gaps found it. Such a loss was given labels below 0 and above 1.

**Cause.** Stretched labels have the right mean, but a loss of them need not.

**Fix.** The loss is taken of the answers and of their opposites, and the two are weighed. A loss that is no sum over labels is
refused.

**Test.** `tests/learning/test_head_outputs.py`.

**Cost.** The loss is computed twice. A stored job keeps the old arithmetic.
