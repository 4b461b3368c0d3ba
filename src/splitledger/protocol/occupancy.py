"""Keeps a slow site to half of the servers, when a server has memory for only one pass.

`budget.py` gives no site more than half of a server, but it cannot split a pass. A site *occupies*
a server once it has left no room for anyone else for `reclaim_s`. Its pass is not cut short for
that, or a site on a thin link would never finish one. Instead, the heartbeats tell each server who
occupies the others, and the servers are shared as a larger server's passes would be:

- A site that occupies half of the servers is given memory at no other.
- If it has come to occupy more, it keeps those whose names come first, and makes way at the rest.
- Whoever waits at an occupied server is sent away, as long as there is a better one to go to.

None of this happens at a server with memory for two passes, or in a run with only one server.
"""

from collections.abc import Mapping
from typing import NamedTuple

from splitledger.protocol.budget import Budget, Claim


class Occupancy(NamedTuple):
    server: str = ""
    occupant: str = ""  # of this server, if it has one
    elsewhere: Mapping[str, str] = {}  # the same, of each other server that takes steps

    def has_its_share(self, hospital: str) -> bool:
        """Without this server."""
        return self._is_a_share([*self.elsewhere.values()].count(hospital))

    def to_turn_away(self, budget: Budget) -> list[Claim]:
        """Call it after `Budget.grant`."""
        occupant = self.occupant
        others = [claim for claim in budget.waiting if claim.hospital != occupant]
        before = [site for server, site in self.elsewhere.items() if server < self.server]
        if occupant and others and self._is_a_share(before.count(occupant)):
            return [claim for claim in budget.held + budget.waiting if claim.hospital == occupant]
        if occupant and ("" in self.elsewhere.values() or self.has_its_share(occupant)):
            return others
        return [claim for claim in budget.waiting if self.has_its_share(claim.hospital)]

    def _is_a_share(self, servers: int) -> bool:
        return servers >= max(1, (len(self.elsewhere) + 1) // 2)
