"""The versions of the trunk: the newest, which steps are run on, and any older one on demand.

The coordinator and its checkers compute each version. To all other servers its weights spread down
a tree, while the ledger is still taking the round. A server that they miss fetches them, or else
computes them (`states.py`). In any case they are served only once they match the digest in the
log, so all servers serve the same bits.

An old version may take many rounds to make, so hospitals take turns at that. A pass is
given its own copy only once it has been granted memory, which counts that copy. If its version
has to be made again by then, the other passes wait for their turns without their memory.
"""

import asyncio
import collections
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

from splitledger.config.timing import REMAKE_S, REPAIR_S
from splitledger.protocol.budget import SMALL_BYTES
from splitledger.protocol.chunks import receive_chunks, send_chunks
from splitledger.protocol.messages import Done, FetchVersion, Version
from splitledger.protocol.models import Buffer, TrunkModel
from splitledger.protocol.ports import Channel, DeclinedError, LinkError, Network, Workers
from splitledger.protocol.steps import Blob, digest
from splitledger.system.buffers import aligned_buffer
from splitledger.system.concurrency import Signal, Waits, now_s, race
from splitledger.trunk import shared_memory
from splitledger.trunk.aggregation.states import AwayError, Fetch, OtherBitsError, States
from splitledger.trunk.log.archive import LogView
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import Replicas, holder_of, patience_s

FAN_OUT = 4
_LARGE_FAN_OUT = 2  # as such a version takes its time in bytes, and not in hops
SCORERS_KEPT = 16  # versions. Each hospital scores at two servers.
_KEPT_FOR_EACH = 3  # hospital, which may settle a snapshot while it scores an epoch and predicts
LATELY_KEPT = 5  # versions before the newest. A step has seldom read an older one when it is saved.
_OFFERS_KEPT = 2
_WORTH_A_THREAD_BYTES = 2 << 20  # less is copied and hashed in about a millisecond

T = TypeVar("T")


class Served(NamedTuple):
    """The weights that passes are run on. A *state* holds the optimiser's as well."""

    version: int
    steps: int  # how many saved steps it contains
    weights: Buffer


def _on_disk(served: Served) -> list[Served]:
    """Returns nothing for a version that a full disk has left in memory: it can be made again."""
    return [] if shared_memory.found_no_room(served.weights) else [served]


class _Offer(NamedTuple):
    """Weights that the log has yet to vouch for."""

    weights: Buffer
    digest: bytes


