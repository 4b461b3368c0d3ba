# Copies of a picture revealed whether their labels agree

**How it showed.** An independent test of the models found it. No pair with like labels had opposite gradients.

**Cause.** The noise was keyed by the pixels and the label alone.

**Fix.** Each later copy is keyed by its rank too.

**Test.** `tests/learning/test_protection.py`.

**Cost.** Stored jobs keep their answers.
