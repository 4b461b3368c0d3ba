# `rewind` forgot that a job predates the question of labels

**How it showed.** An independent test of the operator's tools found it. After a restore, every hospital refused its job
of 0.2.0.

**Cause.** The proof was the history, which `rewind` sets aside.

**Fix.** A history that was set aside counts too.

**Test.** `tests/boundary/test_label_consent.py`.
