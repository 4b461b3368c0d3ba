"""Records which trunk servers share a machine, and so may lose their disks together.

Servers share a machine if they have the same host in the alliance file. The log names each one's
host, in `Begin` or in its `Add`, so that every server counts in the same way.

There is one rule. *N copies* of something are on N servers, which are on N machines. A run that has
fewer servers or fewer machines uses all that it has. So a run on one machine counts disks, and a
run on two machines puts three copies on two machines.
"""

import collections
from collections.abc import Collection, Iterable, Mapping

import msgspec

from splitledger.config.node import host_of

FEWEST_MACHINES = 2  # outside a trial


class Machines(msgspec.Struct):
    hosts: dict[str, str] = {}  # a server that is not named here has a machine to itself

    @classmethod
    def at(cls, addresses: Mapping[str, str]) -> "Machines":
        return cls({server: host_of(address) for server, address in addresses.items()})

    def of(self, server: str) -> str:
        return self.hosts.get(server, server)

    def count(self, servers: Iterable[str]) -> int:
        return len(set(map(self.of, servers)))

    def shared(self) -> list[list[str]]:
        """The servers of each machine that has several."""
        by_host = collections.defaultdict(list)
        for server, host in self.hosts.items():
            by_host[host].append(server)
        return [servers for servers in by_host.values() if len(servers) > 1]

    def are_enough(self, holders: Collection[str], copies: int, among: Collection[str]) -> bool:
        """Whether the holders have so many copies, as far as the servers `among` could."""
        servers, machines = min(copies, len(among)), min(copies, self.count(among))
        return len(holders) >= servers and self.count(holders) >= machines

    def survive_a_loss(self, holders: Collection[str], among: Collection[str]) -> bool:
        """Whether the holders are on two machines, as far as the servers `among` could be."""
        return self.count(holders) >= min(FEWEST_MACHINES, self.count(among))

    def would_add(self, server: str, holders: Collection[str], copies: int) -> bool:
        """Whether a copy on this server would bring the holders nearer to so many."""
        return len(holders) < copies or self.count(holders) < min(
            copies, self.count([*holders, server])
        )

    def spread(self, servers: Iterable[str]) -> list[str]:
        """The first server of each machine, then the second of each, and so on."""
        before: collections.Counter[str] = collections.Counter()
        turns = {}
        for server in servers:
            turns[server] = before[self.of(server)]
            before[self.of(server)] += 1
        return sorted(turns, key=turns.__getitem__)

    def copied_through(self, lengths: Mapping[str, int], copies: int) -> int:
        """How much of the log has so many copies, given how much each server has on its disk."""
        longest_first = sorted(lengths, key=lengths.__getitem__, reverse=True)
        return min(map(lengths.__getitem__, self.spread(longest_first)[:copies]), default=0)
