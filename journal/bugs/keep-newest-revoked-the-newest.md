# A lying server could make `revoke --keep-newest` revoke the newest certificate

**How it showed.** A tester of the fixes found it. The server handed on a true notice, with a second valid signature on
its certificate, which takes no key.

**Cause.** The search of the queue compared whole certificates, but a revocation goes by serial number.

**Fix.** It compares serial numbers.

**Test.** `test_a_second_signature_does_not_make_the_newest_certificate_an_older_one` in
`tests/alliance/test_revoking.py`.

**Cost.** None.
