"""Makes the trunk's *states*, which hold the optimiser's tensors as well as the weights.

Any state can be made from the last checkpoint before it and the sums of the rounds since. The
coordinator and its checkers each keep the *latest*, and apply each new round to it in place. The
result is *ahead* of the log, and becomes the latest once the log has the same digests. Whoever else
wants a state is given a copy. If a round fails, is skipped or does not reach the log, the latest
state is spoilt, and is made again like any other. A small state is not changed in place, as it is
worth keeping for hospitals that ask for a recent version.

A server that began from the checkpoint would have up to 15 rounds to compute while every hospital
waits. So a checker that has missed a round *stands by*: it applies the stored sum instead, and so
does the next in line if it is no checker. With a small trunk that is never worth it.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple, NoReturn, TypeVar

from splitledger.config.timing import LOOK_S, REPAIR_S
from splitledger.errors import FatalError
from splitledger.protocol.budget import SMALL_BYTES
from splitledger.protocol.entries import Round
from splitledger.protocol.messages import RoundDigests
from splitledger.protocol.models import Buffer, ModelError, NonFiniteError, RoundFacts, TrunkModel
from splitledger.protocol.ports import Workers
from splitledger.protocol.rounds import CHECKPOINT_ROUNDS, checkpoint_of
from splitledger.protocol.steps import Blob, digest
from splitledger.system.concurrency import Waits, now_s
from splitledger.trunk.aggregation.sums import Sum
from splitledger.trunk.hashing import digest_by_chunks
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.replicas.placement import Replicas

log = logging.getLogger(__name__)

STANDBY_BYTES = 32 << 20  # of sums, which a successor applies in about a second
_SMALL_STATES_KEPT, _LARGE_STATES_KEPT = 4, 2  # beside the latest

T = TypeVar("T")
Fetch = Callable[[Blob], Awaitable[Buffer]]
_Advance = Callable[[Buffer, Buffer, RoundFacts], Buffer]


def needs_a_standby(weights_bytes: int) -> bool:
    """Whether it may take long to make such a trunk's latest state from its checkpoint."""
    return CHECKPOINT_ROUNDS * weights_bytes > STANDBY_BYTES


class AwayError(Exception):
    """No server that can be reached has a blob."""


class OtherBitsError(FatalError):
    """A round gives other weights than the log has. Either machine may have made the mistake."""

    def __init__(self, made: Round) -> None:
        super().__init__(
            f"This server computes version {made.version} of the trunk differently from "
            f"{made.server}, which made that round. If other servers say the same, check the "
            f"memory and the processor of {made.server}. If not, check this machine's, and its "
            "PyTorch version."
        )
        self.made = made


async def _tried_twice(make: Callable[[], Awaitable[T]], forget: Callable[[], None]) -> T:
    """One wrong bit need not come again, so only a second difference is raised."""
    try:
        return await make()
    except OtherBitsError as error:
        log.error("begins again from the checkpoint. %s", error)
        forget()
        return await make()


class Advanced(NamedTuple):
    state: Buffer
    served: Buffer
    served_digest: bytes


class Made(NamedTuple):
    """A round that this server has applied, and that the log may yet take."""

    facts: RoundFacts
    state: Buffer
    served: Buffer
    digests: RoundDigests


