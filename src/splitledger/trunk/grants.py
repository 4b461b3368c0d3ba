"""Where a pass waits for room, and loses it again when its time is up.

The rules have no clock, and are in `protocol/`. This module runs them against one. A step waits

1. if its hospital is ahead of the others (`pace.py`);
2. while this server's version of the trunk is too far behind the log;
3. while too many steps are between their forward pass and their decision (`window.py`);
4. for memory and a processor (`room.py`).

Then it is granted, and its lease begins. Each pass runs under one deadline, which is moved to the
lease's end at the grant, and to the present when the pass is *put out* early.
"""

import asyncio
import contextlib
import traceback
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass

from splitledger.concurrency import Signal, now_s
from splitledger.config.job import Job
from splitledger.protocol.pace import Pace
from splitledger.protocol.ports import Channel, DeclinedError
from splitledger.protocol.room import Claim, Room, bytes_for_passes
from splitledger.protocol.steps import Reason, StepId
from splitledger.protocol.window import Window, places_for
from splitledger.trunk.archive import Archive
from splitledger.trunk.log_reader import LogReader
from splitledger.trunk.peers import Peers
from splitledger.trunk.versions import Served, Versions

_SHORTEST_WAIT_S = 5.0  # for room, however short the lease


def room_of_server(job: Job, slots: int, pass_bytes: int, weights_bytes: int) -> Room:
    return Room(
        budget_bytes=bytes_for_passes(job.trunk_memory_mib << 20, pass_bytes, weights_bytes),
        slots=slots,
        easy_s=max(0.2, job.lease_s / 50),
        site_share=0.5 if len(job.hospitals) > 1 else 1.0,
    )


@dataclass
class Grants:
    _job: Job
    _room: Room
    _archive: Archive
    _peers: Peers
    _log_reader: LogReader
    _versions: Versions

    def __post_init__(self) -> None:
        self._pace = Pace()
        self._window = Window(places_for(self._job))
        self._granted = Signal()
        self._paced = Signal()
        self._deadlines: dict[Claim, asyncio.Timeout] = {}  # of all but those put out early
        self._put_out_for: dict[Claim, Reason] = {}

    async def run(self) -> None:
        room = self._room
        while True:
            if self._is_behind():
                await self._archive.changed.until(lambda: not self._is_behind(), 0.1)
            else:
                await asyncio.sleep(0.1)
            self._pace.observe(self._archive.state.batches_by_hospital(), now_s())
            self._paced.notify()
            for claim in room.to_reclaim():
                self._put_out(claim, "hospital-silent")
            if room.waiting and self._is_stuck():  # another server would let them in sooner
                for claim in room.waiting:
                    self._put_out(claim, "not-ready")
            self._grant()

    async def require_caught_up(self, has_read_enough: Callable[[], bool]) -> None:
        """The hospital may have heard from a server that has read more of the log than this one."""
        if not (self._log_reader.ready and await self._archive.changed.until(has_read_enough, 1.0)):
            raise DeclinedError("not-ready")

    async def until_due(self, hospital: str) -> None:
        asked_s = now_s()
        await self._paced.until(lambda: not self._pace.holds_back(hospital, asked_s, now_s()))

    @contextlib.asynccontextmanager
    async def room_for(self, channel: Channel, size_bytes: int) -> AsyncIterator[float]:
        """Holds room for the length of one lease at most. Yields the time at which that ends."""
        if self._room.claims_of(channel.peer) >= 2 * self._job.in_flight + 2:
            raise DeclinedError("no-room")
        claim = Claim(
            channel.peer, size_bytes, self._urgency(channel.peer), now_s(), channel.silent_s
        )
        self._room.ask(claim)
        try:
            async with asyncio.timeout(max(self._job.lease_s, _SHORTEST_WAIT_S)) as deadline:
                self._deadlines[claim] = deadline
                self._grant()
                await self._granted.until(lambda: claim.granted_s is not None)
                expires_s = now_s() + self._job.lease_s
                if claim in self._deadlines and not deadline.expired():
                    deadline.reschedule(expires_s)
                yield expires_s
        except BaseException as error:
            _free_buffers(error)
            if isinstance(error, TimeoutError):
                raise DeclinedError(self._why_put_out(claim)) from None
            raise
        finally:
            self._deadlines.pop(claim, None)
            self._put_out_for.pop(claim, None)
            self._room.release(claim)
            self._grant()

    def newest_for(self, step: StepId) -> Served:
        """The step grows stale from now until it is decided."""
        self._window.enter(step, now_s())
        return self._versions.newest

    def decided(self, step: StepId, was_voted_for: bool) -> None:
        self._window.leave(step, now_s(), was_voted_for)
        self._grant()

    @contextlib.contextmanager
    def computing(self) -> Iterator[None]:
        """Times the block, so that a server which computes slowly runs fewer passes at once."""
        began_s = now_s()
        try:
            yield
        finally:
            self._room.computed(now_s() - began_s)

    def _put_out(self, claim: Claim, reason: Reason) -> None:
        if (deadline := self._deadlines.pop(claim, None)) and not deadline.expired():
            self._put_out_for[claim] = reason
            deadline.reschedule(now_s())

    def _grant(self) -> None:
        if self._room.waiting and not self._is_behind() and not self._window.is_full(now_s()):
            self._room.grant(now_s())
            self._granted.notify()

    def _is_stuck(self) -> bool:
        """Out of touch with the log or its peers, or unable to come by the newest version."""
        is_in_touch = self._log_reader.ready and not self._peers.is_cut_off
        return not is_in_touch or self._versions.is_stalled

    def _is_behind(self) -> bool:
        """A step begun now would be too stale already. Only the trunk's own pace can hold this."""
        state = self._archive.state
        return state.saved - self._versions.newest.steps > state.staleness_steps

    def _urgency(self, hospital: str) -> float:
        left = self._archive.state.accounts[hospital].batches.left
        return min(1.0, (left + 1) / (self._pace.most_left + 1))

    def _why_put_out(self, claim: Claim) -> Reason:
        if claim in self._put_out_for:
            return self._put_out_for[claim]
        return "no-room" if claim.granted_s is None else "lease-expired"


def _free_buffers(error: BaseException | None) -> None:
    """A traceback keeps its frames' buffers alive, which would outlast the room they were given."""
    while error is not None:
        traceback.clear_frames(error.__traceback__)
        error = error.__context__
