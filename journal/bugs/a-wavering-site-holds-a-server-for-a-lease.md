# A site that is quick and slow in turn can keep another waiting for a lease (open)

**How it showed.** A change that only added a hand-over to a thread made
`test_a_site_that_is_quick_and_slow_in_turn_keeps_nobody_for_a_lease` fail, with two servers that hold one step each. The
test has one seed, and any change of timing draws another run from it. With seeds 0 to 9, release 0.2.0 breaks the limit of
10 s twice, by up to 0.2 s. The changed code broke it four times, by up to 1.4 s. No step is lost.

**Cause,** from reading. Beside the site's quick passes, the other sites count as slow, and so share one server with its slow
passes. A pass makes way for a site of its own kind only after a whole lease.

**Fix.** Only in part. One quick pass no longer makes a site the measure of the others, if two of its last nine lags were too long
even beside theirs. The scene broke its limit with 15 of 40 seeds before, and with 3 of 80 afterwards. The cure is a pass that holds only its activations while it waits, as for
[many slow hospitals](many-hospitals-turn-slow-at-once.md).

**Test.** `test_such_a_site_keeps_nobody_for_a_lease_with_any_seed` in `tests/simulation/test_slow_sites.py`, which is
expected to fail.
