# A revoked key was signed again

**How it showed.** An independent test of the defaults found it. An old request let a copy of the key back in.

**Cause.** `sign` did not look at earlier certificates.

**Fix.** It refuses a key that has been revoked or replaced.

**Test.** `tests/alliance/test_spent_keys.py`.
