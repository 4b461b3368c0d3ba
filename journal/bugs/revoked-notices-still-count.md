# What a revoked key has signed about the queue still counts (open)

**How it showed.** With a stolen server key, one `Began` with the highest possible place ended the queue for good, even
after the key was revoked. A revoked operator can also still remove a job, if it reaches two servers that have both
missed the revocation while every node that knows of it is away.

**Cause.** A node believes any notice that an authority's certificate has signed, whether or not that certificate is
revoked. The counters in notices can be pushed to their bound.

**Fix.** None yet. The revocation list could name the notices of that certificate that still count, and the servers
would then have to say again what they know from the jobs' logs.

**Test.** `tests/installation/test_hostile_offers.py`: `test_the_queue_goes_on_whatever_a_revoked_server_has_signed` and
`test_a_revoked_operators_removal_does_not_count`, which are expected to fail.
