"""Proposes entries for each step that this server has granted, until the log decides the step.

A step is *open* here from its submission until the log has decided it, which may be long after its
hospital has hung up. Its `Save` is proposed until `protocol/lease.py` has a verdict. That `Seal` or
`Refuse` is then proposed until the log shows an outcome. Either counts only for its hospital's
oldest step. A `Refuse` waits for that here, and a `Seal` at the coordinator.

A group's entries wait for no other step, and are few, so they go straight to the ledger. But a
server may hear the ledger and fail to write to it, so a late entry also goes to the coordinator.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from splitledger.config.timing import PROPOSE_AGAIN_S
from splitledger.protocol.entries import Refuse, Save, SaveGroup, Seal, SealGroup
from splitledger.protocol.lease import Lease, seal_for
from splitledger.protocol.messages import Submission
from splitledger.protocol.points import reach
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.steps import Reason, Step, StepId
from splitledger.system.concurrency import day_ahead_s, now_s, race
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.passes.clocks import Clocks, Readings


class AtTheGrant(NamedTuple):
    """What the other clocks showed as a lease began."""

    day_ahead_s: float
    readings: Readings


@dataclass
class Proposals:
    _log: LogView
    _reader: LogReader
    _hand_in: Callable[[Save | Seal], None]  # for the coordinator's next group commit
    _tasks: asyncio.TaskGroup  # which outlasts any conversation
    _relay: Callable[[SaveGroup | SealGroup], Awaitable[None]] = lambda _: asyncio.sleep(0)
    _clocks: Clocks | None = None

    def __post_init__(self) -> None:
        self._open: dict[StepId, Submission] = {}
        self._at_the_grant: dict[StepId, AtTheGrant] = {}
        self._saves_s: dict[StepId, float] = {}  # since when each `Save` is being proposed
        self.commits_s = 0.0  # that the last step's or group's two entries took, for `stages.py`

    @property
    def has_open(self) -> bool:
        return bool(self._open)

    def unlogged_s(self) -> list[float]:
        """Returns for how long each `Save` that could still count has waited for the ledger."""
        state = self._log.state
        return [
            now_s() - since_s
            for step, since_s in self._saves_s.items()
            if not (state.is_over(step) or state.prepared(step))
        ]

    def is_open(self, step: StepId) -> bool:
        return step in self._open

    def require_untried(self, step: Step) -> None:
        """An ID is for one attempt."""
        if not self._log.state.may_grant(step) or step.id in self._open:
            raise DeclinedError("fenced")

    def read_the_clocks(self) -> AtTheGrant:
        return AtTheGrant(day_ahead_s(), self._clocks.readings if self._clocks else {})

    def open(self, submission: Submission, at_the_grant: AtTheGrant | None = None) -> None:
        """Whoever opens a step must go on to `save` or `refuse` it. By default its grant is now."""
        self.require_untried(step := submission.step)
        self._open[step.id] = submission
        self._at_the_grant[step.id] = at_the_grant or self.read_the_clocks()

    def save(self, lease: Lease, save: Save) -> None:
        self._tasks.create_task(self._prepare(lease, save))

    def refuse(self, step: Step, reason: Reason) -> None:
        self._tasks.create_task(self._decide(step.id, Refuse(step, reason)))

    async def save_group(self, leases: list[Lease], group: SaveGroup) -> None:
        """Returns once the group is saved, or never can be. Its steps remain open here."""
        state = self._log.state

        def left_s() -> float:
            return min(lease.expires_s - self._clock_of(lease.step.id) for lease in leases)

        def is_settled() -> bool:
            is_spoilt = any(state.is_over(lease.step.id) for lease in leases)
            return is_spoilt or bool(seal_for(group, state, 0))

        began_s = now_s()
        await self._write(group, is_settled, lambda: left_s() <= 0)
        self.commits_s = 2 * (now_s() - began_s)
        # Without a seal, it is as good as void wherever it lands.
        if seal := seal_for(group, state, left_s()):
            prepared = state.prepared_group(seal.first)
            seal = replace(seal, lease_left_ms=await self._left_ms(seal, leases))
            await self._write(seal, lambda: state.prepared_group(group.first) != prepared)

    async def _write(
        self,
        entry: SaveGroup | SealGroup,
        is_settled: Callable[[], bool],
        is_too_late: Callable[[], bool] = lambda: False,
    ) -> None:
        async def directly() -> None:
            while not (is_settled() or is_too_late()):
                await self._reader.propose(entry, reached="trunk.proposed")

        async def through_the_coordinator() -> None:
            await asyncio.sleep(PROPOSE_AGAIN_S)
            while not is_settled():
                await self._relay(entry)
                await self._log.until(is_settled, PROPOSE_AGAIN_S)

        await race(directly(), through_the_coordinator())

    def _clock_of(self, step: StepId) -> float:
        """A virtual machine that was suspended may know it only by its time of day."""
        return now_s() + max(0.0, day_ahead_s() - self._at_the_grant[step].day_ahead_s)

    async def _left_ms(self, seal: Seal | SealGroup, leases: list[Lease]) -> int:
        """Returns what a seal may say once another machine's clock has been read too."""
        if not (self._clocks and self._clocks.are_several and seal.lease_left_ms > 0):
            return seal.lease_left_ms
        state, expires_s = self._log.state, min(lease.expires_s for lease in leases)
        grants = (self._at_the_grant[lease.step.id].readings for lease in leases)
        earliest = min(
            grants, key=lambda each: max((s for _, s in each.values()), default=-math.inf)
        )

        async def until_over() -> float:
            await self._log.until(lambda: any(state.is_over(each.step.id) for each in leases))
            return math.inf

        left_s = expires_s - await race(self._clocks.latest_s(earliest, expires_s), until_over())
        return math.floor(max(0, min(seal.lease_left_ms, 1000 * left_s)))

    async def _prepare(self, lease: Lease, save: Save) -> None:
        def judge() -> Seal | Refuse | None:
            return lease.verdict(save, self._log.state, self._clock_of(save.step.id))

        self._saves_s[save.step.id] = now_s()
        while not (verdict := judge()):
            await self._commit(save, judge)
        self.commits_s = 2 * (now_s() - self._saves_s[save.step.id])
        del self._saves_s[save.step.id]  # as a `Refuse` may wait for ever for an earlier step
        if isinstance(verdict, Seal):
            verdict = replace(verdict, lease_left_ms=await self._left_ms(verdict, [lease]))
        await self._decide(save.step.id, verdict)

    async def _decide(self, step: StepId, verdict: Seal | Refuse) -> None:
        state = self._log.state
        if isinstance(verdict, Refuse):
            await self._log.until(lambda: state.is_next(step) or state.is_over(step))
        while not state.is_over(step):
            if isinstance(verdict, Seal):
                await self._commit(verdict, lambda: state.is_over(step))
            else:
                refuse = replace(verdict, signature=self._open[step].signature)
                await self._reader.propose(refuse, reached="trunk.proposed")
        reach("trunk.decided")
        del self._open[step], self._at_the_grant[step]

    async def _commit(self, entry: Save | Seal, is_settled: Callable[[], object]) -> None:
        self._hand_in(entry)
        await asyncio.sleep(0)  # in which it leaves
        reach("trunk.proposed")
        await self._log.until(is_settled, PROPOSE_AGAIN_S)
