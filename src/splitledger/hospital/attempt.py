"""The hospital's side of a step, from its submission to its vote.

An attempt changes no weight. It ends with a gradient on the disk and a vote at the server, or with
a request to refuse the step. Either way the hospital acts only on what the feed then says.
"""

import asyncio
import traceback
from dataclasses import dataclass, field

from splitledger.knobs import knob, _flags
from splitledger.concurrency import Signal, Waits, now_s
from splitledger.config.job import Job
from splitledger.config.timing import timing
from splitledger.hospital.boundary import Parcel, Unfinished, begin_step
from splitledger.hospital.computing import Computing, Work
from splitledger.hospital.grants import Granted, Grants
from splitledger.hospital.home import HomeServer
from splitledger.hospital.servers import Servers
from splitledger.hospital.store import Store
from splitledger.protocol.entries import Refuse
from splitledger.protocol.models import HospitalModel, HospitalPass
from splitledger.protocol.ports import DeclinedError, LinkError, Workers, declined_if_non_finite
from splitledger.protocol.steps import Reason

# After a step is declined for one of these, the next is better tried at another server.
_SERVERS_FAULT: tuple[Reason, ...] = (
    "not-ready",
    "not-durable",
    "lease-expired",
    "model-failed",
    "miscomputed",
)


@dataclass
class Attempt(Work):
    lease_s: float  # until it has a grant, which may have been asked for with another
    granted_s: float = 0.0
    is_decided: bool = False
    # Steps queue for grants in order, so that none holds a lease while an earlier one has none.
    next_may_ask: asyncio.Event = field(default_factory=asyncio.Event)


@dataclass
class Attempts:
    _job: Job
    _model: HospitalModel
    _workers: Workers
    _store: Store
    _computing: Computing
    _servers: Servers
    _grants: Grants
    _home: HomeServer
    _changed: Signal
    _waits: Waits

    async def make(self, attempt: Attempt, its_turn: asyncio.Event) -> None:
        """`its_turn` is set once the attempt before has queued for a grant, or never will."""
        made_s = now_s()
        try:
            with declined_if_non_finite():
                begun = await self._workers.run(
                    begin_step,
                    self._model,
                    attempt.weights,
                    attempt.step.batch,
                    self._grants.has_lanes,
                )
            await its_turn.wait()
            await self._through_trunk(attempt, *begun, now_s() - made_s)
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
        self,
        attempt: Attempt,
        own: HospitalPass,
        activations: Parcel | Unfinished,
        ready_after_s: float,
    ) -> None:
        attempt.next_may_ask.set()  # which takes effect only once this step is in the queue
        async with self._grants.taken(attempt.step.id.sequence, ready_after_s) as granted:
            attempt.granted_s, attempt.lease_s = granted.granted_s, granted.lease_s
            try:
                async with self._servers.while_of_use(granted.server):
                    await self._until_decided(attempt, own, activations, granted)
            except LinkError as error:
                if not isinstance(error, DeclinedError) or error.reason in _SERVERS_FAULT:
                    self._servers.lost_a_step(granted.server, error)
                raise

    async def _until_decided(
        self,
        attempt: Attempt,
        own: HospitalPass,
        activations: Parcel | Unfinished,
        granted: Granted,
    ) -> None:
        exchange = granted.exchange
        _flags[64 + int(attempt.step.id.hospital[9:])] = int(granted.server[6:])
        try:
            async with asyncio.timeout_at(attempt.granted_s + attempt.lease_s + timing().silence_s):
                await self._computing.until_voted(attempt, own, activations, exchange)
        except TimeoutError:
            raise DeclinedError("lease-expired") from None
        # Within one machine, a slow payload has waited for a processor and not for its path.
        were_slow = (False, False) if exchange.is_local else exchange.were_slow
        self._servers.vacate(granted.server, were_slow, exchange.has_lanes)
        self._grants.note_vote(attempt.step.id.sequence)
        with self._waits.on("the ledger to decide a step"):
            async with exchange.bounded(attempt.lease_s):
                await exchange.until_decided()