@dataclass
class Versions:
    _model: TrunkModel
    _log: LogView
    _peers: Peers
    _replicas: Replicas
    _states: States
    _network: Network
    _workers: Workers
    _waits: Waits
    _has_epochs: bool = False  # after each, a hospital scores the version that its last step read

    def __post_init__(self) -> None:
        self._state = self._log.state
        self.newest = Served(0, 0, self._model.served(self._states.initial))
        self.weights_bytes = self._model.served_bytes
        self.frozen_bytes = len(self.newest.weights) - self.weights_bytes  # only version 0 has them
        self._patience_s = patience_s(FAN_OUT * self.weights_bytes)  # for one level of the tree
        self._offers: dict[int, _Offer] = {}
        self._to_spread: dict[str, tuple[Version, Buffer]] = {}  # the latest, for each child
        self._offered = Signal()
        self._lately = collections.deque[Served](maxlen=1 + LATELY_KEPT)
        self._scored_on: list[tuple[str, Served]] = []  # by a few hospitals, the last used last
        # A pass that holds memory does not queue behind those that have yet to ask for any.
        self._preparing, self._serving = asyncio.Lock(), asyncio.Lock()
        self._longest_turn_s = REMAKE_S
        self._remakes, self._remade = 0, Signal()  # for passes that hold memory

    @property
    def state_bytes(self) -> int:
        return self._states.state_bytes

    # The newest version.

    async def run(self, renewed: Callable[[], None]) -> None:
        for_epochs = [self._keep_the_late()] if self._has_epochs else []
        await race(self._keep_up(renewed), self._spread(), *for_epochs)

    def offer(self, said: Version, weights: Buffer, of_weights: bytes) -> None:
        """Takes weights that this server has computed, with their digest, and spreads them."""
        self._pass_on(said, weights)
        self._hold(said.version, _Offer(weights, of_weights))

    def send(self, version: int, server: str) -> None:
        """Sends a version to a checker that has failed to make it, unless a later one is due."""
        held = self._offers.get(version) or (self.newest.version == version and self.newest)
        if held and max(self._offers, default=0) <= version:
            self._to_spread.setdefault(server, (Version(version), held.weights))
            self._offered.notify()

    async def _receive(self, channel: Channel) -> Buffer:
        """Receives a version. A large one goes straight to the memory that passes will read."""
        allocate = shared_memory.allocate if self.weights_bytes > SMALL_BYTES else aligned_buffer
        return await receive_chunks(channel, allocate(self.weights_bytes))

    async def receive(self, channel: Channel) -> tuple[Buffer, bytes]:
        """Returns weights that come for one pass alone, and their digest."""
        return await self._examine(await self._receive(channel))

    async def _take(self, version: int, weights: Buffer) -> None:
        self._hold(version, await self._examine(weights))

    async def _examine(self, weights: Buffer) -> _Offer:
        def examine() -> _Offer:
            return _Offer(self._model.shared(weights), digest(weights))

        is_small = len(weights) < _WORTH_A_THREAD_BYTES
        return examine() if is_small else await self._workers.run(examine)

    def _hold(self, version: int, offer: _Offer) -> None:
        self._offers.pop(version, None)
        self._offers = dict([*self._offers.items(), (version, offer)][-_OFFERS_KEPT:])
        self._offered.notify()

    def _pass_on(self, said: Version, weights: Buffer) -> None:
        onwards = self._peers.best_first(said.onwards)
        fan_out = FAN_OUT if self.weights_bytes <= SMALL_BYTES else _LARGE_FAN_OUT
        for place, child in enumerate(onwards[:fan_out]):
            below = tuple(onwards[fan_out + place :: fan_out])
            self._to_spread[child] = Version(said.version, below), weights
        self._offered.notify()

    async def answer(self, channel: Channel, message: Version | FetchVersion) -> None:
        if isinstance(message, FetchVersion):
            await send_chunks(channel, Version(self.newest.version), self.newest.weights)
        else:
            weights = await self._receive(channel)
            self._pass_on(message, weights)  # unchecked, as every server checks them for itself
            await self._take(message.version, weights)
            await channel.send(Done())

    async def _spread(self) -> None:
        """A child that is slow skips versions, and holds up no other."""
        sending: dict[str, tuple[int, asyncio.Task[None]]] = {}  # with the version, by child

        async def send(child: str, said: Version, weights: Buffer) -> None:
            try:
                with self._replicas.timed(child, FAN_OUT * self.weights_bytes):
                    async with self._network.dial(child) as channel:
                        await send_chunks(channel, said, weights)
                        await channel.receive(Done)
            except LinkError as error:
                self._peers.suspect(child, f"it has not accepted a version of the trunk ({error})")
            del sending[child]
            self._offered.notify()

        def make_room_for(version: int) -> None:
            """The budget has room for one other version. The oldest is the nearest to its end."""
            under_way = ((self._peers.is_slow(child), each) for child, (each, _) in sending.items())
            kept = version, min(under_way, default=(False, version))[1]
            for child in [child for child, (each, _) in sending.items() if each not in kept]:
                sending.pop(child)[1].cancel()

        async with asyncio.TaskGroup() as sends:
            while await self._offered.until(lambda: self._to_spread.keys() - sending):
                for child in [child for child in self._to_spread if child not in sending]:
                    version = self._to_spread[child][0].version
                    if self.weights_bytes > SMALL_BYTES:
                        make_room_for(version)
                    task = sends.create_task(send(child, *self._to_spread.pop(child)))
                    sending[child] = version, task

    async def _keep_up(self, renewed: Callable[[], None]) -> None:
        while await self._log.until(lambda: self._state.version > self.newest.version):
            with (
                self._waits.on("the newest version of the trunk"),
                contextlib.suppress(DeclinedError),  # this server was behind, and it is pruned
            ):
                newer = await race(self._until_offered(), self._obtain())
                self.newest = newer
                self._offered.notify()
                renewed()

    async def _keep_the_late(self) -> None:
        """Sets each version aside while hospitals may yet score on it. A slow disk skips some."""
        version = -1
        while await self._offered.until(lambda: self.newest.version > version):  # noqa: B023
            version = self.newest.version
            self._lately.extend(_on_disk(await self._set_aside(self.newest)))

    async def _set_aside(self, served: Served) -> Served:
        return served._replace(weights=await self._states.set_aside(served.weights))

    async def _until_offered(self) -> Served:
        while await self._offered.until(self._checkable):
            entry = self._log.closed(self._checkable()).round
            if (offer := self._offers.pop(entry.version)).digest == entry.served_digest:
                break
        return Served(entry.version, entry.steps, offer.weights)

    def _checkable(self) -> int:
        """The newest offer that is of use and whose round is in the log, or else 0."""
        newer = (each for each in self._offers if self.newest.version < each <= self._state.version)
        return max(newer, default=0)

    async def _obtain(self) -> Served:
        """If the tree has failed: from the coordinator, or else from the rounds' sums."""
        await asyncio.sleep(self._patience_s / 4)
        # No step waits for a straggler's version.
        while self._peers.is_slow(self._peers.name) and self._peers.lately_slow():
            await asyncio.sleep(REPAIR_S)
        with contextlib.suppress(LinkError, TimeoutError):
            source = self._state.coordinator
            async with asyncio.timeout(5 * self._patience_s):
                if source != self._peers.name and self._peers.is_live(source):
                    async with self._network.dial(source) as channel:
                        await channel.send(FetchVersion())
                        said = await channel.receive(Version)
                        weights = await self._receive(channel)
                    await self._take(said.version, weights)
                    await self._log.until(lambda: self._state.version >= said.version)
                    self._offered.notify()
                    await asyncio.sleep(self._patience_s / 10)  # for it to be taken, if it is good
        return await self._make_served(self._state.version, self._replicas.until_fetched)

    # Any version, from a checkpoint and the sums since.

    async def prepare(self, version: int, is_to_score_on: bool) -> None:
        """Does the slow part of `served_at` or `to_score_on`, and keeps nothing for the caller."""
        is_old = self._is_old(version, is_to_score_on)
        if is_old and (not self._states.at_hand(version) or self._state.is_pruned(version)):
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

    async def without_rounds(self, version: int) -> Buffer | None:
        """Returns that version's weights, unless rounds would have to be computed for them."""
        is_quick = version in (0, self.newest.version)
        served = await self.served_at(version) if is_quick else self._at_hand(version)
        return served.weights if served else None

    async def to_score_on(self, hospital: str, version: int) -> Served:
        """Returns a version for passes that go only forward, and keeps it for the next ones.

        A hospital asks for it batch after batch, while other versions are asked for too. Making
        those would push its state out of memory, and each batch would cost many rounds.
        """
        served = await self._set_aside(self._at_hand(version) or await self.served_at(version))
        others = [each for each in self._scored_on if each[0] != hospital]
        own = [
            each for name, each in self._scored_on if name == hospital and each.version != version
        ]
        kept = [(hospital, each) for each in (own + _on_disk(served))[-_KEPT_FOR_EACH:]]
        self._scored_on = (others + kept)[-SCORERS_KEPT:]
        return served

    def _at_hand(self, version: int) -> Served | None:
        at_hand = (*self._lately, *(served for _, served in self._scored_on))
        return next((each for each in at_hand if each.version == version), None)

    async def _in_turn(
        self, lock: asyncio.Lock, make: Callable[[int, Fetch], Awaitable[T]], version: int
    ) -> T:
        """A blob whose holders are away is awaited between turns, and so keeps nobody else out."""
        awaited, until_s = "", now_s() + REMAKE_S

        async def fetch(blob: Blob) -> Buffer:
            nonlocal awaited
            if data := await self._replicas.fetch(blob):
                return data
            awaited = holder_of(blob)
            raise AwayError

        with self._waits.on(lambda: awaited):
            while now_s() < until_s:
                is_a_remake = lock is self._serving and not self._states.at_hand(version)
                self._remakes += is_a_remake
                try:
                    with contextlib.suppress(AwayError):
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

    async def _make_served(self, version: int, fetch: Fetch) -> Served:
        state = await self._unless_pruned(version, fetch)
        weights = await self._workers.run(self._model.served, state)
        return Served(version, self._log.closed(version).round.steps if version else 0, weights)

    async def _unless_pruned(self, version: int, fetch: Fetch) -> Buffer:
        if self._state.is_pruned(version):
            return await self._of_a_snapshot(version, fetch)
        try:
            return await race(self._states.at(version, fetch), self._until_pruned(version, fetch))
        except OtherBitsError:
            with contextlib.suppress(DeclinedError):
                return await self._of_a_snapshot(version, fetch)
            raise

    async def _until_pruned(self, version: int, fetch: Fetch) -> Buffer:
        await self._log.until(lambda: self._state.is_pruned(version))
        return await self._of_a_snapshot(version, fetch)

    async def _of_a_snapshot(self, version: int, fetch: Fetch) -> Buffer:
        """These are the only versions that outlast pruning, or a round that was miscomputed."""
        for snapshot in self._state.snapshots:
            if snapshot.version == version and (blob := snapshot.trunk_blob):
                state = self._states.at_hand(version) or await fetch(blob)
                self._states.remember(version, state := await self._states.set_aside(state))
                return state
        raise DeclinedError("pruned")
