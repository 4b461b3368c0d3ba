"""Keeps gradients in memory until their steps can share one stored sum (`protocol/groups.py`).

`gathering.py` says which steps go next. This file copies their gradients, adds them up, stores the
sum in three zones, and has the group proposed. A group of one is stored as it is, and has the
entries of a lone step.
"""

import asyncio
import logging
import math
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from splitledger.protocol.disk_needs import are_backed_up
from splitledger.protocol.entries import MOST_MEMBERS, Save, SaveGroup
from splitledger.protocol.models import Buffer, TrunkModel
from splitledger.protocol.ports import DeclinedError, Workers
from splitledger.protocol.steps import Blob, digest
from splitledger.system.buffers import Recycler
from splitledger.system.concurrency import Signal, both, every, now_s, race
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.passes.gathering import Gathering, Member
from splitledger.trunk.passes.proposals import Proposals
from splitledger.trunk.passes.repeats import Repeats
from splitledger.trunk.passes.watch import Watch
from splitledger.trunk.replicas.placement import Replicas

log = logging.getLogger(__name__)

# A group grows for as long as its sum would take at this rate, which a plain disk can sustain.
GROWING_BYTES_S = 64 << 20
SHUNNED_S = 30.0  # for which a hospital's steps go alone, once one of them has voided a group
_STORING_BYTES = 256 << 20  # of lone gradients at once. More would only queue at the disks.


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
    _load: Callable[[], float]
    _has_one_home: Callable[[str], bool]  # a hospital, whose steps then seldom change servers
    _tasks: asyncio.TaskGroup  # which outlasts any conversation
    _memory: Recycler = field(default_factory=Recycler)
    repeats: Repeats | None = None  # which checks a sample of the sums

    def __post_init__(self) -> None:
        self._state = self._log.state
        self.growing_s = self._gradient_bytes / GROWING_BYTES_S
        most_alone = max(2, _STORING_BYTES // self._gradient_bytes)
        self.gathering = Gathering(
            *(self._state, self._usual_members, self._round_steps, self.growing_s, most_alone),
            self._load,
        )
        self._waiting, self._storing_alone = self.gathering.waiting, asyncio.Semaphore(most_alone)
        self._shunned_until_s: dict[str, float] = {}
        self._changed = Signal()

    def limit_to(self, size_bytes: int) -> None:
        """Sets its memory. Gradients that it holds beyond a smaller limit stay until they leave."""
        buffers = size_bytes // self._gradient_bytes
        if (most_waiting := max(0, buffers - 1)) != self.gathering.most_waiting:
            self.gathering.most_waiting = most_waiting
            self._memory = Recycler(self._gradient_bytes, buffers)

    @property
    def are_rounds_behind(self) -> bool:
        """No step may then start, and nothing more is stored."""
        return are_backed_up(self._state.unapplied, self._most_stored)

    async def run(self) -> None:
        await race(self._keep_grouping(), self._watch_the_log())

    async def keep(self, member: Member, gradient: Buffer) -> None:
        """Returns once the gradient is stored or copied, so that its pass's memory can go."""
        gathering, may_wait = self.gathering, self._may_wait(member)
        gathering.note_gradient()
        await self._changed.until(
            lambda: not may_wait or gathering.has_a_buffer or not gathering.is_a_buffer_to_come
        )
        if not (may_wait and gathering.has_a_buffer):
            await self._store_alone(member, gradient)
            return
        self._waiting.append(member)
        try:
            member.gradient = await self._workers.run(self._copy, gradient)
        except BaseException:
            self._waiting.remove(member)
            raise
        finally:
            self._changed.notify()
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
        if not self.gathering.is_worth_a_wait(member):
            return False
        step, state = member.step, self._state
        before = range(step.sequence - (state.steps_before(step) or 0), step.sequence)
        earlier = (replace(step, sequence=sequence) for sequence in before)
        is_near = all(self._proposals.is_open(each) or state.prepared(each) for each in earlier)
        is_shunned = now_s() < self._shunned_until_s.get(step.hospital, -math.inf)
        return (is_near or self._has_one_home(step.hospital)) and not is_shunned

    async def _store_alone(self, member: Member, gradient: Buffer) -> None:
        self.gathering.alone += 1
        try:
            async with self._storing_alone:
                member.shard = await self._store(member.blob, gradient, [member])
        finally:
            self.gathering.alone -= 1
            self._changed.notify()

    async def _store(self, blob: Blob, data: Buffer, members: list[Member]) -> tuple[str, ...]:
        serials = tuple(dict.fromkeys(member.serial for member in members))
        # A server that is cut off would otherwise offer a replica to every other in turn.
        async with self._watch.declining("not-ready", lambda: not self._can_finish_steps()):
            await self._log.until(lambda: not self.are_rounds_behind)
            began_s = now_s()
            shard = await self._replicas.keep_gradient(blob, data, serials)
        self.gathering.note_stored(now_s() - began_s)
        return shard

    def _copy(self, gradient: Buffer) -> Buffer:
        room = self._memory.allocate(len(gradient))
        np.copyto(np.frombuffer(room, np.uint8), np.frombuffer(gradient, np.uint8))
        return room

    async def _hold(self, member: Member) -> None:
        """Holds a gradient until its step is decided, or else stores it while the lease allows."""

        def is_over() -> bool:
            return self._state.is_over(member.step)

        expires_s = member.lease.expires_s
        await self._changed.until(lambda: member.goes_alone or is_over(), expires_s - now_s())
        member.goes_alone = True
        await self._changed.until(lambda: not member.is_in_a_group)
        try:
            if not (is_over() or member.reason == "miscomputed") and now_s() < expires_s:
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
        self._changed.notify()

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
        gathering = self.gathering
        while True:
            await self._changed.until(lambda: self._waiting and not self.are_rounds_behind)
            if not await self._changed.until(gathering.next_group, gathering.look_s):
                continue
            members = self._savable_together(gathering.next_group())
            if len(members) > 1:
                await self._save_together(members)
            elif members:
                await self._save_alone(members[0])
            gathering.note_end(members)
            self._changed.notify()

    async def _save_alone(self, member: Member) -> None:
        """Returns once it is stored, and also decided if that needs nothing of its hospital."""
        member.goes_alone = True
        self._changed.notify()
        await self._changed.until(lambda: member not in self._waiting)
        await self._log.until(lambda: not (member.save and self._state.is_next(member.step)))

    def _savable_together(self, candidates: list[Member]) -> list[Member]:
        """Returns the first, and those that the log would save with it if it were asked now."""
        members = candidates[:1]
        most = 2 if self.repeats and self.repeats.checks_whole_sums else MOST_MEMBERS
        for member in candidates[1:]:
            is_room = len(members) < min(self._round_steps, most)
            is_room &= not self._has_an_epoch(members, member.step.hospital)
            if is_room and self._state.can_save_together(_saves_of([*members, member])):
                members.append(member)
        return members

    def _has_an_epoch(self, members: list[Member], hospital: str) -> bool:
        """No snapshot can part a group, so one that ended two epochs would lose the first."""
        state, own = self._state, sum(each.step.hospital == hospital for each in members)
        return state.keeps_best and own * state.batch_size >= state.accounts[hospital].studies

    async def _save_together(self, members: list[Member]) -> None:
        leases, began_s = [member.lease for member in members], now_s()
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
            stored_s = now_s()
            await self._proposals.save_group(leases, group)
            # If it is void, a ledger that is slower than the disks may take no other group in time.
            for member in members if now_s() - stored_s > stored_s - began_s else ():
                member.goes_alone |= self.gathering.is_late(member)
        for member in members:
            member.is_in_a_group, hospital = False, member.step.hospital
            is_untrained = self._state.accounts[hospital].batches.needs(member.lease.step.batch)
            if self._state.is_over(member.step) and is_untrained:
                self._shunned_until_s[hospital] = now_s() + SHUNNED_S

    async def _stored(self, members: list[Member]) -> SaveGroup:
        gradients = [each.gradient for each in members]
        of_two = None
        is_sample = self.repeats and self.repeats.samples(len(members))
        if is_sample and len(members) > 2:  # first, as there is one buffer for sums
            of_two = await self._workers.run(lambda: self._add(gradients[:2])[1])
        total, sum_digest = await self._workers.run(self._add, gradients)
        storing = self._store(Blob.gradient(members[0].step, sum_digest), total, members)
        checking = [self._require_intact(members)]
        if self.repeats and is_sample:
            until_s = min(each.lease.expires_s for each in members)
            checking.append(self.repeats.check_sum(gradients[:2], of_two or sum_digest, until_s))
        shard, _ = await both(storing, every(checking))
        saves = tuple(replace(save, shard=shard) for save in _saves_of(members))
        return SaveGroup(saves, sum_digest)

    async def _require_intact(self, members: list[Member]) -> None:
        """Compares gradients that have been added up with the digests that their passes gave.

        They have waited in memory for seconds, and no witness or replica would show a flipped bit.
        """

        def spoilt() -> list[Member]:
            return [each for each, held in gradients if digest(held) != each.blob.digest]

        gradients = [(each, each.gradient) for each in members]
        for member in (changed := await self._workers.run(spoilt)):
            log.error("refuses a step whose gradient has changed. Test this machine's memory")
            member.reason = "miscomputed"
        if changed:
            if self.repeats:
                self.repeats.note_spoilt()
            raise DeclinedError("miscomputed")

    def _add(self, gradients: list[Buffer]) -> tuple[Buffer, bytes]:
        total = self._model.add(None, [(1.0, each) for each in gradients], self._memory.allocate)
        return total, digest(total)


def _saves_of(members: list[Member]) -> list[Save]:
    return [member.save for member in members if member.save]
