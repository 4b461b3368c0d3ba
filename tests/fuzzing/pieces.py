"""Drives the two loops of `transport/pieces.h` on real lanes, with honest and with lying peers.

Each payload has memory of its own and of just its size, so that AddressSanitizer sees any byte
beyond it. After compiling `session.c` with `-fsanitize=address,undefined`:

    LD_PRELOAD=$(cc -print-file-name=libasan.so) ASAN_OPTIONS=detect_leaks=0 PYTHONMALLOC=malloc \\
        python -m tests.fuzzing.pieces SEED CASES
"""

import collections
import contextlib
import itertools
import math
import os
import random
import socket
import sys
import tempfile
from array import array
from dataclasses import dataclass, field
from pathlib import Path

from splitledger.identity.authorities import Authorities
from splitledger.protocol.pieces import BLOCK_BYTES, KEEPALIVE
from splitledger.transport import session
from splitledger.transport.link import READY, SENT
from splitledger.transport.pools import LaneFacts
from splitledger.transport.tls import Tls
from tests.simulation.pieces import Piece

_BEGUN, _COME, _MOST_TURNS = 1, 2, 100_000
_NOISE = random.Random(0).randbytes(2 << 20).replace(b"\0", b"\1")  # so any byte that lands shows
_EDGES = 0, 1, BLOCK_BYTES - 1, BLOCK_BYTES, BLOCK_BYTES + 1, 1 << 18, (1 << 18) + 1, 1 << 31


