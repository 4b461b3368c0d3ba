"""The versions of the trunk: the newest, which steps are run on, and any older one on demand.

The coordinator computes each version, and its weights spread from there down a tree while the
ledger is still taking the round. A server that they miss fetches them, or else computes them from a
checkpoint and the rounds' sums. In any case they are served only once they match the digest in the
log, so all servers serve the same bits.

An old version takes many copies of the weights to make, so hospitals take turns at that. A pass is
given its own copy only once it has been granted memory, which counts that copy. If its version
has to be made again by then, the other passes wait for their turns without their memory.
"""

import asyncio
import collections
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

from splitledger.concurrency import Signal, Waits, now_s, race
from splitledger.config.timing import REMAKE_S, REPAIR_S
from splitledger.errors import FatalError
from splitledger.protocol.messages import Done, FetchVersion, Version
from splitledger.protocol.models import ModelError, RoundFacts, TrunkModel
from splitledger.protocol.ports import Channel, DeclinedError, LinkError, Network, Workers
from splitledger.protocol.rounds import checkpoint_of
from splitledger.protocol.steps import Blob, digest
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import Replicas, holder_of, patience_s

log = logging.getLogger(__name__)

FAN_OUT = 4
SCORERS_KEPT = 8
LATELY_KEPT = 5  # versions before the newest. A step has seldom read an older one when it is saved.
_STATES_KEPT = 4
_OFFERS_KEPT = 2

T = TypeVar("T")
_Fetch = Callable[[Blob], Awaitable[bytes]]


class _AwayError(Exception):
    """No server that can be reached has a blob."""


class Served(NamedTuple):
    """The weights that passes are run on. A *state* holds the optimiser's as well."""

    version: int
    steps: int  # how many saved steps it contains
    weights: bytes


