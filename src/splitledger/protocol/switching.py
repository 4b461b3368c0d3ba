"""Decides when an alliance may be ordered to a later release, and what each node then runs.

Each site installs the later release beside the running one, and its node says what it could run.
The operator then signs one *order*, which names a release and nothing else. A node that holds an
order switches as soon as one of its own programs serves that order.

An order is not in the queue, because a node on an earlier wire cannot read the queue. It needs no
place in any sequence either: a node keeps the latest that it has heard of, and only moves forward.
So an order may come twice, late or from anybody, and none can be taken back.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import Literal

from splitledger.config.job import MEMBERS
from splitledger.config.node import role_of
from splitledger.config.timing import CORE_REVOCATIONS_EVERY_S, HOSPITAL_REVOCATIONS_EVERY_S
from splitledger.protocol.machines import Machines
from splitledger.protocol.messages import Sighting
from splitledger.protocol.release import Release

Readiness = Literal["ready", "unready", "left behind", "unheard"]

_MISSED_CALLS = 6  # after which a node is taken to be down
_HEARS_LATER_WIRES = 18  # the first wire that takes revocations from a server of another


def serves(program: Release, order: Release) -> bool:
    """A later release of the same wire does too, so a site can install one that mends a fault."""
    return program.wire == order.wire and program >= order


def choice(order: Release | None, running: Release, installed: Iterable[Release]) -> Release | None:
    """Returns the program that a node is to switch to now, if there is one."""
    if order is None or order <= running:
        return None
    return min((each for each in installed if serves(each, order)), default=None)


def readiness(name: str, sighting: Sighting | None, order: Release) -> Readiness:
    """A node is `left behind` if it calls on another wire than that of the servers."""
    is_a_site = role_of(name) == "hospital"
    every_s = HOSPITAL_REVOCATIONS_EVERY_S if is_a_site else CORE_REVOCATIONS_EVERY_S
    if sighting is None or sighting.age_s > _MISSED_CALLS * every_s:
        return "unheard"
    if not sighting.shares_wire:
        return "left behind"
    return "ready" if any(serves(each, order) for each in sighting.can_run) else "unready"


def objection(
    order: Release, servers: Collection[str], machines: Machines, seen: Mapping[str, Sighting]
) -> str:
    """Returns why the order must not be given now, if it must not. No hospital has a say.

    The order must cost no server or member that works now. Those that are ready must also be
    enough to train, and be most of the servers: see `may_read_on`. And a hospital that starts anew
    trains only once nearly all servers have answered it, in case one holds its withdrawal.
    """
    core = {name: readiness(name, seen.get(name), order) for name in (*servers, *MEMBERS)}
    if unready := [name for name, its in core.items() if its == "unready"]:
        return (
            f"these nodes could not switch: {', '.join(unready)}. Install the release on their "
            "machines, where `splitledger upgrade KIT` checks it"
        )
    ready = {name for name, its in core.items() if its == "ready"}
    has_most = all(2 * len(ready & {*kind}) > len(kind) for kind in (servers, MEMBERS))
    may_start = machines.are_few({*servers} - ready, among=servers)
    if not (has_most and may_start and machines.survive_a_loss(ready & {*servers}, among=servers)):
        absent = ", ".join(name for name in core if name not in ready)
        return f"too few trunk servers and ledger members would be left to train. Start {absent}"
    # A switch restarts the members, and so brings `ledger/member/rules.py` into play.
    if (away := {*MEMBERS} - ready) and (pair := machines.zones.first_together(ready & {*MEMBERS})):
        return (
            f"{' and '.join(pair)} share a zone, so the ledger needs all its members to start "
            f"again. Start {min(away)}, on a new machine if necessary"
        )
    return ""


def deaf_members(seen: Mapping[str, Sighting]) -> list[str]:
    """Returns the members that run a wire so early that the servers cannot tell them anything."""

    def is_deaf(its: Sighting) -> bool:
        wire = its.release.rpartition(" ")[2]
        is_up = its.age_s <= _MISSED_CALLS * CORE_REVOCATIONS_EVERY_S
        hears = its.shares_wire or (wire.isdecimal() and int(wire) >= _HEARS_LATER_WIRES)
        return is_up and not hears

    return [name for name in MEMBERS if name in seen and is_deaf(seen[name])]
