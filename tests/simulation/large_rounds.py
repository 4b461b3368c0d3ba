"""Projects how many steps of ResNet-50 the rounds carry: `python -m tests.simulation.large_rounds`.

The servers run the real code, in three zones. Each of a simulated trunk's 12 bytes stands for a
twelfth of the real one, on the servers' links and disks and in every constant that is a size. Work
takes the times that `journal/fast-rounds.md` gives, and no two kinds of it compete for a core.
"""

import argparse
import asyncio
import collections
import contextlib
import dataclasses
import statistics
import weakref
from typing import NamedTuple

import pytest

from splitledger.config.chosen import Chosen
from splitledger.config.job import USUAL_BATCH_SIZE, Job
from splitledger.protocol import chunks
from splitledger.protocol.messages import Message, Store
from splitledger.protocol.rounds import CHECKPOINT_ROUNDS
from splitledger.system.concurrency import now_s
from splitledger.trunk.aggregation import states, sums
from splitledger.trunk.aggregation.rounds import Rounds
from splitledger.trunk.hashing import digest_by_chunks
from splitledger.trunk.replicas.placement import Replicas
from splitledger.trunk.shared_memory import Spare
from tests.signing import signing_by_hashes
from tests.simulation.disk import FakeBlobFiles
from tests.simulation.machines import Alliance, FakeWorkers
from tests.simulation.model import CUT, TrunkHashes
from tests.simulation.network import End, Wires
from tests.simulation.shape import Shape
from tests.simulation.world import World

WEIGHTS_BYTES, CUT_BYTES, STATE_COPIES = 94e6, 25.7e6, 3
BYTE = WEIGHTS_BYTES / TrunkHashes.served_bytes  # the real bytes for which a simulated one stands
HASHING_S, ADDING_S, READING_S, COPYING_S = 0.017, 0.008, 0.04, 0.1  # for one copy of the weights
CHUNK_BYTES, WARMING_ROUNDS = 3, 4
_SIZES = (
    "protocol.budget.SMALL_BYTES",
    "protocol.groups.SMALL_BYTES",
    "protocol.disk_needs._WAITING_BYTES",
    "trunk.aggregation.rounds.SMALL_BYTES",
    "trunk.aggregation.states.SMALL_BYTES",
    "trunk.aggregation.states.STANDBY_BYTES",
    "trunk.aggregation.sums.SMALL_BYTES",
    "trunk.aggregation.sums._MEMORY_BYTES",
    "trunk.aggregation.versions.SMALL_BYTES",
    "trunk.aggregation.versions._WORTH_A_THREAD_BYTES",
    "trunk.passes.groups.GROWING_BYTES_S",
    "trunk.passes.groups._STORING_BYTES",
    "trunk.replicas.placement._SLOW_BYTES",
)


@dataclasses.dataclass
class Fleet:
    servers: int = 16
    passes: int = 8  # that a server computes at once
    pass_s: float = 0.65
    applying_s: float = 0.41  # for the optimiser's step, and the version with its digest
    link_gbit_s: float = 10.0
    disk_mb_s: float = 2000.0
    round_steps: int = 64
    in_flight: int = 15  # at the largest hospital
    seed: int = 0


class Result(NamedTuple):
    steps_per_s: float
    steps_a_round: float
    steps_a_sum: float
    summing_s: float  # at an applier
    closing_s: float  # from there to the log
    median_staleness: float
    elections: int
    busiest: dict[str, int]  # the percentage of the time, for the busiest links and disks
    mb_a_step: dict[str, int]  # by what was sent


class Queues:
    """The two directions of each server's link, and its disk. Transfers share them equally."""

    def __init__(self, world: World) -> None:
        self._world, self._users = world, collections.Counter[str]()
        self.busy_s, self.sent_bytes = collections.Counter[str](), collections.Counter[str]()

    async def through(self, alone_s: float, *queues: str) -> None:
        self._users.update(queues)
        self.busy_s.update(dict.fromkeys(queues, alone_s))
        try:
            while alone_s > 0:
                sharing, began_s = max(map(self._users.get, queues)), self._world.now_s
                await asyncio.sleep(min(alone_s * sharing, 0.015))
                alone_s -= (self._world.now_s - began_s) / sharing
        finally:
            self._users.subtract(queues)


