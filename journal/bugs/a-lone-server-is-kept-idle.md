# A lone server with room for one step is kept idle for a hospital that seldom needs it (open)

**How it showed.** In the simulator, one site had a quick link but took 5 s to load each batch. Three sites with passes of
2 s saved 1 step each in 80 s, against 11 or 12 before [slow sites were kept apart](slow-hospitals-hold-the-memory.md).
A hostile site can do the same by saving a step every few seconds.

**Cause.** Sites are judged by their lags alone, and such a server has no half for the slow ones. A pass cannot be
interrupted and resumed, so to serve a slow site is to risk a delay at the quick one.

**Fix.** None. The slow sites train once the quick one has finished or [saves nothing](slow-hospitals-waited-for-a-failing-one.md).
The simplest cure is to refuse such a budget for a job of several hospitals, where it is now only warned of. A test in
`tests/faults/test_three_failures.py` and the independent audit use that layout, and would have to be replaced.

**Test.** `test_a_site_that_is_slow_to_load_does_not_keep_the_only_server_idle` in `tests/simulation/test_slow_sites.py`,
which is expected to fail.

**Cost.** None.
