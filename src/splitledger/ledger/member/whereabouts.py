"""Where the trunk servers and the other members are now. The log may know better than the file.

A member does not read the log, so it asks the trunk servers: now and then, with each high-water
mark, and on its way into a cluster. That last is what keeps out a member that has been replaced.
"""

import asyncio
import contextlib
import math
import random
from collections.abc import Mapping

from msgspec.structs import replace

from splitledger.concurrency import now_s, race
from splitledger.config.node import Member, NodeConfig
from splitledger.config.timing import LOCATE_EVERY_S, MEMBER_RETRY_S
from splitledger.errors import FatalError
from splitledger.ledger.member.progress import Progress
from splitledger.ledger.member.rules import moves_in
from splitledger.protocol.entries import Move
from splitledger.protocol.messages import HighWaterMark, Locate, Located
from splitledger.protocol.ports import LinkError, Network


class Whereabouts:
    def __init__(self, config: NodeConfig, network: Network) -> None:
        self.config = config  # with `members` kept up to date
        self.moves: dict[str, Move] = {}
        self.progress = Progress(config)
        self.located_s = now_s()  # when a server that was ready last answered
        self._ask_again_s = math.inf  # if since then a high-water mark has told of a move
        self._in_the_file = config.members
        self._replicated: dict[str, Move] = {}
        self._network = network

    def heed(self, high_water_marks: Mapping[str, HighWaterMark]) -> None:
        for said in high_water_marks.values():
            self._network.learn(said.addresses)
        self.suppose(moves_in(high_water_marks) if high_water_marks else self.moves)

    def suppose(self, moves: dict[str, Move]) -> None:
        """The log may yet drop these, so they stand only until the next word of it."""
        self._believe(_later(self._replicated, moves))
        if self.moves != self._replicated or self._ask_again_s < math.inf:
            self._ask_again_s = now_s() + LOCATE_EVERY_S

    @property
    def is_unsure(self) -> bool:
        """Whether the servers should be asked again if what they told of a move still holds."""
        return now_s() >= self._ask_again_s

    def _believe(self, moves: dict[str, Move]) -> None:
        others = self._in_the_file.keys() - {self.config.name}
        moved = {name: _place(move) for name, move in moves.items() if name in others}
        self.moves, self.config = moves, replace(self.config, members=self._in_the_file | moved)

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
        self._network.learn(said.addresses)
        self._replicated = _later(self._replicated, said.moves)
        self._believe(self._replicated)
        self.located_s, self._ask_again_s = now_s(), math.inf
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


def _later(known: dict[str, Move], told: dict[str, Move]) -> dict[str, Move]:
    moves = sorted([*told.values(), *known.values()], key=lambda move: move.generation)
    return {move.member: move for move in moves}


def _place(move: Move) -> Member:
    return Member(client=move.client, peer=move.peer)
