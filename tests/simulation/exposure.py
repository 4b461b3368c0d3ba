"""Says whether a hospital has lost more than the fault model allows once history is pruned.

A hospital with a mirror has two copies of its weights and of its parts. A fault that takes
something from one copy leaves a *debt*, which lasts until that copy holds as much again. Only a
hospital whose two copies were in debt at the same moment may lose anything. A twin's disk is an old
disk, so it is in debt for whatever it lacks of the mirror's debt.

The excuse ends when all debts are paid and the hospital starts again.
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
    """It also holds a snapshot that lies between two of its checkpoints, as that can be remade."""
    holding, passed = Holding(), list[frozenset[int]]()
    for name, sealed in _whole(disk.parts.visible).items():
        seal = private_digest(
            secret_of(hospital), encode(("mirror", run, hospital, name, sealed[16:]))
        )
        if sealed[:16] == seal and not name.startswith("record-"):
            kind, _, number = name.partition("-")
            is_checkpoint = kind == "checkpoint"
            holding |= (
                Holding(int(number)) if is_checkpoint else Holding(0, frozenset([int(number)]))
            )
            passed += [frozenset(_decode(sealed[16:]).parts)] if is_checkpoint else []
    return holding | Holding(0, max(passed, key=len) - min(passed, key=len)) if passed else holding


@dataclass
class Exposure:
    """Of one hospital that has a mirror. Its twins share that mirror, and have their own disks."""

    _run: str
    _hospital: str
    mirror: Disk
    disks: list[Disk] = field(default_factory=list)  # of its twins that are not superseded
    has_lost_both: bool = False
    _debts: dict[Disk, Holding] = field(default_factory=dict)

    def note_loss(self, disk: Disk, image: list[Contents]) -> None:
        """Puts `image` in the place of what its mirror or one of its state disks holds."""
        self.settle()
        self._debts[disk] = self._debts.get(disk, Holding()) | self._held_on(disk)
        disk.restore(image)
        self.settle()

    def settle(self) -> None:
        debts = (each for each in self._debts.items() if each[0] in (self.mirror, *self.disks))
        self._debts = {disk: owed for disk, owed in debts if not self._held_on(disk).covers(owed)}
        if owed := self._debts.get(self.mirror):
            twins = self.disks if len(self.disks) > 1 else []
            is_behind = not all(self._held_on(disk).covers(owed) for disk in twins)
            self.has_lost_both |= len(self._debts) > 1 or is_behind

    def note_start(self, is_alone: bool) -> None:
        """A twin that still runs may have given something up before the debts were paid."""
        self.settle()
        self.has_lost_both &= bool(self._debts) or not is_alone

    def forget_losses(self) -> None:
        """The hospital has had its chance to repair them."""
        self._debts, self.has_lost_both = {}, False

    def _held_on(self, disk: Disk) -> Holding:
        is_mirror = disk is self.mirror
        return in_mirror(disk, self._run, self._hospital) if is_mirror else on_state_disk(disk)


def _whole(contents: Contents) -> dict:
    return {key: value for key, value in contents.items() if isinstance(value, bytes)}


def _decode(stored: bytes) -> HospitalState:
    return msgspec.msgpack.decode(stored, type=HospitalState)
