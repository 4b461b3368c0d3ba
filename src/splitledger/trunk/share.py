"""What a server's `serve` tells the process that it starts for one job."""

from collections.abc import Collection, Mapping
from pathlib import Path

import msgspec

from splitledger.config.zones import Zones
from splitledger.protocol.generations import Generation
from splitledger.protocol.turns import Turn


class Closing(msgspec.Struct, frozen=True):
    """What `serve` knows of a closed job."""

    end: int  # of its log, if that is sure to be had: the job has finished, or the ledger has it
    reached: int  # where its log ended, though the disks that had it may since have been lost
    absent: Collection[str]  # servers, for whose replicas this one must make up
    is_whole: bool  # this server has lately been found to hold all, and is only to answer others
    servers: Mapping[str, str] = {}  # the addresses of all that remain
    leaving: Collection[str] = ()  # servers that still answer, but whose replicas do not count
    is_in_the_ledger: bool = False  # so the end of its log may be nowhere else
    saved: int = 0  # steps that its log had, at least


class Share(msgspec.Struct, frozen=True):
    """A job's share of the server and of the ledger."""

    listen: str  # its inbox, as `serve` keeps the port
    queue: str  # the folder in which `serve` notes how far it has read
    zones: Zones
    ledger: int  # the number of the ledger's generation
    generation: Generation  # of the job's log
    turns: list[Turn]
    last_turn: int  # its number
    closing: Closing | None = None
    zoned_s: int = 0  # no step begins until the log has zones that were named so late


def reserve_path(queue: Path, run: str) -> Path:
    """The file by which an open job's process tells closed jobs how many bytes to leave free."""
    return queue / f"{run}.reserve"
