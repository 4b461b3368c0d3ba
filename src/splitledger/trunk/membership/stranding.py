"""Says which zone is missing, when too few are left for a step to be saved.

A step needs replicas in two zones. A server that reads the ledger, but has heard of no live
server in a second zone for some seconds, is *stranded*. It tells the operator and the hospitals
the cause, and starts no step. Each step would be refused, and the refusals would fill a ledger that
cannot be trimmed meanwhile. No step's safety rests on this.

The log needs two zones too. So a live server does not count if it is so far behind that the
ledger has grown large. Its disk may be full, or it may be cut off from the ledger.
"""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass

from splitledger.config.timing import LOOK_S, timing
from splitledger.protocol.messages import MAX_WAITING_CHARACTERS
from splitledger.protocol.state import State
from splitledger.system.concurrency import Waits
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.replicas.placement import FEWEST_REPLICAS

MOST_UNARCHIVED = 10_000  # entries that the ledger cannot trim, and that a bootstrap must carry


@dataclass
class Stranding:
    _state: State
    _peers: Peers
    _reads_the_ledger: Callable[[], bool]
    _waits: Waits
    words: str = ""  # for what it waits, or none

    def __post_init__(self) -> None:
        self._archived = self._state.position  # the most that two zones are known to have had

    @property
    def is_stranded(self) -> bool:
        """It ends with the first news of a second zone, and not only at the next look."""
        return bool(self.words and self._missing())

    async def run(self) -> None:
        """It counts its looks and not the time, in which it may itself have been paused."""
        looks = 0
        with self._waits.on(lambda: self.words):
            while True:
                await asyncio.sleep(LOOK_S)
                self._archived = max(self._archived, self._peers.archived_on(FEWEST_REPLICAS))
                # Without the ledger no coordinator is elected, so nobody says who is there.
                can_tell = self._reads_the_ledger() and not self._state.finished
                missing = self._missing() if can_tell else []
                looks = looks + 1 if missing else 0
                is_lasting = looks * LOOK_S > timing().out_of_touch_s
                self.words = self._describe(missing) if is_lasting else ""

    def _missing(self) -> list[str]:
        """The servers of which any one would end the wait."""
        machines, keepers = self._peers.machines, self._peers.keepers(0)
        present = list(filter(self._is_of_use, keepers))
        if machines.are_enough(present, FEWEST_REPLICAS, keepers):
            return []
        absent = [server for server in keepers if server not in present]
        apart = [server for server in absent if machines.count_zones([*present, server]) > 1]
        return apart or absent

    def _is_of_use(self, server: str) -> bool:
        peers, due = self._peers, self._state.position - MOST_UNARCHIVED
        holds_up_trimming = max(self._archived, peers.durable_on(server)) < due
        return server == peers.name or (peers.is_lately_heard(server) and not holds_up_trimming)

    def _describe(self, missing: list[str]) -> str:
        machines = self._peers.machines
        zones, unit = list(dict.fromkeys(map(machines.zone_of, missing))), machines.unit
        are_several = machines.count_zones(self._peers.keepers(0)) > 1
        places = machines.in_words("two") if are_several else "on two servers"
        which = ", ".join(missing[:4]) + (" and others" if missing[4:] else "")
        words = (
            f"a trunk server {machines.in_words('the')} {' or '.join(zones[:4])} ({which}), as "
            f"every step is kept {places}. Start that server, or fix its link or its disk"
        )
        if len(zones) == 1:  # or it is more likely that this server is the one that is cut off
            retire = f"`splitledger retire DIR {missing[0]}`"
            if self._state.roster.fewest_machines > 1:
                retire = f"`splitledger add-server` for a new {unit}, and then {retire}"
            likewise = ", and retires the others likewise" if missing[1:] else ""
            words += f". If it will never return, the operator runs {retire}{likewise}"
        return words[:MAX_WAITING_CHARACTERS]
