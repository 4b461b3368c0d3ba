# Revoking an old certificate let a hospital that was left out train a failed job

**Found by.** An independent test of the queue.

**How it showed.** A job had failed, as one hospital was left out and the other declined. After a routine `certificate
revoke`, the job began and finished.

**Cause.** A revocation dropped its key's `LeftOut` notices for every job without a site, in case a thief had signed
them.

**Fix.** Servers now say `RevokeOnly`, which only notes those sites. `retry` brings them back, and names them. `Revoke`
keeps its rule, because the later records of a stored queue may count on it.

**Test.** `tests/installation/test_effects.py`,
`test_only_a_retry_brings_back_the_sites_that_a_revoked_key_has_left_out`.
