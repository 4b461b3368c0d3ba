# Blank cells gave the labels away

**How it showed.** An independent test of the defaults found it. A server reached an AUROC of 0.948 at ε = 1.

**Cause.** A missing label had a gradient of zero.

**Fix.** It gets [a fair draw](../missing-labels.md).

**Test.** `tests/learning/test_protection.py`.

**Cost.** Training with many blanks is noisier. Stored jobs keep their answers.
