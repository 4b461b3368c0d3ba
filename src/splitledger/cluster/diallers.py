"""Finds out which ledger member has made a connection to a relay.

etcd's members must all know a peer by one address, so the port does not tell. The kernel says which
socket is at the other end, and that socket is among the descriptors of one member's processes.

Members that are cut off dial again and again. So one look at their descriptors answers for all the
connections that wait, and a connection whose other end is gone costs no look at all.
"""

import asyncio
import contextlib
import os
import socket
import struct
from collections.abc import Mapping

from splitledger.cluster.processes import group_of

STRANGER = "no ledger member"
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY = 4, 20


class Diallers:
    def __init__(self) -> None:
        self.groups: Mapping[str, int] = {}  # the process group of each member
        self._members: dict[int, str] = {}  # by the ID of each process in those groups
        self._owners: dict[str, str] = {}  # by socket, at the last look
        self._looks = 0  # that have begun
        self._looking = asyncio.Lock()

    async def of(self, connection: socket.socket) -> str | None:
        """Returns the member that has dialled, or `STRANGER`, or None if the dialler is gone."""
        if not (inode := far_inode(connection)):
            return None
        wanted, looks = f"socket:[{inode}]", self._looks
        async with self._looking:
            if self._looks == looks:  # or a look that began after this connection has ended
                self._looks += 1
                self._owners = await asyncio.to_thread(self._read_owners)
            if wanted not in self._owners and far_inode(connection):  # as with a new etcd
                self._members = await asyncio.to_thread(self._find_members)
                self._owners = await asyncio.to_thread(self._read_owners)
            owner = self._owners.get(wanted)
        return owner or (STRANGER if far_inode(connection) else None)

    def _find_members(self) -> dict[int, str]:
        return {pid: name for name, group in self.groups.items() for pid in group_of(group)}

    def _read_owners(self) -> dict[str, str]:
        owners = {}
        for pid, name in self._members.items():
            # A process may end, or close a descriptor, while it is looked at.
            with contextlib.suppress(OSError), os.scandir(f"/proc/{pid}/fd") as descriptors:
                for descriptor in descriptors:
                    with contextlib.suppress(OSError):
                        owners[os.readlink(descriptor)] = name  # noqa: PTH115
        return owners


def far_inode(connection: socket.socket) -> int:
    """Returns the inode of the socket at the other end, or 0 if no process holds that any more.

    It asks for one socket by its addresses, as in sock_diag(7). /proc/net/tcp would list all.
    """
    try:
        (far, far_port), (near, near_port) = connection.getpeername(), connection.getsockname()
    except OSError:  # the connection has been reset
        return 0
    ends = struct.pack("!HH16s16s", far_port, near_port, *map(socket.inet_aton, (far, near)))
    any_state = struct.pack("BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1)
    request = any_state + ends + struct.pack("Iii", 0, -1, -1)  # any interface, any cookie
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("IHH8x", 16 + len(request), _SOCK_DIAG_BY_FAMILY, 1) + request)
        kind, inode = struct.unpack_from("4xH78xI", kernel.recv(4096))
    return int(inode) if kind == _SOCK_DIAG_BY_FAMILY else 0
