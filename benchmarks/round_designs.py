"""What a round costs each server in two designs, with the product's own arithmetic.

    python -m benchmarks.round_designs resnet50 --servers 16 --sums 15

With `appliers`, which the product has, three servers each add up and apply the whole round. With
`owners`, each server does that for one slice of the tensors, and checks another server's slice.
Both must end with the same version at every server. See journal/fast-rounds.md.

The servers are processes, with real files and plain TCP on the loopback. There is no TLS, ledger or
failure, and one round runs at a time. On a machine with few cores, read the processor times and the
bytes, and not the wall time.
"""

import argparse
import collections
import json
import multiprocessing
import queue
import socket
import statistics
import struct
import tempfile
import threading
import time
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path

from splitledger.learning import numerics

numerics.pin()  # before torch is imported

# ruff: noqa: E402
import msgspec
import torch

from benchmarks import processor
from benchmarks.networks import MODELS, job_text
from splitledger.config.job import Job
from splitledger.learning.adding import add_up, served_of
from splitledger.learning.layout import Arrays, pack, private_memory, views
from splitledger.learning.network.building import network_of
from splitledger.learning.tensors import to_wire
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import Buffer, RoundFacts
from splitledger.protocol.steps import digest
from splitledger.storage.files import write_durably

ZONES = 3  # server n is in zone n % 3, and in team n // 3 if that is whole
_HEAD = struct.Struct("32sQ")  # a payload's label and size
_LINK_BYTES_S = 10e9 / 8


