# Dozens of slow hospitals add up at servers of one room (open)

**How it showed.** In the simulator, 40 of 41 sites turned slow at the same moment, on three servers with memory for exactly one step each. The
quick site's gap grew once by up to 7.5 s with slow downloads, and by up to 3.2 s with slow heads.

**Cause.** Such a budget has no bytes for a second [room](../rooms-and-workspaces.md). So each site must be given the only room, and be waited
for, before the next can be tried. That takes longer than a quick step would have.

A budget for two steps has the same fault. It holds either two workspaces and two rooms, or one workspace and four rooms. There 40 slow
downloads add up to 2.5 s, and more sites add more.

**Fix.** None. These attempts each had 40 slow downloads and 12 seeds. The table has the most that was added to the quick site's gap.

| attempt | three servers of one step | one server of two steps |
|---|---|---|
| None | 6.2 s | 2.5 s |
| No pass that turns slow is spared, and no server is given to the slow sites, while any is being sought | 6.2 s | 2.2 s |
| Among many slow sites, a pass is refused at 1.5 times its own site's usual lag | 14 s or more | 2.1 s |
| Both, and the server looks four times as often | 14 s or more | 20 s |

Two later attempts had 64 slow downloads at one server of two steps, and six seeds, which added 1.1 to 2.2 s without them. Eight times as many
extra credits during the search added 1.0 to 2.3 s, so the scheduler is not what limits it. Counting only a third of a room while its gradient is sent
broke the simulator's check of the memory budget, and gained nothing at servers of one step.

The quick site looks like the others until its step has run. So each slow site adds the time by which the server's patience exceeds a quick
step. With less patience, the server takes the quick site for slow at its first hitch, and that site then queues behind all the others.
A bound for any number of sites needs rooms without a limit, which means activations on the servers' disks. The privacy page rules that out.

**Test.** `test_nor_do_they_add_up_where_servers_hold_one_or_two_steps` in `tests/simulation/test_slow_sites.py`, which is expected to fail.
