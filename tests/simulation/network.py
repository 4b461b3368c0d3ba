"""Conversations as `transport/` holds them, without the sockets.

Frames are really encoded, and arrive in order or not at all. A cut link holds them back, as TCP
does, so they may arrive long after their sender gave up. Keepalives are not sent one by one: each
end knows since when they would have stopped arriving.
"""

import asyncio
import collections
import contextlib
import itertools
import math
from collections.abc import AsyncIterator, Callable, Iterable, Mapping

import msgspec

from splitledger.config.job import MEMBERS
from splitledger.config.timing import SERVER_SILENCE_S, timing
from splitledger.protocol.entries import encode
from splitledger.protocol.messages import Done, Failure, Message
from splitledger.protocol.models import Buffer
from splitledger.protocol.ports import DeclinedError, Handler, LinkError, M
from tests.simulation.pieces import Piece
from tests.simulation.pools import FakeIncoming, FakeOutgoing
from tests.simulation.world import Process, World, wake

Frame = tuple[bytes, bytes] | None  # a message and its payload; None hangs up
Tap = Callable[["End", Message | Piece | None, bytes], None]  # None when an end closes

_BULK_BYTES = 1024  # stands for 16 MiB: more than a socket's buffer takes
_decode = msgspec.msgpack.Decoder(Message).decode


class Wires:
    """All that lies between the hosts."""

    def __init__(self, world: World, latency_s: float, tap: Tap = lambda *_: None) -> None:
        self.world = world
        self.tap = tap
        self.listeners: dict[str, FakeNetwork] = {}
        self.cuts: collections.Counter[tuple[str, str]] = collections.Counter()
        self.slowness: dict[str, float] = collections.defaultdict(lambda: 1.0)
        self.dark: set[str] = set()  # hosts without power, which do not even hang up
        self.starved: collections.Counter[str] = collections.Counter()  # hosts without descriptors
        self.torn_share = 0.0  # of the pieces, each of which ends its pool
        self.ends: dict[End, None] = {}
        self.carrier: Callable[[str], Process | None] = lambda member: None  # of its tunnels
        self._latency_s = latency_s

    def reaches(self, source: str, target: str) -> bool:
        return not self.cuts.get((source, target))

    def delay_s(self, source: str, target: str) -> float:
        return self.world.about(self._latency_s * max(self.slowness[source], self.slowness[target]))

    def refresh(self) -> None:
        """To be called when a link was cut or healed, or a process paused, resumed or killed."""
        for end in list(self.ends):
            end.refresh()