class Server:
    """One process. Payloads are named by labels, and wait in an inbox until they are taken."""

    def __init__(self, place: int, listeners: list[socket.socket], work: "Work") -> None:
        self.place, self.count, self.work = place, len(listeners), work
        self.spent = collections.Counter[str]()
        self.states: dict[int, memoryview] = {}  # by slice
        self._listeners, self._links = listeners, dict[int, socket.socket]()
        self._inbox = dict[str, queue.SimpleQueue[Buffer]]()
        threading.Thread(target=self._accept, daemon=True).start()

    def send(self, to: int, label: str, data: Buffer) -> None:
        if to == self.place:
            return self._queue(label).put(data)
        if to not in self._links:
            self._links[to] = socket.create_connection(self._listeners[to].getsockname())
        self._links[to].sendall(_HEAD.pack(label.encode(), len(data)))
        self._links[to].sendall(data)
        self.spent["sent"] += len(data)
        self.spent["between zones"] += len(data) * (to % ZONES != self.place % ZONES)
        self.spent["payloads"] += 1
        return None

    def take(self, label: str) -> Buffer:
        return self._queue(label).get()

    def store(self, label: str, data: Buffer) -> None:
        digest(data)
        write_durably(self.work.folder / f"{self.place} {label}", data)
        self.spent["written"] += len(data)

    def subtotal(self) -> Buffer | None:
        """Checks and adds up the stored sums of this server's team, if it is in one."""
        team, teams = self.place // ZONES, self.count // ZONES
        total = None
        for number in range(team, self.work.sums, teams) if team < teams else ():
            digest(gradient := self.work.gradients[number % 2])
            total = add_up(total, [(1.0, gradient)])
        return total

    def apply(self, piece: int, names: list[str], number: int) -> tuple[Buffer, Buffer, bytes]:
        """Returns the sum and the served weights of these tensors, and the round's digests."""
        total, trunk = None, self.work.trunk
        for team in range(self.count // ZONES):
            total = add_up(total, [(1.0, self.take(f"subtotal {piece} {team}"))])
        assert total is not None
        began_s = time.process_time()
        state = self.states.get(piece) or _slice(views(self.work.first), names)
        facts = RoundFacts(number, 47, 47.0, 48.0, 0.1)
        state = self.states[piece] = trunk.apply(state, total, facts, private_memory)
        digests = digest(total) + digest(served := served_of(state)) + digest(state)
        self.spent["applying ms"] += round(1000 * (time.process_time() - began_s))
        return total, served, digests

    def _queue(self, label: str) -> queue.SimpleQueue[Buffer]:
        return self._inbox.setdefault(label, queue.SimpleQueue())

    def _accept(self) -> None:
        while True:
            link, _ = self._listeners[self.place].accept()
            threading.Thread(target=self._receive, args=[link], daemon=True).start()

    def _receive(self, link: socket.socket) -> None:
        while head := link.recv(_HEAD.size, socket.MSG_WAITALL):
            label, size_bytes = _HEAD.unpack(head)
            link.recv_into(room := private_memory(size_bytes), size_bytes, socket.MSG_WAITALL)
            self.spent["received"] += size_bytes
            self._queue(label.rstrip(b"\0").decode()).put(room)


def _slice(arrays: Arrays, names: list[str]) -> memoryview:
    return pack({name: arrays[name] for name in names if name in arrays}, private_memory)


def with_appliers(server: Server, number: int) -> bytes:
    """Returns the digest of the version that this server ends with."""
    place, count = server.place, server.count
    appliers = [count - 1 if count % ZONES == 1 else 0, 1, 2]  # the coordinator is the first
    tree = [appliers[0], *(each for each in range(count) if each not in appliers)]
    keepers = [(number + copy) % count for copy in range(ZONES)]
    if subtotal := server.subtotal():
        server.send(appliers[place % ZONES], f"subtotal 0 {place // ZONES}", subtotal)
    if place in appliers:
        total, served, digests = server.apply(0, list(views(server.work.first)), number)
        if place == appliers[0]:
            assert server.take("digests") == server.take("digests") == digests
            for keeper in keepers:
                server.send(keeper, "sum", total)
        else:
            server.send(appliers[0], "digests", digests)
    else:
        served = server.take("version")
    for child in tree[2 * tree.index(place) + 1 :][:2] if place in tree else ():
        server.send(child, "version", served)
    if place in keepers:
        server.store("sum", server.take("sum"))
    return digest(served)


def with_owners(server: Server, number: int) -> bytes:
    """Likewise. Slice n has server n for its owner, and servers of the other zones as keepers."""
    place, count, slices = server.place, server.count, server.work.slices

    def keepers_of(piece: int) -> list[int]:
        """Returns the owner, the checker and a third."""
        ring = [(piece + step) % count for step in range(count)]
        return sorted({each % ZONES: each for each in reversed(ring)}.values(), key=ring.index)

    if subtotal := server.subtotal():
        arrays = views(subtotal)
        for piece, names in enumerate(slices):
            for applier in keepers_of(piece)[:2]:
                if applier % ZONES == place % ZONES:
                    server.send(
                        applier, f"subtotal {piece} {place // ZONES}", _slice(arrays, names)
                    )
    made = {
        piece: server.apply(piece, names, number)
        for piece, names in enumerate(slices)
        if place in keepers_of(piece)[:2]
    }
    for piece in made.keys() - {place}:
        server.send(piece, "digests", made[piece][2])
    total, served, digests = made[place]
    assert server.take("digests") == digests
    server.send(keepers_of(place)[2], f"sum {place}", total)
    for other in range(count):
        if other != keepers_of(place)[1]:
            server.send(other, f"version {place}", served)
    weights: Arrays = {}
    for piece in range(count):
        is_checked_here = piece in made and piece != place
        weights |= views(made[piece][1] if is_checked_here else server.take(f"version {piece}"))
        if place in keepers_of(piece):
            label = f"sum {piece}"
            server.store(label, made[piece][0] if piece in made else server.take(label))
    return digest(pack(weights, private_memory))


Design = Callable[[Server, int], bytes]


class Work:
    """What all servers begin with."""

    def __init__(self, asked: argparse.Namespace, folder: Path) -> None:
        job = msgspec.toml.decode(job_text(asked), type=Job)
        self.trunk, network, self.sums, self.folder = (
            Trunk(job),
            network_of(job),
            asked.sums,
            folder,
        )
        self.first, self.gradients = self.trunk.initial_state(), []
        served = self.trunk.served(self.first)
        for _ in range(2):
            scans = bytearray(to_wire(torch.randn(4, *network.activation_shape)))
            pulled = bytes(to_wire(torch.randn(4, *network.feature_shape) / 1000))
            self.gradients.append(self.trunk.forward(served, scans).backward(pulled)[1])
        self.slices = _divided(views(self.first), asked.servers)


def _divided(weights: Arrays, count: int) -> list[list[str]]:
    """Gives the dearest tensor that is left to the slice that costs the least so far."""

    def operations(name: str) -> int:
        weight = weights[name]
        short = min(len(weight), weight.size // len(weight)) if weight.ndim > 1 else 0
        return (600 + 5 * short) * weight.size + 30 * short**3

    slices = [list[str]() for _ in range(count)]
    for name in sorted(weights, key=operations, reverse=True):
        min(slices, key=lambda names: sum(map(operations, names))).append(name)
    return slices


def _serve(
    design: Design, place: int, listeners: list[socket.socket], work: Work, pipe: Connection
) -> None:
    server = Server(place, listeners, work)
    while number := pipe.recv():
        began_s = time.process_time()
        version = design(server, number)
        server.spent["processor ms"] = round(1000 * (time.process_time() - began_s))
        spent, server.spent = server.spent, collections.Counter()
        pipe.send((version, spent))


def measure(design: Design, work: Work, servers: int, rounds: int) -> tuple[bytes, object]:
    """Returns the last version's digest, and the medians of all rounds but the first."""
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(servers)]
    pipes, processes = [multiprocessing.Pipe() for _ in listeners], []
    for place, (_, theirs) in enumerate(pipes):
        given = design, place, listeners, work, theirs
        processes.append(multiprocessing.get_context("fork").Process(target=_serve, args=given))
        processes[-1].start()
    figures = collections.defaultdict[str, list[float]](list)
    for number in range(1, rounds + 2):
        began_s = time.monotonic()
        for ours, _ in pipes:
            ours.send(number)
        versions, spent = zip(*(ours.recv() for ours, _ in pipes), strict=True)
        [version] = set(versions)
        figures["wall s"].append(time.monotonic() - began_s)
        for what in sorted(set[str]().union(*spent)):
            unit = 1 if what.endswith(("ms", "payloads")) else work.trunk.served_bytes
            figures[f"{what}, busiest"].append(max(each[what] for each in spent) / unit)
            figures[f"{what}, all"].append(sum(each[what] for each in spent) / unit)
        busiest_bytes = max(each[way] for each in spent for way in ("sent", "received"))
        figures["busiest link s at 10 Gbit/s"].append(busiest_bytes / _LINK_BYTES_S)
    for process, (ours, _) in zip(processes, pipes, strict=True):
        ours.send(0)
        process.join()
    return version, {what: round(statistics.median(all[1:]), 2) for what, all in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("network", choices=MODELS)
    parser.add_argument("--servers", type=int, choices=range(ZONES, 65), default=16, metavar="N")
    parser.add_argument("--sums", type=int, default=15, help="that are stored for a round's steps")
    parser.add_argument("--rounds", type=int, default=2, help="that are timed, after a first")
    parser.add_argument("--turns", type=int, default=3)
    parser.set_defaults(hospitals=8, steps=100_000, batch=4, side=32)
    parser.set_defaults(set=['network.cut = "float32"'])
    asked = parser.parse_args()
    if asked.sums < asked.servers // ZONES:
        parser.error("--sums must be at least the number of teams")
    print(processor.described(), "Bytes are in copies of the weights.", flush=True)
    with tempfile.TemporaryDirectory() as folder:
        work, versions = Work(asked, Path(folder)), set()
        for design in [with_appliers, with_owners] * asked.turns:
            version, figures = measure(design, work, asked.servers, asked.rounds)
            versions.add(version)
            print(design.__name__, json.dumps(figures), flush=True)
    assert len(versions) == 1, "the designs have come to different weights"


if __name__ == "__main__":
    main()
