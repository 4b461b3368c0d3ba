"""How far the queue's notices are believed, given which certificates have been revoked.

Nobody can tell what a thief has signed from what the key's owner signed before. So a revoked
certificate's notices are neither dropped nor trusted. They are *doubted*: `queue.py` reads them in
a way that can do no lasting harm, and the servers say again what they find in the jobs' logs. What
cannot be taken back needs the authority's own warrant, and that order is never doubted.

A node keeps each certificate's notices apart, so a thief's replace nobody else's, and the set does
not depend on when the node has heard of a revocation.

A counter is read as at most a ceiling, which rises with every revocation. A revoked certificate
keeps the ceiling that it last had, so there is always room above whatever it has signed.

If a revoked key has offered more jobs than an operator may, those that nobody has taken up are
*set aside*. Their notices are kept and handed on, so a site's approval brings a job back.
"""

import collections
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from splitledger.config.node import role_of
from splitledger.protocol.notices import (
    Answer,
    Began,
    Denied,
    Key,
    Offer,
    ServerReport,
    SiteReport,
    Statement,
    Warranted,
    key_of,
    rank_of,
)

ROOM = 1 << 30  # by which a ceiling rises

Revocations = Mapping[int, int]  # by serial number: how many the authority had revoked before it


class Signed(NamedTuple):
    author: str
    serial: int  # of the certificate
    statement: Statement


class Belief(NamedTuple):
    sure: dict[Key, Statement]
    doubted: list[tuple[Key, Statement]]


def belief_in(notices: Iterable[Signed], core: Revocations, edge: Revocations) -> Belief:
    belief = Belief({}, [])
    for author, serial, signed in notices:
        revoked = core if role_of(author) == "trunk" else edge
        statement = capped(signed, revoked.get(serial, len(revoked)))
        key = key_of(statement, author)
        if _is_doubted(author, serial, statement, core, edge):
            belief.doubted.append((key, statement))
        elif (other := belief.sure.get(key)) is None or rank_of(other) < rank_of(statement):
            belief.sure[key] = statement
    return belief


def floods_in(
    notices: Collection[Signed], core: Revocations, edge: Revocations, most: int
) -> dict[str, Offer]:
    """The offers to set aside, by run. An approval always counts, as it may have spent privacy."""
    offered = collections.defaultdict[int, dict[str, Offer]](dict)
    taken_up = set()
    for author, serial, statement in notices:
        if isinstance(statement, Offer) and statement.plan and serial in edge:
            offered[serial][statement.run] = statement
        elif isinstance(statement, Answer):
            taken_up |= {statement.run} if statement.says == "approved" else set()
        elif not _is_doubted(author, serial, statement, core, edge):
            taken_up.add(statement.run)
    idle = [{run: own[run] for run in own.keys() - taken_up} for own in offered.values()]
    real = {run for own in idle if len(own) <= most for run in own}
    return {run: offer for own in idle for run, offer in own.items() if run not in real}


def _is_doubted(
    author: str, serial: int, statement: Statement, core: Revocations, edge: Revocations
) -> bool:
    if role_of(author) == "trunk":
        return serial in core
    return serial in edge and not isinstance(statement, Warranted)


def capped(statement: Statement, revocations: int) -> Statement:
    """A node signs it so too, or its own notice would mean something else after the next one."""
    ceiling = ROOM * (1 + revocations) - 1
    match statement:
        case Offer() if statement.attempt > ceiling:
            return replace(statement, attempt=ceiling)
        case Began() if statement.place > ceiling:
            return replace(statement, place=ceiling)
        case SiteReport() | ServerReport() | Denied() if statement.turn > ceiling:
            return replace(statement, turn=ceiling)
    return statement
