# `--keep-newest` revoked the certificate in use

**How it showed.** An independent test of the operator's tools found it. A repeated `sign` led to a hospital being shut
out.

**Cause.** It kept the last certificate, and not the last key.

**Fix.** It keeps every certificate of the newest key.

**Test.** `tests/alliance/test_spent_keys.py`.
