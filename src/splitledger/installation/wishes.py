"""Which closed jobs a trunk server opens, as callers ask for them.

Each open job is a process, so only a few are open at once, and the others wait their turn. No
caller can end a process that another has asked for. A hospital or an operator has one *wish* at a
time, so none of them can take all the places. The other servers have places of their own.
"""

import itertools

from splitledger.concurrency import now_s
from splitledger.config.node import role_of
from splitledger.config.timing import WISH_S

PLACES = 2


class Wishes:
    def __init__(self) -> None:
        self._of_servers: dict[str, None] = {}  # runs, the oldest first
        self._of_others: dict[str, tuple[str, float]] = {}  # by caller: the run, and since when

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
        others = dict.fromkeys(run for run, _ in self._of_others.values())
        lines = (filter(possible.__contains__, line) for line in (self._of_servers, others))
        return {run for line in lines for run in itertools.islice(line, PLACES)}
