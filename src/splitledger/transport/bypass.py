"""Lets a trunk server's `serve` reach other servers through a member, where a link is cut.

A job's process has `trunk/membership/detours.py`. `serve` has no heartbeats and no hurry, so it
goes by its last attempt at each direct link.
"""

import random
from collections.abc import Callable

from splitledger.config.timing import SUSPECT_S
from splitledger.system.concurrency import now_s
from splitledger.transport.tunnels import Tunnels

DIRECT = ""


class Bypass:
    def __init__(self, tunnels: Tunnels, can_do_without: Callable[[set[str]], bool]) -> None:
        """The members have the ledger to keep, so it spares them while it `can_do_without`."""
        self.tunnels, self._can_do_without = tunnels, can_do_without
        self._failed_s: dict[str, float] = {}  # by server: when its direct link last failed

    def ways_to(self, server: str) -> list[str]:
        """Returns the ways to try, in order. Each is `DIRECT` or a member's name."""
        members = self.tunnels.members
        if server not in self._failed_s or not members or self._can_do_without({*self._failed_s}):
            return [DIRECT]
        ways = [DIRECT, random.choice(members)]
        return ways if now_s() > self._failed_s[server] + SUSPECT_S else ways[::-1]

    def note(self, server: str, way: str, has_answered: bool) -> None:
        if way == DIRECT and has_answered:
            self._failed_s.pop(server, None)
        elif way == DIRECT:
            self._failed_s[server] = now_s()
