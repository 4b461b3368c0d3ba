"""How closely a hospital keeps to its `limits.mbit_s`, by the packets on a path. Needs root.

    python -m benchmarks.own_limit --mbit-s 20 --round-trip-ms 20

Two processes of one hospital each keep four payloads going up and down a path of 1 Gbit/s
(`paths.py`), with real TLS. A short message goes there and back beside them.
"""

import argparse
import asyncio
import contextlib
import itertools
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.paths import SERVERS_HOST, NetworkPath, laid
from splitledger.concurrency import every, now_s, race
from splitledger.config.limits import Limits
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import Credentials
from splitledger.protocol.messages import Content, Message
from splitledger.protocol.ports import Channel
from splitledger.transport.network import TlsNetwork

ADDRESS = f"{SERVERS_HOST}:7443"
LOOK_S, WARMING_S = 0.1, 2.0
_ETHERNET_BYTES = 38  # for each packet, which the path's devices do not count


async def echo(home: Path) -> None:
    async def answer(channel: Channel, _: Message) -> None:
        await channel.send(Content(), await channel.receive_payload())

    await TlsNetwork(Credentials(home / "trunk-0"), {}, ADDRESS).serve(answer)


async def call(home: Path, given: argparse.Namespace) -> None:
    own, limits = Credentials(home / "hospital-0"), Limits(mbit_s=given.mbit_s)
    network = TlsNetwork(own, {"trunk-0": ADDRESS}, own_limits=lambda: limits)
    short_s, uplink = list[float](), asyncio.Lock()

    async def keep_sending(payload: bytes, took_s: list[float], apart_s: float) -> None:
        while True:
            async with contextlib.AsyncExitStack() as conversation:
                async with uplink if payload else contextlib.nullcontext():  # as a hospital does
                    channel = await conversation.enter_async_context(network.dial("trunk-0"))
                    began_s = now_s()
                    await channel.send(Content(), payload)
                await channel.receive(Content)
                await channel.receive_payload(len(payload))
            took_s.append(now_s() - began_s)
            await asyncio.sleep(apart_s)

    large = [keep_sending(bytes(given.payload_kib << 10), [], 0) for _ in range(4)]
    cpu_s = time.process_time()
    await race(every([*large, keep_sending(b"", short_s, 0.1)]), asyncio.sleep(given.seconds + 2))
    share = (time.process_time() - cpu_s) / (given.seconds + 2)
    usual, worst = 1000 * statistics.median(short_s), 1000 * max(short_s)
    print(f"a short message: {usual:.0f} ms, at worst {worst:.0f} ms; {share:.0%} of a core")


def wire_bytes(pid: int) -> tuple[float, int, int]:
    """Returns the time, and what that process's namespace has sent and received."""
    lines = Path(f"/proc/{pid}/net/dev").read_text().splitlines()[2:]
    [counts] = (line.split(":")[1].split() for line in lines if "lo:" not in line)
    come, gone = (int(counts[at]) + _ETHERNET_BYTES * int(counts[at + 1]) for at in (0, 8))
    return time.monotonic(), gone, come


def describe(looks: list[tuple[float, int, int]], way: int) -> str:
    def rates(for_s: float) -> list[float]:
        pairs = zip(looks, looks[round(for_s / LOOK_S) :], strict=False)
        return [8e-6 * (end[way] - start[way]) / (end[0] - start[0]) for start, end in pairs]

    worst = ", ".join(f"{max(rates(s)):.2f} in {s:g} s" for s in (0.1, 1, 5))
    return f"median {statistics.median(rates(1)):.2f} Mbit/s; at most {worst}"


def measure(given: argparse.Namespace) -> None:
    # A path that loses packets carries them one by one, so that each header is counted.
    path = NetworkPath(1000, given.round_trip_ms, loss_percent=given.loss_percent or 1e-9)
    with tempfile.TemporaryDirectory() as home, laid(path) as ends, contextlib.ExitStack() as stack:
        authorities = Authorities.found(Path(home, "authorities"))
        for name in "trunk-0", "hospital-0":
            authorities.issue(name, Path(home, name))
        own = [sys.executable, "-m", "benchmarks.own_limit", *sys.argv[1:], "--home", home]
        server = stack.enter_context(subprocess.Popen([*ends.servers, *own, "--role", "echo"]))
        stack.callback(server.kill)
        time.sleep(WARMING_S)
        callers = [subprocess.Popen([*ends.hospital, *own, "--role", "call"]) for _ in range(2)]
        time.sleep(0.2)
        looks = []
        for _ in itertools.repeat(None, round((given.seconds + 1) / LOOK_S)):
            looks.append(wire_bytes(callers[0].pid))
            time.sleep(LOOK_S)
        if any(caller.wait() for caller in callers):
            sys.exit("A connection has failed.")
    print(f"up: {describe(looks, 1)}\ndown: {describe(looks, 2)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mbit-s", type=float, default=20)
    parser.add_argument("--round-trip-ms", type=float, default=20)
    parser.add_argument("--loss-percent", type=float, default=0)
    parser.add_argument("--payload-kib", type=int, default=1024)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--role", help=argparse.SUPPRESS)
    parser.add_argument("--home", type=Path, help=argparse.SUPPRESS)
    given = parser.parse_args()
    if given.role:
        asyncio.run(echo(given.home) if given.role == "echo" else call(given.home, given))
    else:
        measure(given)


if __name__ == "__main__":
    main()
