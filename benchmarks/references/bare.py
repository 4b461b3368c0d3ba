"""splitledger's pipeline with durability and the ledger left out.

The product sets up each process as it always does, and hands this module the ports that it would
have handed its own nodes: the same sockets, TLS, threads, allocator and model. Steps wait for a
server's credit and memory, and train one trunk, whose versions spread down a tree. But nothing is
recorded, replicated, digested, ordered or decided. No coordinator hands out the credits, and a
server sends the sum of its share of a round instead of each gradient.
"""

import asyncio
import collections
import contextlib
import itertools
import math
from pathlib import Path
from types import SimpleNamespace
from typing import TypeVar

from benchmarks.references import History, command_line, parties
from splitledger.config.job import USUAL_BATCH_SIZE
from splitledger.hospital import process as hospital_process
from splitledger.hospital.node import HospitalPorts
from splitledger.learning.hospital import BottomAndHead
from splitledger.protocol import messages
from splitledger.protocol.budget import bytes_for_passes
from splitledger.protocol.ports import Channel, LinkError
from splitledger.protocol.steps import Blob
from splitledger.system.concurrency import Signal, now_s, race
from splitledger.trunk import process as trunk_process
from splitledger.trunk.aggregation.versions import FAN_OUT
from splitledger.trunk.forks import ForkedTrunk
from splitledger.trunk.server import ServerPorts

T = TypeVar("T")
role, config, job, _ = command_line()


def _pick(handed: tuple[object, ...], kind: type[T]) -> T:
    return next(each for each in handed if isinstance(each, kind))


class Hospital:
    boundary = SimpleNamespace(revoked=None)  # for `keep_up`, which is left out

    def __init__(self, *handed: object) -> None:
        self._model, self._ports = _pick(handed, BottomAndHead), _pick(handed, HospitalPorts)
        self._took_s = dict.fromkeys(job.servers, 0.0)
        self._state = self._model.initial_state()
        self._batches = itertools.count()
        self._history = History(Path(config.history))

    async def run(self) -> None:
        await race(*(self._lane() for _ in range(job.in_flight)))

    async def _lane(self) -> None:
        while True:
            with contextlib.suppress(LinkError):  # a server that is not up yet
                gradient, loss = await self._step()
                await self._ports.updates.run(self._apply, gradient, loss)

    async def _step(self) -> tuple[bytes, float]:
        run = self._ports.passes.run
        own = await run(self._model.begin, self._state, next(self._batches))
        drawn = self._ports.chance.choices(job.servers, k=2)
        server, began_s = min(drawn, key=self._took_s.get), now_s()
        async with self._ports.network.dial(server) as channel:
            await channel.send(messages.Recompute(0, USUAL_BATCH_SIZE, backward=True))
            await channel.receive(messages.Grant)
            await channel.send(messages.Activations(), own.activations)
            await channel.receive(messages.Features)
            feature_gradient = await run(own.turn, await channel.receive_payload())
            await channel.send(messages.FeatureGradient(), feature_gradient)
            await channel.receive(messages.ActivationGradient)
            activation_gradient = await channel.receive_payload(parties.CUT_BYTES)
        self._took_s[server] = now_s() - began_s
        return await run(own.finish, activation_gradient), own.loss

    def _apply(self, gradient: bytes, loss: float) -> None:
        self._state = self._model.apply(self._state, gradient, 0.0)
        self._history.saved(loss)


class Server:
    # What the server's process asks of a log, which this one does not keep.
    archive = SimpleNamespace(
        state=SimpleNamespace(retired=(), position=0), note_stored=lambda _: None, once_stored=0
    )

    def __init__(self, *handed: object) -> None:
        self._model, self._ports = _pick(handed, ForkedTrunk), _pick(handed, ServerPorts)
        self._place = job.servers.index(config.name)
        self._rounds = parties.Rounds(self._model, job)
        self._version, self._served = 0, self._rounds.served
        pass_bytes = self._model.held_bytes(USUAL_BATCH_SIZE)
        limit_bytes = bytes_for_passes(job.trunk_memory_mib << 20, pass_bytes, len(self._served))
        self.bytes_for_passes = limit_bytes
        running = min(limit_bytes // pass_bytes, math.ceil(1.5 * _pick(handed, int)))
        self._credits = asyncio.Semaphore(running)
        self._sums: collections.deque[tuple[int, bytes]] = collections.deque(maxlen=256)
        self._changed = Signal()

    async def run(self) -> None:
        duties = [self._hand_in(), self._fetch_versions()] if self._place else [self._close()]
        await race(self._ports.network.serve(self._answer), *duties)

    async def _answer(self, channel: Channel, opening: messages.Message) -> None:
        match opening:
            case messages.Recompute():
                async with self._credits:
                    await self._pass(channel)
            case messages.Store():
                self._sums.append((int(opening.blob.label), bytes(await channel.receive_payload())))
                self._changed.notify()
                await channel.send(messages.Done())
            case messages.Version():  # the one that the caller has
                await self._changed.until(lambda: self._version > opening.version)
                await channel.send(messages.Version(self._version), self._served)

    async def _pass(self, channel: Channel) -> None:
        run = self._ports.passes.run
        await channel.send(messages.Grant())
        await channel.receive(messages.Activations)
        room = self._model.room(parties.CUT_BYTES)
        activations = await channel.receive_payload(parties.CUT_BYTES, into=room)
        trunk_pass = await run(self._model.forward, self._served, activations)
        await channel.send(messages.Features(), trunk_pass.features)
        await channel.receive(messages.FeatureGradient)
        pulled = await channel.receive_payload(len(trunk_pass.features))
        answer, gradient, _ = await run(trunk_pass.finish, pulled)
        self._sums.append((1, bytes(gradient)))  # a view would keep the pass's fork
        self._changed.notify()
        await channel.send(messages.ActivationGradient(0, bytes(16)), answer)

    async def _take_sums(self, fewest: int) -> list[tuple[int, bytes]]:
        await self._changed.until(lambda: len(self._sums) >= fewest)
        return [self._sums.popleft() for _ in range(len(self._sums))]

    async def _hand_in(self) -> None:
        while True:
            sums = await self._take_sums(math.ceil(job.round_steps / job.trunk_servers))
            total = await self._ports.rounds.run(self._model.add, None, sums)
            with contextlib.suppress(LinkError):
                async with self._ports.network.dial(job.servers[0]) as channel:
                    await channel.send(
                        messages.Store(Blob("sum", str(len(sums)), bytes(16))), total
                    )
                    await channel.receive(messages.Done)

    async def _close(self) -> None:
        while True:
            await self._ports.rounds.run(self._rounds.add, await self._take_sums(1))
            self._version, self._served = self._rounds.version, self._rounds.served
            self._changed.notify()

    async def _fetch_versions(self) -> None:
        parent = job.servers[(self._place - 1) // FAN_OUT]
        while True:
            try:
                async with self._ports.network.dial(parent) as channel:
                    await channel.send(messages.Version(self._version))
                    version = (await channel.receive(messages.Version)).version
                    self._version, self._served = version, bytes(await channel.receive_payload())
                self._changed.notify()
            except LinkError:
                await asyncio.sleep(0.1)


if __name__ == "__main__":
    hospital_process.Hospital, trunk_process.TrunkServer = Hospital, Server
    hospital_process.keep_up = trunk_process.keep_up = lambda *_: asyncio.Event().wait()
    trunk_process.take_back = lambda *_: None
    run = trunk_process.run_server if role == "trunk" else hospital_process.run_hospital
    asyncio.run(run(config))
