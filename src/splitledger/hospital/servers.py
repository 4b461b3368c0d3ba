"""Which trunk server a hospital turns to.

Any server can do anything. The hospital follows the log through one, its *home*, for as long as
that answers, and gives each step to the better of two drawn at random from those that are ready.
"""

import random

from splitledger.concurrency import now_s
from splitledger.protocol.ports import Network

SHUN_S = 3.0  # by then the other servers have noticed too, and no longer list it as ready
FORGET_S = 30.0  # after which a server that was slow gets another chance


class Servers:
    def __init__(self, network: Network, chance: random.Random) -> None:
        self._network = network
        self._chance = chance
        self._loads: dict[str, float] = {}
        self._failed_s: dict[str, float] = {}
        self._pace: dict[str, tuple[float, float]] = {}  # seconds a step, and when last measured
        self.home = chance.choice(network.servers)

    def heard(self, loads: dict[str, float]) -> None:
        if not self._loads:
            self._failed_s.clear()  # no server is to blame for not being up before the first news
        self._loads = {name: loads[name] for name in self._network.servers if name in loads}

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

    def choose(self) -> str | None:
        trusted = self._trusted()
        drawn = self._chance.sample(trusted, min(2, len(trusted)))
        best = min(drawn, key=self._expected_s, default=None)
        if best is not None:
            self._loads[best] += 0.25  # until the next news says what it really is
        return best

    def _trusted(self) -> list[str]:
        since_s = now_s() - SHUN_S
        return [name for name in self._loads if self._failed_s.get(name, -1e18) < since_s]

    def _expected_s(self, server: str) -> float:
        return (1 + self._loads[server]) * self._usual_s(server)

    def _usual_s(self, server: str) -> float:
        """Nothing for a server that is not known, so that it is tried."""
        usual_s, measured_s = self._pace.get(server, (0.0, now_s()))
        return usual_s if now_s() - measured_s < FORGET_S else 0.0
