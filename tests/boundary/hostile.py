"""What a hostile site can do with its certificate, and a stranger without one.

    python -m tests.boundary.hostile flood config/hospital-4.toml
    python -m tests.boundary.hostile 1e12 hospital config/hospital-3.toml

The first makes every flood at every server until it is killed. The second is a real hospital, but
for its feature gradients: noise, so many times as large as the true ones, and now and then NaN.
"""

import asyncio
import contextlib
import itertools
import sys
from pathlib import Path

import numpy as np

from splitledger import cli
from splitledger.config.node import NodeConfig, load_node, split_address
from splitledger.identity.credentials import Credentials
from splitledger.learning import numerics
from splitledger.protocol.entries import Refuse
from splitledger.protocol.messages import Done, Follow, Grant, News, Propose, Recompute
from splitledger.protocol.ports import LinkError
from splitledger.protocol.steps import Step, StepId
from splitledger.system.descriptors import allow_many_sockets
from splitledger.transport.limits import MOST_STRANGERS, SITE_CONNECTIONS
from splitledger.transport.network import TlsNetwork


async def flood(node: NodeConfig) -> None:
    allow_many_sockets()
    network = TlsNetwork(Credentials(Path(node.credentials)), node.servers)
    junk = Propose(Refuse(Step(StepId(node.name, 99, 0), 0), "no-room"))

    async def pester(server: str, opening, answer, hold_s: float) -> None:
        while True:
            try:
                async with network.dial(server) as channel:
                    await channel.send(opening)
                    await channel.receive(answer)
                    # It sends keepalives meanwhile, and so keeps its room.
                    await asyncio.sleep(hold_s)
            except LinkError:
                await asyncio.sleep(1 if answer is Grant else 10)  # a handshake is dear to both

    async def loiter(address: str) -> None:
        """Begins a handshake, and sends the rest of it a byte at a time."""
        while True:
            with contextlib.suppress(OSError):
                _, writer = await asyncio.open_connection(*split_address(address))
                with contextlib.closing(writer):
                    for piece in itertools.chain([b"\x16\x03\x01\x20\0"], itertools.repeat(b"\1")):
                        writer.write(piece)
                        await writer.drain()
                        await asyncio.sleep(2)
            await asyncio.sleep(10)

    floods = [
        *[(Recompute(0, 32, True), Grant, hold_s) for hold_s in (0.9, 0.9, 0.9, 8)] * 4,
        *[(junk, Done, 0)] * 2 * SITE_CONNECTIONS,
        *[(Follow(0, 2**30, bytes(16)), News, 0)] * 16,
    ]
    async with asyncio.TaskGroup() as tasks:
        for server, address in node.servers.items():
            for each in floods:
                tasks.create_task(pester(server, *each))
                await asyncio.sleep(0.002)
            for _ in range(2 * MOST_STRANGERS):
                tasks.create_task(loiter(address))


def poison(scale: float) -> None:
    """Its own gradients stay true, and so finite."""
    numerics.pin()
    from splitledger.hospital.boundary import Exchange

    turn_back, turns = Exchange.turn_back, itertools.count()

    async def poisoned(self: Exchange, feature_gradient: bytes, *more) -> memoryview:
        true, turn = np.frombuffer(feature_gradient, np.float32), next(turns)
        noise = np.random.default_rng(turn).standard_normal(len(true)) * true.std()
        noise *= np.nan if turn % 16 == 5 else scale
        answer = await turn_back(self, noise.astype(np.float32).tobytes(), *more)
        return memoryview(np.zeros(len(answer), np.uint8))

    async def keep_quiet(_: Exchange) -> None:
        """A server's receipt is for the poison, which this site would otherwise dispute."""

    Exchange.turn_back, Exchange.dispute = poisoned, keep_quiet


if __name__ == "__main__":
    if (how := sys.argv.pop(1)) == "flood":
        asyncio.run(flood(load_node(Path(sys.argv[1]))))
    poison(float(how))
    cli.main()
