"""A trunk server's memory budget: a hard limit, whatever the timetable or a hospital does.

A pass has its memory in two parts. Its *room* holds the activations and later their gradient, and
is granted before any of them is sent. Its *workspace* is all that computing takes, and is granted
only once the upload is in. If the hospital is then late with its head, and another pass needs the
memory, the pass loses its workspace, and goes forward again later. So a late pass holds only its
room. Rooms always leave a workspace free, and while nobody is late they leave one for each pass.
Two passes that spend most of their time on a long path share one.

A step that may be checked has a second room, for a copy of its activations. A *repeat* of another
server's pass takes a whole pass's memory at once, and goes before any new room. A checked step
waits for another server while it has its rooms, so those always leave enough for a repeat. A
sample is put off while the passes of slow sites leave no memory for it, or all would wait for them.

`timetable.py` says who gets the next room, and who loses one when even rooms are short.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from splitledger.config.job import Job
from splitledger.config.timing import timing
from splitledger.config.versions import THIRD
from splitledger.protocol.models import TrunkModel
from splitledger.protocol.stages import Stage, Turn

# Of the trunk's weights: one as they were built, three in the latest state, two for its owners,
# three versions, and three for sums and replicas.
ROUND_COPIES = 12
SMALL_BYTES = 6 << 20  # an old state or version of up to this size is not worth a file
_SMALL_COPIES, _MOST_SMALL_BYTES = 68, 96 << 20  # for those, and for adding many gradients at once
_SMALL_ROUNDS_BYTES = 160 << 20  # those of a trunk of about 1 MiB
_USUAL_SUBTOTALS, _MOST_SUBTOTALS = 2, 6  # that a server takes in at once


def further_subtotals(job: Job, weights_bytes: int) -> int:
    """Returns for how many more subtotals than usual a server has memory. A team has three servers.

    A large trunk's subtotals share a link with replicas, and get more of it if all come together.
    """
    # The budget of a job with earlier rules was chosen without them.
    if weights_bytes <= SMALL_BYTES or job.versions.rules <= THIRD.rules:
        return 0
    return max(0, min(_MOST_SUBTOTALS, math.ceil(job.trunk_servers / 3)) - _USUAL_SUBTOTALS)


def for_rounds(weights_bytes: int) -> int:
    """Returns what the copies of the trained weights take at a server, beyond its passes."""
    return ROUND_COPIES * weights_bytes + min(_SMALL_COPIES * weights_bytes, _MOST_SMALL_BYTES)


def left_by_rounds(budget_bytes: int, weights_bytes: int, rounds_bytes: int = 0) -> int:
    """Rounds may take a quarter on top of the budget. Whatever else they need comes out of it.

    A small trunk's rounds take at most a quarter out of it, so that a small budget is of some use.
    """
    quarter, needed_bytes = budget_bytes // 4, rounds_bytes + for_rounds(weights_bytes)
    given_up = max(0, needed_bytes - quarter)
    is_small = needed_bytes <= _SMALL_ROUNDS_BYTES
    return budget_bytes - (min(quarter, given_up) if is_small else given_up)


def bytes_for_passes(
    budget_bytes: int, pass_bytes: int, weights_bytes: int, rounds_bytes: int = 0
) -> int:
    """There is always room for one. A server does not start unless `holds_a_pass`."""
    return max(pass_bytes, left_by_rounds(budget_bytes, weights_bytes, rounds_bytes))


def holds_a_pass(budget_bytes: int, pass_bytes: int, weights_bytes: int, rounds_bytes: int) -> bool:
    is_small = rounds_bytes + for_rounds(weights_bytes) <= _SMALL_ROUNDS_BYTES
    left_bytes = left_by_rounds(budget_bytes, weights_bytes, rounds_bytes)
    return pass_bytes <= (budget_bytes if is_small else left_bytes)


def most_shares(budget_bytes: int, pass_bytes: int, weights_bytes: int, rounds_bytes: int) -> int:
    """Returns among how many jobs a server can be divided, with two passes left for this one."""
    return max(1, budget_bytes // budget_for(2 * pass_bytes, weights_bytes, rounds_bytes))


def budget_for(passes_bytes: int, weights_bytes: int, rounds_bytes: int) -> int:
    """A budget of which rounds leave so much for passes."""
    needed_bytes = rounds_bytes + for_rounds(weights_bytes)
    if needed_bytes <= _SMALL_ROUNDS_BYTES:
        return math.ceil(passes_bytes * 4 / 3)
    return max(passes_bytes, math.ceil((passes_bytes + needed_bytes + 1) * 4 / 5))


def room_bytes(model: TrunkModel, batch_size: int) -> int:
    """Returns what a pass holds while it waits: its tensors at both cuts, and its version."""
    study_bytes = model.cut.activation_bytes + model.cut.feature_bytes
    return min(batch_size * study_bytes + model.served_bytes, model.held_bytes(batch_size))


@dataclass(eq=False)
class Claim:
    hospital: str
    size_bytes: int  # of its room
    silent_s: Callable[[], float]
    lease_s: float | None = None  # a step's
    crossing_s: float = 0.0  # that a payload takes on the hospital's own link
    asked_s: float = 0.0
    granted_s: float = 0.0
    rank: float = 0.0  # of its download on the server's link. The lowest goes first.
    awaited_since_s: float | None = None  # while it is the hospital's turn
    awaited_s: float = 0.0  # in the hospital's earlier turns
    is_far: bool = False  # its hospital is on another machine
    share: float = 1.0  # of a credit that it takes, which is less if it is mostly on its way
    has_a_copy: bool = False  # in a second room
    is_uploaded: bool = False
    is_answered: bool = False  # the hospital has been sent all, so only servers keep it waiting
    drop_graph: Callable[[], None] | None = None  # while its workspace only waits for the head
    # These are only for `stages.py`.
    waits_s: dict[Stage, float] = field(default_factory=dict)
    held_by: tuple[Stage, float] | None = None  # what it waits for, and since when
    workspace_s: float = 0.0
    turns_s: dict[Turn, tuple[float, float]] = field(default_factory=dict)

    def note_wait(self, stage: Stage, now_s: float) -> None:
        """Ends its wait for one cause, and begins that for another."""
        if self.held_by:
            before, since_s = self.held_by
            self.waits_s[before] = self.waits_s.get(before, 0.0) + now_s - since_s
        self.held_by = stage, now_s

    @property
    def is_step(self) -> bool:
        return self.lease_s is not None

    @property
    def is_awaited(self) -> bool:
        return self.awaited_since_s is not None

    @property
    def is_silent(self) -> bool:
        return self.silent_s() >= timing().reclaim_s

    def lag_s(self, now_s: float) -> float:
        turn_s = 0.0 if self.awaited_since_s is None else now_s - self.awaited_since_s
        return self.awaited_s + turn_s


def workspaces_for(claims: Iterable[Claim]) -> int:
    """A pass on a long path still has its workspace for the round trip through its head."""
    return math.ceil(sum(max(claim.share, 0.5) for claim in claims))


@dataclass
class Budget:
    limit_bytes: int
    pass_bytes: int = 0  # of a full batch
    room_bytes: int = 0  # of those
    most_shares: int = field(default=0, kw_only=True)
    held: list[Claim] = field(default_factory=list)  # those that have a room
    ready: list[Claim] = field(default_factory=list)  # for a workspace
    working: list[Claim] = field(default_factory=list)  # those that have one
    computing_s: float = 0.0  # about what it would cost to go forward again
    peak_bytes: int = 0
    wants_a_copy: Callable[[Claim], bool] = field(default=lambda _: False, kw_only=True)
    must_check: Callable[[], bool] = field(default=lambda: False, kw_only=True)
    to_repeat: list[object] = field(default_factory=list, kw_only=True)  # those wait for memory
    repeats: int = field(default=0, kw_only=True)  # that have it

    @property
    def workspace_bytes(self) -> int:
        return self.pass_bytes - self.room_bytes

    @property
    def held_bytes(self) -> int:
        rooms_bytes = sum(each.size_bytes for each in self.held)
        return rooms_bytes + len(self.working) * self.workspace_bytes + self._repeats_bytes

    @property
    def _repeats_bytes(self) -> int:
        return self.repeats * self.pass_bytes

    @property
    def can_check(self) -> bool:
        """Whether a step with a copy fits beside a repeat."""
        return self.can_check_beside(0)

    def can_check_beside(self, held_bytes: int) -> bool:
        return held_bytes + 2 * self.room_bytes + self.pass_bytes <= self.limit_bytes

    @property
    def has_one_room(self) -> bool:
        if self.must_check():
            return not self.can_check_beside(2 * self.room_bytes)
        return self.room_bytes + self.pass_bytes > self.limit_bytes

    def release_workspace(self, claim: Claim) -> None:
        for claims in self.ready, self.working:
            if claim in claims:
                claims.remove(claim)

    def release(self, claim: Claim) -> None:
        self.release_workspace(claim)
        self.held.remove(claim)

    def grant_workspaces(
        self, is_late: Callable[[Claim], bool], may_work: Callable[[Claim], bool]
    ) -> None:
        while self.to_repeat and self._make_way(self.pass_bytes, is_late):
            del self.to_repeat[0]
            self.repeats += 1
            self.peak_bytes = max(self.peak_bytes, self.held_bytes)
        # One workspace always fits, unless the limit has been lowered since the rooms were granted.
        while (ready := [*filter(may_work, self.ready)]) and (
            self._make_way(self.workspace_bytes, is_late) or not (self.working or self.repeats)
        ):
            # A late pass lets only so many go first as would fill the memory.
            self.ready.remove(first := min(ready[: len(self.working) + 2], key=is_late))
            self.working.append(first)
            self.peak_bytes = max(self.peak_bytes, self.held_bytes)

    def grant_room(
        self, claim: Claim, is_late: Callable[[Claim], bool], slow_bytes: int = 0
    ) -> bool:
        """Grants it if that leaves a workspace for each pass that is expected in time.

        `slow_bytes` are in the rooms of slow sites.
        """
        rooms = [*self.held, claim]
        # A slow download shows only after computing, so late passes need some workspaces too.
        fewest = min(len(rooms), self.limit_bytes // max(1, self.pass_bytes) // 3)
        workspaces = max(1, fewest, workspaces_for(each for each in rooms if not is_late(each)))
        needed_bytes = sum(each.size_bytes for each in rooms) + workspaces * self.workspace_bytes
        has_a_copy = self._is_to_be_checked(claim) and not self.puts_off_a_sample(claim, slow_bytes)
        size_bytes = claim.size_bytes * (1 + has_a_copy)
        needed_bytes += self._repeats_bytes + self.pass_bytes * bool(self.to_repeat)
        needed_bytes += 2 * self.room_bytes * has_a_copy  # for that copy, and for a repeat's room
        if needed_bytes > self.limit_bytes or not self._make_way(size_bytes, is_late):
            return False
        claim.size_bytes, claim.has_a_copy = size_bytes, has_a_copy
        self.held.append(claim)
        self.peak_bytes = max(self.peak_bytes, self.held_bytes)
        return True

    def puts_off_a_sample(self, claim: Claim, slow_bytes: int) -> bool:
        is_short = not self.can_check_beside(slow_bytes)
        return is_short and self._is_to_be_checked(claim) and not self.must_check()

    def _is_to_be_checked(self, claim: Claim) -> bool:
        return claim.is_step and self.can_check and self.wants_a_copy(claim)

    def _make_way(self, size_bytes: int, is_late: Callable[[Claim], bool]) -> bool:
        """Drops the graphs of late heads until so many bytes are free, and says if they are."""
        for claim in list(self.working):
            if self.held_bytes + size_bytes <= self.limit_bytes:
                break
            if claim.drop_graph and is_late(claim):
                claim.drop_graph()
                self.working.remove(claim)
        return self.held_bytes + size_bytes <= self.limit_bytes
