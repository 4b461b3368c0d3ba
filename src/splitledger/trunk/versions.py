"""The versions of the trunk: the newest, which steps are run on, and any older one on demand.

One server computes each version, and its weights spread from there down a tree, while the ledger is
still taking the round. If they cannot be had that way, any server can compute them again from a
checkpoint and the rounds' sums. Either way they are served only once they match the digest in the
log, so all servers serve the same bits.
"""

import asyncio
import contextlib
import logging
from dataclasses import dataclass
from typing import NamedTuple, NoReturn

from splitledger.concurrency import Waits, now_s, race
from splitledger.errors import FatalError
from splitledger.protocol.messages import FetchVersion, Version
from splitledger.protocol.models import ModelError, RoundFacts, TrunkModel
from splitledger.protocol.ports import Channel, DeclinedError, LinkError, Network, Workers
from splitledger.protocol.rounds import checkpoint_of
from splitledger.protocol.steps import digest
from splitledger.trunk.archive import Archive
from splitledger.trunk.peers import Peers
from splitledger.trunk.replicas import Replicas, patience_s

log = logging.getLogger(__name__)

FAN_OUT = 4
_STATES_KEPT = 4
_AWAITED_S = 10.0  # how long a request for the next version is held, if no round closes


class Served(NamedTuple):
    """The weights that passes are run on. A *state* holds the optimiser's as well."""

    version: int
    steps: int  # how many saved steps it contains
    weights: bytes


class _Offer(NamedTuple):
    """Weights that the log has yet to vouch for."""

    version: int
    weights: bytes


