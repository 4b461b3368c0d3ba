# With servers in two zones, one cut link stopped all training

**Who found it.** An independent test of the step protocol.

**How it showed.** The coordinator lost its link to the only server of the other zone, and no step was saved for the 90 s of the cut.
If another server lost that link, it kept taking steps, and each was refused.

**Cause.** Heartbeats name only the servers that the coordinator hears. So all servers took the second zone for gone, and offered no credits.

**Fix.** A server that reaches no second zone with room takes [a detour](../detours.md) through a member. On real processes with links of
0.4 Mbit/s, on a busy machine, four such cuts then cost gaps of 3, 6, 3 and 4 s.

**Test.** `test_any_one_cut_link_costs_little` in `tests/simulation/test_cut_links.py`, and `tests/contracts/test_tunnels.py`.

**Cost.** Two new kinds of message. The design's page has the rest.