class End:
    """One end of a conversation: a `Channel`."""

    other: "End"
    through: Process | None = None  # the member, if this is inside a tunnel
    is_local = False

    def __init__(self, wires: Wires, process: Process, peer: str, patience_s: float) -> None:
        self.process = process
        self.peer, self.peer_serial = peer, peer.encode()
        self.payload_bytes_sent = 0
        self.payload_bytes_received = 0
        self.opening: Message | None = None
        self.on_first_frame: Callable[[End], None] | None = None
        self._wires, self._world = wires, wires.world
        self._patience_s = self._least_patience_s = patience_s
        self._inbox: collections.deque[Frame] = collections.deque()
        self._outbox: collections.deque[Frame] = collections.deque()
        self._held_back = 0
        self._payload = b""
        self._waiter: asyncio.Future[None] | None = None
        self._quiet_since_s: float | None = self._world.now_s
        self._blocked_since_s: float | None = None  # by a cut, or by a pause at the other end
        self._sends_keepalives = self._mid_send = self._closed = False

    @property
    def unread_bytes(self) -> int:
        return len(self._payload)

    def silent_s(self) -> float:
        if self._quiet_since_s is None or (self._inbox and self._inbox[0]):
            return 0.0
        return (self._world.now_s - self._quiet_since_s) * self.process.clock_rate

    def bear(self, queue_s: float) -> None:
        self._patience_s = self._least_patience_s + queue_s

    async def send(self, message: Message, payload: Buffer = b"") -> None:
        if self._mid_send or not self.process.alive:
            raise LinkError("an earlier frame was cut short")
        self._wires.tap(self, message, bytes(payload))
        if self.other.on_first_frame and not self._outbox:  # silence counts from the opening
            self._quiet_since_s = self._world.now_s
        if len(payload) >= _BULK_BYTES:
            self._mid_send = True
            await asyncio.sleep(3 * self._delay_s())
            is_answered = self.other.on_first_frame is None  # no keepalives before the opening
            while is_answered and self._quiet_since_s is not None and not self._inbox:
                await self._wait()
            if self._inbox and self._inbox[-1] is None:
                await self.receive(Failure)
            self._mid_send = False
        self.payload_bytes_sent += len(payload)
        self._post((encode(message), bytes(payload)))

    def post(self, message: Message) -> None:
        if self._closed or not self.process.alive:
            raise LinkError("the conversation is over")
        self._wires.tap(self, message, b"")
        self._post((encode(message), b""))

    def post_piece(self, piece: Piece, content: Buffer) -> None:
        if self._closed or not self.process.alive:
            raise LinkError("the lane has ended")
        self._wires.tap(self, piece, bytes(content))
        self._post((encode(Done()), piece.head + content))

    async def receive(self, expected: type[M]) -> M:
        message = await self.receive_any()
        if not isinstance(message, expected):
            raise LinkError(f"{self.peer} sent {type(message).__name__}, not {expected.__name__}")
        return message

    async def receive_any(self) -> Message:
        if self._payload:
            raise LinkError(f"{self.peer} sent an unexpected payload")
        while not self._inbox:
            await self._wait()
        if self._inbox[0] is None:
            raise LinkError(f"{self.peer} hung up")
        body, self._payload = self._inbox.popleft()
        try:
            message = _decode(body)
        except msgspec.DecodeError as error:
            raise LinkError(str(error)) from None
        if isinstance(message, Failure):
            raise DeclinedError(message.reason)
        return message

    async def receive_payload(
        self, size: int | None = None, into: memoryview | None = None
    ) -> memoryview:
        if size is not None and size != len(self._payload):
            raise LinkError(f"{self.peer} sent {len(self._payload)} bytes, not {size}")
        payload, self._payload = self._payload, b""
        self.payload_bytes_received += len(payload)
        if into is None:
            return memoryview(payload)
        into[:] = payload
        return into

    def open(self) -> None:
        self._sends_keepalives = True
        self._wires.ends[self] = None
        self.refresh()

    def close(self, hang_up: bool) -> None:
        """Without `hang_up` the connection is kept for reuse, and the other end hears nothing."""
        if self._closed:
            return
        self._closed, self._sends_keepalives = True, False
        self._wires.tap(self, None, b"")
        if hang_up and not self.other._closed:
            self._post(None)
        self.refresh()

    def refresh(self) -> None:
        process, other = self.process, self.other
        if not process.alive and not self._closed:
            self.close(hang_up=process.host not in self._wires.dark)
            return
        is_clear = self._is_clear()
        is_blocked = not is_clear or process.pauses > 0
        other._note_blocked(is_blocked)
        if self._sends_keepalives and not is_blocked and not self._is_deaf():
            if other._quiet_since_s is not None and other._mid_send:
                wake(other._waiter)
            other._quiet_since_s = None
        elif other._quiet_since_s is None:
            other._quiet_since_s = self._world.now_s
            if not self._outbox or not is_clear:  # or else the frame will wake it
                wake(other._waiter)
        while is_clear and self._held_back:
            self._held_back -= 1
            self._world.after(self._delay_s() + self._world.about(0.1), self._deliver)
        if self._closed and not self._outbox:
            self._wires.ends.pop(self, None)

    def _is_clear(self) -> bool:
        """A tunnel is two conversations of its member, and each needs its link in both ways."""
        reaches, ends = self._wires.reaches, (self.process.host, self.other.process.host)
        if not (member := self.through):
            return reaches(*ends)
        is_linked = all(reaches(end, member.host) and reaches(member.host, end) for end in ends)
        return is_linked and member.alive and not member.pauses

    def _note_blocked(self, is_blocked: bool) -> None:
        if is_blocked != (self._blocked_since_s is not None):
            self._blocked_since_s = self._world.now_s if is_blocked else None
            self._world.after(timing().deaf_s if is_blocked else 0, self.refresh)

    def _is_deaf(self) -> bool:
        since_s = self._blocked_since_s
        return since_s is not None and self._world.now_s - since_s >= timing().deaf_s

    def _post(self, frame: Frame) -> None:
        self._outbox.append(frame)
        self._world.after(self._delay_s(), self._deliver)

    def _deliver(self) -> None:
        other = self.other
        if not self._is_clear():
            self._held_back += 1
            wake(other._waiter)
            return
        other._inbox.append(self._outbox.popleft())
        if other._quiet_since_s is not None:
            other._quiet_since_s = self._world.now_s
        if accept := other.on_first_frame:
            other.on_first_frame = None
            accept(other)
        wake(other._waiter)
        if self._closed and not self._outbox:
            self._wires.ends.pop(self, None)

    def _delay_s(self) -> float:
        hops = filter(None, (self.process, self.through, self.other.process))
        return sum(self._wires.delay_s(a.host, b.host) for a, b in itertools.pairwise(hops))

    async def _wait(self) -> None:
        left_s = self._patience_s - self.silent_s()
        if left_s <= 0:
            raise LinkError(f"{self.peer} has been silent for {self._patience_s} s")
        self._waiter = waiter = self.process.create_future()
        if self._quiet_since_s is None:
            await waiter
            return
        timer = self.process.call_later(left_s, wake, waiter)
        try:
            await waiter
        finally:
            timer.cancel()


