"""Decides which closed jobs a trunk server opens, according to what callers ask for.

Each open job is a process, so only a few are open at once, and they take turns with any others.
A hospital or an operator has one *wish* at a time, so none of them can take all the places. The
other servers have places of their own.
"""

import math

from splitledger.concurrency import now_s
from splitledger.config.node import role_of
from splitledger.config.timing import PLACE_S, WISH_S

PLACES = 2


class Wishes:
    def __init__(self) -> None:
        self._of_servers: dict[str, None] = {}  # runs, the oldest first
        self._of_others: dict[str, tuple[str, float]] = {}  # by caller: the run, and since when
        self._granted_s: dict[str, float] = {}  # since when

    def note(self, caller: str, run: str) -> None:
        if role_of(caller) == "trunk":
            self._of_servers[run] = None
        elif caller not in self._of_others:
            self._of_others[caller] = run, now_s()
        elif (last := self._of_others[caller])[0] != run and now_s() > last[1] + WISH_S:
            del self._of_others[caller]
            self._of_others[caller] = run, now_s()

    def forget(self, run: str) -> None:
        self._of_servers.pop(run, None)
        self._of_others = {who: its for who, its in self._of_others.items() if its[0] != run}

    def granted(self, possible: set[str]) -> set[str]:
        since_s, self._granted_s = self._granted_s, {}
        others = dict.fromkeys(run for run, _ in self._of_others.values())
        for wished in [*self._of_servers], [*others]:
            line = [run for run in wished if run in possible]
            if line[PLACES:] and now_s() > since_s.get(line[0], math.inf) + PLACE_S:
                self.forget(line.pop(0))  # whoever still needs it asks again, and is last
            self._granted_s |= {run: since_s.get(run, now_s()) for run in line[:PLACES]}
        return {*self._granted_s}
