# One slow hospital kept the slow hospitals' memory to itself

**How it showed.** In the simulator, three sites whose payloads took 8 s each way trained beside a quick one, on three
servers with memory for one step each. In 500 s they saved 1, 30 and 1 steps. With 6, 10 or 12 s they shared evenly.

**Cause.** Memory goes to the pass that has waited longest, and a pass gives up after about 11 s. So during a pass of 16 s
the others gave up and asked again, and by its end the next step of the same site had waited longest. That repeated.

**Fix.** A server remembers since when a slow site has waited, until it grants that site a pass. Three such sites then
saved 6, 8 and 6 steps in 300 s. A site still misses its turn if it is asking elsewhere at that moment.

**Test.** `test_a_slow_site_that_gave_up_waiting_keeps_its_turn` in `tests/protocol/test_memory_budget.py`.

**Cost.** None.

**Tried and failed.** Serving first the slow site whose last grant was oldest. A pass that was reclaimed then counted as
a turn, and two existing tests failed.