@dataclass
class Versions:
    _model: TrunkModel
    _archive: Archive
    _peers: Peers
    _replicas: Replicas
    _network: Network
    _workers: Workers
    _waits: Waits

    def __post_init__(self) -> None:
        self._state = self._archive.state
        self._initial = self._model.initial_state()
        self.newest = Served(0, 0, self._model.served(self._initial))
        self.weights_bytes = len(self.newest.weights)
        self._patience_s = patience_s(FAN_OUT * self.weights_bytes)  # for one level of the tree
        self._offered = _Offer(0, b"")
        self._seeking_since_s: float | None = None  # since the log has had a newer version than it
        self._states: dict[int, bytes] = {}  # of a few versions, the latest used last

    # The newest version.

    async def run(self) -> None:
        """The parent is asked ahead of time, so that the weights are here when the round lands."""
        while True:
            parent = self._parent()
            await self._ask(parent)
            had_its_chance = self._state.version > self.newest.version
            await self._until_behind()
            with (
                self._waits.on("the newest version of the trunk"),
                contextlib.suppress(DeclinedError),  # this server was behind, and it is pruned
            ):
                self.newest = await self._obtain(but_from=parent if had_its_chance else None)
            self._seeking_since_s = None
            self._archive.changed.notify()

    @property
    def is_stalled(self) -> bool:
        since_s = self._seeking_since_s
        return since_s is not None and now_s() - since_s >= 2 * self._patience_s

    def offer(self, version: int, weights: bytes) -> None:
        self._offered = _Offer(version, weights)
        self._archive.changed.notify()

    async def send_newest(self, channel: Channel, request: FetchVersion) -> None:
        def at_hand() -> Served | _Offer | None:
            both = self.newest, self._offered
            return next((each for each in both if each.version >= request.at_least), None)

        await self._archive.changed.until(at_hand, _AWAITED_S)
        if not (found := at_hand()):
            raise DeclinedError("not-found")
        await channel.send(Version(found.version), found.weights)

    def _tree(self) -> list[str]:
        """Level by level, from the aggregator of the last round."""
        last = self._state.newest
        return list(filter(self._peers.is_live, self._peers.ring(last.aggregator if last else 0)))

    def _root(self) -> str:
        return self._tree()[0]

    def _parent(self) -> str:
        tree = self._tree()
        return tree[max(0, tree.index(self._peers.name) - 1) // FAN_OUT]

    async def _until_behind(self) -> None:
        await self._archive.changed.until(lambda: self._state.version > self.newest.version)
        if self._seeking_since_s is None:
            self._seeking_since_s = now_s()

    async def _obtain(self, but_from: str | None) -> Served:
        """As offered, else from the parent, else from the aggregator, else computed here."""
        for choose in (self._parent, self._root):
            if served := await self._accept():
                return served
            if (server := choose()) != but_from:
                await self._ask(server)
        return await self._accept() or await self.served_at(self._state.version)

    async def _accept(self) -> Served | None:
        """What was offered, if the log says that it is a newer version."""
        (version, weights), state = self._offered, self._state
        if version <= self.newest.version:
            return None
        if await self._archive.changed.until(lambda: state.version >= version, self._patience_s):
            entry = self._archive.closed(version).round
            if digest(weights) == entry.served_digest:
                return Served(version, entry.steps, weights)
        if self._offered.weights is weights:
            self._offered = _Offer(0, b"")
        return None

    async def _ask(self, server: str) -> None:
        if server != self._peers.name:
            with contextlib.suppress(LinkError, TimeoutError):
                await race(self._fetch(server), self._until_gone(server))

    async def _fetch(self, server: str) -> None:
        async with self._network.dial(server) as channel:
            await channel.send(FetchVersion(max(self._state.version, self.newest.version + 1)))
            answer = await race(channel.receive(Version), self._time_out(server))
            async with asyncio.timeout(5 * self._patience_s):
                self.offer(answer.version, bytes(await channel.receive_payload()))

    async def _time_out(self, server: str) -> NoReturn:
        """A parent gets little time, as the aggregator can be asked next. That gets much."""
        await self._until_behind()
        if server == self._root():
            await asyncio.sleep(5 * self._patience_s)
        elif server == self._parent():  # or else another server has closed the round
            await asyncio.sleep(self._patience_s / 2)
        raise TimeoutError

    async def _until_gone(self, server: str) -> None:
        """Heartbeats show a dead server sooner than its silence does, and all steps are waiting."""
        await self._until_behind()
        while self._peers.is_live(server):
            await asyncio.sleep(0.1)

    # Any version, from a checkpoint and the sums since.

    def remember(self, version: int, state: bytes) -> None:
        self._states.pop(version, None)
        self._states[version] = state
        if len(self._states) > _STATES_KEPT:
            del self._states[next(iter(self._states))]

    async def served_at(self, version: int) -> Served:
        if version == self.newest.version:
            return self.newest
        if version < self._archive.state.pruned:
            raise DeclinedError("pruned")
        state = await race(self.state_at(version), self._until_pruned(version))
        weights = await self._workers.run(self._model.served, state)
        return Served(version, self._archive.closed(version).round.steps if version else 0, weights)

    async def _until_pruned(self, version: int) -> NoReturn:
        await self._archive.changed.until(lambda: version < self._archive.state.pruned)
        raise DeclinedError("pruned")

    async def state_at(self, version: int) -> bytes:
        checkpoint = checkpoint_of(version)
        start = max((each for each in self._states if checkpoint <= each <= version), default=None)
        if start is not None:
            state = self._states[start]
        elif checkpoint:
            blob = self._archive.closed(checkpoint).round.state_blob
            assert blob is not None
            start, state = checkpoint, await self._replicas.until_fetched(blob)
        else:
            start, state = 0, self._initial
        self.remember(start, state)
        for number in range(start + 1, version + 1):
            state = await self._remake(number, state)
            self.remember(number, state)
        return state

    async def advance(self, before: bytes, total: bytes, facts: RoundFacts) -> tuple[bytes, bytes]:
        """The next state, and what of it is served. A round cannot be refused, so this insists."""

        def compute() -> tuple[bytes, bytes]:
            state = self._model.advance(before, total, facts)
            return state, self._model.served(state)

        with self._waits.on(f"the trunk's optimiser to get through round {facts.number}"):
            while True:
                try:
                    return await self._workers.run(compute)
                except ModelError as error:
                    log.warning("the trunk fails in round %d (%s)", facts.number, error)
                await asyncio.sleep(Waits.NOTICE_S)

    async def _remake(self, version: int, before: bytes) -> bytes:
        closed = self._archive.closed(version)
        total = await self._replicas.until_fetched(closed.round.sum_blob)
        state, served = await self.advance(before, total, closed.facts)
        if digest(served) != closed.round.served_digest:
            raise FatalError(
                f"This server computes version {version} of the trunk differently from "
                f"{closed.round.aggregator}. Check its memory and processor, and its PyTorch."
            )
        return state
