# Many hospitals that turn slow at once delay the others once (open)

**How it showed.** In the simulator, twelve of thirteen sites turned slow at the same moment, on three servers with memory
for one step each. The quick site waited about 6 s once, against 1 s before and after.

**Cause.** A server finds a site slow by giving it memory and waiting about a second. So the wait is about a second for
each such site, divided by the passes that the quick sites' half of the memory holds.

**Fix.** None. Until each has been given memory, sites whose heads have just turned slow look exactly like the quick one,
so in any order the quick one may come last. A shorter `timing.reclaim_s` or more memory shortens the wait. Sites that
are silent are found all at once, and sites that are new are tried one at a time, so neither adds up.

**Test.** `test_twelve_sites_that_turn_slow_at_the_same_moment_do_not_add_up` in `tests/simulation/test_slow_sites.py`,
which is expected to fail.

**Cost.** None.

**Tried and failed.** Once a server had found one site slow, we let it take the next for slow after only twice the quickest
lag and another 0.01 or 0.1 s. In the test's layout the gap fell from 8.6 s to 4.2 or 4.9 s, against 1.5 s in calm. With 24 such
sites it rose from 13 s to 25 s or more. A cure would have to free a pass's memory while its head is computed, and go
forward twice.
