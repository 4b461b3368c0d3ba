"""A prototype: a server whose workers each run a pass to completion, with no event loop.

A worker receives, computes and sends on one thread, on our own TLS, into a buffer that it made
once. Every worker process trains a trunk of its own, so this shows the most that the design could
gain. With the word `threads` all of a server's workers share one interpreter.
"""

import contextlib
import os
import select
import socket
import threading
import time
from pathlib import Path

from benchmarks.references import command_line, parties
from splitledger.config.node import split_address
from splitledger.identity.credentials import Credentials
from splitledger.transport.channel import _aligned_buffer
from splitledger.transport.routes import unpaced_if_local, without_delay
from splitledger.transport.tls import Tls

role, config, job, words = command_line()
tls = Tls(Credentials(Path(config.credentials)), is_server=role == "trunk")


class Link:
    def __init__(self, plain: socket.socket) -> None:
        self._socket = tls.secure(unpaced_if_local(without_delay(plain)))
        self._buffers = [_aligned_buffer(size) for size in (parties.CUT_BYTES, 32 * 128 * 4)]
        while not self._socket.shake_hands():
            select.select([plain], [], [])

    def send(self, data: bytes) -> None:
        left = memoryview(data)
        while left or not self._socket.flush():
            left = left[self._socket._pump("pump_out", left) :]

    def receive(self, is_large: bool) -> memoryview:
        left = buffer = self._buffers[not is_large]
        while left:
            left = left[self._socket._pump("pump_in", left) :]
        return buffer


def answer(server: parties.Server, link: Link) -> None:
    while True:
        for is_large in (True, False):
            link.send(server.answer(str(id(link)), link.receive(is_large)))


def serve() -> None:
    listener = socket.create_server(split_address(config.listen), backlog=1024)
    for _ in range(0 if "threads" in words else config.threads - 1):
        if os.fork() == 0:
            break
    server = parties.Server(config, job)
    while True:
        link = Link(listener.accept()[0])
        threading.Thread(target=answer, args=(server, link), name="lanes").start()


def train(hospital: parties.Hospital) -> None:
    address, link = split_address(config.servers[parties.server_of(job, config.name)]), None
    while not link:
        time.sleep(0.2)
        with contextlib.suppress(ConnectionRefusedError):
            link = Link(socket.create_connection(address))

    def ask(request: bytes) -> memoryview:
        link.send(request)
        return link.receive(is_large=len(request) < parties.CUT_BYTES)

    hospital.train(ask)


if __name__ == "__main__":
    if role == "trunk":
        serve()
    own = parties.Hospital(config, job)
    parties.side_by_side(job.in_flight, lambda _: train(own))
