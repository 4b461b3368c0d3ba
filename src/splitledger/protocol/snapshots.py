"""What the log says of one snapshot: after which step it was taken, and whose parts are in.

Only the rules in `state.py` change it.
"""

from collections.abc import Container
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from splitledger.config.versions import FOURTH, SECOND, Versions
from splitledger.errors import BadInputError, FatalError, PendingError
from splitledger.protocol.entries import TRUNK, WhyNoScore
from splitledger.protocol.models import Inputs
from splitledger.protocol.steps import Blob

MOST_MARKS = 5000  # a hospital must be able to list all snapshots in one message
SKIPPED = "the trunk has skipped a round, which would have put NaN or infinity in its weights"


class SpoiltError(FatalError):
    def __init__(self, number: int) -> None:
        super().__init__(
            f"Snapshot {number} cannot be used, because {SKIPPED}. The trunk therefore lacks steps "
            "that the hospitals have applied. Check the learning rates and the trunk's optimiser, "
            "and train a new job."
        )


class Snapshot(msgspec.Struct, omit_defaults=True):
    steps: int  # how many were saved before it was taken
    final: bool
    version: int | None  # of the trunk; known once a round has closed after its last step
    awaited: list[str]  # the parties whose parts are not in yet
    parts: dict[str, bytes] = {}  # the digest that each party has filed
    oldest_read: int = 0  # no step saved since then has read an older version
    epochs: int = 0  # which it ends, if the job keeps its best. That and the next two: `epochs.py`
    scores: dict[str, float | WhyNoScore] = {}  # of the hospitals that have answered
    is_best: bool = False
    statistics: dict[str, bytes] = {}  # the digest of each hospital's own, if the trunk has any
    settlements: dict[str, bytes] = {}  # the digest of each hospital's, if it has filed one
    behind: list[str] = []  # the hospitals that had not ended that epoch
    inputs: dict[str, Inputs] = {}  # of each hospital, if the job has one model
    is_spoilt: bool = False  # its trunk has skipped a round

    @property
    def complete(self) -> bool:
        return not self.awaited

    def has_all_for(self, party: str) -> bool:
        """Says whether that party's model can be made. It needs no other hospital's part."""
        return {TRUNK, party} <= self.parts.keys()

    @property
    def parties(self) -> set[str]:
        return {*self.parts, *self.awaited}

    @property
    def trunk_blob(self) -> Blob | None:
        part = self.parts.get(TRUNK)
        return Blob("state", str(self.version), part) if part else None

    def statistics_of(self, hospital: str) -> Blob | None:
        own = self.statistics.get(hospital)
        return Blob("statistics", str(self.version), own) if own else None

    @property
    def blobs(self) -> list[Blob]:
        """All that the servers keep of it for good, so far."""
        return list(filter(None, [self.trunk_blob, *map(self.statistics_of, self.statistics)]))

    def not_mirrored_by(self, number: int, mirrored: dict[str, int]) -> list[str]:
        """The hospitals whose mirrors may lack this snapshot, of which `number` is the number."""
        return [name for name, count in mirrored.items() if name in self.parts and count <= number]

    def as_told_to(self, hospital: str) -> "Snapshot":
        """Without the names of the other hospitals."""
        parts = {party: part for party, part in self.parts.items() if party in (TRUNK, hospital)}
        awaited = [] if self.complete else ["someone"]
        statistics, settlements = (
            {name: each for name, each in digests.items() if name == hospital}
            for digests in (self.statistics, self.settlements)
        )
        told = replace(self, awaited=awaited, parts=parts, oldest_read=0, scores={}, behind=[])
        return replace(told, statistics=statistics, settlements=settlements, inputs={})

    def why_diverged(self, versions: Versions, hospitals: Container[str]) -> str:
        """Names those of the hospitals that have filed a model which they could not settle."""
        lacking = self.parts.keys() - self.settlements.keys() - {TRUNK}
        names = sorted(name for name in lacking if name in hospitals)
        if not names or versions.arithmetic < SECOND.arithmetic:  # which settled no model
            return ""
        return f"the model gives NaN or infinity at {', '.join(names)}"

    def require_every_round(self, number: int) -> None:
        if self.is_spoilt:
            raise SpoiltError(number)


def usual_snapshot(snapshots: list[Snapshot]) -> int:
    """The best epoch so far, or the last complete snapshot. Commands use `default_snapshot`."""
    ranks = [(each.is_best, each.complete, number) for number, each in enumerate(snapshots)]
    return max(ranks)[-1] if ranks else 0


def require_finite_start(
    snapshots: list[Snapshot], number: int, versions: Versions, hospitals: Container[str]
) -> None:
    """Refuses to start these hospitals from a model that two servers have found not finite.

    In an earlier release one server's word was enough, so its weights may well be sound.
    """
    why = snapshots[number].why_diverged(versions, hospitals)
    if why and versions.arithmetic > FOURTH.arithmetic:
        raise BadInputError(
            f"No job can start from snapshot {number}, because {why}. Set `start.snapshot` to an "
            "earlier one, and lower the learning rates."
        )


class Standing(NamedTuple):
    """What the reader of a log knows of it, beside its entries."""

    doubt: str = ""  # why the job's log may have more than was read
    is_interrupted: bool = False  # the job has not finished, and nothing trains it


def default_snapshot(
    snapshots: list[Snapshot], standing: Standing, option: str = "--snapshot {}"
) -> int:
    """Returns the snapshot that is used unless one is named. Raises if it may not be the result."""
    number = usual_snapshot(snapshots)
    is_usable = bool(snapshots) and snapshots[number].complete
    instead = f", or ask for an earlier model with `{option.format(number)}`" if is_usable else ""
    if standing.doubt:
        raise FatalError(
            f"The run may have a later or better snapshot, because {standing.doubt}. Start or "
            f"restore the trunk servers{instead}."
        )
    if is_usable and standing.is_interrupted:
        raise FatalError(
            "The run has stopped before it finished, so it has no result yet. Resume it with "
            f"`splitledger run`, or with `splitledger retry` in an alliance{instead}."
        )
    if is_usable and any(each.final and not each.complete for each in snapshots):
        raise PendingError(
            "The final snapshot is pending, because some nodes have not stored their parts yet. "
            f"Let the run continue{instead}."
        )
    return number
