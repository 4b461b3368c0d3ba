# Slow hospitals held the memory that quick ones needed

**How it showed.** Three slow uploaders cut the other hospitals from 23 steps a second to 1. One was enough if the only
server had memory for one step. Beside three links of 10 Mbit/s, a quick hospital waited 10 to 20 s between steps. Six
hospitals with slow heads saved no step at all.

**Cause.** Each site could hold half of a server's memory, so two slow sites held all of it, and an upload that trickled
was never taken for hung. A trace of the three thin links showed just that: every wait of over 2 s was for memory, nearly
always at a server whose two passes were slow sites', and the quick site's later steps queue behind the one that is asking.
The simulator showed a second cause. Where most sites were slow, they set what the scheduler took for usual, so they kept
their credits and set the quick site's pace, even with plenty of memory. And a pass whose head was slow was always
reclaimed, even for a site that was just as slow.

**Fix.** `protocol/lags.py` calls a site slow if it keeps servers waiting much longer than the quickest site does. Slow
sites together get half of the memory, in which their oldest passes are safe, or half of the servers if each holds one
pass. They are scheduled apart from the quick ones. `protocol/occupancy.py` is deleted. At a lone
server with room for one pass, the slow sites train when the quick ones have finished, so that layout
[is now refused](a-lone-server-is-kept-idle.md).

| On real processes | Before | After |
|---|---|---|
| Three tricklers, default settings | 1.0 steps a second, gaps of 9.9 s | 20.9 steps a second (29.0 without them), 0.7 s |
| Three thin links, two servers of two passes | gaps of 20.3 s | 1.0 s |
| Six slow heads, in 60 s | 0 steps saved, 328 refused | 185 saved, 0 refused |

**Test.** `tests/simulation/test_slow_sites.py`, and in `tests/simulation/test_crowding.py`
`test_slow_uploads_leave_room_for_a_quick_hospital` and `test_hospitals_whose_heads_are_slow_still_finish`. The rules
are in `tests/protocol/test_lags.py` and `test_memory_budget.py`.

**Cost.** A job of eight hospitals and three servers on six cores saved 25.0 and 28.8 steps a second, against 27.2 and 26.6
before, and refused none. While a quick site is at work, the slow ones have half of the memory even if the other half is idle, and the
quick ones finish earlier than the slow ones. Up to one and a half times the job's cap of steps may run. Where all sites
are equally slow, their first three passes have only half of the memory, and if that is short each site loses a step or
two: in the simulator, six sites with uploads of 8 s saved 30 steps in their first 80 s, against about 36. `Report`,
`Heartbeat` and `Health` have other fields.

Equal links that vary much cost something where memory is short, as their sites are now and then taken for slow. In the
simulator, six such sites saved 29% fewer steps on a lone server of one pass, 16% fewer on three such servers, 7% fewer on
two servers of two passes, and no fewer on three of eight.

**Tried and failed.** Calling a site slow by a fixed time, with no way back but a pass in the slow half, left gaps of 10 s,
probably because a quick site that was late once then queued behind the thin links.
