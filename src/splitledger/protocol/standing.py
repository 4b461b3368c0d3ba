"""Says whether a trunk server may be given work by another, and which is to be asked first.

A server's *standing* follows from the log's roster, and from what the asking server has observed:
the coordinator's last heartbeat, and its own *rests*. A server that has failed in one role is left
to rest from that role for a while. Nothing else is remembered of any server.

Only `OUTVOTED` and `UNUSABLE` bear on whose word counts. The others only save time.
"""

import enum
import math
from collections.abc import Mapping
from typing import Literal, NamedTuple

from splitledger.protocol.roster import Roster

# Of replicas, of subtotals, of rounds, in polls, and of leases.
Role = Literal["holder", "adder", "checker", "witness", "timer"]


class Standing(enum.IntEnum):
    """The best comes first."""

    FIT = enum.auto()
    RESTING = enum.auto()
    SLOW = enum.auto()
    UNREADY = enum.auto()  # it is live, but lacks the log or cannot write it
    OUTVOTED = enum.auto()  # and live. Its word counts only if it agrees with a sound server.
    SILENT = enum.auto()
    UNUSABLE = enum.auto()  # it is both outvoted and silent

    @property
    def can_work(self) -> bool:
        return self <= Standing.SLOW

    @property
    def is_sound(self) -> bool:
        return self not in (Standing.OUTVOTED, Standing.UNUSABLE)


class Rest(NamedTuple):
    since_s: float = -math.inf
    until_s: float = -math.inf


class Observed(NamedTuple):
    """What one server knows of another, beside the log."""

    is_live: bool
    is_ready: bool
    is_slow: bool
    rests: Mapping[Role, Rest]


def standing(roster: Roster, server: str, role: Role, seen: Observed, now_s: float) -> Standing:
    """Returns that server's standing for that role.

    A witness keeps a step waiting, so a server that drains or is slow to store rests from that too.
    """
    if roster.is_outvoted(server):
        return Standing.OUTVOTED if seen.is_live else Standing.UNUSABLE
    if not (seen.is_live and seen.is_ready):
        return Standing.UNREADY if seen.is_live else Standing.SILENT
    if seen.is_slow:
        return Standing.SLOW
    resting = {each for each, rest in seen.rests.items() if now_s < rest.until_s}
    is_spared = role == "witness" and ("holder" in resting or roster.stage_of(server) == "draining")
    return Standing.RESTING if role in resting or is_spared else Standing.FIT
