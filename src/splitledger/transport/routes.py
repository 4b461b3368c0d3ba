"""Opens a TCP connection to a host by its name, directly or through an HTTP proxy.

Names are looked up on threads of their own, and an answer serves until there is a newer one. So a
slow or absent name server holds up neither the event loop, nor the threads that write to the disk,
nor any connection to a host that has been found before.
"""

import asyncio
import base64
import contextlib
import ipaddress
import re
import secrets
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import unquote, urlsplit

from splitledger.concurrency import now_s
from splitledger.config.node import split_address
from splitledger.config.timing import NAME_FRESH_S, timing
from splitledger.protocol.ports import LinkError

_MAX_ANSWER_BYTES = 1 << 14
_LOOK_UPS = ThreadPoolExecutor(4, "names")


class Names:
    def __init__(self) -> None:
        self._found: dict[str, str] = {}  # the IP address of each host
        # The latest look-up of each host, and when it began.
        self._asked: dict[str, tuple[float, asyncio.Future[None]]] = {}

    async def number_of(self, host: str) -> str:
        with contextlib.suppress(ValueError):
            return str(ipaddress.IPv4Address(host))
        asking = self.ask_for(host)
        if host not in self._found:
            await asyncio.wait([asking], timeout=timing().silence_s)
        if host not in self._found:
            raise LinkError(f"the name {host} is not found. Check the name, and this machine's DNS")
        return self._found[host]

    def ask_for(self, host: str) -> asyncio.Future[None]:
        asked_s, asking = self._asked.get(host, (0.0, None))
        if asking is None or (asking.done() and now_s() - asked_s > NAME_FRESH_S):
            asking = asyncio.get_running_loop().run_in_executor(_LOOK_UPS, self._look_up, host)
            self._asked[host] = now_s(), asking
        return asking

    def _look_up(self, host: str) -> None:
        with contextlib.suppress(OSError, UnicodeError):
            self._found[host] = socket.gethostbyname(host)


class Routes:
    def __init__(
        self, proxy: str | None, prepare: Callable[[socket.socket], None] = lambda plain: None
    ) -> None:
        self._prepare = prepare  # each socket, before it connects
        self._proxy = urlsplit(proxy) if proxy else None
        self._names = Names()

    async def connect(self, address: str) -> socket.socket:
        """Raises `LinkError`, which says what stands in the way and how to fix that."""
        if not re.fullmatch(r"[\w.-]+:\d{1,5}", address, re.ASCII):  # it may have come from a peer
            raise LinkError(f"{address!r} is not a valid address. Give it as HOST:PORT")
        if self._proxy is None:
            return await self._connect(*split_address(address))
        with contextlib.ExitStack() as unless_connected:
            plain = await self._connect(self._proxy.hostname or "", self._proxy.port or 80)
            unless_connected.enter_context(plain)
            _check_tunnel(await self._ask_for_tunnel(plain, address), address)
            unless_connected.pop_all()
        return plain

    def ends_here(self, plain: socket.socket) -> bool:
        """Whether this connection's peer is on this machine. Beyond a proxy, that is not known."""
        with contextlib.suppress(OSError):  # it has been reset, as its first use will show
            return self._proxy is None and is_local(plain)
        return False

    async def _connect(self, host: str, port: int) -> socket.socket:
        number = await self._names.number_of(host)
        where = f"{'the proxy at ' if self._proxy else ''}{host}:{port}"
        with contextlib.ExitStack() as unless_connected:
            try:
                plain = unless_connected.enter_context(without_delay(socket.socket()))
                self._prepare(_unpaced_if_local(plain, number))
                async with asyncio.timeout(timing().silence_s):
                    await asyncio.get_running_loop().sock_connect(plain, (number, port))
            except (OSError, OverflowError) as error:
                how = "refuses" if isinstance(error, ConnectionRefusedError) else "does not answer"
                if how == "refuses" and ipaddress.ip_address(number).is_loopback:
                    raise LinkError(f"{where} refuses, as nothing listens there") from None
                raise LinkError(
                    f"{where} {how}. If it is running, open port {port} towards it in the firewall"
                    + ("" if self._proxy else ", or set `proxy` in the node file")
                ) from None
            unless_connected.pop_all()
        return plain

    async def _ask_for_tunnel(self, plain: socket.socket, address: str) -> bytes:
        """In TLS we speak first, so all that arrives here is the proxy's own answer."""
        lines = [f"CONNECT {address} HTTP/1.1", f"Host: {address}"]
        if self._proxy and self._proxy.username:
            login = f"{unquote(self._proxy.username)}:{unquote(self._proxy.password or '')}"
            lines.append(f"Proxy-Authorization: Basic {base64.b64encode(login.encode()).decode()}")
        loop, answer = asyncio.get_running_loop(), b""
        with contextlib.suppress(OSError):
            async with asyncio.timeout(2 * timing().silence_s):
                await loop.sock_sendall(plain, "\r\n".join([*lines, "", ""]).encode())
                while b"\r\n\r\n" not in answer and len(answer) < _MAX_ANSWER_BYTES:
                    if not (more := await loop.sock_recv(plain, 4096)):
                        break
                    answer += more
        return answer


