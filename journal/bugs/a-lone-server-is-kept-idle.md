# A lone server with room for one step was kept idle for a hospital that seldom needed it

**How it showed.** In the simulator, one site had a quick link but took 5 s to load each batch. Three sites with passes of
2 s saved 1 step each in 80 s, against 11 or 12 before [slow sites were kept apart](slow-hospitals-hold-the-memory.md).
A hostile site can do the same by saving a step every few seconds.

**Cause.** Sites are judged by their lags alone, and such a server has no half for the slow ones. A pass cannot be
interrupted and resumed, so to serve a slow site is to risk a delay at the quick one.

**Fix.** A job of several hospitals is refused before any work if its only server holds one step, and the message names a
size that works. `admit` refuses to bring a further hospital to such a server. A job can still be left with one. That server
lends its room to a slow site once the quick ones have not used it for 0.8 s, and takes it back when one asks. A step that loses its
room keeps its site's turn, or the same site would be cut short in every pause. The slow site's gap is about 11 s with each of 20 seeds.

**Test.** In `tests/operating/test_budget.py`, `test_a_lone_server_must_hold_two_steps_of_several_hospitals` and
`test_no_second_hospital_is_admitted_to_a_lone_server_of_one_step`. In `tests/simulation/test_slow_sites.py`,
`test_a_site_that_is_slow_to_load_does_not_keep_the_servers_idle` covers the smallest layouts that are accepted. Its last
case loses a server.

**Cost.** That layout can no longer be chosen. `Status` has one more field. A job can still lose all but one of several
such servers. Its slow sites then wait for as long as the quick ones keep it busy, and the job finishes
(`test_a_job_that_is_left_with_one_server_of_one_step_finishes`). So the rule for a quick site that
[saves nothing](slow-hospitals-waited-for-a-failing-one.md) has to stay.
