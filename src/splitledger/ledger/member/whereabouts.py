"""Where the trunk servers and the other members are now. The log may know better than the file.

A member does not read the log, so it asks the trunk servers: now and then, with each high-water
mark, and on its way into a cluster. That last is what keeps out a member that has been replaced.
"""

import asyncio
import contextlib
import random

from msgspec.structs import replace

from splitledger.concurrency import now_s, race
from splitledger.config.node import Member, NodeConfig
from splitledger.config.timing import LOCATE_EVERY_S, MEMBER_RETRY_S
from splitledger.errors import FatalError
from splitledger.ledger.member.progress import Progress
from splitledger.protocol.entries import Move
from splitledger.protocol.messages import HighWaterMark, Locate, Located
from splitledger.protocol.ports import LinkError, Network


class Whereabouts:
    def __init__(self, config: NodeConfig, network: Network) -> None:
        self.config = config  # with `members` kept up to date
        self.moves: dict[str, Move] = {}
        self.progress = Progress(config)
        self.located_s = now_s()  # when a server that was ready last answered
        self._network = network

    def heed(self, said: Located | HighWaterMark) -> None:
        """Takes in what a trunk server has said of added servers and of moved members."""
        self._network.learn(said.addresses)
        for name, move in said.moves.items():
            if name not in self.moves or move.generation > self.moves[name].generation:
                self.moves[name] = move
                if name != self.config.name and name in self.config.members:
                    members = self.config.members | {name: _place(move)}
                    self.config = replace(self.config, members=members)

    @property
    def others(self) -> dict[str, Member]:
        return {name: at for name, at in self.config.members.items() if name != self.config.name}

    @property
    def successor(self) -> str | None:
        """The address of the member that has replaced this one, if we have heard of one."""
        move = self.moves.get(self.config.name)
        is_elsewhere = move and _place(move) != self.config.members[self.config.name]
        return move.client if move and is_elsewhere else None

    async def run(self) -> None:
        while True:
            server, said = await self.refresh()
            await self.progress.note(server, said.durable)
            await asyncio.sleep(LOCATE_EVERY_S if self.progress.reached else MEMBER_RETRY_S)

    async def refresh(self) -> tuple[str, Located]:
        """Learns of every move that the log held at the call, and stops if it is replaced."""
        servers = random.sample(self._network.servers, len(self._network.servers))
        server, said = await race(
            *(self._ask(s, MEMBER_RETRY_S * n) for n, s in enumerate(servers))
        )
        self.heed(said)
        self.located_s = now_s()
        if self.successor:
            raise FatalError(
                f"This member has been replaced by one at {self.successor}. Turn it off, or "
                "empty its state folder and give it the place again with `splitledger replace`."
            )
        return server, said

    async def _ask(self, server: str, after_s: float) -> tuple[str, Located]:
        """Each answer costs a write to the ledger, so the servers are not all asked at once."""
        await asyncio.sleep(after_s)
        while True:
            with contextlib.suppress(LinkError):
                async with self._network.dial(server) as channel:
                    await channel.send(Locate())
                    return server, await channel.receive(Located)
            await asyncio.sleep(MEMBER_RETRY_S)


def _place(move: Move) -> Member:
    return Member(client=move.client, peer=move.peer)
