"""What this machine has to give: processors, memory and ports."""

import contextlib
import os
import random
import socket
from collections.abc import Iterator
from pathlib import Path

import psutil

from splitledger.config.chosen import Machine
from splitledger.config.job import Job
from splitledger.errors import FatalError
from splitledger.node.process import usable_memory_bytes
from splitledger.system.control_groups import core_quotas

HOST = "127.0.0.1"
_NODE_CORES = 6
_GOLDEN_SHARE = 0.618034  # steps of this size spread any run of neighbours evenly round a circle
_BLOCK_PORTS = 32
_BLOCKS = range(10_016, 65_504, _BLOCK_PORTS)


def usable_cores() -> int:
    """The processors that we may run on, or fewer if a quota says so."""
    return min([len(os.sched_getaffinity(0)), *core_quotas()])


def this_machine() -> Machine:
    """Returns what a run may take here, which leaves other programs the memory that they have."""
    memory_bytes = min(usable_memory_bytes(), psutil.virtual_memory().available)
    return Machine(cores=usable_cores(), memory_mib=memory_bytes >> 20)


def cores_for(name: str, job: Job) -> set[int]:
    """On a crowded machine, hospitals and servers each keep to a few cores, which overlap.

    Left to itself, Linux stacks threads that wake each other, and a sixth of the cores stand idle.
    """
    cores = sorted(os.sched_getaffinity(0))
    fewest = min(len(job.servers), len(job.hospitals))
    is_crowded = len(job.nodes) > len(cores) and fewest * _NODE_CORES >= 2 * len(cores)
    if is_crowded and name in job.servers:
        first = job.servers.index(name) * len(cores) // len(job.servers)
    elif is_crowded and name in job.hospitals:  # neighbours in the list are often of a size
        first = int(job.hospitals.index(name) * _GOLDEN_SHARE * len(cores))
    else:
        return set(cores)
    return {cores[(first + step) % len(cores)] for step in range(_NODE_CORES)}


@contextlib.contextmanager
def free_addresses(count: int) -> Iterator[list[str]]:
    """Addresses that stay ours even while the node that listens there is dead.

    Ports come in blocks, and a block belongs to whichever launcher listens on its first port.
    """
    with contextlib.ExitStack() as claims:
        ports: list[int] = []
        outgoing = _outgoing_blocks()
        for first in sorted(random.sample(_BLOCKS, len(_BLOCKS)), key=outgoing.__contains__):
            with contextlib.suppress(OSError):
                claims.enter_context(socket.create_server((HOST, first)))
                ports += filter(_is_free, range(first + 1, first + _BLOCK_PORTS))
            if len(ports) >= count:
                break
        else:
            raise FatalError(f"This machine does not have {count} free ports.")
        yield [f"{HOST}:{port}" for port in ports[:count]]


def free_address() -> str:
    """One that is free now. Unlike those of `free_addresses`, it is not kept for us."""
    with free_addresses(1) as [address]:
        return address


def _outgoing_blocks() -> range:
    """The last resort: while a node is dead, an outgoing call could take its port."""
    low, high = 32_768, 60_999
    with contextlib.suppress(OSError, ValueError):
        low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    return range(low - _BLOCK_PORTS + 1, high + 1)


def _is_free(port: int) -> bool:
    try:
        socket.create_server((HOST, port)).close()
    except OSError:
        return False
    return True
