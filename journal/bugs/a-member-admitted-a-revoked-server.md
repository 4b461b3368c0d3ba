# A member that could not store a revocation kept admitting the revoked server

**Found by.** An independent test of the certificates, by reading.

**How it showed.** A member's credentials were read-only. The member heard of a revocation, but its etcd still answered the
revoked server. A full disk has the same effect.

**Cause.** etcd read the list from the credentials, while the member went by its memory.

**Fix.** etcd reads the list from a file in memory, which the member writes as soon as it hears news.

**Test.** `tests/ledger/test_unwritten_revocations.py`, with a real etcd.

**What is left.** A member that starts again with the old file admits the revoked key until it has called a trunk server, as does
any member that was down during the revocation.
