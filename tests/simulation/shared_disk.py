"""A job of ViT-B/16 with cheap passes, whose three servers share one disk of a given speed.

    python -m tests.simulation.shared_disk 300 21 240   # MB/s, buffers at each server, seconds

A simulated trunk has a few bytes, so the rates by which a server plans are scaled to match. Only
blobs take the disk's time. Small syncs are slow only on request, and rounds are free.
"""

import asyncio
import random
import sys
from typing import NamedTuple
from unittest import mock

from splitledger.config.chosen import Chosen
from splitledger.config.job import Job
from splitledger.trunk.passes import groups
from splitledger.trunk.replicas import placement
from tests.signing import signing_by_hashes
from tests.simulation.disk import FakeBlobFiles
from tests.simulation.machines import Alliance, FakeWorkers
from tests.simulation.model import HospitalHashes, TrunkHashes
from tests.simulation.shape import Shape
from tests.simulation.test_cut_links import speed
from tests.simulation.world import World

GRADIENT_BYTES, CREDITS, HALF_A_PASS_S, CHUNKS = 340_000_000, 22, 0.4, 4
_SIZES = [1 + 8 * (n / 7) ** 1.7 for n in range(8)]  # as in `benchmarks.networks`
JOB = Job(
    studies=tuple(32 * round(4800 * size / sum(_SIZES)) for size in _SIZES), trunk_servers=3
).with_chosen(Chosen(in_flight=11))


class Outcome(NamedTuple):
    saved: int
    refused: dict[str, int]
    written: float  # in gradients
    stalest: int
    remade: int  # blobs that a count of the replicas has set out to copy


def on_one_disk(mb_s: float, buffers: int, for_s: int, seed: int = 0, sync_s: float = 0) -> Outcome:
    """`sync_s` is the median of every node's small syncs, which changes each second."""
    scale = TrunkHashes.served_bytes / GRADIENT_BYTES
    constants = {
        "protocol.groups.SMALL_BYTES": 0,
        "protocol.disk_needs._WAITING_BYTES": 1,
        "trunk.passes.groups.GROWING_BYTES_S": scale * groups.GROWING_BYTES_S,
        "trunk.passes.groups._STORING_BYTES": 1,
        "trunk.replicas.placement._SLOW_BYTES": scale * placement._SLOW_BYTES,
    }
    shape = Shape(JOB, CREDITS, 0.0005, 0.01, 0.01, 0, 0, "trunk", constants, tuple("abc"), False)
    world, chance, free_s, chunks = World(seed), random.Random(seed), 0.0, 0
    write, limit_to = FakeBlobFiles.write, groups.Groups.limit_to
    add_to = placement.Replicas.add_to

    async def in_turn(files, draft, chunk, is_last) -> None:
        nonlocal free_s, chunks
        for _ in range(CHUNKS * (3 if draft.blob.kind == "state" else 1)):
            free_s = max(free_s, world.now_s) + GRADIENT_BYTES / CHUNKS / mb_s / 1e6
            await asyncio.sleep(free_s - world.now_s)
            chunks += 1
        await write(files, draft, chunk, is_last)

    def with_buffers(own: groups.Groups, _: int) -> None:
        limit_to(own, buffers * TrunkHashes.served_bytes)

    with (
        shape.constants_set(),
        signing_by_hashes(),
        mock.patch.object(FakeBlobFiles, "write", in_turn),
        mock.patch.object(groups.Groups, "limit_to", with_buffers),
        mock.patch.object(HospitalHashes, "trunk_gradient_bytes", GRADIENT_BYTES),
        mock.patch.object(placement.Replicas, "add_to", autospec=True, side_effect=add_to) as adds,
    ):
        alliance = Alliance(world, shape)
        for server in alliance.servers:
            server.passes = lambda process, at=server: FakeWorkers(process, at, HALF_A_PASS_S)
        for machine in alliance.servers + alliance.hospitals:
            machine.start()
        try:
            speed(alliance, 5)
            for _ in range(for_s - 5):
                usual_s = sync_s * min(6, chance.lognormvariate(0, 0.7))
                for node in *alliance.members, *alliance.servers, *alliance.hospitals:
                    own_s = 0.002 if node in alliance.members else shape.sync_s
                    node.disk.slowness = max(1, usual_s / own_s * chance.uniform(0.5, 1.5))
                speed(alliance, 1)
        finally:
            alliance.end()
    steps = alliance.oracle.replay.steps
    refused = {what: times for what, times in world.seen.items() if what.startswith("refused")}
    stalest = max(step.staleness for step in steps)
    return Outcome(len(steps), refused, chunks / CHUNKS, stalest, adds.call_count)


if __name__ == "__main__":
    print(on_one_disk(*map(int, sys.argv[1:])))