@dataclass
class States:
    _name: str
    _model: TrunkModel
    _log: LogView
    _replicas: Replicas
    _workers: Workers
    _waits: Waits

    def __post_init__(self) -> None:
        self._state = self._log.state
        self.initial = self._model.initial_state()
        self.state_bytes = self._model.served_bytes  # until the optimiser has kept its tensors
        self.caught_up_s = -math.inf  # when `latest` last came a round nearer to the log's version
        self._latest: dict[int, Buffer] = {}  # of one version at most
        self._older: dict[int, Buffer] = {}  # of a few versions, the last used last
        # Once a round has spoilt a state, no other after the same checkpoint is tried in place.
        self._spoilt_after: int | None = None
        self._ahead: Made | None = None
        self._wanted_for = 0  # the last round that it was to apply
        self._forgot_at: int | None = None  # the log's version then
        self._catching_up = asyncio.Lock()
        self._computing = asyncio.Lock()  # the budget has room for the owners of one round

    def at_hand(self, version: int) -> Buffer | None:
        return self._older.get(version)

    def remember(self, version: int, state: Buffer) -> None:
        """Keeps an old state for a while, as a hospital that rebuilds asks for each in turn."""
        self._older.pop(version, None)
        most = _SMALL_STATES_KEPT if len(state) <= SMALL_BYTES else _LARGE_STATES_KEPT
        self._older = dict([*self._older.items(), (version, state)][-most:])

    def _keep_as_latest(self, version: int, state: Buffer) -> None:
        self._latest = {version: state}
        if self._is_small:
            self.remember(version, state)

    async def at(self, version: int, fetch: Fetch | None = None) -> Buffer:
        """Returns any version's state. By default it waits for as long as a blob is away."""
        fetch = fetch or self._replicas.until_fetched
        return await _tried_twice(lambda: self._made_again(version, fetch), self._forget_the_older)

    def _forget_the_older(self) -> None:
        self._older = {}

    async def _made_again(self, version: int, fetch: Fetch) -> Buffer:
        await self._copy_latest_for(version)
        start, state = await self._nearest(version, fetch)
        self.remember(start, state)
        for number in range(start + 1, version + 1):
            self.remember(number, state := await self._remake(number, state, fetch))
        return state

    async def set_aside(self, data: Buffer) -> Buffer:
        """Returns the same bytes, which no round will change, outside the budget's memory."""
        if self._is_small and len(data) <= SMALL_BYTES:
            return data
        return await self._workers.run(self._model.set_aside, data)

    async def part(self, version: int) -> Buffer:
        """Returns a version's state as a snapshot keeps it."""
        state = await self.at(version)
        return await self._insist("a snapshot", lambda: self._model.whole(state))

    async def catch_up(self, version: int, fetch: Fetch | None = None) -> None:
        """Makes this version's state the latest, unless this server has gone beyond that."""
        # A server that has just been elected finishes its round, and does not begin it again.
        async with self._catching_up:
            self.settle()
            if not self._ahead and max(self._latest, default=0) <= version:
                await self._latest_at(version, fetch or self._replicas.until_fetched)

    async def until_idle(self) -> None:
        async with self._catching_up:
            pass

    def keep_up_to(self, version: int) -> None:
        """This server is to apply that round, and so needs the state before it."""
        self._wanted_for = max(self._wanted_for, min(version, self._state.version + 1))

    async def apply(
        self, summed: Sum, facts: RoundFacts, is_doubted: bool, fetch: Fetch | None = None
    ) -> Made | None:
        """Applies the log's next round, only once. Returns None if the log has it by now."""
        async with self._catching_up:
            self.settle()
            if self._state.version >= facts.number:
                return None
            if is_doubted:
                self.forget()
            self.keep_up_to(facts.number)
            if (made := self._ahead) and (made.facts, made.digests.sum) == (facts, summed.digest):
                return made
            self._ahead = made = None
            await self._latest_at(facts.number - 1, fetch or self._replicas.until_fetched)
            state, served, of_served = await self.advance(summed.data, facts, fetch)
            digests = RoundDigests(summed.digest, of_served, await digest_by_chunks(state))
            self._ahead = made = Made(facts, state, served, digests)
            return made

    def settle(self) -> None:
        """Keeps the state that was ahead if the log has taken the same round, or else drops it."""
        if (made := self._ahead) and made.facts.number <= self._state.version:
            self._ahead, closed = None, self._log.closed(made.facts.number)
            logged = closed.facts, closed.round.sum_digest, closed.round.served_digest
            if logged == (made.facts, made.digests.sum, made.digests.served):
                self._keep_as_latest(made.facts.number, made.state)

    def forget(self) -> None:
        """Every state is then made again from a checkpoint."""
        self._latest, self._older, self._ahead = {}, {}, None
        self._forgot_at = self._state.version

    async def stand_by(self, is_next: Callable[[], bool], weights_bytes: int) -> NoReturn:
        """Keeps a latest state for as long as this server checks rounds, or is next in line."""
        state = self._state
        while True:
            version = state.version
            self.settle()
            coordinates = state.coordinator == self._name
            if not (is_next() or (0 < self._wanted_for >= version and not coordinates)):
                self._latest, self._ahead = (
                    (self._latest, self._ahead) if coordinates else ({}, None)
                )
            elif self._rounds_behind() * weights_bytes >= STANDBY_BYTES:
                await self._try_to_catch_up(version)
            await self._log.until(lambda: state.version > version, LOOK_S)  # noqa: B023

    def _rounds_behind(self) -> int:
        version = self._state.version
        return version - max(checkpoint_of(version), *self._latest, 0)

    async def _try_to_catch_up(self, version: int) -> None:
        """A standby only saves time, so it never waits for a blob, and never ends the server."""

        async def fetch(blob: Blob) -> Buffer:
            if data := await self._replicas.fetch(blob):
                return data
            raise AwayError

        try:
            await self.catch_up(version, fetch)
        except AwayError:
            await asyncio.sleep(REPAIR_S)
        except FatalError as error:  # it may be the coordinator's fault, and would end every server
            log.error("stands by no longer until the next checkpoint. %s", error)
            self._latest = {}
            await self._log.until(lambda: checkpoint_of(self._state.version) > version)

    async def advance(
        self, total: Buffer, facts: RoundFacts, fetch: Fetch | None = None
    ) -> Advanced:
        """Applies a round to the latest state. There is then none until the result is kept."""
        version, fetch = facts.number - 1, fetch or self._replicas.until_fetched
        if any(each.version == version and not each.trunk_blob for each in self._state.snapshots):
            await self._copy_latest_for(version)
        is_in_place = not self._is_small and checkpoint_of(version) != self._spoilt_after
        if is_in_place and version in self._latest:
            with contextlib.suppress(ModelError, NonFiniteError):  # which `_advance` will report
                in_place = self._model.advance_in_place, self._latest.pop(version), total, facts
                return await self._once(f"round {facts.number}", lambda: self._round(*in_place))
            del in_place  # so that the spoilt state is freed before its successor is made
            self._spoilt_after = checkpoint_of(version)
        await self._latest_at(version, fetch)
        return await self._advance(self._latest.pop(version), total, facts)

    @property
    def _is_small(self) -> bool:
        """Whether every state so far has been small, so that none has been changed in place."""
        return self.state_bytes <= SMALL_BYTES

    async def _copy_latest_for(self, version: int) -> None:
        """Remembers a copy of the latest state, if `version` is best made from that."""
        for number, state in self._latest.copy().items():
            if self._nearest_at_hand(version) < number <= version:
                copy = await self.set_aside(state)
                if self._latest.get(number) is state:  # or a round has begun to change it
                    self.remember(number, copy)

    async def _latest_at(self, version: int, fetch: Fetch) -> None:
        await _tried_twice(lambda: self._bring_latest_to(version, fetch), self.forget)

    async def _bring_latest_to(self, version: int, fetch: Fetch) -> None:
        start = max(self._latest, default=-1)
        if not max(checkpoint_of(version), self._nearest_at_hand(version)) <= start <= version:
            self._latest = {}
            start, state = await self._nearest(version, fetch)
            self._note_progress(start, state)
        for number in range(start + 1, version + 1):
            closed = self._log.closed(number)
            after = await self.advance(await fetch(closed.round.sum_blob), closed.facts, fetch)
            self._note_progress(number, self._checked(number, after))

    def _note_progress(self, version: int, state: Buffer) -> None:
        self._keep_as_latest(version, state)
        if self._forgot_at != self._state.version:  # or one that is always wrong would stay on
            self.caught_up_s = now_s()

    async def _advance(self, before: Buffer, total: Buffer, facts: RoundFacts) -> Advanced:
        """Leaves `before` as it is. A round cannot be refused, so this insists."""
        given = self._model.advance, before, total, facts
        return await self._insist(f"round {facts.number}", lambda: self._round(*given))

    def _round(
        self, advance: _Advance, before: Buffer, total: Buffer, facts: RoundFacts
    ) -> Advanced:
        state = advance(before, total, facts)
        self.state_bytes = max(self.state_bytes, len(state))
        return Advanced(state, served := self._model.served(state), digest(served))

    async def _once(self, what: str, compute: Callable[[], T]) -> T:
        with self._waits.on(f"the trunk's optimiser to complete {what}"):
            async with self._computing:
                return await self._workers.run(compute)

    async def _insist(self, what: str, compute: Callable[[], T]) -> T:
        with self._waits.on(f"the trunk's optimiser to complete {what}"):
            while True:
                try:
                    async with self._computing:
                        return await self._workers.run(compute)
                except ModelError as error:
                    log.warning("the trunk fails in %s (%s)", what, error)
                await asyncio.sleep(Waits.NOTICE_S)

    def _nearest_at_hand(self, version: int) -> int:
        """Returns the last remembered version up to this one, or the one before its checkpoint."""
        return max([checkpoint_of(version) - 1, *(each for each in self._older if each <= version)])

    async def _nearest(self, version: int, fetch: Fetch) -> tuple[int, Buffer]:
        """Returns the latest version up to this one whose state takes no computing, and that."""
        checkpoint = checkpoint_of(version)
        if (start := self._nearest_at_hand(version)) >= checkpoint:
            return start, self._older[start]
        if not checkpoint:
            return 0, self.initial
        blob = self._log.closed(checkpoint).round.state_blob
        assert blob is not None
        return checkpoint, await self.set_aside(await fetch(blob))

    async def _remake(self, version: int, before: Buffer, fetch: Fetch) -> Buffer:
        closed = self._log.closed(version)
        after = await self._advance(before, await fetch(closed.round.sum_blob), closed.facts)
        return self._checked(version, after)

    def _checked(self, version: int, after: Advanced) -> Buffer:
        closed = self._log.closed(version)
        if after.served_digest != closed.round.served_digest:
            raise OtherBitsError(closed.round)
        return after.state
