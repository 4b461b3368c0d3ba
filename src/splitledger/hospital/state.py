"""A hospital's state after the facts that it has received, and which fact can come next."""

from collections.abc import Container, Iterable
from typing import Literal

import msgspec

from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import (
    TRUNK,
    Begin,
    Filed,
    Joined,
    Marked,
    Refused,
    Save,
    Saved,
    SettledPart,
)
from splitledger.protocol.messages import Follow, Item
from splitledger.protocol.steps import StepId

MOST_SNAPSHOTS = 10_000  # each takes room on the hospital's disk


class HospitalState(msgspec.Struct):
    """A checkpoint stores this state, so the names of its fields are a format on disk."""

    batches: Batches
    # Weights and optimiser, the newest last. A step in flight may have read any of them.
    states: list[bytes]
    chain_hash: bytes  # the log's, at `position`
    position: int = 0  # in the log, of the last fact heard
    heard: int = 0  # how many facts of its feed
    incarnation: int = 0
    nonce: bytes = b""  # of the `Join` that began it
    sequence: int = 0  # of its oldest undecided step
    key: bytes = b""  # with which it signs, and so of the secret that its weights came from
    studies: int = 0  # how many the log says that it trains on, once it has joined
    fingerprint: bytes = b""  # the digest of its own studies, with which all applied steps agree
    trained: int = 0  # what its applied steps have read, as the exclusive or of their stamps
    held_out: bytes = b""  # the digest of the studies on which its snapshots have been scored
    # As in `Sides`, but this copy is mirrored.
    window: tuple[float, ...] | Literal["stretch", "own"] | None = None
    parts: dict[int, bytes] = {}  # the digests of its parts, by snapshot
    unfiled: list[int] = []  # snapshots whose part is written, but not yet in the log
    versions: dict[int, int] = {}  # of the trunk, by snapshot, once the trunk's part is filed
    trunks: dict[int, bytes] = {}  # likewise, that part's digest. Release 0.3.0 kept none.
    unmeasured: dict[int, list[int]] = {}  # by snapshot, the batches to measure and settle on
    statistics: dict[int, bytes] = {}  # the trunk's digests, by snapshot, once its part is filed
    settlements: dict[int, bytes] = {}  # likewise, but whole, so that the mirror has them
    epochs: dict[int, int] = {}  # that each snapshot ends, if the job keeps its best
    unscored: list[int] = []  # of those snapshots
    has_withheld: bool = False  # some of their scores, by its policy at the time
    final_snapshot: int | None = None
    scored: bool = False  # on the final snapshot, which is the last thing that it does
    parted_at: int | None = None  # applied steps, if it has rebuilt past a wrong one after them
    remade: dict[int, bytes] = {}  # by snapshot: the log's digest, of parts that differ since then
    paused: bool = False
    addresses: dict[str, str] = {}  # of the servers that were added to the run
    terms: Begin | None = None  # its own, once the log has shown that they are the run's

    @property
    def applied(self) -> int:
        return self.batches.saved

    @property
    def final_version(self) -> int | None:
        return None if self.final_snapshot is None else self.versions.get(self.final_snapshot)

    def forget_scores(self) -> None:
        """It scores every snapshot again, whose version of the trunk outlasts pruning."""
        self.unscored, self.has_withheld, self.scored = list(self.epochs), False, False

    def score_on(self, held_out: bytes) -> None:
        """A correction makes the earlier epochs' scores stale. A finished job's scores stand."""
        if held_out != self.held_out and not self.scored:
            self.held_out = held_out
            self.forget_scores()

    @property
    def follow(self) -> Follow:
        """Asks for the facts that come next."""
        return Follow(self.heard, self.position, self.chain_hash)

    def next_step(self, hospital: str) -> StepId:
        return StepId(hospital, self.incarnation, self.sequence)

    def state_after(self, applied: int) -> bytes:
        return self.states[applied - self.applied - 1]

    def add_step(self, batch: int, state: bytes, in_flight: int) -> None:
        self.states = [*self.states, state][-in_flight:]
        self.batches.add(batch)

    def can_compute(self, save: Save) -> bool:
        """Whether its batch is still to be applied, and the weights that it read are here."""
        is_held = 0 <= self.applied - save.private_version < len(self.states)
        return is_held and self.batches.needs(save.step.batch)

    def can_follow(self, item: Item, hospital: str) -> bool:
        """Whether `item` could be the next of this hospital's feed.

        Facts are not signed, so this cannot tell a plausible lie from the truth. It sees to it that
        none takes the hospital where no log could: out of order, to weights that it never had,
        or to numbers that the boundary would not let out again.
        """
        if item.position < self.position:
            return False
        next_step = self.next_step(hospital)
        match item.fact:
            case Saved(save=save, progress=progress):
                return save.step.id == next_step and self.can_compute(save) and 0 <= progress <= 1
            case Refused(step=step):
                return step.id == next_step
            case Joined() as joined:
                return (joined.hospital, joined.incarnation) == (hospital, self.incarnation + 1)
            case Marked(snapshot=snapshot):
                return snapshot not in self.parts and len(self.parts) < MOST_SNAPSHOTS
            case Filed(part=SettledPart(snapshot=snapshot)):
                has_trunk = snapshot in self.versions or snapshot not in self.unmeasured
                return snapshot in self.unfiled and has_trunk
            case Filed(part=part):
                return part.party == TRUNK or part.snapshot in self.unfiled
            case _:
                return True


def furthest(
    checkpoints: Iterable[HospitalState | None], refuted: Container[Follow] = ()
) -> HospitalState | None:
    """Chooses where a hospital starts: at the furthest checkpoint that the log has not `refuted`.

    A checkpoint's chain hash stands for the whole log up to its position. So a log that has that
    hash confirms all that the checkpoint has heard. Of equal checkpoints, the first is chosen.
    """
    possible = (each for each in checkpoints if each and each.follow not in refuted)
    return max(possible, key=lambda each: each.heard, default=None)
