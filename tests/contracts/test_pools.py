"""Payloads travel in pieces on a pool's lanes, and whatever goes wrong stays within that pool."""

import asyncio
import contextlib
import gc
import math
import random
import time
import weakref
from collections.abc import AsyncIterator
from typing import NamedTuple

import pytest

from splitledger.config.timing import timing
from splitledger.protocol.messages import Done, Lane
from splitledger.protocol.pieces import BLOCK_BYTES
from splitledger.protocol.ports import Incoming, LinkError, Outgoing
from splitledger.protocol.speeds import LEAST_CATCH_UP_S
from splitledger.system.concurrency import every, stop
from splitledger.transport import channel as channels
from splitledger.transport.link import BYTES_S, FREE_S
from splitledger.transport.pools import LaneFacts
from tests.contracts.benches import SERVER, Bench, on_both, on_real
from tests.simulation.pieces import Piece

DATA = random.Random(0).randbytes((3 << 20) + 5)


class Pools(NamedTuple):
    out: Outgoing
    into: Incoming
    expected: set[int]
    lanes: list  # the sender's ends

    async def received(self, ticket: int, size_bytes: int = len(DATA), arriving=None) -> bytes:
        await self.into.receive(ticket, room := memoryview(bytearray(size_bytes)), arriving)
        return bytes(room)

    async def moved(self, ticket: int, data: bytes = DATA, **how) -> bytes:
        self.expected.add(ticket)
        return (
            await every([self.out.send(ticket, data, **how), self.received(ticket, len(data))])
        )[1]

    def write(self, data: bytes) -> None:
        """As a peer would that does not keep to the protocol."""
        with self.out._lanes_lock:
            assert self.out._sessions[0].write(data, 1000) == len(data)


@contextlib.asynccontextmanager
async def pools(bench: Bench, count: int = 4) -> AsyncIterator[Pools]:
    async def answer(channel, _) -> None:
        channel.post(Done())
        await into.carry(channel)
        raise LinkError("the pool is closed")

    async def carry() -> None:
        with contextlib.suppress(LinkError):
            async with network.dial(SERVER, "lane") as channel:
                await channel.send(Lane(0, is_up=True))
                await channel.receive(Done)
                lanes.append(channel)
                await out.carry(channel)
                raise LinkError("the pool is closed")

    expected, lanes = set[int](), []
    async with bench.served_by(answer) as network:
        out, into = network.outgoing(), bench.server.incoming(expected.__contains__)
        carrying = [asyncio.create_task(carry()) for _ in range(count)]
        while len(lanes) < count:
            await asyncio.sleep(0.01)
        try:
            yield Pools(out, into, expected, lanes)
        finally:
            await stop(*carrying)


@on_both
async def test_payloads_that_share_the_lanes_each_arrive_whole(bench: Bench) -> None:
    payloads = [DATA, DATA[1:], DATA[: 4 * BLOCK_BYTES], DATA[7:8], DATA[::-1]]
    async with pools(bench) as both:
        assert await every(both.moved(*each) for each in enumerate(payloads)) == payloads


@on_both
async def test_nothing_leaves_before_it_is_made_and_cleared(bench: Bench) -> None:
    data, cleared, told = memoryview(bytearray(len(DATA))), [0], [0]

    async def clearing():
        for end in *range(300_001, len(DATA), 300_001), len(DATA):
            data[:end] = DATA[:end]
            await asyncio.sleep(0.05)
            assert not any(room[cleared[-1] :])
            while end == len(DATA) and len(told) == 1:
                await asyncio.sleep(0.05)
            cleared.append(end)
            yield end

    def arriving(size_bytes: int) -> None:
        assert told[-1] < size_bytes <= cleared[-1] and room[:size_bytes] == DATA[:size_bytes]
        told.append(size_bytes)

    async with pools(bench) as both, asyncio.timeout(30):
        both.expected.add(1)
        room = memoryview(bytearray(len(DATA)))
        sending = both.out.send(1, data, cleared=clearing())
        await every([sending, both.into.receive(1, room, arriving)])
    assert len(told) > 1 and room == DATA


@on_both
async def test_early_pieces_wait_and_those_of_no_pass_are_dropped(bench: Bench) -> None:
    early = DATA[: 2 * BLOCK_BYTES]
    async with pools(bench, 1) as both:
        both.expected.add(2)
        await both.out.send(1, early[::-1])
        await both.out.send(2, early)
        behind = asyncio.create_task(both.moved(3))
        await asyncio.sleep(0.2)
        assert await both.received(2, len(early)) == early and await behind == DATA


