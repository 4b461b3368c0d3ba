"""Computes saved steps again, as many at once as were in flight when they were first computed.

A step read weights that were up to `in_flight` of the hospital's own steps old. So while one is
being recomputed, those after it whose weights are there already can be on their way too.
"""

import asyncio
import contextlib
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from splitledger.concurrency import Waits, stop
from splitledger.config.job import Job
from splitledger.hospital.boundary import Boundary, begin_pass
from splitledger.hospital.home import HomeServer
from splitledger.hospital.state import HospitalState
from splitledger.protocol.entries import Save
from splitledger.protocol.messages import ActivationGradient, Recompute
from splitledger.protocol.models import HospitalModel, NonFiniteError
from splitledger.protocol.ports import Workers


class Recomputed(NamedTuple):
    gradient: bytes
    said: ActivationGradient  # of the trunk's gradient


@dataclass
class Rebuilder(contextlib.AbstractAsyncContextManager["Rebuilder"]):
    _job: Job
    _model: HospitalModel
    _workers: Workers
    _state: HospitalState
    _boundary: Boundary
    _home: HomeServer
    _waits: Waits

    def __post_init__(self) -> None:
        self._begun: dict[Save, asyncio.Task[Recomputed]] = {}
        self._wait = contextlib.ExitStack()
        self.is_under_way = False

    async def recompute(self, save: Save, later: Iterable[Save]) -> Recomputed:
        """`save` is the next to be applied, and `later` are those to be asked for after it."""
        if not self.is_under_way:  # one wait for all steps, as each is too short to be reported
            self._wait.enter_context(self._waits.on("its weights to be rebuilt from the log"))
            self.is_under_way = True
        self._begin(save)
        for each in later:
            if len(self._begun) >= self._job.in_flight or not self._state.can_compute(each):
                break
            self._begin(each)
        return await self._begun.pop(save)

    def end(self) -> None:
        self._wait.close()
        self.is_under_way = False

    async def __aexit__(self, *_: object) -> None:
        self.end()
        await stop(*self._begun.values())
        self._begun.clear()

    def _begin(self, save: Save) -> None:
        if save not in self._begun:
            state = self._state.state_after(save.private_version)
            self._begun[save] = asyncio.create_task(self._compute(save, state))

    async def _compute(self, save: Save, state: bytes) -> Recomputed:
        """On the hospital's state and the trunk's version that the step read at the time."""
        run, step = self._workers.run, save.step
        studies = self._job.batch_studies(step.id.hospital, step.batch)

        async def through(server: str) -> Recomputed:
            own, activations = await run(begin_pass, self._model, state, step.batch)
            async with self._boundary.exchange(server, studies) as exchange:
                await exchange.ask(Recompute(save.version, studies, backward=True))
                await exchange.upload(activations)
                feature_gradient = await run(own.turn, await exchange.features())
                activation_gradient = await exchange.turn_back(feature_gradient)
            return Recomputed(await run(own.finish, activation_gradient), exchange.said)

        try:
            return await self._home.insist("the trunk, to rebuild its weights", through)
        except NonFiniteError:
            # It was finite at the time, so this matches no digest.
            return Recomputed(b"", ActivationGradient(0, b""))
