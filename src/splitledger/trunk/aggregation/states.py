"""Makes the trunk's *states*, which hold the optimiser's tensors as well as the weights.

Any state can be made from the last checkpoint before it and the sums of the rounds since. The
coordinator keeps the *latest*, and applies each new round to it.

A successor that began from the checkpoint would have up to 15 rounds to compute while every
hospital waits. So the server that is next in line is a *standby*: it applies the rounds as they
come, and has a latest state of its own. It does that only when it has fallen far enough behind for
a failover to be slow, which with a small trunk is never.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple, NoReturn, TypeVar

from splitledger.concurrency import Waits, now_s
from splitledger.config.timing import LOOK_S, REPAIR_S
from splitledger.errors import FatalError
from splitledger.protocol.models import Buffer, ModelError, RoundFacts, TrunkModel
from splitledger.protocol.ports import Workers
from splitledger.protocol.rounds import checkpoint_of
from splitledger.protocol.steps import Blob, digest
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.replicas.placement import Replicas

log = logging.getLogger(__name__)

STANDBY_BYTES = 32 << 20  # of sums, which a successor applies in about a second
_SMALL_STATE_BYTES = 16 << 20
_SMALL_STATES_KEPT, _LARGE_STATES_KEPT = 4, 2  # beside the latest

T = TypeVar("T")
Fetch = Callable[[Blob], Awaitable[Buffer]]
_Keep = Callable[[int, Buffer], None]


class AwayError(Exception):
    """No server that can be reached has a blob."""


class Advanced(NamedTuple):
    state: Buffer
    served: Buffer
    served_digest: bytes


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
        self._catching_up = asyncio.Lock()

    def at_hand(self, version: int) -> Buffer | None:
        return self._latest.get(version) or self._older.get(version)

    def remember(self, version: int, state: Buffer) -> None:
        """Keeps an old state for a while, as a hospital that rebuilds asks for each in turn."""
        self._older.pop(version, None)
        most = _SMALL_STATES_KEPT if len(state) <= _SMALL_STATE_BYTES else _LARGE_STATES_KEPT
        self._older = dict([*self._older.items(), (version, state)][-most:])

    def keep_as_latest(self, version: int, state: Buffer) -> None:
        self._latest = {version: state}
        snapshots = reversed(self._state.snapshots)  # whose part may be filed some rounds later
        if len(state) <= _SMALL_STATE_BYTES or any(each.version == version for each in snapshots):
            self.remember(version, state)

    async def at(self, version: int, fetch: Fetch | None = None) -> Buffer:
        """Returns any version's state. By default it waits for as long as a blob is away."""
        return await self._make(version, fetch or self._replicas.until_fetched, self.remember)

    async def part(self, version: int) -> Buffer:
        """Returns a version's state as a snapshot keeps it."""
        state = await self.at(version)
        return await self._insist("a snapshot", lambda: self._model.whole(state))

    async def latest(self, version: int, fetch: Fetch | None = None) -> Buffer:
        """As `at`, for the state to which this server will apply the next round."""

        def keep(number: int, state: Buffer) -> None:
            if number not in self._latest:
                self.caught_up_s = now_s()
            self.keep_as_latest(number, state)

        # A standby that has just been elected finishes its round, and does not begin it again.
        async with self._catching_up:
            return await self._make(version, fetch or self._replicas.until_fetched, keep)

    async def stand_by(self, is_next: Callable[[], bool], weights_bytes: int) -> NoReturn:
        """Keeps a latest state whenever this server is next in line to be the coordinator."""
        state = self._state
        while True:
            version = state.version
            if not is_next():
                self._latest = self._latest if state.coordinator == self._name else {}
            elif self._rounds_behind() * weights_bytes >= STANDBY_BYTES:
                await self._catch_up(version)
            await self._log.until(lambda: state.version > version, LOOK_S)  # noqa: B023

    def _rounds_behind(self) -> int:
        version = self._state.version
        return version - max(checkpoint_of(version), *self._latest, 0)

    async def _catch_up(self, version: int) -> None:
        """A standby only saves time, so it never waits for a blob, and never ends the server."""

        async def fetch(blob: Blob) -> Buffer:
            if data := await self._replicas.fetch(blob):
                return data
            raise AwayError

        try:
            await self.latest(version, fetch)
        except AwayError:
            await asyncio.sleep(REPAIR_S)
        except (
            FatalError
        ) as error:  # the fault may be the coordinator's, and would end every server
            log.error("stands by no longer until the next checkpoint. %s", error)
            self._latest = {}
            await self._log.until(lambda: checkpoint_of(self._state.version) > version)

    async def advance(self, before: Buffer, total: Buffer, facts: RoundFacts) -> Advanced:
        """Applies a round to a state. A round cannot be refused, so this insists."""

        def compute() -> Advanced:
            state = self._model.advance(before, total, facts)
            return Advanced(state, served := self._model.served(state), digest(served))

        after = await self._insist(f"round {facts.number}", compute)
        self.state_bytes = max(self.state_bytes, len(after.state))
        return after

    async def _insist(self, what: str, compute: Callable[[], T]) -> T:
        with self._waits.on(f"the trunk's optimiser to complete {what}"):
            while True:
                try:
                    return await self._workers.run(compute)
                except ModelError as error:
                    log.warning("the trunk fails in %s (%s)", what, error)
                await asyncio.sleep(Waits.NOTICE_S)

    async def _make(self, version: int, fetch: Fetch, keep: _Keep) -> Buffer:
        start, state = await self._nearest(version, fetch)
        keep(start, state)
        for number in range(start + 1, version + 1):
            state = await self._remake(number, state, fetch)
            keep(number, state)
        return state

    async def _nearest(self, version: int, fetch: Fetch) -> tuple[int, Buffer]:
        """Returns the latest version up to this one whose state takes no computing, and that."""
        checkpoint = checkpoint_of(version)
        for start in range(version, checkpoint - 1, -1):
            if state := self.at_hand(start):
                return start, state
        if not checkpoint:
            return 0, self.initial
        blob = self._log.closed(checkpoint).round.state_blob
        assert blob is not None
        return checkpoint, await fetch(blob)

    async def _remake(self, version: int, before: Buffer, fetch: Fetch) -> Buffer:
        closed = self._log.closed(version)
        after = await self.advance(before, await fetch(closed.round.sum_blob), closed.facts)
        if after.served_digest != closed.round.served_digest:
            raise FatalError(
                f"This server computes version {version} of the trunk differently from "
                f"{closed.round.server}. Check this machine's memory, processor and PyTorch "
                "version."
            )
        return after.state
