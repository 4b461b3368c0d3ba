"""What a hospital's link allows: a program that only moves bytes, over plain TCP.

    python benchmarks/moving.py                       # on each server's machine
    python benchmarks/moving.py HOST HOST HOST HOST   # on a hospital's

Each connection sends without a pause, and the server sends every byte back. The result is the
number of steps whose payloads would have crossed in both directions. No step waits for anything
here, so no way of training can be quicker on as many connections.
"""

import argparse
import contextlib
import socket
import threading
import time
from collections.abc import Callable

PAYLOAD_BYTES = 16 << 20
CHUNK_BYTES = 1 << 18
WARMING_S = 5


def in_background(work: Callable[[socket.socket], None], connection: socket.socket) -> None:
    threading.Thread(target=work, args=[connection], daemon=True).start()


def serve(port: int) -> None:
    def echo(connection: socket.socket) -> None:
        chunk = memoryview(bytearray(CHUNK_BYTES))
        with connection, contextlib.suppress(ConnectionError):
            while count := connection.recv_into(chunk):
                connection.sendall(chunk[:count])

    with socket.create_server(("", port), backlog=256) as listener:
        while True:
            in_background(echo, listener.accept()[0])


def bytes_s(hosts: list[str], port: int, seconds: float) -> float:
    """Returns how much comes back in a second, with one connection for each item of `hosts`."""
    connections = [socket.create_connection((host, port)) for host in hosts]
    returned_bytes = dict.fromkeys(connections, 0)

    def send(connection: socket.socket) -> None:
        chunk = bytes(CHUNK_BYTES)
        while True:
            connection.sendall(chunk)

    def receive(connection: socket.socket) -> None:
        chunk = bytearray(CHUNK_BYTES)
        while count := connection.recv_into(chunk):
            returned_bytes[connection] += count

    for connection in connections:
        in_background(send, connection)
        in_background(receive, connection)
    time.sleep(WARMING_S)
    before_bytes = sum(returned_bytes.values())
    time.sleep(seconds)
    return (sum(returned_bytes.values()) - before_bytes) / seconds


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="*")
    parser.add_argument("--port", type=int, default=7444)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--connections", type=int, default=4, help="to each host")
    parser.add_argument("--payload-bytes", type=int, default=PAYLOAD_BYTES)
    given = parser.parse_args()
    if given.hosts:
        speed = bytes_s(given.hosts * given.connections, given.port, given.seconds)
        print(f"{speed / given.payload_bytes:.3g} steps/s")
    else:
        serve(given.port)
