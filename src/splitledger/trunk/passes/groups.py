"""Keeps gradients in memory until their steps can share one stored sum (`protocol/groups.py`).

It works as a group commit does. While gradients are few, each of them is stored alone and at
once, which hides behind the hospital's backward pass. Otherwise it waits for its vote, and then
joins the next group. One group is under way at a time. A busy server lets the next one grow for a
moment, as a hospital that heard sooner would only wait longer for its next pass.

A group has only steps that have been voted for, and that wait for no step outside it. So a stalled
hospital is in no group. A step that is not ready for one by the middle of its lease goes alone, and
so does one for which there is no memory: nothing here waits for any.

Slow disks must never make more steps go alone, or they would only get slower. So a step that is
ready waits for its group however long that takes, and the server begins fewer steps meanwhile.
"""

import asyncio
import collections
import math
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from splitledger.buffers import Recycler
from splitledger.concurrency import Signal, both, now_s, race
from splitledger.protocol.disk_needs import are_backed_up
from splitledger.protocol.entries import MOST_MEMBERS, Save, SaveGroup
from splitledger.protocol.lease import Lease
from splitledger.protocol.models import Buffer, TrunkModel
from splitledger.protocol.ports import DeclinedError, Workers
from splitledger.protocol.steps import Blob, Reason, StepId, digest
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.passes.proposals import Proposals
from splitledger.trunk.passes.repeats import Repeats
from splitledger.trunk.passes.watch import Watch
from splitledger.trunk.replicas.placement import Replicas

