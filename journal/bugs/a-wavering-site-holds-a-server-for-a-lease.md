# A site that is quick and slow in turn kept another waiting for a lease

**How it showed.** A change that only added a hand-over to a thread made
`test_a_site_that_is_quick_and_slow_in_turn_keeps_nobody_for_a_lease` fail, with two servers that hold one step each. The
test has one seed, and any change of timing draws another run from it. With seeds 0 to 9, release 0.2.0 breaks the limit of
10 s twice, by up to 0.2 s. The changed code broke it four times, by up to 1.4 s. No step is lost.

**Cause,** from reading. Beside the site's quick passes, the other sites count as slow, and so share one server with its slow
passes. A pass makes way for a site of its own kind only after a whole lease.

**Fix.** Other sites are judged beside the second longest of a site's last five lags, so one quick pass makes nobody slow. A first fix, which
compared groups of sites recursively, had left 3 of 80 seeds failing. We had expected [rooms](../rooms-and-workspaces.md) to be the cure, but these
servers have only one.

**Test.** `test_a_site_that_is_quick_and_slow_in_turn_keeps_nobody_for_a_lease` in `tests/simulation/test_slow_sites.py`, and
`test_one_quick_pass_makes_no_other_site_slow` in `tests/protocol/test_lags.py`. `make drills` runs the first with 199 more seeds.
