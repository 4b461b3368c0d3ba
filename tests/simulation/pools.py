"""Pools of lanes as `transport/` has them, without the threads.

A piece is a frame on one of the lanes, which are conversations, so pieces overtake each other and
meet every fault that a conversation meets. The real `Assembly` puts them together.
"""

import asyncio
from collections.abc import Callable
from typing import TYPE_CHECKING

from splitledger.concurrency import Signal, race
from splitledger.protocol import pieces
from splitledger.protocol.pieces import HEAD_BYTES, Assembly, Piece, PieceError, end_of_piece
from splitledger.protocol.ports import LinkError
from tests.simulation.world import World

if TYPE_CHECKING:
    from tests.simulation.network import End


class FakePool:
    def __init__(self, world: World) -> None:
        self._world, self._lanes, self._changed = world, list["End"](), Signal()
        self.is_open, self.is_worn = True, False

    async def carry(self, channel: "End") -> None:
        self._lanes.append(channel)
        try:
            await race(self._changed.until(lambda: not self.is_open), self._listen(channel))
        except (LinkError, PieceError):
            pass
        finally:
            self.close()

    def close(self) -> None:
        self.is_open = False
        if all(lane.process.alive for lane in self._lanes):
            self._changed.notify()

    async def _listen(self, lane: "End") -> None:
        await lane.receive_any()

    def _require_open(self) -> None:
        if not self.is_open:
            raise LinkError("the lanes have failed")


class FakeOutgoing(FakePool):
    def __init__(self, world: World, torn_share: float) -> None:
        super().__init__(world)
        self._torn_share = torn_share

    async def send(self, ticket, data, making=None, rank=0.0, clearing=None) -> None:
        chance, start = self._world.chance, 0
        for ready_bytes in making or [len(data)]:
            if clearing:
                await clearing(ready_bytes)
            while start < (
                end := end_of_piece(
                    start, chance.choice([4, 16, 64]) * pieces.BLOCK_BYTES, ready_bytes, len(data)
                )
            ):
                await asyncio.sleep(self._world.about(0.0005))
                if chance.random() < self._torn_share:
                    self._world.seen["lane torn"] += 1
                    self.close()
                self._require_open()
                chance.choice(self._lanes).post_piece(Piece(ticket, start, end), data[start:end])
                start = end
        self.is_worn |= chance.random() < 10 * self._torn_share


class FakeIncoming(FakePool):
    def __init__(self, world: World, is_expected: Callable[[int], bool]) -> None:
        super().__init__(world)
        self._is_expected = is_expected
        self._payloads: dict[int, tuple[memoryview, Assembly]] = {}

    async def receive(self, ticket, into, arriving=None) -> None:
        assembly, whole_bytes = Assembly(len(into)), 0
        self._payloads[ticket] = into, assembly
        self._changed.notify()
        try:
            while whole_bytes < len(into):
                await self._changed.until(
                    lambda had=whole_bytes: assembly.whole_bytes > had or not self.is_open
                )
                self._require_open()
                whole_bytes = assembly.whole_bytes
                if arriving:
                    arriving(whole_bytes)
        finally:
            del self._payloads[ticket]

    async def _listen(self, lane: "End") -> None:
        while True:
            await lane.receive_any()
            frame = bytes(await lane.receive_payload())
            piece = Piece.of(frame[:HEAD_BYTES])
            while self._is_expected(piece.ticket) and piece.ticket not in self._payloads:
                await self._changed.until(lambda t=piece.ticket: t in self._payloads, 0.05)
            self._put(piece, frame[HEAD_BYTES:])

    def _put(self, piece: Piece, content: bytes) -> None:
        if piece.ticket in self._payloads:
            into, assembly = self._payloads[piece.ticket]
            assembly.begin(piece)
            into[piece.start : piece.end] = content
            assembly.end(piece)
            self._changed.notify()
