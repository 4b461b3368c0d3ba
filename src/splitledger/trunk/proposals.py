"""Sees each step that this server has taken on through to its decision.

A step is *open* here from its `Ask` until the log has decided it, which may be long after its
hospital has hung up. Once it is at its hospital's cursor, its `Save` or `Refuse` is proposed again
and again until the log shows an outcome. `protocol/lease.py` is asked before every try.
"""

import asyncio
from dataclasses import dataclass

from splitledger.concurrency import now_s
from splitledger.protocol.entries import Refuse, Save
from splitledger.protocol.lease import Lease
from splitledger.protocol.points import reach
from splitledger.protocol.ports import TICK_S, DeclinedError
from splitledger.protocol.steps import Reason, Step, StepId
from splitledger.trunk.archive import Archive
from splitledger.trunk.follower import Follower
from splitledger.trunk.grants import Grants
from splitledger.trunk.scribe import Scribe


@dataclass
class Proposals:
    _archive: Archive
    _follower: Follower
    _scribe: Scribe
    _grants: Grants
    _tasks: asyncio.TaskGroup  # which outlasts any conversation

    def __post_init__(self) -> None:
        self._open: set[StepId] = set()

    @property
    def has_open(self) -> bool:
        return bool(self._open)

    def open(self, step: Step) -> None:
        """An ID is for one attempt. Whoever opens a step must go on to `save` or `refuse` it."""
        if not self._archive.state.may_grant(step) or step.id in self._open:
            raise DeclinedError("fenced")
        self._open.add(step.id)

    def save(self, lease: Lease, save: Save) -> None:
        self._tasks.create_task(self._propose(lease, save))

    def refuse(self, step: Step, reason: Reason) -> None:
        self._tasks.create_task(self._propose(Lease(step, now_s()), Refuse(step, reason)))

    async def until_decided(self, step: StepId) -> None:
        """Gives up if this server loses the ledger, so that the hospital turns to another."""
        archive = self._archive
        while not await archive.changed.until(lambda: archive.state.is_over(step), TICK_S):
            if not self._follower.ready:
                raise DeclinedError("not-ready")

    async def _propose(self, lease: Lease, result: Save | Refuse) -> None:
        state, step = self._archive.state, lease.step.id
        await self._archive.changed.until(lambda: state.at_cursor(step) or state.is_over(step))
        while proposal := lease.proposal(result, state, now_s()):
            if isinstance(proposal, Save):
                await self._scribe.propose(proposal, lease.expires_s)
            else:
                await self._follower.propose(proposal, reached="trunk.proposed")
        reach("trunk.decided")
        self._open.remove(step)
        self._grants.decided(step, was_voted_for=isinstance(result, Save))
