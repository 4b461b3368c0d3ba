"""CPU ms of the work that a step of the main job cannot avoid, on one core and on all at once.

    python -m benchmarks.floors

Each part runs by itself in a loop, with nothing around it. Virtual cores often share their
arithmetic units, so the same work takes longer when all of them are busy, as they are in a run.
"""

import multiprocessing
import os
import socket
import time
from collections.abc import Callable

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from benchmarks import processor
from splitledger.learning import numerics
from splitledger.protocol.steps import digest
from splitledger.transport.session import CHUNK_BYTES

PAYLOAD_BYTES = 16 << 20
MOVED_BYTES = 35 << 20  # both payloads, two replicas, and a share of each version
STEP_FLOP = 1.66e9
SECONDS = 2

Work = Callable[[], object]


def arithmetic() -> tuple[Work, float]:
    """Returns a piece of work, and how many such pieces a step has."""
    import torch

    from splitledger.learning.chains.layers import product

    left, right = torch.rand(1024, 128), torch.rand(128, 128)
    return lambda: product(left, right), STEP_FLOP / (2 * left.numel() * 128)


def encryption() -> tuple[Work, float]:
    cipher, data = AESGCM(bytes(32)), os.urandom(1 << 16)
    return lambda: cipher.encrypt(bytes(12), data, None), 2 * MOVED_BYTES / len(data)


def loopback() -> tuple[Work, float]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        sender = socket.socket()
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        sender.connect(listener.getsockname())
        receiver = listener.accept()[0]
    sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sender.setblocking(False)
    source, target = (memoryview(bytearray(os.urandom(PAYLOAD_BYTES))) for _ in range(2))

    def move() -> None:
        sent = received = 0
        while sent < PAYLOAD_BYTES:
            sent += sender.send(source[sent : sent + CHUNK_BYTES])
            while received < sent:
                received += receiver.recv_into(target[received:])

    return move, MOVED_BYTES / PAYLOAD_BYTES


def hashing() -> tuple[Work, float]:
    payload = os.urandom(PAYLOAD_BYTES)
    return lambda: digest(payload), 1


def cpu_ms(part: Callable[[], tuple[Work, float]]) -> float:
    work, pieces_a_step = part()
    pieces, began_s = 0, time.process_time()
    while time.process_time() < began_s + SECONDS:
        for _ in range(8):
            work()
        pieces += 8
    return 1000 * (time.process_time() - began_s) / pieces * pieces_a_step


def main() -> None:
    numerics.pin()
    arithmetic()  # so that the workers need not import PyTorch
    print(processor.described())
    for cores in 1, len(os.sched_getaffinity(0)):
        with multiprocessing.get_context("fork").Pool(cores) as pool:
            taken = {
                part.__name__: sum(pool.map(cpu_ms, [part] * cores, 1)) / cores
                for part in (arithmetic, encryption, loopback, hashing)
            }
        parts = ", ".join(f"{name} {ms:.1f}" for name, ms in taken.items())
        print(f"{cores} busy: {parts}, in all {sum(taken.values()):.0f} CPU ms")


if __name__ == "__main__":
    main()
