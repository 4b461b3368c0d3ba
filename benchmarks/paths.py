"""A long path between two network namespaces of one machine, across which TCP behaves as it would.

Each namespace has a TUN device. One process for each direction, `wire.c`, reads packets from one
device, holds them for as long as a link with a queue and a delay would, and writes them to the
other device. So it needs root, iproute2 and a C compiler, but no netem.

Unless packets are to be lost, the kernel hands over many packets as one. TCP still counts each of
them, and one process can then carry ten gigabits a second.
"""

import contextlib
import fcntl
import multiprocessing
import os
import random
import signal
import struct
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from splitledger.system.memory_files import memory_file

SERVERS_HOST = "192.0.2.2"  # and the hospitals have the odd addresses
_WITHIN = "ip", "netns", "exec"

# From <linux/if_tun.h>.
_TUNSETIFF, _TUNSETOFFLOAD = 0x400454CA, 0x400454D0
_IFF_TUN, _IFF_TAP, _IFF_NO_PI, _IFF_VNET_HDR = 0x1, 0x2, 0x1000, 0x4000
_TUN_F_CSUM, _TUN_F_TSO4 = 0x1, 0x2
_SEND_BUFFER_BYTES, _RECEIVE_BUFFER_BYTES = 4 << 20, 6 << 20  # the most that Linux tunes them to


@dataclass(frozen=True)
class NetworkPath:
    mbit_s: float
    round_trip_ms: float
    congestion: str = "cubic"
    packet_bytes: int = 1500
    loss_percent: float = 0.0
    queue_ms: float = 20.0  # a packet that would wait longer for the link is dropped
    shrink: int = 1  # divides the link's speed and the kernel's buffers alike

    @property
    def bytes_s(self) -> float:
        return self.mbit_s * 125_000 / self.shrink


@dataclass(frozen=True)
class Ends:
    """The words that run a command at each end of a path."""

    hospital: list[str]
    servers: list[str]
    wires: tuple[int, ...]  # the processes that deliver to the servers, and to the hospital


@contextlib.contextmanager
def laid(path: NetworkPath) -> Iterator[Ends]:
    """Makes the two namespaces and the link between them, and removes them afterwards."""
    with all_laid([path]) as [ends]:
        yield ends


@contextlib.contextmanager
def all_laid(paths: list[NetworkPath]) -> Iterator[list[Ends]]:
    """Gives each path a hospital's namespace of its own. The servers' is the same for all."""
    with contextlib.ExitStack() as stack:
        far, ends = stack.enter_context(_namespace(f"far{os.getpid()}", paths[0].shrink)), []
        for number, path in enumerate(paths):
            mark, host = f"-{number}" if number else "", f"192.0.2.{1 + 2 * number}"
            near = stack.enter_context(_namespace(f"near{os.getpid()}{mark}", path.shrink))
            devices = (
                stack.enter_context(_device(near, near, host, SERVERS_HOST, path)),
                stack.enter_context(_device(far, far + mark, SERVERS_HOST, host, path)),
            )
            wires = []
            for source, sink in devices, devices[::-1]:
                wire = multiprocessing.get_context("fork").Process(
                    target=carry, args=(source, sink, path), daemon=True
                )
                wire.start()
                stack.callback(wire.kill)
                wires.append(wire.pid or 0)
            ends.append(Ends([*_WITHIN, near], [*_WITHIN, far], tuple(wires)))
        yield ends


def keep_stalling(process: subprocess.Popen[bytes], wire: int, mean_s: float) -> None:
    """Stalls one end for half of the time, as a busy host stalls a virtual machine."""
    chance = random.Random(0)
    while process.poll() is None:
        for own, of_the_wire in (signal.SIGSTOP, signal.SIGUSR1), (signal.SIGCONT, signal.SIGUSR2):
            process.send_signal(own)
            with contextlib.suppress(ProcessLookupError):
                os.kill(wire, of_the_wire)
            time.sleep(chance.expovariate(1 / mean_s))


def _ip(words: str) -> None:
    subprocess.run(["ip", *words.split()], check=True)


@contextlib.contextmanager
def _namespace(name: str, shrink: int) -> Iterator[str]:
    _ip(f"netns add {name}")
    try:
        _ip(f"-n {name} link set lo up")
        settings = [
            f"net.ipv4.tcp_wmem=4096 16384 {_SEND_BUFFER_BYTES // shrink}",
            f"net.ipv4.tcp_rmem=4096 131072 {_RECEIVE_BUFFER_BYTES // shrink}",
        ]
        subprocess.run([*_WITHIN, name, "sysctl", "-q", *settings], check=True)
        yield name
    finally:
        _ip(f"netns delete {name}")


@contextlib.contextmanager
def _device(space: str, name: str, host: str, peer: str, path: NetworkPath) -> Iterator[int]:
    """Yields the descriptor of a namespace's device, behind which the `peer` lies."""
    device = new_device(name, path)
    try:
        _ip(f"link set {name} netns {space}")
        _ip(f"-n {space} link set {name} mtu {path.packet_bytes} txqueuelen 10000 up")
        _ip(f"-n {space} address add {host}/32 dev {name}")
        _ip(f"-n {space} route add {peer}/32 dev {name} congctl {path.congestion}")
        yield device
    finally:
        os.close(device)


def new_device(name: str, path: NetworkPath, is_ethernet: bool = False) -> int:
    """Makes the device at one end of a path, and returns its descriptor."""
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    flags = (_IFF_TAP if is_ethernet else _IFF_TUN) | _IFF_NO_PI | _IFF_VNET_HDR
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", name.encode(), flags))
    fcntl.ioctl(device, _TUNSETOFFLOAD, _TUN_F_CSUM | (0 if path.loss_percent else _TUN_F_TSO4))
    return device


def carry(source: int, sink: int, path: NetworkPath) -> None:
    """Carries one direction of the link, without end."""
    program = memory_file("wire")
    compiling = ["cc", "-O2", "-o", f"/proc/self/fd/{program}", Path(__file__).with_name("wire.c")]
    subprocess.run(compiling, check=True, pass_fds=[program])
    os.nice(-10)  # a wire does not wait for the processor
    for device in source, sink:
        os.set_inheritable(device, True)
    times_s = path.round_trip_ms / 2000, path.queue_ms / 1000
    words = source, sink, path.bytes_s, *times_s, path.loss_percent / 100
    os.execv(f"/proc/self/fd/{program}", ["wire", *map(str, words)])
