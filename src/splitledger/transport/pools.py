"""`protocol.ports.Pool`: lanes that move a payload in one blocking call, on one thread.

The event loop only opens the lanes, watches them while they are idle, and starts those calls. If
one lane fails, the whole pool is closed, as nobody knows which pieces that lane has lost.
"""

import asyncio
import contextlib
import select
from collections.abc import Callable, Iterator

from splitledger.concurrency import race
from splitledger.config.timing import timing
from splitledger.protocol.pieces import PieceError
from splitledger.protocol.ports import Channel, LinkError
from splitledger.transport.channel import TlsChannel
from splitledger.transport.tls import TlsSocket

TURN_MS = 50  # for which a thread waits, before it looks whether it has been given up


class TlsPool:
    """What the two ends of a pool have in common."""

    def __init__(self, is_trusted: Callable[[TlsChannel], bool]) -> None:
        self._is_trusted = is_trusted
        self._channels: list[TlsChannel] = []
        self._hang_ups = select.poll()
        self._failure = ""
        self._closed = asyncio.Event()
        self._loop = asyncio.get_running_loop()

    @property
    def is_open(self) -> bool:
        if not self._failure and self._hang_ups.poll(0):
            self.close("the peer has hung up")
        if not all(map(self._is_trusted, self._channels)):
            self.close("the peer's certificate is no longer valid")
        return not self._failure

    @property
    def is_worn(self) -> bool:
        return any(channel.is_worn for channel in self._channels)

    async def carry(self, channel: Channel) -> None:
        assert isinstance(channel, TlsChannel)
        try:
            with self._closing_on_failure():
                connection, unread = channel.lend()
                self._hang_ups.register(connection.fileno(), select.POLLRDHUP)
                self._channels.append(channel)
                self._add(channel, connection, unread)
            if len(self._channels) == 1:
                await race(self._closed.wait(), self._watch())
            await self._closed.wait()
        finally:
            self.close("a lane has ended")

    def close(self, why: str = "they were closed") -> None:
        """Any thread may call this."""
        if not self._failure:
            self._failure = why
            with contextlib.suppress(RuntimeError):  # the loop is closed, so nobody waits
                self._loop.call_soon_threadsafe(self._closed.set)
        for channel in self._channels:
            channel.hang_up()

    def _add(self, channel: TlsChannel, connection: TlsSocket, unread: bytes) -> None:
        raise NotImplementedError

    def _keep_alive(self) -> None:
        """Only the end that sends has anything to do."""

    async def _watch(self) -> bool:
        while self.is_open:
            self._keep_alive()
            await asyncio.sleep(timing().silence_s / 2)
        return True

    def _require_unbroken(self) -> None:
        if self._failure:
            peer = self._channels[0].peer if self._channels else "the peer"
            raise LinkError(f"the lanes to {peer} have failed: {self._failure}")

    @contextlib.contextmanager
    def _closing_on_failure(self) -> Iterator[None]:
        try:
            yield
        except (OSError, PieceError) as error:
            self.close(str(error))
        self._require_unbroken()