def weigh_bytes(patch: pytest.MonkeyPatch, fleet: Fleet, queues: Queues) -> None:
    send, read, write = End.send, FakeBlobFiles.read, FakeBlobFiles.write
    openings, chunks_of = weakref.WeakKeyDictionary[End, Message](), chunks.chunks_of

    def chunks_of_weights(size_bytes: int) -> list[slice]:
        is_weights = size_bytes == TrunkHashes.served_bytes
        return chunks_of(size_bytes) if is_weights else [slice(0, size_bytes)]

    def real_bytes(data: bytes, blob=None) -> float:
        return len(data) * BYTE * (STATE_COPIES if blob and blob.kind == "state" else 1)

    async def sending(end: End, message, payload=b"") -> None:
        ends = f"{end.process.name} out", f"{end.peer} in"
        opening = end.opening or openings.setdefault(end, message)
        blob = opening.blob if isinstance(opening, Store) else None
        size_bytes = real_bytes(payload, blob) * (len(payload) == CHUNK_BYTES)
        size_bytes += CUT_BYTES * (len(payload) == USUAL_BATCH_SIZE * CUT.activation_bytes)
        if size_bytes:
            queues.sent_bytes[blob.kind if blob else type(opening).__name__] += size_bytes
            at_servers = (each for each in ends if each.startswith("trunk"))
            await queues.through(8 * size_bytes / fleet.link_gbit_s / 1e9, *at_servers)
        await send(end, message, payload)

    async def reading(files: FakeBlobFiles, blob, part, *rest):
        found = await read(files, blob, part, *rest)
        await asyncio.sleep(READING_S * real_bytes(found[0], blob) / WEIGHTS_BYTES)
        return found

    async def writing(files: FakeBlobFiles, draft, chunk, is_last: bool) -> None:
        takes_s = real_bytes(chunk, draft.blob) / fleet.disk_mb_s / 1e6
        await queues.through(takes_s, f"{files._process.name} disk")
        await write(files, draft, chunk, is_last)

    patch.setattr(End, "send", sending)
    patch.setattr(FakeBlobFiles, "read", reading)
    patch.setattr(FakeBlobFiles, "write", writing)
    patch.setattr(Wires, "delay_s", lambda _, a, b: 0.01 if "hospital" in a + b else 0.0002)
    patch.setattr("tests.simulation.network._BULK_BYTES", 1 << 30)
    patch.setattr(chunks, "CHUNK_BYTES", CHUNK_BYTES)
    patch.setattr(chunks, "chunks_of", chunks_of_weights)
    for name in _SIZES:
        module, _, constant = f"splitledger.{name}".rpartition(".")
        real = getattr(__import__(module, fromlist=[constant]), constant)
        patch.setattr(f"{module}.{constant}", max(1, round(real / BYTE)))


def time_work(patch: pytest.MonkeyPatch, fleet: Fleet) -> None:
    cores = collections.defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(fleet.passes))
    of_passes = {"forward": fleet.pass_s / 3, "finish": 2 * fleet.pass_s / 3}
    fixed = {"set_aside": STATE_COPIES * COPYING_S}
    fixed |= {"examine": HASHING_S, "_copy": ADDING_S, "prepare": COPYING_S}

    async def running(workers: FakeWorkers, function, *args):
        name, node = function.__name__, workers._process.name
        if node.startswith("hospital"):
            await asyncio.sleep(0.02)
        elif name in of_passes:
            async with cores[node]:
                await asyncio.sleep(of_passes[name] * workers._process.world.about(0.2) * 0.5)
                await asyncio.sleep(of_passes[name] * 0.9)
        elif name in ("add", "_add"):
            spare = getattr(args[-1], "__self__", None)
            is_fresh = args[0] is None and isinstance(spare, Spare) and not spare._ready
            terms_s = ADDING_S * len(args[name == "add"])
            await asyncio.sleep(terms_s + HASHING_S * (name == "_add") + COPYING_S * is_fresh)
        elif function.__module__ == states.__name__:
            await asyncio.sleep(fleet.applying_s)
        else:
            await asyncio.sleep(fixed.get(name, 0.0))
        return function(*args)

    def hashing(copies: int):
        async def digest(data: bytes) -> bytes:
            await asyncio.sleep(copies * HASHING_S)
            return await digest_by_chunks(data)

        return digest

    patch.setattr(FakeWorkers, "run", running)
    patch.setattr(TrunkHashes, "advance_in_place", TrunkHashes.advance)  # which spoils no state
    patch.setattr(sums, "digest_by_chunks", hashing(1))
    patch.setattr(states, "digest_by_chunks", hashing(STATE_COPIES))


