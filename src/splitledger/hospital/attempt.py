"""The hospital's side of a step, from its submission to its vote.

An attempt changes no weight. It ends with a gradient on the disk and a vote at the server, or with
a request to refuse the step. Either way the hospital acts only on what the feed then says.
"""

import asyncio
import traceback
from dataclasses import dataclass, field

from splitledger.concurrency import Signal, Waits, now_s, stop
from splitledger.config.job import Job
from splitledger.config.timing import timing
from splitledger.hospital.boundary import Exchange, Parcel, begin_pass
from splitledger.hospital.grants import Granted, Grants
from splitledger.hospital.home import HomeServer
from splitledger.hospital.link import Crossing, Link
from splitledger.hospital.servers import Servers
from splitledger.hospital.store import Store
from splitledger.protocol.entries import Refuse
from splitledger.protocol.messages import Submission, Vote
from splitledger.protocol.models import HospitalModel, HospitalPass
from splitledger.protocol.points import reach
from splitledger.protocol.ports import DeclinedError, LinkError, Workers, declined_if_non_finite
from splitledger.protocol.steps import Reason, Step

# After a step is declined for one of these, the next is better tried at another server.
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
    lease_s: float  # until it has a grant, which may have been asked for with another
    loss: float = 0.0
    granted_s: float = 0.0
    longest_stage_s: float = 0.0  # of its upload, its download, and its computing here
    is_decided: bool = False
    # Steps queue for grants in order, so that none holds a lease while an earlier one has none.
    next_may_ask: asyncio.Event = field(default_factory=asyncio.Event)


@dataclass
class Attempts:
    _job: Job
    _model: HospitalModel
    _workers: Workers
    _store: Store
    _link: Link
    _servers: Servers
    _grants: Grants
    _home: HomeServer
    _changed: Signal
    _waits: Waits

    async def make(self, attempt: Attempt, its_turn: asyncio.Event) -> None:
        """`its_turn` is set once the attempt before has queued for a grant, or never will."""
        try:
            with declined_if_non_finite():
                begun = await self._workers.run(
                    begin_pass, self._model, attempt.weights, attempt.step.batch
                )
            await its_turn.wait()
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
        attempt.next_may_ask.set()  # which takes effect only once this step is in the queue
        async with self._grants.taken(attempt.step.id.sequence) as granted:
            attempt.granted_s, attempt.lease_s = granted.granted_s, granted.lease_s
            try:
                async with self._servers.while_of_use(granted.server):
                    await self._until_decided(attempt, own, activations, granted)
            except LinkError as error:
                if not isinstance(error, DeclinedError) or error.reason in _SERVERS_FAULT:
                    self._servers.lost_a_step(granted.server, error)
                raise

    async def _until_decided(
        self, attempt: Attempt, own: HospitalPass, activations: Parcel, granted: Granted
    ) -> None:
        exchange, crossing = granted.exchange, granted.crossing
        try:
            async with asyncio.timeout_at(attempt.granted_s + attempt.lease_s + timing().silence_s):
                await self._compute_and_vote(attempt, own, activations, exchange, crossing)
        except TimeoutError:
            raise DeclinedError("lease-expired") from None
        self._servers.vacate(granted.server, crossing.were_slow, crossing.stripes > 0)
        self._grants.note_vote(attempt.step.id.sequence)
        with self._waits.on("the ledger to decide a step"):
            async with exchange.bounded(attempt.lease_s):
                await exchange.until_decided()

    async def _compute_and_vote(
        self,
        attempt: Attempt,
        own: HospitalPass,
        activations: Parcel,
        exchange: Exchange,
        crossing: Crossing,
    ) -> None:
        step, link = attempt.step, self._link
        exchange.of_studies(self._job.batch_studies(step.id.hospital, step.batch))
        crossing.size_bytes = len(activations.data)

        async def take_its_turn() -> None:
            await link.until_its_turn(crossing)
            exchange.pace(crossing.up_pace.bytes_s, link.queue_s)

        submission = self._store.signer.signed(Submission(step, self._store.state.position))
        await exchange.upload(activations, take_its_turn, submission)
        link.note_sent(crossing)
        features = await exchange.features()
        link.note_uploaded(crossing, exchange.upload_s)
        with declined_if_non_finite():
            turning_s = now_s()
            feature_gradient = await self._workers.run(own.turn, features)
            head_s = now_s() - turning_s
            async with self._link.downlink(crossing):
                bytes_s = crossing.down_pace.bytes_s
                activation_gradient = await exchange.turn_back(feature_gradient, bytes_s)
            link.note_downloaded(crossing, exchange.download_s, is_empty=not activation_gradient)
            downloaded_s = now_s()
            gradient = await self._workers.run(own.finish, activation_gradient)
        computing_s = head_s + now_s() - downloaded_s
        attempt.longest_stage_s = max(exchange.upload_s, exchange.download_s, computing_s)
        attempt.loss = own.loss
        recording = asyncio.create_task(self._record(attempt, gradient))
        try:  # the vote's line in the egress record is synced meanwhile
            read = exchange.said.version, attempt.private_version
            vote = Vote(step, *read, exchange.said.trunk_digest, self._store.digest(gradient))
            await exchange.vote(self._store.signer.signed(vote), turn=lambda: recording)
        finally:
            await stop(recording)

    async def _record(self, attempt: Attempt, gradient: bytes) -> None:
        await self._store.record(attempt.step.id, gradient, attempt.stamp)
        reach("hospital.recorded")
