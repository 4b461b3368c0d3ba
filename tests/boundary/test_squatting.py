"""What a site that takes room and sends nothing costs the others, in the simulator's exact time."""

import asyncio
import contextlib

import pytest

from splitledger.config.job import Job
from splitledger.protocol.messages import Grant, Recompute
from splitledger.protocol.ports import LinkError
from tests.simulation.machines import Alliance
from tests.simulation.network import FakeNetwork
from tests.simulation.shape import Shape
from tests.simulation.world import World

JOB = Job(
    studies=(3200,) * 4, lease_s=10, trunk_servers=2, trunk_memory_mib=12
)  # room for 12 passes
HONEST_STEPS = 300


async def squat(network: FakeNetwork, server: str, hold_s: float) -> None:
    while True:
        with contextlib.suppress(LinkError):
            async with network.dial(server) as channel:
                await channel.send(Recompute(0, 32, backward=True))
                await channel.receive(Grant)
                await asyncio.sleep(hold_s)
                raise LinkError("it hangs up")
        await asyncio.sleep(0.1)


def honest_time_s(hold_s: float | None) -> float:
    world = World(seed=0)
    alliance = Alliance(world, Shape(JOB, 4, 0.002, 0.002, 0.03, 0, 0, "hospital", {}))
    for machine in alliance.servers + alliance.hospitals[:-1]:
        machine.start()
    squatter = alliance.spawn(JOB.hospitals[-1])
    for server in JOB.servers * (16 if hold_s else 0):
        network = FakeNetwork(alliance.wires, squatter, JOB.servers)
        squatter.create_task(squat(network, server, hold_s))
    world.run(lambda: len(alliance.oracle.replay.steps) == HONEST_STEPS or world.now_s > 600)
    alliance.end()
    assert not world.failure
    return world.now_s


@pytest.mark.parametrize("hold_s", [0.3, 0.9, 9.0])
def test_the_others_keep_their_share_of_the_servers(hold_s: float) -> None:
    alone_s, beside_s = honest_time_s(None), honest_time_s(hold_s)
    print(f"{alone_s:.1f} s alone, {beside_s:.1f} s beside the squatter")
    assert beside_s < 2 * alone_s
