"""Bad links, each an address to put in a node file in the place of a server's."""

import contextlib
import socket
import threading
import time
from collections.abc import Callable, Iterator

from splitledger.config.node import split_address


@contextlib.contextmanager
def thin_link(address: str, mbit_s: float) -> Iterator[str]:
    """Each connection has this speed to itself."""

    def carry(source: socket.socket, sink: socket.socket) -> None:
        while data := source.recv(1 << 16):
            time.sleep(8e-6 * len(data) / mbit_s)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)

    def relay(near: socket.socket) -> None:
        with near, socket.create_connection(split_address(address)) as far:
            _in_the_background(carry, far, near)
            carry(near, far)

    def accept() -> None:
        while True:
            _in_the_background(relay, listener.accept()[0])

    with socket.create_server(("127.0.0.1", 0)) as listener:
        _in_the_background(accept)
        yield f"127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def blocked_port() -> Iterator[str]:
    """A port whose queue is full drops what comes, as a firewall does."""
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as full,
        socket.create_connection(full.getsockname()),
    ):
        yield f"127.0.0.1:{full.getsockname()[1]}"


def _in_the_background(work: Callable[..., None], *sockets: socket.socket) -> None:
    def until_closed() -> None:
        with contextlib.suppress(OSError):
            work(*sockets)

    threading.Thread(target=until_closed, daemon=True).start()