def _check_tunnel(answer: bytes, address: str) -> None:
    said = re.match(rb"HTTP/1\.[01] (\d{3})", answer)
    status = int(said[1]) if said else None
    if status in (401, 407):
        raise LinkError(
            "the proxy requires a valid user name and password. Set `proxy = "
            '"http://NAME:PASSWORD@HOST:PORT"` in the node file'
        )
    if status != 200:
        raise LinkError(
            f"the proxy opens no tunnel to {address} ({status or 'no answer'}). "
            "If that server is running, have the proxy allow CONNECT to its host and port"
        )


def is_inbox(address: str) -> bool:
    """An address @DOOR/LABEL is an *inbox*, to which `door.py` hands a job's callers over."""
    return address.startswith("@")


def listener_at(address: str) -> socket.socket:
    if not is_inbox(address):
        listener = socket.create_server(split_address(address), backlog=1024)
        return _unpaced_if_local(listener, listener.getsockname()[0])
    door, _, label = address.partition("/")
    with contextlib.ExitStack() as unless_connected:
        inbox = unless_connected.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
        inbox.bind(f"\0{secrets.token_hex(8)}/{label}")  # which tells the door whose it is
        inbox.connect(f"\0{door}")
        unless_connected.pop_all()
    return inbox


async def accept(listener: socket.socket) -> tuple[socket.socket, tuple[str, int]]:
    """asyncio's `sock_accept` prints a traceback if it is cancelled just as a caller comes."""
    while True:
        with contextlib.suppress(BlockingIOError, ConnectionAbortedError):
            is_handed = listener.family == socket.AF_UNIX
            connection, caller = _taken_from(listener) if is_handed else listener.accept()
            connection.setblocking(False)
            return connection, caller
        await until_readable(listener)


def _taken_from(inbox: socket.socket) -> tuple[socket.socket, tuple[str, int]]:
    if not (descriptors := socket.recv_fds(inbox, 1, 1)[1]):
        raise OSError("there is no free file descriptor, or `serve` has ended")
    with contextlib.ExitStack() as unless_connected:
        connection = unless_connected.enter_context(socket.socket(fileno=descriptors[0]))
        connection.set_inheritable(False)
        is_a_tunnel = (connection.family, connection.type) == (socket.AF_UNIX, socket.SOCK_STREAM)
        if connection.family != socket.AF_INET and not is_a_tunnel:
            raise OSError("what was handed over is not a connection")
        try:
            caller = ("a tunnel", 0) if is_a_tunnel else connection.getpeername()
        except OSError:  # the caller has gone, which is no shortage and needs no pause
            raise ConnectionAbortedError from None
        unless_connected.pop_all()
    return connection, caller


async def until_readable(plain: socket.socket) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(plain, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(plain)


def without_delay(connection: socket.socket) -> socket.socket:
    """No call on it blocks, and small writes are sent at once."""
    connection.setblocking(False)
    if connection.family != socket.AF_UNIX:  # as the end of a tunnel is
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def is_local(connection: socket.socket) -> bool:
    is_unix = connection.family == socket.AF_UNIX
    return is_unix or ipaddress.ip_address(connection.getpeername()[0]).is_loopback


def _unpaced_if_local(unconnected: socket.socket, number: str) -> socket.socket:
    """Within one machine nothing is congested, and BBR's timers are a tenth of a payload's cost.

    A connection that has begun with BBR stays paced, whatever algorithm it is given afterwards.
    """
    with contextlib.suppress(OSError):
        if ipaddress.ip_address(number).is_loopback:
            unconnected.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    return unconnected
