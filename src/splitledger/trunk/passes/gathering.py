"""Decides which of a server's gradients are stored next, and how many steps it begins meanwhile.

It works as a group commit does. While gradients are few, each of them is stored alone and at
once, which hides behind the hospital's backward pass. Otherwise it waits for its vote, and then
joins the next group. One group is under way at a time, even if it has only one step. The next one
grows meanwhile, and then for as long as more steps are worth waiting for.

A group has only steps that have been voted for, and that wait for no step outside it. So a stalled
hospital is in no group. A step that is not ready for one by the middle of its lease goes alone, but
only when there is no group to store.

Slow disks must never make more steps go alone, or they would only get slower. So a step that is
ready waits for its group however long that takes, and the server begins no more steps than its next
sums can take. All this affects only speed: `groups.py` does the storing, and the log decides.
journal/slow-disks.md has what each rule is worth.
"""

import collections
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from splitledger.protocol.entries import Save
from splitledger.protocol.lease import Lease
from splitledger.protocol.models import Buffer
from splitledger.protocol.state import State
from splitledger.protocol.steps import Blob, Reason, StepId
from splitledger.system.concurrency import now_s

_STORING_SHARE = 1 / 4  # of a group's longest growth: a sum is not expected to be stored sooner
_FRESH_SHARE = 5 / 6  # of the bound on staleness. The rest is for a step that misses a group.
_LOOKS = 16  # at whether more steps are coming, while a group grows


@dataclass(eq=False)
class Member:
    """A step whose gradient has been computed, and has yet to be saved."""

    lease: Lease
    halfway_s: float  # through its lease
    blob: Blob  # as which its gradient is stored if it goes alone
    serial: bytes  # of its hospital's certificate
    gradient: Buffer = b""  # while it waits
    save: Save | None = None  # from its vote on, but for the shard
    voted_s: float = math.inf
    is_in_a_group: bool = False
    goes_alone: bool = False
    shard: tuple[str, ...] = ()  # once it has been stored alone
    reason: Reason = "lease-expired"  # for its refusal, if it is neither stored nor decided

    @property
    def step(self) -> StepId:
        return self.lease.step.id


@dataclass
class Gathering:
    _state: State
    _usual_members: int
    _round_steps: int
    _growing_s: float  # for which a group grows at most
    _most_alone: int  # gradients that are stored alone at once
    _load: Callable[[], float]  # the server's steps that run or wait for a credit, over its credits

    def __post_init__(self) -> None:
        self.waiting: list[Member] = []  # each has a buffer
        self.most_waiting = 0
        self.alone = 0  # gradients that are being stored alone, or wait for that
        self.look_s = self._growing_s / _LOOKS
        self._storing_s = 0.0  # that a gradient or a sum has lately taken
        self._came_s = -math.inf  # when the last gradient did
        self._ended_s = self._shared_s = -math.inf  # the last group, and the last of several steps

    @property
    def voted(self) -> int:
        """How many steps wait here after their votes. Each will make the others staler."""
        return sum(member.save is not None for member in self.waiting)

    @property
    def has_a_buffer(self) -> bool:
        return len(self.waiting) < self.most_waiting

    @property
    def is_a_buffer_to_come(self) -> bool:
        """Whatever any hospital does, so that nothing waits for one that is stalled."""
        are_leaving = (each.goes_alone or self._state.is_over(each.step) for each in self.waiting)
        return any(are_leaving) or bool(self.in_turn())

    def note_gradient(self) -> None:
        self._came_s = now_s()

    def note_stored(self, took_s: float) -> None:
        self._storing_s += (took_s - self._storing_s) / 2

    def note_end(self, members: list[Member]) -> None:
        self._ended_s = now_s()
        self._shared_s = self._ended_s if len(members) > 1 else self._shared_s

    def credits_within(self, credits: int, pass_s: float, share: float) -> int:
        """Holds a step back before its lease begins, if it would only queue for disks or rounds.

        `pass_s` is how long a step takes until it has a gradient, and `share` is this server's.
        """
        stores = max(1.0, pass_s / self._storing_s) if self._storing_s else credits  # during a pass
        if not self.most_waiting:  # so each step keeps its credit until it is stored
            return min(credits, math.ceil(self._most_alone * (1 + stores)))
        # Steps beyond the bound on staleness have unlike weights, which void their groups.
        unapplied = len(self._state.unapplied)
        fresh = _FRESH_SHARE * self._state.staleness_steps - unapplied
        if unapplied >= self._round_steps and self.voted >= share * fresh:
            return 0
        queued = sum(not member.is_in_a_group for member in self.in_turn())
        return max(0, min(credits, math.ceil(self.most_waiting * stores) - queued))

    def is_worth_a_wait(self, member: Member) -> bool:
        """Whether a new gradient is likely to meet another, within its lease."""
        if not self.most_waiting or self.is_late(member):
            return False
        lately_s = now_s() - self._growing_s
        are_frequent = self._shared_s > lately_s or (self._came_s > lately_s and self._is_busy)
        return bool(self.waiting or self.alone or are_frequent)

    def is_late(self, member: Member) -> bool:
        return now_s() >= self._ready_by_s(member)

    def next_group(self) -> list[Member]:
        """Returns no step if it is better to wait."""
        if members := self.in_turn():
            is_full = len(members) >= min(self._usual_members, self.most_waiting)
            return members if is_full or now_s() >= self._due_s(members) else []
        late = (each for each in self.waiting if self.is_late(each) and not each.goes_alone)
        return [] if self.alone and self.has_a_buffer else self._in_order(late)[:1]

    def in_turn(self) -> list[Member]:
        """Returns the voted steps that wait for no step but each other, in an order to save in."""
        members, taken = [], collections.Counter[str]()
        voted = (each for each in self.waiting if each.save and not each.goes_alone)
        for member in self._in_order(each for each in voted if now_s() < self._last_chance_s(each)):
            if self._state.steps_before(member.step) == taken[member.step.hospital]:
                members.append(member)
                taken[member.step.hospital] += 1
        return members

    @property
    def _is_busy(self) -> bool:
        return self._load() >= 0.5  # as it has credits for twice the passes that it computes

    def _due_s(self, members: list[Member]) -> float:
        """Returns until when a group may grow."""
        if not self.has_a_buffer:  # only votes can still come
            worth_s = self.look_s
        elif self._is_busy:  # a hospital that heard sooner would only wait longer for its next pass
            worth_s = self._growing_s
        elif self._load():  # as long as a further sum would take
            worth_s = min(self._storing_s, self._growing_s)
        else:  # the last group's hospitals may be about to ask
            worth_s = self.look_s * (now_s() < self._ended_s + self.look_s)
        since_s = max(self._ended_s, min(each.voted_s for each in members))
        return min(since_s + worth_s, *map(self._ready_by_s, members))

    def _last_chance_s(self, member: Member) -> float:
        """A lease that ends while a sum is being stored costs all the group's steps that time."""
        return member.lease.expires_s - max(self._storing_s, _STORING_SHARE * self._growing_s)

    def _ready_by_s(self, member: Member) -> float:
        return min(member.halfway_s, self._last_chance_s(member) - 2 * self.look_s)

    def _in_order(self, members: Iterable[Member]) -> list[Member]:
        return sorted(members, key=lambda each: self._state.steps_before(each.step) or 0)
