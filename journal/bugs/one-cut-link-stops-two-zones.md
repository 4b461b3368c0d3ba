# With servers in two zones, one cut link stopped all training (open in part)

**Who found it.** An independent test of the step protocol.

**How it showed.** The coordinator lost its link to the only server of the other zone, and no step was saved for the 90 s of the cut.
If another server lost that link, it kept taking steps, and each was refused.

**Cause.** Heartbeats name only the servers that the coordinator hears. So all servers took the second zone for gone, and offered no credits.

**Fix.** A server that reaches no second zone with room takes [a detour](../detours.md) through a member. On real processes with links of
0.4 Mbit/s, on a busy machine, four such cuts then cost gaps of 3, 6, 3 and 4 s.

**What is left.** Four later cuts cost 6, 6, 4 and 6 s, and up to 7.7 s from the last saved step before the cut. The detour was not late: it carried the
coordinator's link about 2.5 s after the first cut. But these hospitals had gaps of up to 4.3 s between the cuts too. After a cut they found healthy
servers silent for `silence_s`, and dialled anew, presumably because their own links were crowded. With links of 2 Mbit/s, the four cuts cost 2, 3, 3 and 1 s.
We tried giving the hospital's feed the longer patience that a step has on a thin link. The gaps were then 5, 5, 5 and 6 s, so we did not keep that.
In the simulator, such hospitals have gaps of 3.5 to 4.7 s without a cut, and 4.8 to 6 s with one.
A new detour also ended the writes of replicas that were under way, and their steps were refused. Those now go on by the detour. With 12 seeds, that lowered the
mean gap from 4.9 to 4.6 s and the longest from 6.1 to 5.6 s. Four seeds were still over 5 s. With the code of 0.5.0, two of the seeds 1 to 11 are, at 5.6 and 6.1 s.

**Test.** `test_any_one_cut_link_costs_little` in `tests/simulation/test_cut_links.py`, and `tests/contracts/test_tunnels.py`.
`test_so_it_does_with_any_seed` in `tests/simulation/test_thin_servers.py` is expected to fail.

**Cost.** Two new kinds of message. The design's page has the rest.
