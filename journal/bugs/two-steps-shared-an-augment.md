# Two steps shared an augment's parameters

**Found by** an independent test of researchers' interfaces.

**How it showed.** A function drew a geometry for the scan, and read it back from a shared object for the mask. Masks got another
study's geometry, and `replay` failed.

**Cause.** Each batch got a copy of `augment`, but a copy of a function shares its closure and its globals.

**Fix.** `augment` runs under the lock that a user's `forward` and loss have.

**Test.** `tests/learning/test_what_users_mean.py`.

**Cost.** A hospital augments one batch at a time, and not beside a forward pass. We did not time that.
