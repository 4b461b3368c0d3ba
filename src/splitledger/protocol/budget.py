"""A trunk server's memory budget: a hard limit, whatever the scheduler or a hospital does.

A pass is granted all the bytes that it will ever hold before any of them is sent. When they are
short, sites take turns, and none holds more than its share unless one pass is more than that.

The slow sites (`lags.py`) together have half of the bytes, in which their oldest passes run to
their end. What they hold beyond that half is taken back when a quick site needs it. A pass cannot
be split, so servers with room for only one are shared instead: half of them serve slow sites, and
send away a quick one that would have to wait for those.

A silent hospital loses its bytes if any pass needs them, even one of its own site, which may have
restarted. If it has kept another site waiting it then sits out for as long, so that it cannot stall
the others twice before each has had a turn.

Only a step has a lease, and a site may ask for a long one. That does not bind the others: any pass
makes way for another site of its own kind once it has lasted as long as that site's lease.
"""

import collections
import math
from collections.abc import Callable
from dataclasses import dataclass, field

from splitledger.config.timing import FIRST_LEASE_S, timing
from splitledger.protocol.lags import longest_lag_s, turns_for
from splitledger.protocol.messages import Slowness

# Of the trunk's weights: one as they were built, three in the latest state, two for its owners,
# three versions, and three for sums and replicas.
ROUND_COPIES = 12
SMALL_BYTES = 6 << 20  # an old state or version of up to this size is not worth a file
_SMALL_COPIES, _MOST_SMALL_BYTES = 68, 96 << 20  # for those, and for adding many gradients at once
_SMALL_ROUNDS_BYTES = 160 << 20  # those of a trunk of about 1 MiB


def for_rounds(weights_bytes: int) -> int:
    """Returns what the copies of the trained weights take at a server, beyond its passes."""
    return ROUND_COPIES * weights_bytes + min(_SMALL_COPIES * weights_bytes, _MOST_SMALL_BYTES)


def left_by_rounds(budget_bytes: int, weights_bytes: int, rounds_bytes: int = 0) -> int:
    """Rounds may take a quarter on top of the budget. Whatever else they need comes out of it.

    A small trunk's rounds take at most a quarter out of it, so that a small budget is of some use.
    """
    quarter, needed_bytes = budget_bytes // 4, rounds_bytes + for_rounds(weights_bytes)
    given_up = max(0, needed_bytes - quarter)
    is_small = needed_bytes <= _SMALL_ROUNDS_BYTES
    return budget_bytes - (min(quarter, given_up) if is_small else given_up)


def bytes_for_passes(
    budget_bytes: int, pass_bytes: int, weights_bytes: int, rounds_bytes: int = 0
) -> int:
    """There is always room for one. A server does not start unless `holds_a_pass`."""
    return max(pass_bytes, left_by_rounds(budget_bytes, weights_bytes, rounds_bytes))


def holds_a_pass(budget_bytes: int, pass_bytes: int, weights_bytes: int, rounds_bytes: int) -> bool:
    is_small = rounds_bytes + for_rounds(weights_bytes) <= _SMALL_ROUNDS_BYTES
    left_bytes = left_by_rounds(budget_bytes, weights_bytes, rounds_bytes)
    return pass_bytes <= (budget_bytes if is_small else left_bytes)


