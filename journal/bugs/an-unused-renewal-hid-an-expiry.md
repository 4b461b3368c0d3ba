# A renewal that was never installed hid an expiry

**How it showed.** An independent test of the defaults found it. `status` was silent two days before a server's
certificate expired.

**Cause.** A signed certificate was taken for an installed one.

**Fix.** The warning names any unrevoked certificate within 30 days of its end.

**Test.** `tests/alliance/test_spent_keys.py`.

**Cost.** After a renewal, the warning lasts until `revoke --keep-newest`.