@on_real
async def test_pieces_of_no_pass_are_dropped_though_no_payload_is_awaited(bench: Bench) -> None:
    async with pools(bench) as both, asyncio.timeout(60):
        await both.out.send(1, DATA * 16)  # which is more than the kernel holds for four lanes
        while sum(each.unread_bytes for each in both.into._tunings) > BLOCK_BYTES:
            await asyncio.sleep(0.05)
        assert await both.moved(2) == DATA


@on_real
async def test_memory_is_left_alone_once_its_pass_has_given_up(bench: Bench) -> None:
    piece = Piece(1, 0, 2 * BLOCK_BYTES)
    async with pools(bench, 1) as both, asyncio.timeout(30):
        both.out._keep_alive = lambda: None  # which would land in the middle of the piece
        reader = asyncio.create_task(both.received(2))  # so the thread goes on reading
        await asyncio.sleep(0.1)
        room = memoryview(bytearray(piece.end))
        receiving = asyncio.create_task(both.into.receive(1, room))
        both.expected.add(1)
        both.write(piece.head + b"a" * BLOCK_BYTES)
        while not room[BLOCK_BYTES - 1]:
            await asyncio.sleep(0.01)
        await stop(receiving)
        both.write(b"b" * BLOCK_BYTES)
        await both.out.send(2, DATA)
        assert await reader == DATA and not any(room[BLOCK_BYTES:])


LIES = {
    "beyond its payload": Piece(1, 0, 3 * BLOCK_BYTES).head,
    "twice": 2 * (Piece(1, 0, BLOCK_BYTES).head + bytes(BLOCK_BYTES)),
    "less than a block": Piece(1, 0, 5).head,
    "within a block": Piece(1, 5, BLOCK_BYTES).head,
    "backwards": Piece(1, BLOCK_BYTES, 0).head,
    "endless": Piece(7, 0, 1 << 31).head,
    "a frame": b"\1" * 20,
    "only keepalives": bytes(1000),
}


@on_real
async def test_a_peer_that_lies_loses_its_pool(bench: Bench) -> None:
    for number, lie in enumerate(LIES.values()):
        bench.folder /= str(number)
        async with pools(bench, 1) as both, asyncio.timeout(30):
            both.expected.add(1)
            both.write(lie)
            with pytest.raises(LinkError, match=r"piece|keepalives"):
                await both.received(1, 2 * BLOCK_BYTES)
            assert not both.into.is_open


@on_real
async def test_a_payload_that_is_slow_to_make_holds_up_no_other(bench: Bench) -> None:
    goes_on = asyncio.Event()

    async def cleared():
        yield 1 << 20
        await goes_on.wait()
        yield len(DATA)

    async with pools(bench, 1) as both, asyncio.timeout(30):
        slow = asyncio.create_task(both.moved(1, cleared=cleared()))
        await asyncio.sleep(0.1)
        assert await both.moved(2) == DATA and not slow.done()
        goes_on.set()
        assert await slow == DATA


@on_real
async def test_an_error_in_using_a_payload_is_that_payloads_alone(bench: Bench) -> None:
    async with pools(bench) as both, asyncio.timeout(30):
        both.expected.add(1)
        sending = asyncio.create_task(both.out.send(1, 3 * DATA))
        with pytest.raises(ZeroDivisionError):
            await both.received(1, 3 * len(DATA), lambda _: 1 / 0)
        both.expected.clear()
        assert await both.moved(2) == DATA
        await sending


@on_real
async def test_a_payload_that_is_given_up_half_way_costs_no_other(bench: Bench) -> None:
    async with pools(bench) as both, asyncio.timeout(30):
        both.out._link._look = lambda: None
        both.out._path.cells[BYTES_S] = 1  # so only its first piece ever leaves
        halved = asyncio.create_task(both.moved(1))
        while not both.out._path.cells[FREE_S]:
            await asyncio.sleep(0.01)
        await stop(halved)
        both.expected.clear()
        both.out._path.cells[FREE_S], both.out._path.cells[BYTES_S] = 0, math.inf
        assert halved.cancelled() and await both.moved(2) == DATA


@on_real
async def test_a_sender_never_outruns_its_pace(bench: Bench) -> None:
    """A piece leaves when its time begins, so only the byte after a payload waits for all of it."""
    async with pools(bench) as both:
        both.out._link._look = lambda: None
        both.out._path.cells[BYTES_S], began_s = len(DATA) / 0.5, time.monotonic()
        assert await both.moved(1) == DATA and await both.moved(2, b"1") == b"1"
        assert time.monotonic() - began_s >= 0.5 - LEAST_CATCH_UP_S > 0.49