# A group grows for as long as its sum would take at this rate, which a plain disk can sustain.
GROWING_BYTES_S = 64 << 20
_STORING_BYTES_S = 256 << 20  # at which a sum is expected to be added up and stored
SHUNNED_S = 30.0  # for which a hospital's steps go alone, once one of them has voided a group
# Of lone gradients that are being stored. More would only queue at the disks, ahead of the log's
# own writes, and a server whose log stalls drops all its steps.
_STORING_BYTES = 256 << 20
_LOOKS = 16  # at whether the server is still busy, while a group grows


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
class Groups:
    _model: TrunkModel
    _gradient_bytes: int
    _usual_members: int
    _round_steps: int
    _most_stored: int  # gradients and sums that may wait for rounds
    _log: LogView
    _proposals: Proposals
    _replicas: Replicas
    _watch: Watch
    _workers: Workers
    _can_finish_steps: Callable[[], bool]
    _is_busy: Callable[[], bool]  # its processors have enough passes
    _tasks: asyncio.TaskGroup  # which outlasts any conversation
    _memory: Recycler = field(default_factory=Recycler)
    repeats: Repeats | None = None  # which checks a sample of the sums

    def __post_init__(self) -> None:
        self._state = self._log.state
        self._waiting: list[Member] = []  # each has a buffer
        self._most_waiting = 0
        self._storing_ahead = 0
        self._storing_alone = asyncio.Semaphore(max(2, _STORING_BYTES // self._gradient_bytes))
        self._is_under_way = False  # a group
        self.growing_s = self._gradient_bytes / GROWING_BYTES_S
        self._came_s = -math.inf  # when the last gradient did
        self._shunned_until_s: dict[str, float] = {}
        self._changed = Signal()

    def limit_to(self, size_bytes: int) -> None:
        """Sets its memory. Gradients that it holds beyond a smaller limit stay until they leave."""
        buffers = size_bytes // self._gradient_bytes
        if (most_waiting := max(0, buffers - 1)) != self._most_waiting:
            self._most_waiting, self._memory = most_waiting, Recycler(self._gradient_bytes, buffers)

    @property
    def voted(self) -> int:
        """How many steps wait here after their votes. Each will make the others staler."""
        return sum(member.save is not None for member in self._waiting)

    @property
    def are_rounds_behind(self) -> bool:
        """No step may then start, and nothing more is stored."""
        return are_backed_up(self._state.unapplied, self._most_stored)

    def credits_within(self, credits: int) -> int:
        """While a group is under way, no more steps run than could wait behind it."""
        if not self._is_under_way:
            return credits
        return max(0, min(credits, self._most_waiting - len(self._in_turn())))

    async def run(self) -> None:
        await race(self._keep_grouping(), self._watch_the_log())

    async def keep(self, member: Member, gradient: Buffer) -> None:
        """Returns once the gradient is stored or copied, so that its pass's memory can go."""
        may_wait, self._came_s = self._may_wait(member), now_s()
        if not may_wait:
            self._storing_ahead += 1
            try:
                await self._store_alone(member, gradient)
            finally:
                self._storing_ahead -= 1
            return
        self._waiting.append(member)
        try:
            member.gradient = await self._workers.run(self._copy, gradient)
        except BaseException:
            self._waiting.remove(member)
            raise
        self._tasks.create_task(self._hold(member))

    def save(self, member: Member, save: Save) -> None:
        """Takes the step over from its conversation, once its hospital has voted."""
        member.save, member.voted_s = save, now_s()
        if member in self._waiting:
            self._changed.notify()
        else:
            self._hand_over(member)

    def _may_wait(self, member: Member) -> bool:
        """Steps that took turns between two servers would each wait for a whole group."""
        if len(self._waiting) >= self._most_waiting or now_s() >= self._ready_by_s(member):
            return False
        step, state = member.step, self._state
        are_frequent = now_s() < self._came_s + self.growing_s
        if not (self._waiting or self._storing_ahead or (are_frequent and self._is_busy())):
            return False
        before = range(step.sequence - (state.steps_before(step) or 0), step.sequence)
        earlier = (replace(step, sequence=sequence) for sequence in before)
        is_near = all(self._proposals.is_open(each) or state.prepared(each) for each in earlier)
        return is_near and now_s() >= self._shunned_until_s.get(step.hospital, -math.inf)

    def _ready_by_s(self, member: Member) -> float:
        """A lease that ends while a sum is being stored costs all the group's steps that time."""
        storing_s = self._gradient_bytes / _STORING_BYTES_S
        return min(member.halfway_s, member.lease.expires_s - storing_s)

    async def _store_alone(self, member: Member, gradient: Buffer) -> None:
        async with self._storing_alone:
            member.shard = await self._store(member.blob, gradient, [member])

    async def _store(self, blob: Blob, data: Buffer, members: list[Member]) -> tuple[str, ...]:
        serials = tuple(dict.fromkeys(member.serial for member in members))
        # A server that is cut off would otherwise offer a replica to every other in turn.
        async with self._watch.declining("not-ready", lambda: not self._can_finish_steps()):
            await self._log.until(lambda: not self.are_rounds_behind)
            return await self._replicas.keep_gradient(blob, data, serials)

    def _copy(self, gradient: Buffer) -> Buffer:
        room = self._memory.allocate(len(gradient))
        np.copyto(np.frombuffer(room, np.uint8), np.frombuffer(gradient, np.uint8))
        return room

    async def _hold(self, member: Member) -> None:
        """Holds a gradient until its step is decided, or else stores it while the lease allows."""

        def is_over() -> bool:
            return self._state.is_over(member.step)

        expires_s, ready_by_s = member.lease.expires_s, self._ready_by_s(member)
        await self._changed.until(lambda: member.goes_alone or is_over(), ready_by_s - now_s())
        await self._changed.until(lambda: member not in self._in_turn(), expires_s - now_s())
        member.goes_alone = True
        await self._changed.until(lambda: not member.is_in_a_group)
        try:
            if not is_over():
                async with asyncio.timeout_at(expires_s):
                    await self._store_alone(member, member.gradient)
        except DeclinedError as declined:
            member.reason = declined.reason
        except TimeoutError:
            member.reason = "lease-expired"
        except (OSError, MemoryError):  # which may pass
            member.reason = "not-durable"
        member.gradient = b""
        self._waiting.remove(member)
        if member.save:
            self._hand_over(member)

    def _hand_over(self, member: Member) -> None:
        """To refuse a step that is decided, as its group's seal may have done, only closes it."""
        assert member.save
        if member.shard:
            self._proposals.save(member.lease, replace(member.save, shard=member.shard))
        else:
            self._proposals.refuse(member.lease.step, member.reason)

    async def _watch_the_log(self) -> None:
        state, seen = self._state, 0
        while True:
            await self._log.until(lambda: self._waiting and state.position > seen)  # noqa: B023
            seen = state.position
            self._changed.notify()

    async def _keep_grouping(self) -> None:
        while True:
            await self._changed.until(lambda: not self.are_rounds_behind and self._in_turn())
            members = self._in_turn()
            is_full = len(members) >= min(self._usual_members, self._most_waiting // 2)
            is_due = any(
                now_s() >= min(each.voted_s + self.growing_s, self._ready_by_s(each))
                for each in members
            )
            if not (is_full or is_due) and self._is_busy():
                await asyncio.sleep(self.growing_s / _LOOKS)
                continue
            members = self._savable_together(members)
            if len(members) > 1:
                self._is_under_way = True
                await self._save_together(members)
                self._is_under_way = False
            else:
                members[0].goes_alone = True
            self._changed.notify()

    def _in_turn(self) -> list[Member]:
        """Returns the voted steps that wait for no step but each other, in an order to save in."""
        members, taken = [], collections.Counter[str]()
        voted = [each for each in self._waiting if each.save and not each.goes_alone]
        for member in sorted(voted, key=lambda each: self._state.steps_before(each.step) or 0):
            if self._state.steps_before(member.step) == taken[member.step.hospital]:
                members.append(member)
                taken[member.step.hospital] += 1
        return members

    def _savable_together(self, candidates: list[Member]) -> list[Member]:
        """Returns the first, and those that the log would save with it if it were asked now."""
        members = candidates[:1]
        most = 2 if self.repeats and self.repeats.is_sum_due() else MOST_MEMBERS
        for member in candidates[1:]:
            is_room = len(members) < min(self._round_steps, most)
            if is_room and self._state.can_save_together(_saves_of([*members, member])):
                members.append(member)
        return members

    async def _save_together(self, members: list[Member]) -> None:
        leases = [member.lease for member in members]
        first_to_end = min(members, key=lambda each: each.lease.expires_s)
        for member in members:
            member.is_in_a_group = True
        try:
            async with (deadline := asyncio.timeout_at(first_to_end.lease.expires_s)):
                group = await self._stored(members)
        except (DeclinedError, OSError, MemoryError):  # `TimeoutError` is an `OSError`
            # A revoked certificate fails every group that it is in, and nobody says whose it is.
            for member in [first_to_end] if deadline.expired() else members:
                member.goes_alone = True
        else:
            await self._proposals.save_group(leases, group)
            for member in members:  # if it is void, the log may take no other group in time either
                member.goes_alone |= now_s() >= self._ready_by_s(member)
        for member in members:
            member.is_in_a_group, hospital = False, member.step.hospital
            is_untrained = self._state.accounts[hospital].batches.needs(member.lease.step.batch)
            if self._state.is_over(member.step) and is_untrained:
                self._shunned_until_s[hospital] = now_s() + SHUNNED_S

    async def _stored(self, members: list[Member]) -> SaveGroup:
        gradients = [each.gradient for each in members]
        total, sum_digest = await self._workers.run(self._add, gradients)
        storing = self._store(Blob.gradient(members[0].step, sum_digest), total, members)
        until_s = min(each.lease.expires_s for each in members)
        if self.repeats and (checking := self.repeats.check_of(gradients, sum_digest, until_s)):
            shard, _ = await both(storing, checking)
        else:
            shard = await storing
        saves = tuple(replace(save, shard=shard) for save in _saves_of(members))
        return SaveGroup(saves, sum_digest)

    def _add(self, gradients: list[Buffer]) -> tuple[Buffer, bytes]:
        total = self._model.add(None, [(1.0, each) for each in gradients], self._memory.allocate)
        return total, digest(total)


def _saves_of(members: list[Member]) -> list[Save]:
    return [member.save for member in members if member.save]
