"""Divides the holders of a round's gradients among the servers that apply the round.

The coordinator and its checkers each make the round's sum for themselves. Each gets its subtotals
from the *adders* of its own *side*, and no server is on two sides. So one server that adds wrongly
can spoil only one of the sums, however it errs.

A team has a member for each of three sides. Where the zones allow it, a side lies in one zone, and
no subtotal then crosses between zones.
"""

import collections
from collections.abc import Callable, Sequence

from splitledger.protocol.entries import Saved
from splitledger.protocol.machines import Machines
from splitledger.protocol.rounds import by_first_of_shard


def held_by_each(steps: list[Saved]) -> collections.Counter[str]:
    """Counts how many of these steps' gradients each server was given."""
    return collections.Counter(server for step in steps for server in step.save.shard)


def sides_of(
    steps: list[Saved],
    appliers: Sequence[str],
    is_able: Callable[[str], bool],
    machines: Machines,
    turn: int,
) -> dict[str, tuple[str, ...]]:
    """Returns the adders of each applier. Where there are more than it needs, they take turns."""
    applier_of = {each: each for each in appliers}
    for share in sorted(by_first_of_shard(steps), key=len, reverse=True):
        held = held_by_each(share)
        able = [server for server in held if is_able(server) or server in appliers]
        first = turn % max(1, len(able))
        holders = sorted(able[first:] + able[:first], key=lambda server: -held[server])
        holders = holders[: max(len(each.save.shard) for each in share)]
        pairs = [(applier, holder) for applier in appliers for holder in holders]
        for applier, holder in sorted(pairs, key=machines.count_zones):
            if holder not in applier_of and applier not in map(applier_of.get, holders):
                applier_of[holder] = applier
    return {
        applier: tuple(each for each, of in applier_of.items() if of == applier != each)
        for applier in appliers
    }
