# A certificate request reused a key that might have been stolen

**How it showed.** A tester of the operator's tools suspected it. If a folder was stolen while a request was pending,
the request after the revocation was for the same key, which the thief had.

**Cause.** A request reused `next-key.pem`, so that either of two requests could be signed.

**Fix.** Every request has a new key. Those of earlier requests are kept until the last one's certificate is installed,
so that any of them can still be signed.

**Test.** `tests/alliance/test_own_files.py`: `test_a_request_is_never_for_the_key_of_an_earlier_one`.

**Cost.** Two requests have different fingerprints.
