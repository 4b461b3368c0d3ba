"""Chooses the trunk server to which a hospital sends its next request.

Any server can do anything. The hospital follows the log through one, its *home*, for as long as
that answers and takes steps. Its steps go to the `homes` that the coordinator has planned for them
(`protocol/homes.py`), in turn. While it cannot use those, they all go to one other server.
If step after step at a server is slower on the wire than the link allows, the hospital leaves it.

The servers of a zone often fail together, so after a failure it turns to another zone. A server
that it could not reach gets no step until it answers again, as each try would cost a step seconds.
One that answers, but fails step after step while others do not, is tried ever more seldom.
"""

import asyncio
import bisect
import collections
import contextlib
import itertools
import logging
import math
import random
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from typing import NoReturn

from splitledger.config.timing import ANSWER_S, AVOID_S, SLOW_PATH_S, timing
from splitledger.protocol.messages import Redirect
from splitledger.protocol.ports import DeclinedError, LinkError, Network
from splitledger.system.concurrency import Signal, every, now_s

log = logging.getLogger(__name__)

SLOW_STEPS = 6  # in a row at one server, in one direction. Leaving costs a new connection.
SLOW_LANE_STEPS = 32  # likewise. New lanes are slow for seconds, at this server and at the next.


class Servers:
    def __init__(self, network: Network, chance: random.Random) -> None:
        self._network = network
        self._chance = chance
        self._ready: list[str] = []
        self._together: list[list[str]] = []
        self._voters: list[str] = []  # as in `News`
        self._heard_s = -math.inf
        self._failed_s: dict[str, float] = {}
        self._unreached: set[str] = set()  # since they last answered
        self._is_trying, self._changed = False, Signal()  # those, in `keep_trying`
        self._were_slow = collections.defaultdict[str, collections.deque[tuple[bool, bool]]](
            lambda: collections.deque(maxlen=SLOW_LANE_STEPS)
        )
        self._left_s: dict[str, float] = {}  # when, for a slow path
        self._voted_s = -math.inf  # when a step last did, at any server
        # Of each server that has failed every step of late: since when it gets none, and how long.
        self._shunned: dict[str, tuple[float, float]] = {}
        self.homes: list[str] = []
        self._sent_s = -math.inf  # when a server last sent it there
        self._turns = itertools.count()
        self._refuge = ""  # where a step last went that could not go home
        self._steps: dict[asyncio.Timeout, tuple[str, float]] = {}  # where each began, and when
        self.home = chance.choice(network.servers)

    @property
    def known(self) -> list[str]:
        return list(self._network.servers)

    @property
    def is_alone(self) -> bool:
        """Whether the job has only one server that may compute. One that is down counts."""
        return len(self._voters or self.known) == 1

    def note_voters(self, voters: list[str], together: list[list[str]]) -> None:
        self._voters, self._together = voters, together

    def heard(self, ready: list[str], together: list[list[str]]) -> None:
        if not self._ready:
            self._failed_s.clear()  # no server is to blame for not being up before the first news
            self._unreached.clear()
        self._ready, self._together, self._heard_s = ready, together, now_s()
        self._changed.notify()
        if self.home not in ready and self._trusted():  # it is slow, or is leaving the run
            self.leave_home()

    @contextlib.asynccontextmanager
    async def while_of_use(self, server: str) -> AsyncIterator[None]:
        """Ends the step or ask within it with `LinkError` if its server is said to be unable."""
        try:
            async with (limit := asyncio.timeout(None)):
                self._steps[limit] = server, now_s()
                yield
        except TimeoutError:
            if not limit.expired():
                raise
            raise LinkError(f"the other servers cannot reach {server}, or only slowly") from None
        finally:
            self._steps.pop(limit, None)

    def take_steps_from(self, unable: Collection[str]) -> None:
        """Such a step could take its whole lease, and all later steps would wait for it."""
        for limit, (server, began_s) in list(self._steps.items()):
            if server in unable:  # which may be only a little slow, and so gets a little time
                # Less, if this hospital has been waiting since before the step began.
                since_s = min(began_s, max(self._voted_s, began_s - timing().silence_s / 2))
                limit.reschedule(since_s + timing().silence_s)
                del self._steps[limit]

    def failed(self, server: str, why: object) -> None:
        if server in self._trusted():
            log.warning("avoids %s for a while: %s", server, why)
        self._failed_s[server] = now_s()
        if self._is_trying and not isinstance(why, DeclinedError):
            self._unreached.add(server)
            self._changed.notify()
        if server == self.home or (self.home in self._beside_failures() and self._apart()):
            self.home = self._any()

    def lost_a_step(self, server: str, why: LinkError) -> None:
        """The server is shunned for twice as long as before, if another has served a step since."""
        self.failed(server, why)
        if isinstance(why, DeclinedError) and why.reason == "lease-expired":
            return  # which a slow hospital meets at any server
        since_s, for_s = self._shunned.get(server, (-math.inf, AVOID_S / 2))
        if now_s() >= since_s + for_s and self._voted_s > since_s:
            self._shunned[server] = now_s(), min(2 * for_s, SLOW_PATH_S)

    async def keep_trying(self, call: Callable[[str], Awaitable[object]]) -> NoReturn:
        """Calls the servers that take steps, but that it could not reach, until they answer."""

        async def try_to_reach(server: str) -> None:
            with contextlib.suppress(LinkError, TimeoutError):
                with contextlib.suppress(DeclinedError):  # which is an answer too
                    async with asyncio.timeout(3 * timing().silence_s):
                        await call(server)
                self._unreached.discard(server)

        self._is_trying = True
        try:
            while True:
                await self._changed.until(lambda: self._unreached.intersection(self._ready))
                await asyncio.sleep(ANSWER_S)
                await every(map(try_to_reach, sorted(self._unreached.intersection(self._ready))))
        finally:
            self._is_trying, self._unreached = False, set()

    def leave_home(self) -> None:
        """Though it has not failed."""
        self.home = self._any()

    def leave_late_home(self) -> None:
        if (other := self.beside_home()[0]) in self._trusted():
            self.home = other

    def vacate(self, server: str, were_slow: tuple[bool, bool], has_lanes: bool = False) -> None:
        """Leaves slow servers one by one, and never the last, as the link itself may be slow."""
        steps = SLOW_LANE_STEPS if has_lanes else SLOW_STEPS
        self._were_slow[server].append(were_slow)
        recent = list(self._were_slow[server])[-steps:]
        # An upload has its server's link to itself, but a download may only be letting others pass.
        is_slow = sum(up for up, _ in recent) == steps
        is_slow |= (
            sum(down for _, down in self._were_slow[server]) == self._were_slow[server].maxlen
        )
        is_due = now_s() - max(self._left_s.values(), default=-math.inf) > AVOID_S
        if is_slow and is_due and len(self._quick(self._trusted())) > 1:
            slowest = max(self._were_slow, key=self._share_of_slow_payloads)
            log.info("avoids %s for a while, because the network path to it is slow", slowest)
            self._left_s[slowest] = now_s()
            self._were_slow.clear()
        self._shunned.pop(server, None)
        self._voted_s = now_s()

    def _share_of_slow_payloads(self, server: str) -> float:
        """A slow path holds up the payloads to other servers too, but not every one of them."""
        recent = list(self._were_slow[server])[-SLOW_STEPS:]
        return sum(map(sum, recent)) / max(len(recent), SLOW_STEPS // 2)

    def choose(self) -> str:
        """Returns the server at which the next step is to ask."""
        acceptable = self._quick(self._apart() or self._trusted())
        # Until some server has served it again, it would only look for one less widely.
        served_s = max(self._voted_s, self._sent_s)
        homes = [s for s in self.homes if s in acceptable and self._last_failed_s(s) <= served_s]
        if homes:
            return homes[next(self._turns) % len(homes)]
        # Steps that spread over several servers would leave all their lanes too idle to get warm.
        if self._refuge not in acceptable:
            self._refuge = self._any()
        return self._refuge

    def sent_away(self, server: str, redirect: Redirect) -> None:
        self.homes, self._sent_s = redirect.homes, now_s()
        if server == self._refuge and not redirect.takes_steps:
            self._refuge = ""

    def to_ask(
        self, count: int, turn: int, asked: Collection[str], heard: Collection[str]
    ) -> list[str]:
        """Returns up to `count` servers that are to do the same work, and are not `asked` yet.

        The first of all is the trusted server that comes `turn` places after the home, in a ring.
        The others are in other zones than those already `heard`, if a server there is in order.
        """
        ring = sorted(self._apart() or self._trusted()) or [self.home]
        first = ring[(bisect.bisect_left(ring, self.home) + turn) % len(ring)]
        voters = sorted(each for each in self.known if each in (self._voters or [each]))
        trusted, chosen = self._trusted(), list[str]()

        def rank(server: str) -> tuple[bool, float, bool]:
            zone = next((some for some in self._together if server in some), [])
            failed_s = self._last_failed_s(server) if self._has_failed(server) else -math.inf
            return server not in trusted, failed_s, any(s in zone for s in (*heard, *chosen))

        while len(chosen) < count and (left := [s for s in voters if s not in (*asked, *chosen)]):
            least = min(map(rank, left))
            best = [server for server in left if rank(server) == least]
            spread = best[bisect.bisect_left(voters, first) % len(best)]
            chosen.append(first if first in best else spread)
        return chosen

    def beside_home(self) -> list[str]:
        """Returns all servers, in the order in which to ask them if the home's news is late."""
        near = next((some for some in self._together if self.home in some), [self.home])
        trusted, known = self._trusted(), self.known
        at = known.index(self.home) if self.home in known else 0
        return sorted(known[at:] + known[:at], key=lambda s: (s not in trusted, s in near))

    def _quick(self, servers: list[str]) -> list[str]:
        """Those that it has not lately left for a slow path, if there are any."""
        since_s = now_s() - SLOW_PATH_S
        return [s for s in servers if self._left_s.get(s, -math.inf) < since_s] or servers

    def _any(self) -> str:
        trusted = self._quick(self._apart() or self._trusted())
        return self._chance.choice(trusted or self._failed_longest_ago())

    def _failed_longest_ago(self) -> list[str]:
        """By zone first. All that tie, since a file names one zone's servers in a row."""

        def failed_s(server: str) -> tuple[float, float]:
            beside = next((some for some in self._together if server in some), [server])
            return max(map(self._last_failed_s, beside)), self._last_failed_s(server)

        # While news comes, a server that it does not name may be silent, which costs seconds.
        named = self._ready if now_s() - self._heard_s < AVOID_S else []
        servers = [server for server in self.known if server in named] or self.known
        earliest = min(map(failed_s, servers))
        return [server for server in servers if failed_s(server) == earliest]

    def _trusted(self) -> list[str]:
        known = set(self._network.servers) - self._unreached
        trusted = [s for s in self._ready if s in known and not self._has_failed(s)]
        shunned = {s for s, (since_s, for_s) in self._shunned.items() if now_s() < since_s + for_s}
        return [server for server in trusted if server not in shunned] or trusted

    def _apart(self) -> list[str]:
        """The trusted servers in whose zone no other has failed lately."""
        beside = self._beside_failures()
        return [server for server in self._trusted() if server not in beside]

    def _beside_failures(self) -> set[str]:
        return {
            s for servers in self._together if any(map(self._has_failed, servers)) for s in servers
        }

    def _has_failed(self, server: str) -> bool:
        """Lately, or since the last news, which may name only servers that are gone for good."""
        return self._last_failed_s(server) > min(now_s() - AVOID_S, self._heard_s)

    def _last_failed_s(self, server: str) -> float:
        return self._failed_s.get(server, -math.inf)
