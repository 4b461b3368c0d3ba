"""What a site that takes credits and never votes costs the others, in the simulator's exact time.

It keeps within its allowances, and is as large as any other site, so no spacing holds it back.
"""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import Awaitable, Callable

import pytest

from splitledger.config.job import Job
from splitledger.protocol.entries import Join
from splitledger.protocol.messages import (
    ActivationGradient,
    Activations,
    Ask,
    Done,
    FeatureGradient,
    Features,
    Grant,
    Propose,
    Submission,
    Ticket,
)
from splitledger.protocol.ports import LinkError
from splitledger.protocol.signatures import Signer
from splitledger.protocol.steps import Step, StepId
from tests.signing import secret_of, signing_by_hashes, voucher_of
from tests.simulation.machines import Alliance
from tests.simulation.model import HospitalHashes, Overflows
from tests.simulation.network import FakeNetwork
from tests.simulation.oracle import RUN
from tests.simulation.shape import Shape
from tests.simulation.world import World

JOB = Job(studies=(320_000,) * 4, lease_s=10, trunk_servers=3, trunk_memory_mib=256)
HOSTILE = JOB.hospitals[-1]
SIGNER = Signer(secret_of(HOSTILE), RUN)
FROM_S, UNTIL_S = 10.0, 25.0


class Hoarder:
    def __init__(self, network: FakeNetwork) -> None:
        self._network, self._signer, self._incarnation = network, SIGNER, 0

    async def take(self) -> list[asyncio.Task[None]]:
        """Joins anew, and asks for all its steps at every server. To cancel one is to hang up."""
        self._incarnation += 1
        join = Join(HOSTILE, self._incarnation, bytes(16), (), voucher_of(HOSTILE, RUN))
        for server in JOB.servers:
            async with self._network.dial(server) as channel:
                await channel.send(Propose(self._signer.signed(join)))
                await channel.receive(Done)
        asks = list(itertools.product(range(JOB.in_flight), JOB.servers))
        answered = [asyncio.Event() for _ in asks]
        held = [
            asyncio.create_task(self._hold(*ask, event))
            for ask, event in zip(asks, answered, strict=True)
        ]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0.5):
                for event in answered:
                    await event.wait()
        return held

    async def _hold(self, sequence: int, server: str, answered: asyncio.Event) -> None:
        """It runs the pass, so that it holds no memory while it withholds its vote."""
        step = Step(StepId(HOSTILE, self._incarnation, sequence), sequence)
        own = HospitalHashes(JOB, HOSTILE, Overflows()).begin(b"", step.batch)
        ticket = Ticket(self._incarnation, sequence)
        submission = self._signer.signed(Submission(step, 0))
        with contextlib.suppress(LinkError):
            async with self._network.dial(server) as channel:
                await channel.send(Ask(ticket, 0))
                await channel.receive(Grant)
                answered.set()
                await channel.send(Activations(0, submission), own.activations)
                await channel.receive(Features)
                await channel.send(FeatureGradient(), own.turn(await channel.receive_payload()))
                await channel.receive(ActivationGradient)
                await channel.receive_payload()
                await channel.receive(Done)
        answered.set()


def hang_up(steps: list[asyncio.Task[None]]) -> None:
    for step in steps:
        step.cancel()


async def stay_away(hoarder: Hoarder) -> None:
    pass


async def set_the_median(hoarder: Hoarder) -> None:
    """Ends many slow steps at once, so that the rest of its steps are never overdue."""
    old = await hoarder.take()
    await asyncio.sleep(1.1)
    while True:
        new = [step for _ in range(6) for step in await hoarder.take()]
        hang_up(old)
        await asyncio.sleep(2.6)
        hang_up(new[-36:])
        old = new[:-36]
        await asyncio.sleep(5)


async def hang_up_within_a_second(hoarder: Hoarder) -> None:
    """It needs no say in the median, if a step may hold its credit for a second in any case."""
    while True:
        steps, _ = await asyncio.gather(hoarder.take(), asyncio.sleep(0.95))
        hang_up(steps)


@functools.cache
def saved_beside(attack: Callable[[Hoarder], Awaitable[None]], credits: int) -> int:
    world = World(seed=0)
    world.require = lambda *_: None  # the oracle is for honest hospitals
    alliance = Alliance(world, Shape(JOB, credits, 0.002, 0.002, 0.01, 0, 0, "hospital", {}))
    for machine in alliance.servers + alliance.hospitals[:-1]:
        machine.start()

    async def attack_soon() -> None:
        await asyncio.sleep(3)
        await attack(Hoarder(FakeNetwork(alliance.wires, hostile, JOB.servers)))

    attacking = (hostile := alliance.spawn(HOSTILE)).create_task(attack_soon())
    with signing_by_hashes():
        world.run(lambda: world.now_s > UNTIL_S)
    has_lasted = world.now_s > UNTIL_S and attacking.done() == (attack is stay_away)
    has_joined = alliance.oracle.replay.sites[HOSTILE].cursor[0] > 0
    alliance.end()
    assert has_lasted and has_joined == (attack is not stay_away)
    histories = (alliance.oracle.histories[name] for name in JOB.hospitals[:-1])
    return sum(at_s > FROM_S for history in histories for at_s in history.saved_s)


@pytest.mark.parametrize("credits", [2, 8])
@pytest.mark.parametrize("attack", [set_the_median, hang_up_within_a_second])
def test_the_others_keep_their_share_of_the_credits(attack, credits: int) -> None:
    alone, beside = saved_beside(stay_away, credits), saved_beside(attack, credits)
    print(f"{alone} steps alone, {beside} steps beside the hoarder")
    assert beside > 0.75 * alone
