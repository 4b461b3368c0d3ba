"""Computes saved steps again, as many at once as were in flight when they were first computed.

A step read weights that were up to `in_flight` of the hospital's own steps old. So while one is
being recomputed, those after it whose weights are there already can be on their way too.

They upload one after another, so that one goes up while another comes down. Each goes to the server
whose turn it is for that checkpoint of the trunk. So no two servers make the same old version,
unless the result is not the log's, and another server must confirm it (`opinions.py`).
"""

import asyncio
import contextlib
import datetime
import functools
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from typing import NamedTuple

from splitledger.config.job import Job
from splitledger.config.timing import PROGRESS_EVERY_S
from splitledger.hospital.boundary import Boundary, begin_pass
from splitledger.hospital.measuring import Measurement
from splitledger.hospital.opinions import IrreproducibleError, Opinions
from splitledger.hospital.passes import Inference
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


@dataclass
class Recomputer:
    """Takes a batch through the trunk without a step, so it has no lease and changes nothing."""

    _hospital: str
    _job: Job
    _model: HospitalModel
    _workers: Workers
    _boundary: Boundary
    _opinions: Opinions

    async def saved_step(
        self,
        save: Save,
        state: bytes,
        is_logged: Callable[[Recomputed], bool],
        compared: Callable[[Recomputed], object] = lambda again: again.gradient,
    ) -> Recomputed:
        """Computes a step on the hospital's `state` and the trunk's version that it read then.

        The result is the log's, or else two servers have confirmed what is `compared` of it. It is
        empty if it is not finite, or is another each time.
        """
        through = functools.partial(self._through, save.step.batch, state, save.version)
        turn = save.version // CHECKPOINT_ROUNDS
        with contextlib.suppress(NonFiniteError, IrreproducibleError), sending_for("rebuilding"):
            return await self._opinions.confirmed(
                "rebuild its weights", through, turn, is_logged=is_logged, compared=compared
            )
        return Recomputed()

    async def time_a_pass(self, batch: int, state: bytes, version: int) -> float:
        """Returns how long the pass takes, as a lease is timed. Nothing uses its numbers."""
        through = functools.partial(self._through, batch, state, version)
        trial = await self._opinions.confirmed("time a pass", through, is_logged=lambda _: True)
        return trial.took_s

    async def _through(self, batch: int, state: bytes, version: int, server: str) -> Recomputed:
        run, studies = self._workers.run, self._job.batch_studies(self._hospital, batch)
        own, activations = await run(begin_pass, self._model, state, batch)
        async with self._boundary.exchange(server, studies) as exchange:
            await exchange.ask(Recompute(version, studies, backward=True))
            granted_s = now_s()
            await exchange.upload(activations)
            feature_gradient = await run(own.turn, await exchange.features())
            activation_gradient = await exchange.turn_back(feature_gradient)
        gradient = await run(own.finish, activation_gradient)
        return Recomputed(gradient, exchange.said, now_s() - granted_s)

    async def statistics(
        self, state: bytes, version: int, batches: list[int], is_logged: Callable[[bytes], bool]
    ) -> bytes:
        """The digest of the trunk's statistics, measured once more. Empty if none are finite."""
        ways = self._model, self._workers, self._boundary, self._opinions
        with contextlib.suppress(NonFiniteError):
            return await Measurement(*ways, state, version, batches).confirmed(is_logged) or b""
        return b""

    async def settlement(
        self,
        state: bytes,
        version: int,
        batches: list[int],
        statistics: bytes | None,
        is_logged: Callable[[bytes], bool],
    ) -> bytes:
        """Returns a snapshot's settlement, made once more. It is empty if it is not finite."""
        inference = Inference(self._boundary, self._opinions)
        settle = Settler(self._job, self._model, self._workers, inference).settle_again
        with contextlib.suppress(NonFiniteError):
            return await settle(state, version, batches, statistics, is_logged, has_the_link=True)
        return b""


@dataclass
class Rebuilder(contextlib.AbstractAsyncContextManager["Rebuilder"]):
    _in_flight: int
    _state: HospitalState
    _recomputer: Recomputer
    _is_gradient_of: Callable[[Save, bytes], bool]  # by the log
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
            computing = self._recomputer.saved_step(
                save, state, lambda again: self._is_gradient_of(save, again.gradient)
            )
            self._begun[save] = asyncio.create_task(computing)
