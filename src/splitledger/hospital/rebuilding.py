"""Computes saved steps again, as many at once as were in flight when they were first computed.

A step read weights that were up to `in_flight` of the hospital's own steps old. So while one is
being recomputed, those after it whose weights are there already can be on their way too.

They upload one after another, so that one goes up while another comes down. Each goes to the server
whose turn it is for that checkpoint of the trunk. So no two servers make the same old version.
"""

import asyncio
import contextlib
import datetime
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from typing import NamedTuple

from splitledger.config.job import Job
from splitledger.config.timing import PROGRESS_EVERY_S
from splitledger.hospital.boundary import Boundary, begin_pass
from splitledger.hospital.home import HomeServer
from splitledger.hospital.measuring import Measurement
from splitledger.hospital.settling import Settler
from splitledger.hospital.state import HospitalState
from splitledger.hospital.traffic import sending_for
from splitledger.protocol.entries import Save
from splitledger.protocol.messages import ActivationGradient, Recompute
from splitledger.protocol.models import HospitalModel, NonFiniteError
from splitledger.protocol.ports import Workers
from splitledger.protocol.rounds import CHECKPOINT_ROUNDS
from splitledger.system.concurrency import Waits, now_s, stop

_REBUILT = "its weights to be rebuilt from the log"


class Recomputed(NamedTuple):
    gradient: bytes = b""
    said: ActivationGradient = ActivationGradient(0, b"")  # of the trunk's gradient
    took_s: float = 0.0  # from its grant on, as a lease is timed
    server: str = ""


@dataclass
class Recomputer:
    """Takes a batch through the trunk without a step, so it has no lease and changes nothing."""

    _hospital: str
    _job: Job
    _model: HospitalModel
    _workers: Workers
    _boundary: Boundary
    _home: HomeServer

    async def saved_step(self, save: Save, state: bytes, later: int = 0) -> Recomputed:
        """On the hospital's `state` and the trunk's version that the step read at the time.

        It goes to the server that comes so much `later` than the one whose turn it is.
        """
        batch = save.step.batch
        try:
            with sending_for("rebuilding"):
                return await self.compute(batch, state, save.version, "rebuild its weights", later)
        except NonFiniteError:
            return Recomputed()  # it was finite at the time, so this matches no digest

    async def compute(
        self, batch: int, state: bytes, version: int, purpose: str, later: int = 0
    ) -> Recomputed:
        run, studies = self._workers.run, self._job.batch_studies(self._hospital, batch)

        async def through(server: str) -> Recomputed:
            own, activations = await run(begin_pass, self._model, state, batch)
            async with self._boundary.exchange(server, studies) as exchange:
                await exchange.ask(Recompute(version, studies, backward=True))
                granted_s = now_s()
                await exchange.upload(activations)
                feature_gradient = await run(own.turn, await exchange.features())
                activation_gradient = await exchange.turn_back(feature_gradient)
            gradient = await run(own.finish, activation_gradient)
            return Recomputed(gradient, exchange.said, now_s() - granted_s, server)

        turn = version // CHECKPOINT_ROUNDS + later
        return await self._home.insist(f"the trunk, to {purpose}", through, turn)

    async def statistics(self, state: bytes, version: int, batches: list[int]) -> bytes:
        """The digest of the trunk's statistics, measured once more. Empty if none are finite."""
        own = Measurement(self._model, self._workers, self._boundary, state, version, batches)

        async def name(statistics: bytes | None) -> bytes:
            return statistics or b""

        with contextlib.suppress(NonFiniteError):
            return await self._home.insist("the trunk, to measure", lambda at: own.using(at, name))
        return b""

    async def settlement(
        self, state: bytes, version: int, batches: list[int], statistics: bytes | None
    ) -> bytes:
        """Returns a snapshot's settlement, made once more. It is empty if it is not finite."""
        settler = Settler(self._job, self._model, self._workers, self._home)
        with contextlib.suppress(NonFiniteError):
            return await settler.settle(state, version, batches, statistics, has_the_link=True)
        return b""


@dataclass
class Rebuilder(contextlib.AbstractAsyncContextManager["Rebuilder"]):
    _in_flight: int
    _state: HospitalState
    _recomputer: Recomputer
    _waits: Waits
    _keep_the_history: Callable[[], Awaitable[None]] | None = None  # from being pruned meanwhile

    def __post_init__(self) -> None:
        self._begun: dict[Save, asyncio.Task[Recomputed]] = {}
        self._wait = contextlib.ExitStack()
        self.is_under_way = False
        self.facts = 0  # in its whole feed, nearly all of which are its steps
        self._progress = _REBUILT
        self._began_s = self._told_s = 0.0
        self._first_heard = 0

    async def recompute(self, save: Save, later: Iterable[Save]) -> Recomputed:
        """The result of `save`, the next to be applied. `later` will be asked for after it."""
        if not self.is_under_way:  # one wait for all steps, as each is too short to be reported
            self._wait.enter_context(self._waits.on(lambda: self._progress))
            self.is_under_way, self._progress = True, _REBUILT
            self._began_s, self._told_s, self._first_heard = now_s(), now_s(), self._state.heard
            if self._keep_the_history:
                await self._keep_the_history()
        self._note_progress()
        self._begin(save)
        for each in later:
            if len(self._begun) >= self._in_flight or not self._state.can_compute(each):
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

    def _note_progress(self) -> None:
        heard = self._state.heard
        if now_s() - self._told_s >= PROGRESS_EVERY_S and self._first_heard < heard < self.facts:
            per_s = (heard - self._first_heard) / (now_s() - self._began_s)
            left = datetime.timedelta(seconds=round((self.facts - heard) / per_s))
            self._told_s, self._progress = (
                now_s(),
                f"{_REBUILT}: {heard / self.facts:.0%} done at {per_s:.1f} steps/s, about {left} "
                "left",
            )

    def _begin(self, save: Save) -> None:
        if save not in self._begun:
            state = self._state.state_after(save.private_version)
            self._begun[save] = asyncio.create_task(self._recomputer.saved_step(save, state))
