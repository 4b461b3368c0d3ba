# Slow hospitals waited for ever for a quick one that saved nothing

**How it showed.** In the simulator, the only server had memory for one step, and the trunk failed on every batch of one
site. The two other sites, whose uploads took 2 s, saved no step between the 30th and the 60th second, when we stopped
looking. They did save steps before [slow sites were kept apart](slow-hospitals-hold-the-memory.md). On real processes, with such a
failure planted, two sites on 100 Mbit/s saved no step in 70 s. With the fix they saved 19, the first after 21 s.

**Cause.** Such a server has no half for the slow sites, so they wait while a quicker site is at work. A site counted as
at work whenever it asked for memory, and as the quickest of all until it had finished a pass.

**Fix.** If no server has room for the slow sites and no step is saved for 10 s, a quick site that is still asking is no
measure of the others until it saves a step.

**Test.** `test_a_quick_site_that_saves_nothing_does_not_keep_the_only_server` in `tests/simulation/test_slow_sites.py`.

**Cost.** At such a server, a quick site that rebuilds or scores for longer than 10 s, while no other saves a step, takes
turns with the slow ones until it has saved one. A quick site that saves steps seldom still keeps the server, so
[no job may begin with that layout](a-lone-server-is-kept-idle.md).
