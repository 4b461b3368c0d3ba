# Dozens of slow hospitals add up at servers of one room (open)

**How it showed.** In the simulator, 40 of 41 sites turned slow at the same moment, on three servers with memory for exactly one step each. The
quick site's gap grew once by up to 7.5 s with slow downloads, and by up to 3.2 s with slow heads.

**Cause.** Such a budget has no bytes for a second [room](../rooms-and-workspaces.md). So each site must be given the only room, and be waited
for, before the next can be tried. That takes longer than a quick step would have.

**Fix.** None. With a budget for two steps the same sites add at most 2.5 s, even on one server. The servers warn of a smaller budget.

**Test.** `test_nor_do_they_add_up_where_each_server_has_one_room` in `tests/simulation/test_slow_sites.py`, which is expected to fail.
