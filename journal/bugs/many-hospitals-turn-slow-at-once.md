# Many hospitals that turn slow at once delayed the others once

**How it showed.** In the simulator, twelve of thirteen sites turned slow at the same moment, on three servers with memory
for one step each. The quick site waited about 6 s once, against 1 s before and after.

**Cause.** A server finds a site slow by giving it memory and waiting about a second. So the wait is about a second for
each such site, divided by the passes that the quick sites' half of the memory holds.

**Fix.** A late pass [holds only its room](../rooms-and-workspaces.md), and each step that proves slow lets two more start. What is left
needs [servers of one room](slow-hospitals-add-up-at-servers-of-one-room.md).

**Test.** `test_many_sites_that_turn_slow_together_do_not_add_up` and
`test_twelve_sites_that_turn_slow_at_the_same_moment_do_not_add_up` in `tests/simulation/test_slow_sites.py`.

**Cost.** A second forward pass for a late head, when memory is short.

**Tried and failed.** Once a server had found one site slow, we let it take the next for slow after only twice the quickest
lag and another 0.01 or 0.1 s. In the test's layout the gap fell from 8.6 s to 4.2 or 4.9 s, against 1.5 s in calm. With 24 such
sites it rose from 13 s to 25 s or more.
