"""Makes a round at the coordinator's request, and answers with its digests (`checks.py`).

A checker takes nothing from the coordinator but where the round begins and ends, and who its
adders are. It finds the steps in its own log, adds them up, and applies the sum to a state of its
own. It then has the new version as soon as the coordinator does, and need not be sent it.

A round that has been applied cannot be taken back. So a checker notes where each round was to end,
and if it is elected before the log has that round, it ends the round there too.
"""

import logging
from dataclasses import dataclass

from msgspec.structs import replace

from splitledger.config.timing import ANSWER_S
from splitledger.protocol.entries import Saved
from splitledger.protocol.messages import CheckRound, RoundDigests, Version
from splitledger.protocol.models import Buffer, ModelError
from splitledger.protocol.ports import Channel, DeclinedError
from splitledger.protocol.steps import Blob, digest
from splitledger.system.concurrency import Signal, race
from splitledger.trunk.aggregation.states import OtherBitsError, States
from splitledger.trunk.aggregation.sums import Sum, Sums
from splitledger.trunk.aggregation.versions import Versions
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.replicas.placement import Replicas

log = logging.getLogger(__name__)


@dataclass
class Checker:
    _log: LogView
    _replicas: Replicas
    _versions: Versions
    _states: States
    _sums: Sums
    _name: str

    def __post_init__(self) -> None:
        self._state = self._log.state
        self._requests: dict[int, CheckRound] = {}  # the last for each round that is not logged
        self._noted = Signal()

    def note(self, request: CheckRound) -> None:
        """Remembers a round that has been begun, here or elsewhere."""
        requests = self._requests | {request.version: request}
        self._requests = {at: each for at, each in requests.items() if at > self._state.version}
        self._noted.notify()

    def end_of(self, version: int, start: int) -> int | None:
        """Returns after how many saved steps a round was to end, if it has been begun before."""
        request = self._requests.get(version)
        return request.end if request and request.start == start < request.end else None

    async def answer(self, channel: Channel, request: CheckRound) -> None:
        state, version = self._state, request.version

        def is_known() -> bool:
            return state.saved >= request.end and state.coordinator == channel.peer

        if not await self._log.until(is_known, ANSWER_S):
            raise DeclinedError("not-ready")
        self.note(request)
        self._states.keep_up_to(version)
        steps = state.unapplied[request.start - state.applied : request.end - state.applied]
        if request.start < state.applied or not (steps and steps[0].leads):
            raise DeclinedError("not-ready")
        summed = await race(self._until_ready(request, steps), self._until_useless(request))
        if summed is None or (state.version, state.applied) != (version - 1, request.start):
            raise DeclinedError("not-ready")
        facts = state.round_facts(version, steps)
        try:
            made = await self._states.apply(summed, facts, request.side.is_doubted, self._fetch)
        except (OtherBitsError, ModelError) as error:
            log.error("cannot check round %d. %s", version, error)
            self._states.forget()
            if isinstance(error, ModelError):
                raise DeclinedError("model-failed") from None
            # It differs from the log, and so must not seem to agree with any other server.
            own = digest(self._name.encode())
            return await channel.send(RoundDigests(own, own, own))
        if made is None:
            raise DeclinedError("not-ready")
        self._versions.offer(Version(version), made.served, made.digests.served)
        return await channel.send(replace(made.digests, differing=summed.differing))

    async def _until_ready(self, request: CheckRound, steps: list[Saved]) -> Sum | None:
        """Does all that may be given up halfway. A round that is being applied may not."""
        summed = await self._sums.total(steps, request.side)
        await self._log.until(lambda: self._state.version >= request.version - 1)
        await self._states.until_idle()
        return summed

    async def _until_useless(self, request: CheckRound) -> Sum | None:
        """So a checker that falls behind keeps no more sums than the coordinator has under way."""
        state, elections, version = self._state, self._state.elections, request.version
        await race(
            self._log.until(lambda: state.version >= version or state.elections != elections),
            self._noted.until(lambda: self._requests.get(version) is not request),
        )
        return None

    async def _fetch(self, blob: Blob) -> Buffer:
        if data := await self._replicas.fetch(blob):
            return data
        raise DeclinedError("not-found")
