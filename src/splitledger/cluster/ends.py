"""A relay's end of a connection, which is either plain or has TLS.

A relay must know who has dialled, and its port usually says so. But etcd's members must all know a
peer by one address. On those links the relay therefore answers with the target's credentials, reads
the dialler's name in its certificate, and dials the target with the dialler's credentials.
"""

import asyncio
import contextlib
import select
import socket
import ssl
import struct

from splitledger.identity.credentials import peer_certificate

MAX_CHUNK_BYTES = 1 << 19
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY = 4, 20


class End:
    def __init__(self, connection: socket.socket) -> None:
        self.socket, self._loop = connection, asyncio.get_running_loop()
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # Left to grow, this buffer would swallow a third of a payload before the wire has seen it.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, MAX_CHUNK_BYTES)

    async def receive(self, most_bytes: int) -> bytes:
        """Returns nothing once the other end has sent all."""
        return await self._loop.sock_recv(self.socket, most_bytes)

    async def send(self, chunk: bytes) -> None:
        await self._loop.sock_sendall(self.socket, chunk)

    def has_hung_up(self) -> bool:
        """Whether the other end has sent all, even if that has not been read yet."""
        poller = select.poll()
        poller.register(self.socket, select.POLLRDHUP)
        return bool(poller.poll(0))

    def is_abandoned(self) -> bool:
        """Whether no process holds the other end any more, so that none could read from it."""
        return not _far_inode(self.socket)


class TlsEnd(End):
    def __init__(self, connection: socket.socket, context: ssl.SSLContext) -> None:
        super().__init__(connection)
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=is_server)

    async def shake_hands(self) -> str:
        """Returns the name in the other end's certificate."""
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                self._tls.do_handshake()
                await super().send(self._outgoing.read())
                return peer_certificate(self._tls).name
            await super().send(self._outgoing.read())
            await self._fill()

    async def receive(self, most_bytes: int) -> bytes:
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return self._tls.read(min(most_bytes, 1 << 14))  # which is a whole record
            await self._fill()

    async def send(self, chunk: bytes) -> None:
        self._tls.write(chunk)
        await super().send(self._outgoing.read())

    async def _fill(self) -> None:
        if received := await super().receive(1 << 16):
            self._incoming.write(received)
        else:
            self._incoming.write_eof()


def _far_inode(connection: socket.socket) -> int:
    """Returns the inode of the socket at the other end, or 0 if no process holds that any more.

    It asks for one socket by its addresses, as in sock_diag(7). /proc/net/tcp would list all.
    """
    try:
        (far, far_port), (near, near_port) = connection.getpeername(), connection.getsockname()
    except OSError:  # the connection has been reset
        return 0
    ends = struct.pack("!HH16s16s", far_port, near_port, *map(socket.inet_aton, (far, near)))
    any_state = struct.pack("BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1)
    request = any_state + ends + struct.pack("Iii", 0, -1, -1)  # any interface, any cookie
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("IHH8x", 16 + len(request), _SOCK_DIAG_BY_FAMILY, 1) + request)
        kind, inode = struct.unpack_from("4xH78xI", kernel.recv(4096))
    return int(inode) if kind == _SOCK_DIAG_BY_FAMILY else 0
