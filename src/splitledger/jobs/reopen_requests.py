"""Decides which closed jobs a trunk server opens, according to what callers ask for.

Each open job is a process, so only a few have a *place* at once, and the other *requests* wait in
line. A job gives up its place only to one that waits, and never while its process is starting.
A hospital or an operator can have only a few requests, so none can make the line long. The other
servers have places of their own.
"""

from splitledger.config.node import role_of
from splitledger.config.timing import CLOSED_FOR_PEERS_S, PLACE_S
from splitledger.system.concurrency import now_s

PLACES = 2


class ReopenRequests:
    def __init__(self) -> None:
        self._of_servers: dict[str, str] = {}  # who first asked, by run, the oldest first
        self._of_others: dict[str, str] = {}
        self._granted_s: dict[str, float] = {}  # since when each has been answering
        self._turns_s: dict[str, float] = {}  # of those that were cut short, so that each can end

    def note(self, caller: str, run: str) -> None:
        """The caller has found no process that answers for the job."""
        self.note_starting(run)
        if role_of(caller) == "trunk":
            self._of_servers.setdefault(run, caller)
        elif [*self._of_others.values()].count(caller) <= PLACES:
            self._of_others.setdefault(run, caller)

    def note_starting(self, run: str) -> None:
        if run in self._granted_s:
            self._granted_s[run] = now_s()

    def forget(self, run: str) -> None:
        for each in self._of_servers, self._of_others, self._turns_s:
            each.pop(run, None)

    def granted(self, possible: set[str], is_recovering: bool = False) -> set[str]:
        """`recover` needs a glance at every job in turn, and nothing trains until it has ended."""
        for run in {*self._of_servers, *self._of_others} - possible:
            self.forget(run)
        for line in (lines := (self._of_servers, self._of_others)):
            self._make_way(line, CLOSED_FOR_PEERS_S if is_recovering else PLACE_S)
        placed = (run for line in lines for run in [*line][:PLACES])
        self._granted_s = {run: self._granted_s.get(run, now_s()) for run in placed}
        return {*self._granted_s}

    def _make_way(self, line: dict[str, str], first_turn_s: float) -> None:
        """A caller that has a place can take only its own."""
        placed, waiting = [*line][:PLACES], [*line][PLACES:]
        for run in placed:
            others = {line[each] for each in placed} - {line[run]}
            due = [each for each in waiting if line[each] not in others]
            turn_s = min(self._turns_s.get(each, first_turn_s) for each in (run, *due))
            if due and now_s() > self._granted_s.get(run, now_s()) + turn_s:
                self.forget(run)  # whoever still needs it asks again, and is last
                self._turns_s[run] = 2 * turn_s
                line |= {each: line.pop(each) for each in waiting if each != due[0]}
                return
