# A check that was due waited for slow sites

**Who found it.** The independent check, in the scenario `stall-several`. Release 0.4.0 had no checks, and kept that promise.

**How it showed.** Two servers had memory for two steps each, and three hospitals of four dropped to 10 Mbit/s. The quick one then waited 10.2, 9.5 and 5.3 s, where the promise is 5 s.

**Cause.** Once a [sample](../faulty-servers.md) is due, every step wants a second room and memory for a repeat. The slow sites could keep rooms as long as they left an *unchecked* pass. So no step fitted until a slow pass ended.

**Fix.** The sample now waits for those slow passes while quick steps go on, and no further slow step begins meanwhile. We first made slow sites always leave memory for a checked pass, but that took from their half with no check due. If every pass must be checked, a server with
memory for only one checked step counts as one with one room, so the slow sites get servers of their own.

**Test.** `test_a_check_that_lacks_memory_keeps_nobody_for_a_slow_site` in `tests/simulation/test_slow_sites.py`. The quick site's longest gap fell from 4.0 to 0.3 s, and with every pass checked from 9.2 to 1.4 s.
The test beside it shows that samples are still taken.

**Cost.** In those scenes the slow sites save as many steps as before, but half as many if every pass is checked. With uploads of 9 s and a lease of 10 s they then save almost none beside the quick site, as on servers of one room.
On a server with memory for about two steps, a sample can be late by one slow pass, so a server that always errs may then save more than 100 steps before it is outvoted.
