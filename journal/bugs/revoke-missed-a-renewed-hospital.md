# `revoke` from an old backup missed a hospital that had renewed without a restart

**How it showed.** A tester of the fixes found it. The command exited with 0, and the hospital trained on.

**Cause.** `revoke` finds such certificates in the queue, but the new one had signed nothing yet.

**Fix.** `serve` signs its notice again with each new certificate.

**Test.** `test_a_renewed_certificate_signs_the_notice_again` in `tests/installation/test_two_copies.py`.

**Cost.** None.