def most_shares(budget_bytes: int, pass_bytes: int, weights_bytes: int, rounds_bytes: int) -> int:
    """Returns among how many jobs a server can be divided, with two passes left for this one."""
    return max(1, budget_bytes // budget_for(2 * pass_bytes, weights_bytes, rounds_bytes))


def budget_for(passes_bytes: int, weights_bytes: int, rounds_bytes: int) -> int:
    """A budget of which rounds leave so much for passes."""
    needed_bytes = rounds_bytes + for_rounds(weights_bytes)
    if needed_bytes <= _SMALL_ROUNDS_BYTES:
        return math.ceil(passes_bytes * 4 / 3)
    return max(passes_bytes, math.ceil((passes_bytes + needed_bytes + 1) * 4 / 5))


@dataclass(eq=False)
class Claim:
    hospital: str
    size_bytes: int
    silent_s: Callable[[], float]
    lease_s: float | None = None  # a step's
    asked_s: float = 0.0
    granted_s: float = 0.0
    awaited_since_s: float | None = None  # while it is the hospital's turn
    awaited_s: float = 0.0  # in the hospital's earlier turns
    is_answered: bool = False  # the hospital has been sent all, so only servers keep it waiting

    @property
    def is_step(self) -> bool:
        return self.lease_s is not None

    @property
    def is_silent(self) -> bool:
        return self.silent_s() >= timing().reclaim_s

    def lag_s(self, now_s: float) -> float:
        since_s = self.awaited_since_s
        return self.awaited_s + (0.0 if since_s is None else now_s - since_s)


@dataclass
class Budget:
    limit_bytes: int
    site_share: float
    in_flight: int
    pass_bytes: int = 0  # of a full batch
    most_shares: int = field(default=0, kw_only=True)
    waiting: list[Claim] = field(default_factory=list)
    held: list[Claim] = field(default_factory=list)
    peak_bytes: int = 0
    slowness: Slowness = field(default_factory=Slowness)  # by the last heartbeat
    is_for_the_slow: bool = False  # it is in their half of the servers

    def __post_init__(self) -> None:
        self._granted_s: dict[str, float] = collections.defaultdict(lambda: -math.inf)  # last
        self._lag_s: dict[str, float] = collections.defaultdict(
            float
        )  # each site's longest of late
        self._unserved_since_s: dict[str, float] = {}  # of slow sites that have given up waiting
        self._slow_until_s: dict[str, float] = {}  # by when the heartbeats will say so too
        self._out_until_s: dict[str, float] = collections.defaultdict(lambda: -math.inf)
        self._cut_short_s: dict[str, float] = collections.defaultdict(float)  # after so long
        self._slow: set[str] = set()

    @property
    def held_bytes(self) -> int:
        return sum(claim.size_bytes for claim in self.held)

    @property
    def slow_passes(self) -> int:
        return self.limit_bytes // 2 // max(1, self.pass_bytes) or int(self.is_for_the_slow)

    @property
    def is_occupied(self) -> bool:
        """By a slow site that it serves to the end, and that leaves no room for another."""
        spared_bytes = sum(claim.size_bytes for claim in self._spared())
        return spared_bytes + self.pass_bytes > self.limit_bytes

    def held_by(self, hospital: str) -> int:
        return sum(claim.size_bytes for claim in self.held if claim.hospital == hospital)

    def may_ask(self, hospital: str, now_s: float) -> bool:
        claims = sum(claim.hospital == hospital for claim in self.held + self.waiting)
        return claims < 2 * self.in_flight + 2 and now_s >= self._out_until_s[hospital]

    def release(self, claim: Claim) -> None:
        if claim in self.held:
            self._lag_s[claim.hospital] = max(claim.awaited_s, 0.75 * self._lag_s[claim.hospital])
        elif self._is_slow(claim):  # one slow pass can outlast its patience, again and again
            self._unserved_since_s.setdefault(claim.hospital, claim.asked_s)
        (self.held if claim in self.held else self.waiting).remove(claim)

    def grant(self, now_s: float) -> None:
        """The methods that follow go by what this one has found, so call it first."""
        self._find_the_slow(now_s)
        while (claim := self._next(now_s)) and self._fits(claim):
            self.waiting.remove(claim)
            self.held.append(claim)
            self._granted_s[claim.hospital] = claim.granted_s = now_s
            self._unserved_since_s.pop(claim.hospital, None)
        self.peak_bytes = max(self.peak_bytes, self.held_bytes)

    def to_reclaim(self, now_s: float) -> list[Claim]:
        """The passes of silent sites, or else those of slow sites that are beyond their half."""
        if all(claim.is_silent for claim in self.waiting):
            return []
        if not (silent := [claim for claim in self.held + self.waiting if claim.is_silent]):
            return self._beyond_their_half()
        needy = self._next(now_s)
        sites = {each.hospital for each in silent if needy and each in self.held}
        sites -= {needy.hospital} if needy else set()
        self._out_until_s |= dict.fromkeys(sites, now_s + timing().reclaim_s)
        return silent + [
            each for each in self.waiting if each.hospital in sites and each not in silent
        ]

    def overstayed(self, now_s: float, usual_lease_s: float) -> list[Claim]:
        """The oldest pass that has kept another site of its own kind waiting for too long.

        Its site has twice as long the next time, or two slow sites could cut each other short for
        ever. A slow site first sits out for as long, or it would soon have all of the time.
        """
        needy = [claim for claim in self.waiting if self._is_within_share(claim)]
        for claim in self.held:
            site, held_s = claim.hospital, now_s - claim.granted_s
            leases_s = [
                each.lease_s or (FIRST_LEASE_S if claim.is_step else 0)
                for each in needy
                if each.hospital != site and self._is_slow(each) == self._is_slow(claim)
            ]
            due_s = max(min(leases_s, default=math.inf), usual_lease_s, 2 * self._cut_short_s[site])
            if held_s >= due_s:
                self._cut_short_s[site] = held_s
                if not self._is_slow(claim):  # so it is this server that has been slow
                    return [claim]
                self._out_until_s[site] = now_s + held_s
                return [claim, *(each for each in self.waiting if each.hospital == site)]
        return []

    def to_turn_away(self, now_s: float) -> list[Claim]:
        """Those that wait at the wrong half of the servers.

        A step that is turned away avoids this server, so it stays until its site could be on trial.
        """
        since_s, is_occupied = now_s - 3 * timing().reclaim_s, self.is_occupied

        def is_misplaced(claim: Claim) -> bool:
            if not self._is_slow(claim):
                return is_occupied
            has_waited = not claim.is_step or claim.asked_s <= since_s
            return has_waited and not self._fit_their_half([claim])

        return list(filter(is_misplaced, self.waiting))

    def _find_the_slow(self, now_s: float) -> None:
        longest_s = longest_lag_s(self.slowness)
        for claim in self.held:
            if claim.lag_s(now_s) >= longest_s:
                self._slow_until_s[claim.hospital] = now_s + timing().reclaim_s
        self._slow_until_s = {name: at for name, at in self._slow_until_s.items() if at > now_s}
        self._slow = {*self.slowness.slow, *self._slow_until_s}

    def _is_slow(self, claim: Claim) -> bool:
        return claim.hospital in self._slow

    def _spared(self) -> list[Claim]:
        served = (claim for claim in self.held if not (claim.is_answered or claim.is_silent))
        slow = list(filter(self._is_slow, served))
        while not self._fit_their_half(slow):
            slow.pop()
        return slow

    def _beyond_their_half(self) -> list[Claim]:
        """The youngest, and no more than there are quick passes to take their place."""
        needy = [each for each in self.waiting if not self._is_slow(each) and self._may_hold(each)]
        spared = self._spared()
        slow = (each for each in reversed(self.held) if self._is_slow(each) and each not in spared)
        return [claim for claim in slow if claim.awaited_since_s is not None][: len(needy)]

    def _fit_their_half(self, claims: list[Claim]) -> bool:
        size_bytes = sum(claim.size_bytes for claim in claims)
        if size_bytes + self.pass_bytes > self.limit_bytes:
            return len(claims) <= self.is_for_the_slow
        return len(claims) <= 1 or size_bytes <= self.limit_bytes // 2

    def next_of_the_slow(self, now_s: float) -> Claim | None:
        """Returns the slow sites' claim whose turn comes when their half has room."""
        slow = (each for each in self.waiting if self._is_slow(each) and not each.is_silent)
        return max(slow, key=lambda claim: self._waited_s(claim, now_s), default=None)

    def _next(self, now_s: float) -> Claim | None:
        allowed = filter(self._may_hold, self.waiting)
        return max(allowed, key=lambda claim: self._waited_s(claim, now_s), default=None)

    def _waited_s(self, claim: Claim, now_s: float) -> float:
        asked_s = self._unserved_since_s.get(claim.hospital, claim.asked_s)
        since_s = max(asked_s, self._granted_s[claim.hospital])
        lag_s = 0.0 if self._is_slow(claim) else self._lag_s[claim.hospital]  # it has its half
        return (now_s - since_s) / turns_for(lag_s, self.slowness)

    def _fits(self, claim: Claim) -> bool:
        return self.held_bytes + claim.size_bytes <= self.limit_bytes

    def _may_hold(self, claim: Claim) -> bool:
        slow = [*filter(self._is_slow, self.held), claim] if self._is_slow(claim) else []
        return self._is_within_share(claim) and self._fit_their_half(slow)

    def _is_within_share(self, claim: Claim) -> bool:
        """A slow site's share is one of the slow sites' half."""
        share_bytes = self.site_share * self.limit_bytes / (2 if self._is_slow(claim) else 1)
        own_bytes = self.held_by(claim.hospital)
        return not own_bytes or own_bytes + claim.size_bytes <= share_bytes
