"""Which trunk server does what, beside running passes. It is safe for two to do the same.

The log names one server as *coordinator* (`Elect`). It schedules steps, commits entries in groups
and aggregates rounds. All other duties follow from the *line*: the servers that are ready, in the
order of the ring (`roster.py`), beginning with the coordinator.

    coordinator, next,   ...   , last but one, last
                                 '--- partial aggregators ---'
"""

import math

from splitledger.protocol.machines import Machines


def line_of(coordinator: str, ready: list[str]) -> list[str]:
    first = ready.index(coordinator) if coordinator in ready else 0
    return ready[first:] + ready[:first]


def partial_aggregator_of(server: str, line: list[str], machines: Machines) -> str:
    """There are about as many as each has servers, so that what one takes in for a step, and the
    coordinator for a round, both grow only with the root of the number of servers.

    One on the server's own machine is passed over, or the server's own disk would count for nothing
    and the gradient would be sent once more.
    """
    if server not in line:
        return server
    count = max(1, min(math.isqrt(len(line)), len(line) // 3))
    from_the_end = len(line) - 1 - line.index(server)
    in_turn = (line[-1 - (from_the_end + turn) % count] for turn in range(count))
    return min(in_turn, key=lambda each: each != server and machines.count([each, server]) == 1)
