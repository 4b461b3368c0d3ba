"""Pools of lanes as `transport/` has them, without the threads.

A piece is a frame on one of the lanes, which are conversations, so pieces overtake each other and
meet every fault that a conversation meets.
"""

import asyncio
from collections.abc import Callable
from typing import TYPE_CHECKING

from splitledger.protocol import pieces
from splitledger.protocol.ports import LinkError
from splitledger.system.concurrency import Signal, both, race
from tests.simulation.pieces import HEAD_BYTES, Piece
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
        except LinkError:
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

    async def send(self, ticket, data, rank=0.0, cleared=None) -> None:
        chance, ready = self._world.chance, asyncio.Queue[int]()

        async def clear() -> None:
            async for size_bytes in cleared or _only(len(data)):
                ready.put_nowait(size_bytes)

        async def write() -> None:
            start = ready_bytes = 0
            while start < len(data):
                ready_bytes = ready_bytes if start < ready_bytes else await ready.get()
                end = min(ready_bytes, start + chance.choice([4, 16, 64]) * pieces.BLOCK_BYTES)
                await asyncio.sleep(self._world.about(0.0005))
                if chance.random() < self._torn_share:
                    self._world.seen["lane torn"] += 1
                    self.close()
                self._require_open()
                chance.choice(self._lanes).post_piece(Piece(ticket, start, end), data[start:end])
                start = end

        await both(clear(), write())
        self.is_worn |= chance.random() < 10 * self._torn_share


async def _only(size_bytes: int):
    yield size_bytes


class FakeIncoming(FakePool):
    def __init__(self, world: World, is_expected: Callable[[int], bool]) -> None:
        super().__init__(world)
        self._is_expected = is_expected
        self._payloads: dict[int, tuple[memoryview, dict[int, int]]] = {}  # ends by their starts

    async def receive(self, ticket, into, arriving=None) -> None:
        ends, whole_bytes = {}, 0
        self._payloads[ticket] = into, ends
        self._changed.notify()
        try:
            while whole_bytes < len(into):
                await self._changed.until(lambda at=whole_bytes: at in ends or not self.is_open)
                self._require_open()
                whole_bytes = ends[whole_bytes]
                if arriving and whole_bytes < len(into):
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
            into, ends = self._payloads[piece.ticket]
            if piece.end > len(into) or piece.start in ends:
                raise LinkError("a piece that is no missing part of its payload")
            into[piece.start : piece.end], ends[piece.start] = content, piece.end
            self._changed.notify()
