# Open: lanes use up the connections of a proxy that queues the rest

**How it showed.** A hospital trained over a path of 80 ms, through a proxy that allowed 12 connections and made further
ones wait. It saved 6 to 8 steps in every 30 s, with gaps of 8 or 9 s, against 34 steps without the limit.

**Cause.** The hospital used fewer stripes only if a *lane* could not be opened. But the lanes were open and stayed so,
and it was the asks and the news that found no connection.

**Fix.** None yet.

**Test.** `test_so_does_one_at_which_the_lanes_leave_no_room_for_an_ask` in `tests/simulation/test_lanes.py`.
