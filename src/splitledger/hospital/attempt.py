"""The hospital's side of a step, from its submission to its vote.

An attempt changes no weight. It ends with a gradient on the disk and a vote at the server, or with
a request to refuse the step. Either way the hospital acts only on what the feed then says.
"""

import asyncio
import contextlib
import functools
import traceback
from dataclasses import dataclass, field

from splitledger.concurrency import Signal, Waits, now_s
from splitledger.config.job import Job
from splitledger.config.timing import RETRY_SOON_S, timing
from splitledger.hospital.boundary import Boundary, Exchange, Parcel, begin_pass
from splitledger.hospital.home import HomeServer
from splitledger.hospital.link import Crossing, Link
from splitledger.hospital.servers import Servers
from splitledger.hospital.store import Store
from splitledger.protocol.entries import Refuse
from splitledger.protocol.lease import as_asked
from splitledger.protocol.messages import Ask, Redirect, Vote
from splitledger.protocol.models import HospitalModel, HospitalPass
from splitledger.protocol.points import reach
from splitledger.protocol.ports import DeclinedError, LinkError, Workers, declined_if_non_finite
from splitledger.protocol.steps import Reason, Step, microseconds

# A step that is declined for one of these is better tried at another server.
_SERVERS_FAULT: tuple[Reason, ...] = (
    "not-ready",
    "not-durable",
    "no-room",
    "lease-expired",
    "model-failed",
)


@dataclass
class Attempt:
    step: Step
    stamp: bytes  # stands for the studies that it reads
    weights: bytes  # the hospital's, when it was submitted
    private_version: int  # how many saved steps those hold
    lease_s: float
    loss: float = 0.0
    granted_s: float = 0.0
    longest_stage_s: float = 0.0  # of its upload, its download, and its computing here
    is_decided: bool = False
    # Steps ask one at a time, in order. Then none holds a lease while an earlier one waits for a
    # credit.
    next_may_ask: asyncio.Event = field(default_factory=asyncio.Event)


@dataclass
class Attempts:
    _job: Job
    _model: HospitalModel
    _workers: Workers
    _store: Store
    _boundary: Boundary
    _link: Link
    _servers: Servers
    _home: HomeServer
    _changed: Signal
    _waits: Waits

    async def make(self, attempt: Attempt, its_turn: asyncio.Event) -> None:
        """`its_turn` is set once the attempt before no longer asks."""
        try:
            with declined_if_non_finite():
                begun = await self._workers.run(
                    begin_pass, self._model, attempt.weights, attempt.step.batch
                )
            await its_turn.wait()
            await self._link.until_time_to_ask()
            await self._through_trunk(attempt, *begun)
            del begun
            # Its server says that the step is decided, but only the feed is believed.
            await self._changed.until(lambda: attempt.is_decided, self._job.usual_lease_s)
            reason: Reason = "server-lost"
        except LinkError as error:
            reason = error.reason if isinstance(error, DeclinedError) else "server-lost"
            traceback.clear_frames(error.__traceback__)  # which hold the step's buffers
        if attempt.is_decided:
            return
        await its_turn.wait()
        attempt.next_may_ask.set()
        state = self._store.state
        # A `Refuse` counts only once the earlier steps have been decided.
        await self._changed.until(lambda: state.sequence >= attempt.step.id.sequence)
        refuse = self._store.signer.signed(Refuse(attempt.step, reason))
        await self._home.propose(refuse, lambda: attempt.is_decided)

    async def _through_trunk(
        self, attempt: Attempt, own: HospitalPass, activations: Parcel
    ) -> None:
        """Until it is granted a step has not begun, and may ask at one server after another."""
        server, may_move = self._servers.choose(), True
        with contextlib.ExitStack() as wait:
            wait.enter_context(self._waits.on("a trunk server to accept a step"))
            while redirect := await self._try(server, may_move, attempt, own, activations, wait):
                server, may_move = self._servers.choose(redirect.server), not redirect.server
                if server != redirect.server:
                    await asyncio.sleep(RETRY_SOON_S)

    async def _try(
        self,
        server: str,
        may_move: bool,
        attempt: Attempt,
        own: HospitalPass,
        activations: Parcel,
        wait: contextlib.ExitStack,
    ) -> Redirect | None:
        step, exchange = attempt.step, None
        studies = self._job.batch_studies(step.id.hospital, step.batch)
        crossing = self._link.plan(len(activations.data))
        terms = (
            as_asked(attempt.lease_s),
            microseconds(crossing.cycle_s),
            crossing.down_pace_bytes_s,
        )
        ask = self._store.signer.signed(Ask(step, self._store.state.position, may_move, *terms))
        try:
            async with self._boundary.exchange(server, studies, attempt.lease_s) as exchange:
                exchange.pace(crossing.up_pace_bytes_s, self._link.queue_s)
                asked_s = now_s()
                if redirect := await exchange.ask(ask):
                    return redirect
                attempt.granted_s = now_s()
                self._link.note_ask(attempt.granted_s - asked_s)
                wait.close()
                try:
                    async with asyncio.timeout(attempt.lease_s + timing().silence_s):
                        await self._compute_and_vote(attempt, own, activations, exchange, crossing)
                except TimeoutError:
                    raise DeclinedError("lease-expired") from None
                with self._waits.on("the ledger to decide a step"):
                    await exchange.until_decided()
        except LinkError as error:
            is_declined = isinstance(error, DeclinedError) and error.reason in _SERVERS_FAULT
            if is_declined or not isinstance(error, DeclinedError):
                self._servers.failed(server, error)
            if exchange is None or (is_declined and not exchange.is_granted):
                return Redirect(None)
            raise
        self._servers.vacate(server, crossing.were_slow)
        return None

    async def _compute_and_vote(
        self,
        attempt: Attempt,
        own: HospitalPass,
        activations: Parcel,
        exchange: Exchange,
        crossing: Crossing,
    ) -> None:
        with self._link.queued(crossing):
            attempt.next_may_ask.set()
            turn = functools.partial(self._link.until_its_turn, crossing)
            await exchange.upload(activations, turn)
            self._link.note_sent(crossing)
            features = await exchange.features()
        with declined_if_non_finite():
            turning_s = now_s()
            feature_gradient = await self._workers.run(own.turn, features)
            head_s = now_s() - turning_s
            async with self._link.downlink(crossing):
                activation_gradient = await exchange.turn_back(feature_gradient)
            self._link.note_crossed(crossing, exchange.upload_s, exchange.download_s)
            downloaded_s = now_s()
            gradient = await self._workers.run(own.finish, activation_gradient)
        computing_s = head_s + now_s() - downloaded_s
        attempt.longest_stage_s = max(exchange.upload_s, exchange.download_s, computing_s)
        attempt.loss = own.loss
        await self._store.record(attempt.step.id, gradient, attempt.stamp)
        reach("hospital.recorded")
        digest = self._store.digest(gradient)
        read = exchange.said.version, attempt.private_version
        vote = Vote(attempt.step, *read, exchange.said.trunk_digest, digest)
        await exchange.vote(self._store.signer.signed(vote))
