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
import collections
import contextlib
import functools
import socket
import ssl
import sys
from collections.abc import Iterator
from pathlib import Path

import msgspec

from splitledger.cluster.ends import MAX_CHUNK_BYTES, End, TlsEnd
from splitledger.config.job import Pace
from splitledger.config.node import split_address
from splitledger.config.timing import HANDSHAKE_S
from splitledger.identity.credentials import Credentials
from splitledger.system.allocator import keep_freed_memory
from splitledger.system.concurrency import Signal, both, now_s, race
from splitledger.transport.routes import accept

_TURN_S = 0.004
_SLACK_S = 0.01  # a timer that fires this late costs no bandwidth
MOST_WAITING = 128  # connections from one dialler to one target, before they are carried
_HANG_UP_LOOK_S = 1.0


class Route(msgspec.Struct):
    listener: int  # a descriptor that we inherit
    dialler: str | None  # None if it can be any ledger member
    target: str
    address: str


class Plan(msgspec.Struct):
    routes: list[Route]
    paces: dict[str, Pace]
    credentials: dict[str, str]  # the folder of each ledger member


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


class Wire:
    """One direction of a link."""

    def __init__(self, pace: Pace | None = None) -> None:
        self.delay_s = pace.rtt_ms / 2000 if pace else 0.0
        self._bytes_s = pace.link_mbit_s * 125_000 if pace and pace.link_mbit_s else float("inf")
        self.chunk_bytes = int(min(MAX_CHUNK_BYTES, max(1500, self._bytes_s * _TURN_S)))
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
        self._credentials = plan.credentials
        self._waiting = collections.Counter[tuple[str | None, str]]()
        self._changed = Signal()
        self._loop = asyncio.get_running_loop()
        self._tasks = asyncio.TaskGroup()

    def obey(self, conditions: Conditions) -> None:
        self._conditions = conditions
        self._changed.notify()

    async def run(self) -> None:
        async with self._tasks:
            for route in self._routes:
                self._tasks.create_task(self._listen(route))

    def _passes(self, sender: str, receiver: str) -> bool:
        return not any(cut.stops(sender, receiver) for cut in self._conditions.cuts)

    async def _until_passing(self, sender: str, receiver: str, near: End) -> bool:
        """Returns False if the dialler gives up first, so that its retries do not pile up here."""
        while not await self._changed.until(
            lambda: self._passes(sender, receiver), _HANG_UP_LOOK_S
        ):
            if near.has_hung_up():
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

    async def _connect(self, route: Route, accepted: socket.socket) -> None:
        with accepted, contextlib.suppress(OSError), socket.socket() as onward:
            target, (near, dialler) = route.target, await self._greet(route, accepted)
            up, down = self._wires.get(dialler) or (Wire(), Wire())
            with self._among_the_waiting(dialler, target):
                if not await self._until_passing(dialler, target, near):
                    return
                await asyncio.sleep(up.delay_s + down.delay_s)  # TCP's own handshake
                try:
                    far = await self._dial(route, onward, dialler)
                except OSError:
                    await self._until_passing(target, dialler, near)
                    raise
            await both(
                self._pump(near, far, up, dialler, target),
                self._pump(far, near, down, target, dialler),
            )

    @contextlib.contextmanager
    def _among_the_waiting(self, dialler: str | None, target: str) -> Iterator[None]:
        """Bounds the connections that wait, however fast their dialler tries again."""
        if self._waiting[dialler, target] >= MOST_WAITING:
            raise ConnectionAbortedError
        self._waiting[dialler, target] += 1
        try:
            yield
        finally:
            self._waiting[dialler, target] -= 1

    async def _greet(self, route: Route, accepted: socket.socket) -> tuple[End, str]:
        """Returns the near end, and who has dialled."""
        if route.dialler:
            return End(accepted), route.dialler
        near = TlsEnd(accepted, _context(self._credentials[route.target], is_server=True))
        with self._among_the_waiting(None, route.target):
            async with asyncio.timeout(HANDSHAKE_S):
                dialler = await near.shake_hands()
        if dialler not in self._credentials:
            raise ConnectionRefusedError(f"{dialler} is no ledger member")
        return near, dialler

    async def _dial(self, route: Route, onward: socket.socket, dialler: str) -> End:
        plain = End(onward)
        await self._loop.sock_connect(onward, split_address(route.address))
        if route.dialler:
            return plain
        far = TlsEnd(onward, _context(self._credentials[dialler], is_server=False))
        async with asyncio.timeout(HANDSHAKE_S):
            await far.shake_hands()
        return far

    async def _pump(self, source: End, sink: End, wire: Wire, sender: str, receiver: str) -> None:
        """Carries one direction of one connection, up to and including its end."""
        on_the_way: asyncio.Queue[tuple[float, bytes]]
        on_the_way = asyncio.Queue(4 + int(8 * wire.delay_s / _TURN_S))

        async def take() -> None:
            chunk = None
            while chunk != b"":
                try:
                    chunk = await source.receive(wire.chunk_bytes)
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
                    if sink.is_abandoned():  # so nobody is left to hold the bytes back for
                        return
                # If the receiver has gone, the sender hears of it by the other direction.
                with contextlib.suppress(OSError):
                    if chunk:
                        await sink.send(chunk)
                    else:
                        sink.socket.shutdown(socket.SHUT_WR)
                if not chunk:
                    return

        await race(take(), deliver())


@functools.cache
def _context(folder: str, is_server: bool) -> ssl.SSLContext:
    credentials = Credentials(Path(folder))
    context = credentials.server_context() if is_server else credentials.client_context()
    context.check_hostname = False  # the dialler has checked that, in the same certificate
    return context


async def _main() -> None:
    orders = asyncio.StreamReader(limit=1 << 26)
    loop = asyncio.get_running_loop()
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(orders), sys.stdin)
    relay = Relay(msgspec.json.decode(await orders.readline(), type=Plan))

    async def obey() -> None:
        async for line in orders:
            relay.obey(msgspec.json.decode(line, type=Conditions))
            print(flush=True)  # which the launcher waits for

    await race(obey(), relay.run())


if __name__ == "__main__":
    keep_freed_memory()
    asyncio.run(_main())
