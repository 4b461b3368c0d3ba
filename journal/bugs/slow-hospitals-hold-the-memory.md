# Slow hospitals hold the memory that quick ones need (open)

**How it showed.** Three slow uploaders cut the other hospitals from 23 steps a second to 1. One is enough if the only
server has memory for one step. Six hospitals with slow heads saved no step at all. Once, on 16 servers with memory for
one step each, a healthy hospital was turned away for 13 s.

**Cause.** Each site may hold half of a server's memory, so two slow sites hold all of it, and an upload that trickles
is never taken for hung. A pass whose head is slow is always reclaimed, even for a site that is just as slow. The cause
of the last case is not established.

**Fix.** None yet. The slow sites together could be held to one half, in which their oldest passes are never reclaimed.
A job of several hospitals could refuse servers that together cannot hold two steps.

**Test.** `tests/simulation/test_crowding.py`: `test_slow_uploads_leave_room_for_a_quick_hospital` and
`test_hospitals_whose_heads_are_slow_still_finish`, which are expected to fail. The last case has no test, as it has not
been reproduced.
