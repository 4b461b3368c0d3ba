"""Sees each step that this server has taken on through to its decision.

A step is *open* here from its `Ask` until the log has decided it, which may be long after its
hospital has hung up. Its `Save` is proposed until `protocol/lease.py` has a verdict. Once the step
is at its hospital's cursor, that `Seal` or `Refuse` is proposed until the log shows an outcome.
"""

import asyncio
from dataclasses import dataclass

from msgspec.structs import replace

from splitledger.concurrency import now_s
from splitledger.protocol.entries import Refuse, Save, Seal
from splitledger.protocol.lease import Lease
from splitledger.protocol.messages import Ask
from splitledger.protocol.points import reach
from splitledger.protocol.ports import KEEPALIVE_S, DeclinedError
from splitledger.protocol.steps import Reason, Step, StepId
from splitledger.trunk.archive import Archive
from splitledger.trunk.grants import Grants
from splitledger.trunk.log_reader import LogReader
from splitledger.trunk.scribe import Scribe


@dataclass
class Proposals:
    _archive: Archive
    _log_reader: LogReader
    _scribe: Scribe
    _grants: Grants
    _tasks: asyncio.TaskGroup  # which outlasts any conversation

    def __post_init__(self) -> None:
        self._open: dict[StepId, Ask] = {}

    @property
    def has_open(self) -> bool:
        return bool(self._open)

    def open(self, ask: Ask) -> None:
        """An ID is for one attempt. Whoever opens a step must go on to `save` or `refuse` it."""
        state, step = self._archive.state, ask.step
        if not state.may_grant(step) or step.id in self._open:
            raise DeclinedError("fenced")
        if not state.is_from(step.id.hospital, ask):  # or it could never be refused
            raise DeclinedError("forbidden")
        self._open[step.id] = ask

    def save(self, lease: Lease, save: Save) -> None:
        self._tasks.create_task(self._prepare(lease, save))

    def refuse(self, step: Step, reason: Reason) -> None:
        self._tasks.create_task(self._decide(step.id, Refuse(step, reason)))

    async def until_decided(self, step: StepId) -> None:
        """Gives up if this server loses the ledger, so that the hospital turns to another."""
        archive = self._archive
        while not await archive.changed.until(lambda: archive.state.is_over(step), KEEPALIVE_S):
            if not self._log_reader.ready:
                raise DeclinedError("not-ready")

    async def _prepare(self, lease: Lease, save: Save) -> None:
        state = self._archive.state
        while not (verdict := lease.verdict(save, state, now_s())):
            await self._scribe.propose(save, lambda: lease.verdict(save, state, now_s()))
        await self._decide(save.step.id, verdict)

    async def _decide(self, step: StepId, verdict: Seal | Refuse) -> None:
        state = self._archive.state
        await self._archive.changed.until(lambda: state.at_cursor(step) or state.is_over(step))
        while not state.is_over(step):
            if isinstance(verdict, Seal):
                await self._scribe.propose(verdict, lambda: state.is_over(step))
            else:
                refuse = replace(verdict, signature=self._open[step].signature)
                await self._log_reader.propose(refuse, reached="trunk.proposed")
        reach("trunk.decided")
        del self._open[step]
        self._grants.decided(step, was_voted_for=isinstance(verdict, Seal))
