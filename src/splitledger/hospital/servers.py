"""Which trunk server a hospital turns to.

Any server can do anything. The hospital follows the log through one, its *home*, for as long as
that answers. A step goes to the server that has just finished another, because on a long link only
a connection that is in constant use runs at full speed. Now and then that server is compared with
some others, drawn at random from a few *favourites* whose pace the hospital knows.
"""

import collections
import random

from splitledger.concurrency import now_s
from splitledger.protocol.ports import Network

SUSPECT_S = 3.0  # by then the other servers have noticed too, and no longer list it as ready
FORGET_S = 30.0  # after which a server that was slow gets another chance
FAVOURITES = 8
DRAWN = 3
COMPARED_SHARE = 0.25  # of the steps
LOYALTY = 2.0  # another server must promise to be this many times as quick


class Servers:
    def __init__(self, network: Network, chance: random.Random) -> None:
        self._network = network
        self._chance = chance
        self._loads: dict[str, float] = {}  # in the order of its liking
        self._liking: dict[str, float] = collections.defaultdict(chance.random)
        self._failed_s: dict[str, float] = {}
        self._pace: dict[str, tuple[float, float]] = {}  # seconds a step, and when last measured
        self._vacated: list[str] = []  # one for each step that has ended and has no successor yet
        self.home = chance.choice(network.servers)

    def heard(self, loads: dict[str, float]) -> None:
        if not self._loads:
            self._failed_s.clear()  # no server is to blame for not being up before the first news
        known = sorted(self._network.servers, key=self._liking.__getitem__)
        self._loads = {name: loads[name] for name in known if name in loads}

    def failed(self, server: str) -> None:
        self._failed_s[server] = now_s()
        if server == self.home:
            longest_ago = min(
                self._network.servers, key=lambda name: self._failed_s.get(name, -1e18)
            )
            self.home = self._chance.choice(self._trusted() or [longest_ago])

    def served(self, server: str, took_s: float) -> None:
        usual_s = self._usual_s(server) or took_s
        self._pace[server] = (0.7 * usual_s + 0.3 * took_s, now_s())

    def vacate(self, server: str) -> None:
        self._vacated.append(server)

    def choose(self) -> str | None:
        trusted = self._trusted()
        last = self._vacated.pop() if self._vacated else None
        if last in trusted and self._chance.random() > COMPARED_SHARE:
            return last
        favourites = trusted[:FAVOURITES]
        drawn = self._chance.sample(favourites, min(DRAWN, len(favourites)))
        drawn += [server for server in trusted if server == last]
        # One that is not known is taken to be as quick as any, so that it is tried.
        quickest_s = min(filter(None, map(self._usual_s, drawn)), default=1.0)

        def expected_s(server: str) -> float:
            usual_s = self._usual_s(server) or 0.99 * quickest_s
            return (1 + self._loads[server]) * usual_s / (LOYALTY if server == last else 1)

        best = min(drawn, key=expected_s, default=None)
        if best is not None and best != last:
            self._loads[best] += 0.25  # until the next news says what it really is
        return best

    def _trusted(self) -> list[str]:
        since_s = now_s() - SUSPECT_S
        return [name for name in self._loads if self._failed_s.get(name, -1e18) < since_s]

    def _usual_s(self, server: str) -> float:
        """Nothing for a server that is not known."""
        usual_s, measured_s = self._pace.get(server, (0.0, now_s()))
        return usual_s if now_s() - measured_s < FORGET_S else 0.0