def timed(patch: pytest.MonkeyPatch, owner: type, name: str) -> list[float]:
    """Returns a list that gets the time of each call."""
    method, took_s = getattr(owner, name), list[float]()

    async def timing(self, *args):
        began_s, result = now_s(), await method(self, *args)
        took_s.append(now_s() - began_s)
        return result

    patch.setattr(owner, name, timing)
    return took_s


def play(fleet: Fleet) -> Result:
    studies = (USUAL_BATCH_SIZE * round(625 + 5000 * (n / 39) ** 1.7) for n in range(40))
    chosen = Chosen(in_flight=fleet.in_flight, round_steps=fleet.round_steps, pass_s=10)
    job = Job(studies=tuple(studies), trunk_servers=fleet.servers).with_chosen(chosen)
    zones = {name: f"zone-{number % 3}" for number, name in enumerate(job.servers)}
    zones |= {name: f"zone-{number % 3}" for number, name in enumerate(job.members)}
    world = World(fleet.seed)
    world._grid_s, queues = 0.0005, Queues(world)
    shape = Shape(job, 3 * fleet.passes // 2, 0.0002, 0.001, 0, 0, 0, "hospital", {}, zones=zones)
    alliance, spawn = Alliance(world, shape), Alliance.spawn
    replay = alliance.oracle.replay
    with pytest.MonkeyPatch.context() as patch, contextlib.ExitStack() as stack:
        stack.enter_context(signing_by_hashes())
        stack.callback(alliance.end)
        patch.setattr(Alliance, "spawn", lambda self, name, host="", _=1: spawn(self, name, host))
        weigh_bytes(patch, fleet, queues)
        time_work(patch, fleet)
        times_s = timed(patch, sums.Sums, "total"), timed(patch, Rounds, "_close")
        stored = timed(patch, Replicas, "keep_gradient")
        for machine in alliance.servers + alliance.hospitals:
            machine.start()
        world.run(lambda: len(replay.versions) > WARMING_ROUNDS)
        began_s, applied = world.now_s, replay.versions[-1][0]
        for each in queues.busy_s, queues.sent_bytes, stored, *times_s:
            each.clear()
        world.run(lambda: len(replay.versions) > WARMING_ROUNDS + CHECKPOINT_ROUNDS)
        assert not world.failure, world.failure
    steps, took_s = replay.steps[applied : replay.versions[-1][0]], world.now_s - began_s
    return Result(
        round(len(steps) / took_s, 1),
        round(len(steps) / CHECKPOINT_ROUNDS, 1),
        round(len(steps) / len(stored), 1),
        *(round(statistics.mean(each), 2) for each in times_s),
        statistics.median(each.staleness for each in steps),
        replay._elections,
        {name: round(100 * s / took_s) for name, s in queues.busy_s.most_common(4)},
        {name: round(size / len(steps) / 1e6) for name, size in queues.sent_bytes.most_common()},
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for field in dataclasses.fields(Fleet):
        name = f"--{field.name.replace('_', '-')}"
        parser.add_argument(name, type=type(field.default), default=field.default)
    print(play(Fleet(**vars(parser.parse_args()))))
