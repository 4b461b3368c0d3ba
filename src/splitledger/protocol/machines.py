"""Records which trunk servers may lose their disks together: those of a machine, and of a zone.

Servers share a machine if they have the same host in the alliance file. The log names each one's
host, in `Begin` or in its `Add`, and the zones in `Zoned`, so that every server counts in the same
way. Where no zones are named, each machine is a zone of its own. Where they are, a server that they
leave out counts for no zone, as it could be in any.

There is one rule. *N copies* of something are on N servers, which are on N machines, which are in N
zones. A run that has fewer servers, machines or zones uses all that it has. So a run on one machine
counts disks, and a run in two zones puts three copies on three machines in those two zones.
"""

import collections
from collections.abc import Callable, Collection, Hashable, Iterable, Mapping

import msgspec

from splitledger.config.node import host_of
from splitledger.config.zones import NO_ZONES, Zones

FEWEST_ZONES = 2  # outside a trial
_UNKNOWN_ZONE = ""


class Machines(msgspec.Struct):
    hosts: dict[str, str] = {}  # a server that is not named here has a machine to itself
    zones: Zones = NO_ZONES

    @classmethod
    def at(cls, addresses: Mapping[str, str], zones: Zones = NO_ZONES) -> "Machines":
        return cls({server: host_of(address) for server, address in addresses.items()}, zones)

    def host_of(self, server: str) -> str:
        return self.hosts.get(server, server)

    def zone_of(self, server: str) -> str:
        named = self.zones.of
        return named.get(server, _UNKNOWN_ZONE) if named else self.host_of(server)

    def count_machines(self, servers: Iterable[str]) -> int:
        return len(set(map(self.host_of, servers)))

    def count_zones(self, servers: Iterable[str]) -> int:
        return len(set(map(self.zone_of, servers)) - {_UNKNOWN_ZONE})

    @property
    def unit(self) -> str:
        """The word for a zone in a message, as most alliances have named none."""
        return "zone" if self.zones.of else "machine"

    def in_words(self, which: str) -> str:
        """Returns words such as "in two zones", or "on two machines" if no zones are named."""
        return f"{'in' if self.zones.of else 'on'} {which} {self.unit}{'s' * (which == 'two')}"

    def shared(self) -> list[list[str]]:
        """Returns the servers of each zone that has several."""
        by_zone = collections.defaultdict(list)
        for server in self.hosts:
            by_zone[self.zone_of(server)].append(server)
        return [servers for servers in by_zone.values() if len(servers) > 1]

    def are_enough(self, holders: Collection[str], copies: int, among: Collection[str]) -> bool:
        """Says whether the holders have so many copies, as far as the servers `among` could."""
        return all(
            (held := count(holders)) >= copies or held >= count(among)
            for count in (len, self.count_machines, self.count_zones)
        )

    def survive_a_loss(self, holders: Collection[str], among: Collection[str]) -> bool:
        """Says whether the holders are in two zones, as far as the servers `among` could be."""
        return all(
            count(holders) >= min(FEWEST_ZONES, count(among))
            for count in (self.count_machines, self.count_zones)
        )

    def are_few(self, silent: Collection[str], among: Collection[str]) -> bool:
        """Says whether, of any two zones, some server is not among the silent ones."""
        has_zones = all(map(self.zone_of, silent))
        counts = self.count_machines, *[self.count_zones] * has_zones
        return any(count(silent) <= min(1, max(0, count(among) - 2)) for count in counts)

    def would_add(self, server: str, holders: Collection[str], copies: int) -> bool:
        """Says whether a copy on this server would bring the holders nearer to so many."""
        return len(holders) < copies or not self.are_enough(holders, copies, [*holders, server])

    def spread(self, servers: Iterable[str]) -> list[str]:
        """Orders the servers so that the first N have as many zones and machines as any N have.

        The first server of each machine comes first, then the second of each, and so on. Within
        such a turn, the zones take turns.
        """
        if not self.zones.of:
            return list(_in_turns(servers, self.host_of))
        turns = _in_turns(servers, lambda server: (self.zone_of(server), self.host_of(server)))
        by_zone = _in_turns(turns, self.zone_of)
        return sorted(by_zone, key=lambda s: (turns[s], self.zone_of(s) == _UNKNOWN_ZONE))

    def copied_through(self, lengths: Mapping[str, int], copies: int) -> int:
        """Returns how much of the log has so many copies, given how much each server has."""
        longest_first = sorted(lengths, key=lengths.__getitem__, reverse=True)
        return min(map(lengths.__getitem__, self.spread(longest_first)[:copies]), default=0)


def _in_turns(servers: Iterable[str], group_of: Callable[[str], Hashable]) -> dict[str, int]:
    """Orders the servers by how many of their own group come before them, and returns that too."""
    before: collections.Counter[Hashable] = collections.Counter()
    turns = {}
    for server in servers:
        turns[server] = before[group := group_of(server)]
        before[group] += 1
    return dict(sorted(turns.items(), key=lambda each: each[1]))
