"""Judges servers that have done the same work, and have come to different results.

All arithmetic is reproducible, so a difference means that a machine is faulty. One server that
differs from two which agree is *outvoted*. The log saves no further step of it, and it is given
nothing to compute until an operator reinstates it. It keeps its replicas, which have digests.

Any other difference is a *dispute*: no third server has answered, or all three differ. Nobody is
then blamed, but the result is not used, and those servers have all their passes checked for a
while (`trunk/passes/repeats.py`).

An outvoted server has no vote. So no verdict leaves a job with fewer than two servers that compute.
"""

import collections
from collections.abc import Hashable, Mapping

import msgspec

from splitledger.protocol.entries import Computed, Differed, Sides


class Doubt(msgspec.Struct, frozen=True):
    """What the log holds against a server."""

    work: Computed
    others: tuple[str, ...]  # from which it has differed
    seen: int  # as in `Differed`
    is_outvoted: bool = False


def sides_by(results: Mapping[str, Hashable]) -> Sides:
    """Groups the servers that have the same result, the largest group first."""
    alike = collections.defaultdict(list)
    for server in sorted(results):
        alike[results[server]].append(server)
    return tuple(sorted(map(tuple, alike.values()), key=len, reverse=True))


def is_confirmed(server: str, sides: Sides) -> bool:
    """Whether another server has that server's result, and no other result has two servers."""
    return [server in side for side in sides if len(side) > 1] == [True]


def doubts_after(differed: Differed) -> dict[str, Doubt]:
    """Returns the verdict: the servers that are outvoted, or else all that are in the dispute."""
    work, sides, seen = differed.work, differed.sides, differed.seen
    if len(sides) < 2 or len(set(differed.servers)) < len(differed.servers):
        return {}
    if len(agreeing := [side for side in sides if len(side) > 1]) == 1:
        alone = (side[0] for side in sides if len(side) == 1)
        return dict.fromkeys(alone, Doubt(work, agreeing[0], seen, is_outvoted=True))
    return {
        server: Doubt(work, tuple(each for each in differed.servers if each not in side), seen)
        for side in sides
        for server in side
    }


def describe(server: str, doubt: Doubt, folder: str = "DIR") -> str:
    """Says what an operator should know, and do."""
    differs = f"{server} has computed a {doubt.work} differently from {' and '.join(doubt.others)}"
    mended = f"`splitledger reinstate {folder} {server}`"
    if doubt.is_outvoted:
        return (
            f"{differs}, and is outvoted, so it gets no more work. Test its memory and its "
            f"processor. Then run {mended}, or replace it"
        )
    return (
        f"{differs}, and no third server has settled that. No result on which they differ is used. "
        f"Add or start another server, or test these machines and run {mended}"
    )