@on_real
async def test_a_lane_that_loses_its_pieces_without_a_word_costs_no_lease(bench: Bench) -> None:
    async with pools(bench) as both:
        both.out._sessions = both.out._sessions[1:]
        with pytest.raises(LinkError, match="one of them has been silent"):
            await asyncio.wait_for(both.received(1), 3 * timing().silence_s)


@on_real
async def test_nor_does_one_that_is_cut_in_mid_payload_while_the_others_go_on(bench: Bench) -> None:
    async def cutting_one(data: bytes) -> bytes:
        if len(data) > BLOCK_BYTES and not cut:
            cut.append(data)
            await asyncio.Future()
        return data

    cut = list[bytes]()
    async with pools(bench) as both, asyncio.timeout(30):
        bench.on_the_way = cutting_one
        with pytest.raises(LinkError, match="one of them has been silent"):
            await both.moved(1)


@on_real
async def test_a_silent_lane_is_borne_for_two_silences(bench: Bench) -> None:
    async with pools(bench) as both:
        since_s, silence_s = both.into._awaited_s, timing().silence_s

        def judge(at_s: float) -> None:
            lanes = [LaneFacts(0, False, -1, heard_s, since_s, 0) for heard_s in (since_s, at_s)]
            both.into._require_heard(lanes, at_s)

        judge(since_s + 2 * silence_s - 0.1)
        with pytest.raises(OSError, match="one of them has been silent"):
            judge(since_s + 2 * silence_s + 0.1)


@on_real
async def test_passes_that_end_at_any_moment_mix_up_nothing_and_leave_nothing(bench: Bench) -> None:
    async def a_pass(both: Pools, ticket: int) -> None:
        """The room goes from pass to pass, and a pass that has ended has left it as zeros."""
        data, room = bytes([1 + ticket % 255]) * chance.randrange(1, len(DATA)), rooms.pop()
        assert not room.strip(b"\0")
        both.expected.add(ticket)
        receiving = asyncio.create_task(both.into.receive(ticket, memoryview(room)[: len(data)]))
        sending = asyncio.create_task(both.out.send(ticket, data))
        await asyncio.wait([receiving], timeout=chance.choice([0, 0.002, 0.02, None]))
        await stop(*chance.sample([receiving, sending], 2))
        both.expected.discard(ticket)
        if not receiving.cancelled() and not receiving.exception():
            whole.append(ticket)
            assert room.startswith(data)
        assert not room.replace(data[:1], b"").strip(b"\0")
        room[:] = bytes(len(room))
        rooms.insert(0, room)

    chance, rooms, whole, ends = random.Random(1), [bytearray(len(DATA)) for _ in range(4)], [], []
    for number in range(4):
        bench.folder /= str(number)
        async with pools(bench) as both, asyncio.timeout(60):
            for ticket in range(0, 30, 3):
                if ticket == 24:
                    asyncio.get_running_loop().call_later(0.003, both.lanes[number].hang_up)
                await every(a_pass(both, ticket + n) for n in range(3))
            ends += map(weakref.ref, both[:2])
    del both
    async with asyncio.timeout(30):  # a thread would keep its pool, and a pool its descriptors
        while gc.collect() >= 0 and any(each() for each in ends):
            await asyncio.sleep(0.1)
    assert len(whole) > 10


@on_real
async def test_a_payload_may_be_waited_for_while_the_keepalives_come(bench: Bench) -> None:
    async def cleared():
        await asyncio.sleep(2.5 * timing().silence_s)
        yield len(DATA)

    async with pools(bench) as both:
        assert await both.moved(1, cleared=cleared()) == DATA


@on_real
async def test_a_sender_whose_peer_has_stalled_can_give_up(bench: Bench) -> None:
    async with pools(bench, 1) as both:
        sending = asyncio.create_task(both.out.send(1, DATA * 20))
        await asyncio.sleep(0.5)
        assert not sending.done()
        await asyncio.wait_for(stop(sending), 10)


@on_real
async def test_lanes_end_with_their_certificate(bench: Bench) -> None:
    async with pools(bench) as both:
        receiving = asyncio.create_task(both.received(1))
        bench.server.trust.revocations.include = lambda _: True
        bench.server.trust._sever_the_revoked()
        with pytest.raises(LinkError):
            await asyncio.wait_for(receiving, 10)
        assert not both.into.is_open


@pytest.fixture
def _soon_worn(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(channels, "WORN_BYTES", len(DATA))


@pytest.mark.usefixtures("_soon_worn")
@on_real
async def test_lanes_end_with_their_keys(bench: Bench) -> None:
    async with pools(bench, 1) as both:
        assert not both.out.is_worn and await both.moved(1) == DATA
        assert both.out.is_worn and both.into.is_worn
        with pytest.raises(LinkError):
            await both.moved(2, 3 * DATA)
