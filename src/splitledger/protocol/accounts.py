"""What the log says of one hospital: which step is decided next, and which batches are saved.

Only the rules in `state.py` change an account.
"""

import msgspec

from splitledger.protocol.entries import Evaluation, Limit, Save, SaveGroup, Score
from splitledger.protocol.rounds import checkpoint_of

# A hospital counts its own studies. The job's figure sets the learning rates, and the count sets
# how long the run lasts, so a hospital may not claim more than so many times that figure.
MOST_TIMES_PLANNED = 4
_MOST_NEEDS = 8
MEASURED_BATCHES = 32  # PyTorch's own running statistics are as exact as a mean of 19


class Batches(msgspec.Struct):
    """The set of a hospital's saved batches. It stays small, because low batches go first."""

    total: int
    below: int = 0  # every batch below this one is saved
    above: list[int] = []  # and so are these
    most: int | None = None  # that `total` may ever be, once the run has been stopped

    @property
    def saved(self) -> int:
        return self.below + len(self.above)

    @property
    def left(self) -> int:
        return self.total - self.saved

    def needs(self, batch: int) -> bool:
        return self.below <= batch < self.total and batch not in self.above

    def add(self, batch: int) -> None:
        self.above.append(batch)
        while self.below in self.above:
            self.above.remove(self.below)
            self.below += 1

    def to_measure(self, in_an_epoch: int) -> list[int]:
        """Returns the batches to measure and settle on: the last, and no more than an epoch.

        They have been trained, so nothing leaves the hospital that has not left it before.
        """
        count = min(MEASURED_BATCHES, in_an_epoch)
        return sorted([*range(self.below)[-count:], *self.above])[-count:]

    def recount(self, total: int) -> None:
        self.total = total if self.most is None else min(total, self.most)

    def cut_short(self, in_flight: int) -> None:
        """Keeps every batch that may be open, so a stopped run ends just as any other does."""
        self.most = max(self.saved + in_flight, max(self.above, default=0) + 1)
        self.recount(self.total)


class PreparedGroup(msgspec.Struct, frozen=True):
    entry: SaveGroup
    position: int


class Account(msgspec.Struct):
    batches: Batches
    planned: int  # about how many studies it has, as the job or its `Admit` says
    counted: int = 0  # how many it has, from its first `Join` on
    incarnation: int = 0  # 0 until it first joins
    sequence: int = 0  # of its oldest undecided step
    prepared: dict[int, Save] = {}  # of its undecided steps, by sequence
    usual_norm: float | None = None  # a running mean of the norms of its trunk gradients
    score: Score | None = None
    evaluation: Evaluation | None = None
    key: bytes = b""  # with which it signs, from its first `Join` on
    # Checkpoints of the trunk, each with how many steps it must waive before that one may go.
    needs: dict[int, int] = {}
    # How many snapshots it has found in its mirror since it last joined. None if it has no mirror.
    mirrored: int | None = None
    # It has no mirror, and has waived steps all the same since it last joined: it consents to that.
    does_without: bool = False
    withdrawn_at: int = 0  # the length of its feed when it last took its waivers back
    attested: int = 0  # the last incarnation that has had an `Attest`
    group: PreparedGroup | None = None  # that begins with its oldest undecided step
    limit: Limit = Limit()  # as it has last stated it

    @property
    def studies(self) -> int:
        return self.counted or self.planned

    @property
    def has_yet_to_consent(self) -> bool:
        """Only the servers' history protects its steps from a lost disk, and it relies on that."""
        return self.batches.saved > 0 and self.mirrored is None and not self.does_without

    def move_on(self) -> None:
        """Decides its oldest undecided step: nothing can count for its ID again."""
        self.prepared.pop(self.sequence, None)
        self.sequence, self.group = self.sequence + 1, None

    def note_need(self, version: int) -> None:
        """A rebuild would need this version until the step that was last saved is waived.

        It is kept for one step more, or pruning could overtake every step of a slow hospital.
        """
        checkpoint = checkpoint_of(version)
        if len(self.needs) >= _MOST_NEEDS:  # to need an older one instead is safe
            older = (each for each in self.needs if each <= checkpoint)
            checkpoint = max(older, default=checkpoint)
        self.needs[checkpoint] = min(self.batches.saved + 1, self.batches.total)

    def note_restart(self, has_mirror: bool) -> None:
        """It may have another mirror now, so nothing is pruned until it has waived again."""
        self.mirrored, self.does_without = 0 if has_mirror else None, False
        if saved := self.batches.saved:
            self.needs[0] = max(self.needs.get(0, 0), saved)

    def may_withdraw(self, facts: int) -> bool:
        return facts > self.withdrawn_at and (self.does_without or self.mirrored is not None)

    def withdraw(self, facts: int) -> None:
        """It is rebuilding its weights, so it counts as having a mirror with nothing in it."""
        if self.may_withdraw(facts):
            self.withdrawn_at = facts
            self.note_restart(has_mirror=True)

    def waive(self, steps: int) -> None:
        self.needs = {version: until for version, until in self.needs.items() if until > steps}


def recount_problem(has: int, joined_with: int) -> str:
    return (
        f"This hospital has {has:,} studies to train on, but it joined the run with "
        f"{joined_with:,}, and its batches were drawn from those. Put its studies and its "
        "`[scans]` back as they were, and save the change for the next run."
    )
