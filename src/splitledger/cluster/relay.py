"""A process that stands in for the wire: it carries TCP streams, slowly or not at all.

It needs no root, and the nodes cannot tell it from a network. A *cut* holds bytes back without a
word, hang-ups included. They arrive when it heals, as TCP's retransmissions would, so a message
can come long after its sender gave up.

A paced hospital has one `Wire` each way, which all its connections share. Each connection books a
few milliseconds of it at a time, so they take turns and a keepalive never waits behind a whole
payload.

The launcher writes the `Plan` to our standard input, and then `Conditions` whenever they change.
We end when it does.
"""

import asyncio
import contextlib
import select
import socket
import sys

import msgspec

from splitledger.allocator import keep_freed_memory
from splitledger.cluster.diallers import Diallers, far_inode
from splitledger.concurrency import Signal, both, now_s, race
from splitledger.config.job import Pace
from splitledger.config.node import split_address
from splitledger.transport.routes import accept

_TURN_S = 0.004
_SLACK_S = 0.01  # a timer that fires this late costs no bandwidth
_MAX_CHUNK_BYTES = 1 << 19
_HANG_UP_LOOK_S = 1.0


class Route(msgspec.Struct):
    listener: int  # a descriptor that we inherit
    dialler: str | None  # None if it can be any ledger member
    target: str
    address: str


class Plan(msgspec.Struct):
    routes: list[Route]
    paces: dict[str, Pace]


class Cut(msgspec.Struct, frozen=True):
    """Parts some nodes, which still reach each other, from all the rest."""

    nodes: frozenset[str]
    outgoing: bool  # nothing that they send arrives
    incoming: bool  # nothing arrives at them

    def stops(self, sender: str, receiver: str) -> bool:
        if (is_from_inside := sender in self.nodes) == (receiver in self.nodes):
            return False
        return self.outgoing if is_from_inside else self.incoming


class Conditions(msgspec.Struct):
    cuts: list[Cut] = []
    members: dict[str, int] = {}  # the process group of each ledger member


class Wire:
    """One direction of a link."""

    def __init__(self, pace: Pace | None = None) -> None:
        self.delay_s = pace.rtt_ms / 2000 if pace else 0.0
        self._bytes_s = pace.link_mbit_s * 125_000 if pace and pace.link_mbit_s else float("inf")
        self.chunk_bytes = int(min(_MAX_CHUNK_BYTES, max(1500, self._bytes_s * _TURN_S)))
        self._free_s = 0.0

    async def carry(self, size_bytes: int) -> float:
        """Returns when the bytes have left, with the time at which they arrive."""
        asked_s = now_s()
        self._free_s = max(self._free_s, asked_s - _SLACK_S) + size_bytes / self._bytes_s
        left_s = max(asked_s, self._free_s)
        await asyncio.sleep(left_s - asked_s)
        return left_s + self.delay_s


class Relay:
    def __init__(self, plan: Plan) -> None:
        self._routes = plan.routes
        self._wires = {name: (Wire(pace), Wire(pace)) for name, pace in plan.paces.items()}
        self._conditions = Conditions()
        self._diallers = Diallers()
        self._changed = Signal()
        self._loop = asyncio.get_running_loop()
        self._tasks = asyncio.TaskGroup()

    def obey(self, conditions: Conditions) -> None:
        self._conditions, self._diallers.groups = conditions, conditions.members
        self._changed.notify()

    async def run(self) -> None:
        async with self._tasks:
            for route in self._routes:
                self._tasks.create_task(self._listen(route))

    def _passes(self, sender: str, receiver: str) -> bool:
        return not any(cut.stops(sender, receiver) for cut in self._conditions.cuts)

    async def _until_passing(self, sender: str, receiver: str, near: socket.socket) -> bool:
        """Returns False if the dialler gives up first, so that its retries do not pile up here."""
        while not await self._changed.until(
            lambda: self._passes(sender, receiver), _HANG_UP_LOOK_S
        ):
            if _has_hung_up(near):
                return False
        return True

    async def _listen(self, route: Route) -> None:
        with socket.socket(fileno=route.listener) as listener:
            listener.setblocking(False)
            while True:
                try:
                    near, _ = await accept(listener)
                except OSError:
                    await asyncio.sleep(0.01)
                else:
                    self._tasks.create_task(self._connect(route, near))

    async def _connect(self, route: Route, near: socket.socket) -> None:
        with near, contextlib.suppress(OSError), socket.socket() as far:
            target, dialler = route.target, route.dialler or await self._diallers.of(near)
            if dialler is None:
                return
            up, down = self._wires.get(dialler) or (Wire(), Wire())
            for end in (near, far):
                _tune(end)
            if not await self._until_passing(dialler, target, near):
                return
            await asyncio.sleep(up.delay_s + down.delay_s)  # TCP's own handshake
            try:
                await self._loop.sock_connect(far, split_address(route.address))
            except OSError:
                await self._until_passing(target, dialler, near)
                raise
            await both(
                self._pump(near, far, up, dialler, target),
                self._pump(far, near, down, target, dialler),
            )

    async def _pump(
        self, source: socket.socket, sink: socket.socket, wire: Wire, sender: str, receiver: str
    ) -> None:
        """Carries one direction of one connection, up to and including its end."""
        on_the_way: asyncio.Queue[tuple[float, bytes]]
        on_the_way = asyncio.Queue(4 + int(8 * wire.delay_s / _TURN_S))

        async def take() -> None:
            chunk = None
            while chunk != b"":
                try:
                    chunk = await self._loop.sock_recv(source, wire.chunk_bytes)
                except OSError:
                    chunk = b""
                await on_the_way.put((await wire.carry(len(chunk)), chunk))
            await asyncio.Future()  # until the end has been delivered

        async def deliver() -> None:
            while True:
                arrives_s, chunk = await on_the_way.get()
                if arrives_s > now_s():
                    await asyncio.sleep(arrives_s - now_s())
                while not self._passes(sender, receiver):
                    await self._changed.until(
                        lambda: self._passes(sender, receiver), _HANG_UP_LOOK_S
                    )
                    if not far_inode(sink):  # so nobody is left to hold the bytes back for
                        return
                # If the receiver has gone, the sender hears of it by the other direction.
                with contextlib.suppress(OSError):
                    if chunk:
                        await self._loop.sock_sendall(sink, chunk)
                    else:
                        sink.shutdown(socket.SHUT_WR)
                if not chunk:
                    return

        await race(take(), deliver())


def _tune(end: socket.socket) -> None:
    end.setblocking(False)
    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # Left to grow, this buffer would swallow a third of a payload before the wire has seen it.
    end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _MAX_CHUNK_BYTES)


def _has_hung_up(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))


async def _main() -> None:
    orders = asyncio.StreamReader(limit=1 << 26)
    loop = asyncio.get_running_loop()
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(orders), sys.stdin)
    relay = Relay(msgspec.json.decode(await orders.readline(), type=Plan))

    async def obey() -> None:
        async for line in orders:
            relay.obey(msgspec.json.decode(line, type=Conditions))

    await race(obey(), relay.run())


if __name__ == "__main__":
    keep_freed_memory()
    asyncio.run(_main())