class FakeNetwork:
    has_pools = True
    link_bytes_s = math.inf  # as payloads have no weight on these wires

    def __init__(self, wires: Wires, process: Process, servers: Iterable[str]) -> None:
        self.servers = list(servers)
        self._wires = wires
        self._process = process
        self._arrived: collections.deque[End] = collections.deque()
        self._waiter: asyncio.Future[None] | None = None
        self._listening = False

    def learn(self, addresses: Mapping[str, str]) -> None:
        self.servers += [server for server in addresses if server not in self.servers]

    @contextlib.asynccontextmanager
    async def dial(self, peer: str, purpose: str = "") -> AsyncIterator[End]:
        if peer not in self.servers:
            raise LinkError(f"no address is known for {peer}")
        wires, process = self._wires, self._process
        listener = wires.listeners.get(peer)
        if not (process.alive and listener and listener._listening and listener._process.alive):
            is_refused = peer not in wires.dark and wires.reaches(peer, process.host)
            await asyncio.sleep(0.005 if is_refused else timing().silence_s)
            raise LinkError(f"cannot reach {peer}")
        if (
            wires.starved[process.host] or wires.starved[peer]
        ) and wires.world.chance.random() < 0.5:
            wires.world.seen["no descriptor for a connection"] += 1  # and none to use again
            await asyncio.sleep(0.001 if wires.starved[process.host] else timing().silence_s)
            raise LinkError(f"cannot reach {peer}: too many open files")
        near = End(wires, process, peer, timing().silence_s)
        far = End(wires, listener._process, process.name, SERVER_SILENCE_S)
        near.other, far.other, far.on_first_frame = far, near, listener._accept
        if purpose in MEMBERS:
            near.through = far.through = wires.carrier(purpose)
            if not near.through:
                await asyncio.sleep(timing().silence_s)
                raise LinkError(f"{purpose} offers no tunnel")
        near.open()
        try:
            yield near
        except BaseException:
            if process.alive:
                near.close(hang_up=True)
            raise
        if process.alive:
            near.close(hang_up=False)

    def outgoing(self) -> FakeOutgoing:
        return FakeOutgoing(self._wires.world, self._wires.torn_share)

    def incoming(self, is_expected: Callable[[int], bool]) -> FakeIncoming:
        return FakeIncoming(self._wires.world, is_expected)

    async def serve(self, handler: Handler) -> None:
        self._wires.listeners[self._process.name] = self
        self._listening = True
        try:
            async with asyncio.TaskGroup() as conversations:
                while True:
                    self._waiter = self._process.create_future()
                    await self._waiter
                    while self._arrived:
                        conversations.create_task(self._answer(self._arrived.popleft(), handler))
        finally:
            self._listening = False

    def _accept(self, end: End) -> None:
        self._arrived.append(end)
        if end.through:
            self._wires.world.seen["detour taken"] += 1
        if self._process.alive:
            wake(self._waiter)

    async def _answer(self, end: End, handler: Handler) -> None:
        went_well = False
        try:
            with contextlib.suppress(LinkError, TimeoutError):
                end.opening = await end.receive_any()
                end.open()
                try:
                    await handler(end, end.opening)
                    went_well = True
                except DeclinedError as declined:
                    await end.send(Failure(declined.reason))
        finally:
            if self._process.alive:
                end.close(hang_up=not went_well)
