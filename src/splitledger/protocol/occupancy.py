"""Keeps a slow site to half of the servers, when a server has memory for only one pass.

`budget.py` gives no site more than half of a server, but it cannot split a pass. A site *occupies*
a server once it has left no room for anyone else for `reclaim_s`. Its pass is not cut short for
that, or a site on a thin link would never finish one. Instead each server names its *occupant* in
its reports, the heartbeats tell the others, and the servers are shared as a server's passes are:

- A site may occupy half of the servers. If more name it, it keeps those whose names come first.
  The others grant it nothing, and take back what it holds as soon as another site waits.
- A site that waits behind an occupant is turned away if a better server exists, and asks there.

A server goes on naming its occupant for a while after the pass. Otherwise every server would seem
free between two slow passes, and those who wait would be sent to and fro, and miss every turn.

None of this happens at a server with memory for two passes, or in a run with only one server.
"""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass

from splitledger.config.timing import timing
from splitledger.protocol.budget import Budget, Claim

NAMED_TIMES = 4  # `reclaim_s`: long enough for the next slow pass to be noticed and told of


@dataclass
class Occupancy:
    _budget: Budget
    _pass_bytes: int
    _server: str
    _elsewhere: Callable[[], Mapping[str, str]]  # whom each other server that takes steps names

    def __post_init__(self) -> None:
        self._last, self._named_until_s = "", -math.inf

    def occupant(self, now_s: float) -> str:
        """The site that occupies this server or has lately done so, if there is one."""
        if site := self._occupying(now_s):
            self._last, self._named_until_s = site, now_s + NAMED_TIMES * timing().reclaim_s
        return self._last if now_s < self._named_until_s else ""

    def is_welcome(self, hospital: str, now_s: float) -> bool:
        servers = [server for server, site in self._elsewhere().items() if site == hospital]
        if hospital == self.occupant(now_s):
            servers = [server for server in servers if server < self._server]
        return len(servers) < self._share

    def to_turn_away(self, now_s: float) -> list[Claim]:
        """Call it after `Budget.grant`."""
        budget, site = self._budget, self._occupying(now_s)
        behind = [claim for claim in budget.waiting if claim.hospital != site]
        if site and behind:
            if not self.is_welcome(site, now_s):
                return [claim for claim in budget.held + budget.waiting if claim.hospital == site]
            named = [*self._elsewhere().values()]
            if "" in named or named.count(site) >= self._share:  # then it must leave one of those
                return behind
        return [claim for claim in budget.waiting if not self.is_welcome(claim.hospital, now_s)]

    @property
    def _share(self) -> int:
        return max(1, (len(self._elsewhere()) + 1) // 2)

    def _occupying(self, now_s: float) -> str:
        budget = self._budget
        for claim in budget.held if budget.site_share < 1 else ():
            is_long = not claim.is_answered and now_s - claim.granted_s >= timing().reclaim_s
            if is_long and budget.held_by(claim.hospital) + self._pass_bytes > budget.limit_bytes:
                return claim.hospital
        return ""