@dataclass(eq=False)
class Payload:
    ticket: int
    data: bytes
    cells: "array[float]" = field(default_factory=lambda: array("d", [0, 0, 0]))
    cleared_bytes: int = 0
    is_taken: bool = False  # the receiver has given it memory
    left_as: bytes | None = None  # once the receiver has given it up

    def __post_init__(self) -> None:
        self.room = bytearray(len(self.data))
        self.marks = bytearray(-(-len(self.data) // BLOCK_BYTES))
        self.checked: dict[int, bytes] = {}  # each block that has come, as it then was

    @property
    def is_whole(self) -> bool:
        return self.marks.count(_COME) == len(self.marks)

    def check(self) -> None:
        assert self.left_as in (None, self.room), "memory that was given up has changed"
        for number in (n for n, mark in enumerate(self.marks) if mark == _COME):
            block = bytes(self.room[number * BLOCK_BYTES :][:BLOCK_BYTES])
            assert self.checked.setdefault(number, block) == block, "a block has come twice"


class Case:
    def __init__(self, ends: tuple[Tls, Tls], chance: random.Random, held: contextlib.ExitStack):
        self.chance, self.bell = chance, os.eventfd(0, os.EFD_NONBLOCK)
        held.callback(os.close, self.bell)
        lanes = [self._lane(ends, held) for _ in range(chance.choice([1, 1, 2, 3, 16]))]
        self.sending, self.receiving = zip(*lanes, strict=True)
        self.payloads, self.held_for = [], set[int]()
        for ticket in chance.sample([0, 1, 2, 1 << 31, (1 << 32) - 1], chance.randint(1, 4)):
            size = chance.choice([0, 1, 2, 17, 40]) * BLOCK_BYTES + chance.choice(_EDGES[:5]) or 1
            self.payloads.append(Payload(ticket, _NOISE[chance.randrange(1 << 20) :][:size]))

    def _lane(self, ends: tuple[Tls, Tls], held: contextlib.ExitStack):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            pair = socket.create_connection(listener.getsockname()), listener.accept()[0]
        for plain in pair:
            held.enter_context(plain).setblocking(False)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        pair[0].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, self.chance.choice([1, 1 << 20]))
        sessions = [end._sessions(plain) for end, plain in zip(ends, pair, strict=True)]
        while not all([each.shake_hands() for each in sessions]):  # noqa: C419
            pass
        return sessions

    def gather(self) -> None:
        """A turn of the receiver, which may first take a payload, or give one up."""
        chance, payload = self.chance, self.chance.choice(self.payloads)
        payload.is_taken |= chance.random() < 0.3
        if chance.random() < (0.2 if _BEGUN in payload.marks else 0.01) and not payload.left_as:
            payload.left_as = bytes(payload.room)
        wanted = {each.ticket: each for each in self.payloads if each.left_as is None}
        given = [
            (each.ticket, each.room, each.marks, serial, chance.randint(1, len(each.room)))
            for serial, each in enumerate(self.payloads, 1)
            if each.is_taken and each.left_as is None
        ]
        given += [(each, bytearray(), bytearray(), -1, 0) for each in self.held_for - wanted.keys()]
        told = session.compiled().gather(self.receiving, tuple(given), self.bell, 0.0002)
        self.held_for = {LaneFacts(*each).held_for for each in told} - {-1}

    def honest(self) -> str:
        """Nothing lands before it is cleared, and whatever neither end gives up arrives whole."""
        chance, ways = self.chance, [array("d", [0, math.inf, 0.001, 0]) for _ in range(2)]
        ways[0][1] = chance.choice([math.inf, 1e9, 1e8])
        for turn in itertools.count():
            assert turn < _MOST_TURNS, "the payloads never arrive"
            going = [e for e in self.payloads if e.cells[READY] >= 0 and e.left_as is None]
            if all(each.is_whole for each in going):
                break
            payload = chance.choice(going)
            payload.cleared_bytes += chance.choice([0, 1, 5000, 100_000])
            payload.cleared_bytes = min(payload.cleared_bytes, len(payload.data))
            payload.cells[READY] = -1 if chance.random() < 0.01 else payload.cleared_bytes
            if chance.random() < 0.2:
                chance.choice(self.sending).write(KEEPALIVE, 0)
            if payload.cells[READY] < 0:  # or its lanes could wait for ever for memory
                payload.is_taken = True
            unsent = (
                e for e in self.payloads if e.cells[READY] >= 0 and e.cells[SENT] < len(e.data)
            )
            given = tuple((each.ticket, each.data, each.cells) for each in unsent)
            session.compiled().scatter(self.sending, given, self.bell, 0.0002, *ways)
            self.gather()
            assert not any(payload.room[payload.cleared_bytes :].strip(b"\0"))
        for payload in self.payloads:
            payload.check()
            assert payload.room == payload.data or not payload.is_whole
        return "honest pools"

    def _spoilt(self, piece: Piece, payload: Payload) -> bytes:
        chance = self.chance
        if chance.random() < 0.05:
            number = chance.choice([*_EDGES, len(payload.data), piece.end + BLOCK_BYTES, 2**32 - 1])
            piece = piece._replace(**{chance.choice(Piece._fields): number})
        head = bytearray(piece.head)
        if chance.random() < 0.02:
            head[chance.randrange(len(head))] ^= 1 << chance.randrange(8)
        size_bytes = min(max(0, piece.end - piece.start), 1 << 19) - (chance.random() < 0.02)
        return (
            bytes(chance.choice([0, 0, 1, 20])) + head + _NOISE[chance.randrange(99) :][:size_bytes]
        )

    def lying(self) -> str:
        """Whatever comes, no block changes once it has come, and the worst is an `OSError`."""
        chance, streams = self.chance, {lane: bytearray() for lane in self.sending}
        for payload in self.payloads:
            starts = {0, *(chance.randrange(0, len(payload.data), BLOCK_BYTES) for _ in range(9))}
            spans = [*itertools.pairwise([*sorted(starts), len(payload.data)])]
            spans += chance.sample(spans, chance.random() < 0.3)
            for span in chance.sample(spans, len(spans)):
                piece = Piece(payload.ticket, *span)
                streams[chance.choice(self.sending)] += self._spoilt(piece, payload)
        try:
            for _ in range(200):
                for lane, stream in streams.items():
                    part = stream[: chance.choice([1, 7, 13, 9000, 70_000, 300_000])]
                    del stream[: lane.write(part, 0)]
                self.gather()
                chance.choice(self.payloads).check()
                if all(each.is_whole or each.left_as for each in self.payloads):
                    break
        except OSError:
            return "lies that closed their pools"
        finally:
            for payload in self.payloads:
                payload.check()
        return "pools with harmless lies or none"


def play(folder: Path, chance: random.Random, cases: int) -> collections.Counter[str]:
    authorities, counts = Authorities.found(folder / "authorities"), collections.Counter[str]()
    ends = tuple(
        Tls(authorities.issue(name, folder / name), is_server=name == "trunk-0")
        for name in ("hospital-0", "trunk-0")
    )
    for number in range(cases):
        with contextlib.ExitStack() as held:
            case = Case(ends, chance, held)
            counts[case.lying() if number % 3 else case.honest()] += 1
    return counts


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as place:
        print(dict(play(Path(place), random.Random(int(sys.argv[1])), int(sys.argv[2]))))
