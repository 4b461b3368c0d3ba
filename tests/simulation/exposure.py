"""Says whether a hospital has lost more than the fault model allows once history is pruned.

A hospital with a mirror has two copies of its weights and of its parts. A fault that takes
something from one copy leaves a *debt*, which lasts until that copy holds as much again. Only a
hospital whose two copies were in debt at the same moment may lose anything.
"""

from dataclasses import dataclass, field

import msgspec

from splitledger.hospital.state import HospitalState
from splitledger.protocol.entries import encode
from splitledger.protocol.steps import private_digest
from tests.signing import secret_of
from tests.simulation.disk import Contents, Disk


@dataclass(frozen=True)
class Holding:
    heard: int = 0  # by its newest checkpoint
    snapshots: frozenset[int] = frozenset()

    def covers(self, other: "Holding") -> bool:
        return self.heard >= other.heard and self.snapshots >= other.snapshots

    def __or__(self, other: "Holding") -> "Holding":
        return Holding(max(self.heard, other.heard), self.snapshots | other.snapshots)


def on_state_disk(disk: Disk) -> Holding:
    records, parts = _whole(disk.records.visible), _whole(disk.parts.visible)
    checkpoint = records.get(("checkpoint", 0))
    snapshots = {key for table, key in records if table == "snapshots"} | parts.keys()
    return Holding(_decode(checkpoint).heard if checkpoint else 0, frozenset(snapshots))


def in_mirror(disk: Disk, run: str, hospital: str) -> Holding:
    holding = Holding()
    for name, sealed in _whole(disk.parts.visible).items():
        seal = private_digest(
            secret_of(hospital), encode(("mirror", run, hospital, name, sealed[16:]))
        )
        if sealed[:16] == seal:
            kind, _, number = name.partition("-")
            is_checkpoint = kind == "checkpoint"
            holding |= (
                Holding(int(number)) if is_checkpoint else Holding(0, frozenset([int(number)]))
            )
    return holding


@dataclass
class Exposure:
    """Of one hospital that has a mirror. Its twins share that mirror, and have their own disks."""

    _run: str
    _hospital: str
    mirror: Disk
    _disks: list[Disk]
    has_lost_both: bool = False
    _debts: dict[Disk, Holding] = field(default_factory=dict)

    def note_loss(self, disk: Disk, image: list[Contents]) -> None:
        """Puts `image` in the place of what its mirror or one of its state disks holds."""
        self.settle()
        self._debts[disk] = self._debts.get(disk, Holding()) | self._held_on(disk)
        disk.restore(image)
        self.settle()

    def settle(self) -> None:
        debts = self._debts.items()
        self._debts = {disk: owed for disk, owed in debts if not self._held_on(disk).covers(owed)}
        has_old_disk = len(self._debts) > 1 or len(self._disks) > 1  # one of two twins is behind
        self.has_lost_both |= self.mirror in self._debts and has_old_disk

    def _held_on(self, disk: Disk) -> Holding:
        is_mirror = disk is self.mirror
        return in_mirror(disk, self._run, self._hospital) if is_mirror else on_state_disk(disk)


def _whole(contents: Contents) -> dict:
    return {key: value for key, value in contents.items() if isinstance(value, bytes)}


def _decode(stored: bytes) -> HospitalState:
    return msgspec.msgpack.decode(stored, type=HospitalState)
