"""The versions of the trunk: the newest, which steps are run on, and any older one on demand.

One server computes each version, and its weights spread from there down a tree. If they cannot be
had that way, any server can compute them again from a checkpoint and the rounds' sums. Either way
they are checked against the digest in the log, so all servers serve the same bits.
"""

import asyncio
import contextlib
from typing import NamedTuple

from splitledger.concurrency import Waits, now_s, race
from splitledger.errors import FatalError
from splitledger.protocol.entries import Round
from splitledger.protocol.messages import FetchVersion, Version
from splitledger.protocol.models import TrunkModel
from splitledger.protocol.ports import Channel, DeclinedError, LinkError, Network, Workers
from splitledger.protocol.rounds import checkpoint_of
from splitledger.protocol.steps import Blob, digest
from splitledger.trunk.archive import Archive
from splitledger.trunk.copies import Copies, patience_s
from splitledger.trunk.peers import Peers

FAN_OUT = 4
_STATES_KEPT = 4


class Served(NamedTuple):
    version: int
    steps: int
    weights: bytes


class Versions:
    def __init__(
        self,
        model: TrunkModel,
        archive: Archive,
        peers: Peers,
        copies: Copies,
        network: Network,
        workers: Workers,
        waits: Waits,
    ) -> None:
        self._model = model
        self._archive = archive
        self._peers = peers
        self._copies = copies
        self._network = network
        self._workers = workers
        self._waits = waits
        self._initial = model.initial_state()
        self._states: dict[int, bytes] = {}  # the latest used last
        self._offered = b""
        self._seeking_since_s: float | None = None
        self.newest = Served(0, 0, model.served(self._initial))
        self.weights_bytes = len(self.newest.weights)
        self._patience_s = patience_s(FAN_OUT * self.weights_bytes)  # for one level of the tree

    async def run(self) -> None:
        state = self._archive.state
        while True:
            await self._archive.changed.until(lambda: state.version > self.newest.version)
            assert state.newest is not None
            self._seeking_since_s = now_s()
            with (
                self._waits.on("the newest version of the trunk"),
                contextlib.suppress(DeclinedError),  # this server was behind, and it is pruned
            ):
                self.newest = await self._obtain(state.newest)
            self._seeking_since_s = None
            self._archive.changed.notify()

    @property
    def is_stalled(self) -> bool:
        since_s = self._seeking_since_s
        return since_s is not None and now_s() - since_s >= 2 * self._patience_s

    def offer(self, weights: bytes) -> None:
        """The weights of a version that this server is about to propose."""
        self._offered = weights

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

    async def _until_pruned(self, version: int) -> bytes:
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
            start, state = checkpoint, await self.record(blob)
        else:
            start, state = 0, self._initial
        self.remember(start, state)
        for number in range(start + 1, version + 1):
            state = await self._remake(number, state)
            self.remember(number, state)
        return state

    async def send_newest(self, channel: Channel, request: FetchVersion) -> None:
        changed, wait_s = self._archive.changed, self._patience_s / 2
        if not await changed.until(lambda: self.newest.version >= request.at_least, wait_s):
            raise DeclinedError("not-found")
        await channel.send(Version(self.newest.version), self.newest.weights)

    async def _obtain(self, closing: Round) -> Served:
        if closing.closer == self._peers.name and digest(self._offered) == closing.served_digest:
            return Served(closing.version, closing.steps, self._offered)
        tree = [
            server for server in self._peers.ring(closing.closer) if self._peers.is_live(server)
        ]
        parent = tree[max(0, tree.index(self._peers.name) - 1) // FAN_OUT]
        for server in dict.fromkeys([parent, tree[0]]):
            if server != self._peers.name:
                with contextlib.suppress(LinkError, TimeoutError):
                    return await race(self._fetch(server, closing.version), self._give_up(server))
        return await self.served_at(closing.version)

    async def _fetch(self, server: str, at_least: int) -> Served:
        async with asyncio.timeout(5 * self._patience_s):
            async with self._network.dial(server) as channel:
                await channel.send(FetchVersion(at_least))
                version = (await channel.receive(Version)).version
                weights = bytes(await channel.receive_payload())
            await self._archive.changed.until(lambda: self._archive.state.version >= version)
        closing = self._archive.closed(version).round
        if digest(weights) != closing.served_digest:
            raise LinkError(f"{server} sent weights that are not version {version}")
        return Served(version, closing.steps, weights)

    async def _give_up(self, server: str) -> Served:
        """Heartbeats show a dead server sooner than its silence does, and all steps are waiting."""
        while self._peers.is_live(server):
            await asyncio.sleep(0.1)
        raise LinkError(f"{server} has stopped answering")

    async def _remake(self, version: int, before: bytes) -> bytes:
        closed = self._archive.closed(version)
        total = await self.record(closed.round.sum_blob)
        state = await self._workers.run(self._model.advance, before, total, closed.facts)
        if digest(await self._workers.run(self._model.served, state)) != closed.round.served_digest:
            raise FatalError(
                f"This server computes version {version} of the trunk differently from "
                f"{closed.round.closer}. Check its memory and processor, and its PyTorch."
            )
        return state

    async def record(self, blob: Blob) -> bytes:
        with self._waits.on(f"a trunk server that holds the {blob.kind} of round {blob.label}"):
            while not (data := await self._copies.fetch(blob)):
                await asyncio.sleep(0.25)
        return data
