# Lanes used up the connections of a proxy that queues the rest

**How it showed.** A hospital trained over a path of 80 ms, through a proxy that allowed 12 connections and made further
ones wait. It saved 6 to 8 steps in every 30 s, with gaps of 8 or 9 s, against 34 steps without the limit.

**Cause.** The hospital used fewer stripes only if a *lane* could not be opened. But the lanes were open and stayed so,
and it was the asks and the news that found no connection.

**Fix.** Any connection that cannot be opened to a server whose lanes are alive halves the stripes too. In one run on
busy cores, the four half-minutes after the limit began then had 7, 15, 23 and 39 steps, against 53 without the limit.
Gaps of 4 s remained, although the hospital then used no stripes.

**Test.** `test_so_does_one_at_which_the_lanes_leave_no_room_for_an_ask` in `tests/simulation/test_lanes.py`.
