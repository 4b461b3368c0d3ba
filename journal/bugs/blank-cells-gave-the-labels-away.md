# Blank cells gave the labels away

**How it showed.** An independent test of the defaults found it. A server reached an AUROC of 0.948 at ε = 1.

**Cause.** A missing label had a gradient of zero.

**Fix.** It gets [a fair draw](../missing-labels.md).

**Test.** `tests/learning/test_protection.py`.

**Cost.** Training with many blanks is noisier. Stored jobs keep their answers.

A test of this fix then found that a job which 0.3.0 had only provisioned or offered still leaked. A hospital with blanks or copies
now refuses to begin such a job, unless it accepts unprotected labels (`tests/boundary/test_label_consent.py`).

A job that had begun went on leaking until its first epoch was over. Its answers cannot change, or its steps would not replay. So the
hospital now refuses to train on as well, until it has saved a whole epoch, after which a step shows nothing new. The servers keep what they have seen.
