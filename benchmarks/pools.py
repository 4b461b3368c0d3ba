"""How long payloads take on the pools of lanes alone, with nothing computed. Needs root.

    python -m benchmarks.pools --mbit-s 4600 --round-trip-ms 20 --apart-ms 45 250 250

A server at one end of a path (`paths.py`) sends payloads of 16 MiB to a hospital for each number in
`--apart-ms`. They are due about that far apart, and the first hospital's have the link first. With
0 the next is due once the last has left. It needs three cores, and shows in a few seconds what a
change to `protocol/speeds.py` or `transport/pieces.h` does.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import itertools
import random
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from benchmarks.moving import PAYLOAD_BYTES
from benchmarks.paths import SERVERS_HOST, NetworkPath, keep_stalling, laid
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import Credentials
from splitledger.protocol.messages import Done, Lane, Message
from splitledger.protocol.pieces import MOST_LANES
from splitledger.protocol.ports import Channel, LinkError
from splitledger.system.concurrency import every, race
from splitledger.transport.network import TlsNetwork

SERVER, ADDRESS, IN_FLIGHT = "trunk-0", f"{SERVERS_HOST}:7443", 4
_DUE = struct.Struct("d")


def hospitals(given: argparse.Namespace) -> list[str]:
    return [f"hospital-{number}" for number in range(len(given.apart_ms))]


async def send(home: Path, given: argparse.Namespace) -> None:
    network = TlsNetwork(Credentials(home / SERVER), {}, ADDRESS)
    pools = {name: network.outgoing() for name in hospitals(given)}
    opened = asyncio.Barrier(len(pools) * MOST_LANES + 1)

    async def carry(channel: Channel, _: Message) -> None:
        channel.post(Done())
        await every([pools[channel.peer].carry(channel), opened.wait()])

    async def keep_sending(name: str, apart_s: float) -> None:
        free, chance = asyncio.Queue[bytearray](), random.Random(name)
        for _ in range(IN_FLIGHT if apart_s else 2):
            free.put_nowait(bytearray(b"\1" * PAYLOAD_BYTES))

        async def send_one(ticket: int, payload: bytearray) -> None:
            _DUE.pack_into(payload, 0, due_s := time.monotonic())
            await pools[name].send(ticket, payload, due_s + 0.1 * (name != "hospital-0"))
            free.put_nowait(payload)

        async with asyncio.TaskGroup() as tasks:
            for ticket in itertools.count():
                await asyncio.sleep(apart_s * chance.uniform(0.8, 1.2))
                tasks.create_task(send_one(ticket, await free.get()))

    async def send_to_all() -> None:
        await opened.wait()
        apart = zip(pools, given.apart_ms, strict=True)
        await every(keep_sending(name, apart_ms / 1000) for name, apart_ms in apart)

    with contextlib.suppress(ExceptionGroup, LinkError):  # the hospitals have hung up
        await race(network.serve(carry), send_to_all())


async def receive(home: Path, name: str, given: argparse.Namespace) -> str:
    network = TlsNetwork(Credentials(home / name), {SERVER: ADDRESS})
    pool, tickets, times_s = network.incoming(lambda _: True), itertools.count(), []
    warm_s = time.monotonic() + given.warming_s

    async def carry() -> None:
        async with network.dial(SERVER, "lane") as channel:
            await channel.send(Lane(0, is_up=False))
            await channel.receive(Done)
            lanes.append(asyncio.current_task())
            await pool.carry(channel)

    async def keep_receiving() -> None:
        room = memoryview(bytearray(PAYLOAD_BYTES))
        while len(lanes) < MOST_LANES:
            await asyncio.sleep(0.001)
        while time.monotonic() < warm_s + given.seconds:
            await pool.receive(next(tickets), room)
            if time.monotonic() > warm_s:
                times_s.append((time.monotonic(), *_DUE.unpack_from(room)))

    lanes: list[object] = []
    receivers = (keep_receiving() for _ in range(2))
    await race(every(receivers), *(carry() for _ in range(MOST_LANES)))
    took_ms = sorted(1000 * (come_s - due_s) for come_s, due_s in times_s)
    p50, p90, p99 = (took_ms[len(took_ms) * share // 100] for share in (50, 90, 99))
    rate = (len(times_s) - 1) / (times_s[-1][0] - times_s[0][0])
    return f"{rate:.2f}/s in {p50:.0f}, {p90:.0f}, {p99:.0f} ms"


def resent_percent(end: list[str]) -> float:
    lines = subprocess.check_output([*end, "grep", "^Tcp:", "/proc/net/snmp"], text=True)
    counts = dict(zip(*(line.split() for line in lines.splitlines()), strict=True))
    return 100 * int(counts["RetransSegs"]) / int(counts["OutSegs"])


def compare(path: NetworkPath, given: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as home, laid(path) as ends:
        authorities = Authorities.found(Path(home) / "authorities")
        for name in SERVER, *hospitals(given):
            authorities.issue(name, Path(home) / name)
        program = [sys.executable, "-m", "benchmarks.pools", *sys.argv[1:], "--home", home, "--end"]
        with subprocess.Popen([*ends.servers, *program, "server"]) as server:
            time.sleep(1.5)
            far = subprocess.Popen([*ends.hospital, *program, "hospitals"], stdout=subprocess.PIPE)
            stalls_ms = given.server_stalls_ms, given.hospital_stalls_ms
            for end, wire, mean_ms in zip((server, far), ends.wires, stalls_ms, strict=True):
                if mean_ms:
                    threading.Thread(target=keep_stalling, args=[end, wire, mean_ms / 1000]).start()
            said = far.communicate()[0]
            server.kill()
        print(f"{said.decode().strip()}; {resent_percent(ends.servers):.2f}% resent")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    usual = dataclasses.asdict(NetworkPath(mbit_s=4600.0, round_trip_ms=20.0))
    for name, value in usual.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(value), default=value)
    parser.add_argument("--apart-ms", type=float, nargs="+", default=[45.0])
    for end in "server", "hospital":
        parser.add_argument(f"--{end}-stalls-ms", type=float, help="on average, half of the time")
    parser.add_argument("--warming-s", type=float, default=3)
    parser.add_argument("--seconds", type=float, default=6)
    parser.add_argument("--home", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("--end", help=argparse.SUPPRESS)
    given = parser.parse_args()
    if given.end == "server":
        asyncio.run(send(given.home, given))
    elif given.end:
        each = (receive(given.home, name, given) for name in hospitals(given))
        print(*asyncio.run(every(each)), sep="; ")
    else:
        compare(NetworkPath(**{name: getattr(given, name) for name in usual}), given)


if __name__ == "__main__":
    main()
