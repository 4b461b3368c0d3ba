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
from splitledger.protocol.steps import digest


class Doubt(msgspec.Struct, frozen=True):
    """What the log holds against a server."""

    work: Computed
    others: tuple[str, ...]  # from which it has differed
    seen: int  # as in `Differed`
    is_outvoted: bool = False


def receipt_for(activations: bytes, features: bytes, pulled: bytes, gradient: bytes) -> bytes:
    """Returns one digest for the digests of the four payloads of a pass.

    A witness has only the server's word for what has crossed the wire. So the server gives the
    hospital a receipt for what the witness repeats, and the hospital votes only if that is its own.
    """
    return digest(activations + features + pulled + gradient)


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


def why_unchecked(sound: list[str], short_of_memory: list[str]) -> str:
    """Says what a job leaves unchecked, if anything, given the servers that are not outvoted."""
    if len(sound) < 2:
        return (
            "the job is unchecked, as it has no second trunk server that could repeat the work. "
            "Add a server, or mend and reinstate one that is outvoted"
        )
    if short_of_memory:
        return (
            f"the passes of {', '.join(short_of_memory)} are unchecked, as a check needs memory "
            "for about two steps. Raise `trunk_memory_mib`"
        )
    return ""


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
