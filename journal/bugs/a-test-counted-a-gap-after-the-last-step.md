# A test counted a gap after a site's last step

**Who found it.** The full suite.

**How it showed.** `test_the_longest_lease_holds_no_memory_against_another_site` reported a gap of 17 s, where 12 s are allowed.

**Cause.** The honest site had saved all its 2,000 steps after 43 s, with gaps of at most 0.2 s. The test counted the rest of its
minute as a gap. The site used to need 51 s. We did not trace which change made it quicker.

**Fix.** The time after the last saved step counts only while the site has steps left. The limit, the seed and the workload are
the same.