@dataclass
class Versions:
    _model: TrunkModel
    _log: LogView
    _peers: Peers
    _replicas: Replicas
    _network: Network
    _workers: Workers
    _waits: Waits
    _has_epochs: bool = False  # after each, a hospital scores the version that its last step read

    def __post_init__(self) -> None:
        self._state = self._log.state
        self._initial = self._model.initial_state()
        self.newest = Served(0, 0, self._model.served(self._initial))
        self.weights_bytes = len(self.newest.weights)
        self.state_bytes = len(self._initial)  # which grows, as the optimiser begins to keep things
        self._patience_s = patience_s(FAN_OUT * self.weights_bytes)  # for one level of the tree
        self._offers: dict[int, bytes] = {}  # weights that the log has yet to vouch for
        self._to_spread: dict[str, tuple[Version, bytes]] = {}  # the latest, for each child
        self._offered = Signal()
        self._states: dict[int, bytes] = {}  # of a few versions, the latest used last
        self._lately = collections.deque[Served](maxlen=LATELY_KEPT * self._has_epochs)
        self._scored_on: dict[str, Served] = {}  # by a few hospitals, likewise
        # A pass that holds memory does not queue behind those that have yet to ask for any.
        self._preparing, self._serving = asyncio.Lock(), asyncio.Lock()
        self._longest_turn_s = REMAKE_S
        self._remakes, self._remade = 0, Signal()  # for passes that hold memory

    # The newest version.

    async def run(self, renewed: Callable[[], None]) -> None:
        await race(self._keep_up(renewed), self._spread())

    def offer(self, said: Version, weights: bytes) -> None:
        self._offers.pop(said.version, None)
        self._offers = dict([*self._offers.items(), (said.version, weights)][-_OFFERS_KEPT:])
        onwards = self._peers.best_first(said.onwards)
        for place, child in enumerate(onwards[:FAN_OUT]):
            below = tuple(onwards[FAN_OUT + place :: FAN_OUT])
            self._to_spread[child] = Version(said.version, below), weights
        self._offered.notify()

    async def answer(self, channel: Channel, message: Version | FetchVersion) -> None:
        if isinstance(message, FetchVersion):
            await channel.send(Version(self.newest.version), self.newest.weights)
        else:
            self.offer(message, bytes(await channel.receive_payload(self.weights_bytes)))
            await channel.send(Done())

    async def _spread(self) -> None:
        """A child that is slow skips versions, and holds up no other."""
        sending: set[str] = set()

        async def send(child: str, said: Version, weights: bytes) -> None:
            try:
                async with self._network.dial(child) as channel:
                    await channel.send(said, weights)
                    await channel.receive(Done)
            except LinkError as error:
                self._peers.suspect(child, f"it has not accepted a version of the trunk ({error})")
            sending.remove(child)
            self._offered.notify()

        async with asyncio.TaskGroup() as sends:
            while await self._offered.until(lambda: self._to_spread.keys() - sending):
                for child in [child for child in self._to_spread if child not in sending]:
                    sending.add(child)
                    sends.create_task(send(child, *self._to_spread.pop(child)))

    async def _keep_up(self, renewed: Callable[[], None]) -> None:
        while await self._log.until(lambda: self._state.version > self.newest.version):
            with (
                self._waits.on("the newest version of the trunk"),
                contextlib.suppress(DeclinedError),  # this server was behind, and it is pruned
            ):
                newer = await race(self._until_offered(), self._obtain())
                self._lately.append(self.newest)
                self.newest = newer
                renewed()

    async def _until_offered(self) -> Served:
        while await self._offered.until(self._checkable):
            entry = self._log.closed(self._checkable()).round
            if digest(weights := self._offers.pop(entry.version)) == entry.served_digest:
                break
        return Served(entry.version, entry.steps, weights)

    def _checkable(self) -> int:
        """The newest offer that is of use and whose round is in the log, or else 0."""
        newer = (each for each in self._offers if self.newest.version < each <= self._state.version)
        return max(newer, default=0)

    async def _obtain(self) -> Served:
        """If the tree has failed: from the coordinator, or else from the rounds' sums."""
        await asyncio.sleep(self._patience_s / 4)
        with contextlib.suppress(LinkError, TimeoutError):
            source = self._state.coordinator
            async with asyncio.timeout(5 * self._patience_s):
                if source != self._peers.name and self._peers.is_live(source):
                    async with self._network.dial(source) as channel:
                        await channel.send(FetchVersion())
                        said = await channel.receive(Version)
                        weights = bytes(await channel.receive_payload(self.weights_bytes))
                    self.offer(Version(said.version), weights)
                    await self._log.until(lambda: self._state.version >= said.version)
                    self._offered.notify()
                    await asyncio.sleep(self._patience_s / 10)  # for it to be taken, if it is good
        return await self._make_served(self._state.version, self._replicas.until_fetched)

    # Any version, from a checkpoint and the sums since.

    def remember(self, version: int, state: bytes) -> None:
        self._states.pop(version, None)
        self._states[version] = state
        self.state_bytes = max(self.state_bytes, len(state))
        if len(self._states) > _STATES_KEPT:
            del self._states[next(iter(self._states))]

    async def prepare(self, version: int, is_to_score_on: bool) -> None:
        """Does the slow part of `served_at` or `to_score_on`, and keeps nothing for the caller."""
        is_old = self._is_old(version, is_to_score_on)
        if is_old and (version not in self._states or version < self._state.pruned):
            await self._in_turn(self._preparing, self._unless_pruned, version)

    def would_queue(self, version: int, is_to_score_on: bool) -> bool:
        """Whether a pass would have to wait until another's version has been made again."""
        return bool(self._remakes) and self._is_old(version, is_to_score_on)

    async def until_remade(self) -> None:
        await self._remade.until(lambda: not self._remakes)

    def _is_old(self, version: int, is_to_score_on: bool) -> bool:
        return not (version == self.newest.version or (is_to_score_on and self._at_hand(version)))

    async def served_at(self, version: int) -> Served:
        if version == self.newest.version:
            return self.newest
        return await self._in_turn(self._serving, self._make_served, version)

    async def to_score_on(self, hospital: str, version: int) -> Served:
        """A hospital asks for one version batch after batch, while the others ask for theirs.

        Making theirs would push its state out of memory, and each batch would cost many rounds.
        """
        served = self._at_hand(version) or await self.served_at(version)
        self._scored_on.pop(hospital, None)
        self._scored_on = dict([*self._scored_on.items(), (hospital, served)][-SCORERS_KEPT:])
        return served

    def _at_hand(self, version: int) -> Served | None:
        at_hand = (*self._lately, *self._scored_on.values())
        return next((each for each in at_hand if each.version == version), None)

    async def _in_turn(
        self, lock: asyncio.Lock, make: Callable[[int, _Fetch], Awaitable[T]], version: int
    ) -> T:
        """A blob whose holders are away is awaited between turns, and so keeps nobody else out."""
        awaited, until_s = "", now_s() + REMAKE_S

        async def fetch(blob: Blob) -> bytes:
            nonlocal awaited
            if data := await self._replicas.fetch(blob):
                return data
            awaited = holder_of(blob)
            raise _AwayError

        with self._waits.on(lambda: awaited):
            while now_s() < until_s:
                is_a_remake = lock is self._serving and version not in self._states
                self._remakes += is_a_remake
                try:
                    with contextlib.suppress(_AwayError):
                        async with self._turn(lock):
                            return await make(version, fetch)
                finally:
                    self._remakes -= is_a_remake
                    self._remade.notify()
                await asyncio.sleep(REPAIR_S)
        raise DeclinedError("not-ready")

    @contextlib.asynccontextmanager
    async def _turn(self, lock: asyncio.Lock) -> AsyncIterator[None]:
        """A fork or a disk that hangs must not keep the others out for good."""
        async with lock:
            try:
                async with asyncio.timeout(self._longest_turn_s):
                    yield
            except TimeoutError:
                self._longest_turn_s *= 2  # in case it is only slow
                raise DeclinedError("not-ready") from None

    async def _make_served(self, version: int, fetch: _Fetch) -> Served:
        state = await self._unless_pruned(version, fetch)
        weights = await self._workers.run(self._model.served, state)
        return Served(version, self._log.closed(version).round.steps if version else 0, weights)

    async def _unless_pruned(self, version: int, fetch: _Fetch) -> bytes:
        if version < self._state.pruned:
            return await self._of_a_snapshot(version, fetch)
        return await race(self.state_at(version, fetch), self._until_pruned(version, fetch))

    async def _until_pruned(self, version: int, fetch: _Fetch) -> bytes:
        await self._log.until(lambda: version < self._state.pruned)
        return await self._of_a_snapshot(version, fetch)

    async def _of_a_snapshot(self, version: int, fetch: _Fetch) -> bytes:
        """These are the only versions that outlast pruning."""
        for snapshot in self._state.snapshots:
            if snapshot.version == version and (blob := snapshot.trunk_blob):
                state = self._states.get(version) or await fetch(blob)
                self.remember(version, state)
                return state
        raise DeclinedError("pruned")

    async def state_at(self, version: int, fetch: _Fetch | None = None) -> bytes:
        checkpoint, fetch = checkpoint_of(version), fetch or self._replicas.until_fetched
        start = max((each for each in self._states if checkpoint <= each <= version), default=None)
        if start is not None:
            state = self._states[start]
        elif checkpoint:
            blob = self._log.closed(checkpoint).round.state_blob
            assert blob is not None
            start, state = checkpoint, await fetch(blob)
        else:
            start, state = 0, self._initial
        self.remember(start, state)
        for number in range(start + 1, version + 1):
            state = await self._remake(number, state, fetch)
            self.remember(number, state)
        return state

    async def advance(self, before: bytes, total: bytes, facts: RoundFacts) -> tuple[bytes, bytes]:
        """The next state, and what of it is served. A round cannot be refused, so this insists."""

        def compute() -> tuple[bytes, bytes]:
            state = self._model.advance(before, total, facts)
            return state, self._model.served(state)

        with self._waits.on(f"the trunk's optimiser to complete round {facts.number}"):
            while True:
                try:
                    return await self._workers.run(compute)
                except ModelError as error:
                    log.warning("the trunk fails in round %d (%s)", facts.number, error)
                await asyncio.sleep(Waits.NOTICE_S)

    async def _remake(self, version: int, before: bytes, fetch: _Fetch) -> bytes:
        closed = self._log.closed(version)
        total = await fetch(closed.round.sum_blob)
        state, served = await self.advance(before, total, closed.facts)
        if digest(served) != closed.round.served_digest:
            raise FatalError(
                f"This server computes version {version} of the trunk differently from "
                f"{closed.round.server}. Check this machine's memory, processor and PyTorch "
                "version."
            )
        return state
