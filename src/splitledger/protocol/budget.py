"""A trunk server's memory budget: a hard limit, whatever the scheduler or a hospital does.

A pass is granted all the bytes that it will ever hold before any of them is sent. When they are
short, sites take turns, and none holds more than its share unless one pass is more than that.
In that case `occupancy.py` shares the servers instead.

A hospital that keeps a pass waiting loses its bytes if another site needs them, be it silent or
only hung. It then sits out for as long as it was waited for, so that it cannot stall the others
twice before each has had a turn. A silent pass also gives way to its own site, which may have
restarted.

Only a step has a lease. A pass that changes nothing takes as long as it needs, unless it has lasted
a lease and another site is short of its bytes.

A site may ask for a long lease, but that does not bind the others. When a step is short of bytes,
the steps that have run for longer than its own lease make way, except for half a budget of them.
"""

import collections
import math
from collections.abc import Callable
from dataclasses import dataclass, field

from splitledger.config.timing import FIRST_LEASE_S, timing

ROUND_COPIES = 80  # of the trunk's weights: what rounds, and making old versions, hold at once
_SMALL_ROUNDS_BYTES = 160 << 20  # those of a trunk of about 1 MiB


def left_by_rounds(budget_bytes: int, weights_bytes: int, rounds_bytes: int = 0) -> int:
    """Rounds may take a quarter on top of the budget. Whatever else they need comes out of it.

    A small trunk's rounds take at most a quarter out of it, so that a small budget is of some use.
    """
    quarter, needed_bytes = budget_bytes // 4, rounds_bytes + ROUND_COPIES * weights_bytes
    given_up = max(0, needed_bytes - quarter)
    is_small = needed_bytes <= _SMALL_ROUNDS_BYTES
    return budget_bytes - (min(quarter, given_up) if is_small else given_up)


def bytes_for_passes(
    budget_bytes: int, pass_bytes: int, weights_bytes: int, rounds_bytes: int = 0
) -> int:
    """There is always room for one. A server does not start unless `holds_a_pass`."""
    return max(pass_bytes, left_by_rounds(budget_bytes, weights_bytes, rounds_bytes))


def holds_a_pass(budget_bytes: int, pass_bytes: int, weights_bytes: int, rounds_bytes: int) -> bool:
    is_small = rounds_bytes + ROUND_COPIES * weights_bytes <= _SMALL_ROUNDS_BYTES
    left_bytes = left_by_rounds(budget_bytes, weights_bytes, rounds_bytes)
    return pass_bytes <= (budget_bytes if is_small else left_bytes)


def budget_for(passes_bytes: int, weights_bytes: int, rounds_bytes: int) -> int:
    """A budget of which rounds leave so much for passes."""
    needed_bytes = rounds_bytes + ROUND_COPIES * weights_bytes
    if needed_bytes <= _SMALL_ROUNDS_BYTES:
        return math.ceil(passes_bytes * 4 / 3)
    return max(passes_bytes, math.ceil((passes_bytes + needed_bytes + 1) * 4 / 5))


@dataclass(eq=False)
class Claim:
    hospital: str
    size_bytes: int
    silent_s: Callable[[], float]
    lease_s: float | None = None  # a step's
    granted_s: float = 0.0
    awaited_since_s: float | None = None  # while it is the hospital's turn to speak
    is_answered: bool = False  # the hospital has been sent all, so only servers keep it waiting

    @property
    def is_step(self) -> bool:
        return self.lease_s is not None

    @property
    def is_silent(self) -> bool:
        return self.silent_s() >= timing().reclaim_s


@dataclass
class Budget:
    limit_bytes: int
    site_share: float
    in_flight: int
    waiting: list[Claim] = field(default_factory=list)
    held: list[Claim] = field(default_factory=list)
    peak_bytes: int = 0

    def __post_init__(self) -> None:
        self._granted_s: dict[str, float] = collections.defaultdict(float)  # last, to each site
        self._out_until_s: dict[str, float] = collections.defaultdict(lambda: -math.inf)
        self._cut_short_s: dict[str, float] = collections.defaultdict(float)  # after so long

    @property
    def held_bytes(self) -> int:
        return sum(claim.size_bytes for claim in self.held)

    def held_by(self, hospital: str) -> int:
        return sum(claim.size_bytes for claim in self.held if claim.hospital == hospital)

    def may_ask(self, hospital: str, now_s: float) -> bool:
        claims = sum(claim.hospital == hospital for claim in self.held + self.waiting)
        return claims < 2 * self.in_flight + 2 and now_s >= self._out_until_s[hospital]

    def release(self, claim: Claim) -> None:
        (self.held if claim in self.held else self.waiting).remove(claim)

    def grant(self, now_s: float) -> None:
        while (claim := self._next()) and self._fits(claim):
            self.waiting.remove(claim)
            self.held.append(claim)
            self._granted_s[claim.hospital] = claim.granted_s = now_s
        self.peak_bytes = max(self.peak_bytes, self.held_bytes)

    def to_reclaim(self, now_s: float) -> list[Claim]:
        """Call it after `grant`, so that whoever is next is short of bytes."""
        if all(claim.is_silent for claim in self.waiting):
            return []
        needy = self._next()
        others = (claim for claim in self.held if needy and claim.hospital != needy.hospital)
        stalled = [claim for claim in others if claim.is_silent or self._is_hung(claim, now_s)]
        sites = {claim.hospital for claim in stalled}
        self._out_until_s |= dict.fromkeys(sites, now_s + timing().reclaim_s)
        return [
            *(claim for claim in self.held if claim.is_silent or claim in stalled),
            *(claim for claim in self.waiting if claim.is_silent or claim.hospital in sites),
        ]

    def overstayed(self, now_s: float, lease_s: float) -> list[Claim]:
        """The passes without a lease that must make way. Call it after `grant` too.

        For one of its own kind a pass makes way only after twice as long as its site had before.
        Otherwise two slow sites could cut each other short for ever.
        """
        needy, overstayed = list(filter(self._is_within_share, self.waiting)), []
        for claim in (claim for claim in self.held if not claim.is_step):
            site, held_s = claim.hospital, now_s - claim.granted_s
            others = [each for each in needy if each.hospital != site]
            is_due = any(each.is_step for each in others) or held_s >= 2 * self._cut_short_s[site]
            if others and held_s >= lease_s and is_due:
                self._cut_short_s[site] = max(self._cut_short_s[site], held_s)
                overstayed.append(claim)
        return overstayed

    def outlasting(self, now_s: float, usual_lease_s: float) -> list[Claim]:
        """The steps with long leases that must make way. Call it after `grant` too."""
        outlasting: list[Claim] = []
        for needy in filter(self._is_within_share, self.waiting):
            since_s = now_s - max(usual_lease_s, needy.lease_s or FIRST_LEASE_S)
            room_bytes = min(self.limit_bytes // 2, self.limit_bytes - needy.size_bytes)
            for claim in self.held:
                if claim.is_step and claim.hospital != needy.hospital and claim.granted_s < since_s:
                    room_bytes -= claim.size_bytes
                    outlasting += [claim] * (room_bytes < 0)
        return outlasting

    def _next(self) -> Claim | None:
        entitled = filter(self._is_within_share, self.waiting)
        return min(entitled, key=lambda claim: self._granted_s[claim.hospital], default=None)

    def _fits(self, claim: Claim) -> bool:
        return self.held_bytes + claim.size_bytes <= self.limit_bytes

    def _is_within_share(self, claim: Claim) -> bool:
        own_bytes = self.held_by(claim.hospital)
        return not own_bytes or own_bytes + claim.size_bytes <= self.site_share * self.limit_bytes

    def _is_hung(self, claim: Claim, now_s: float) -> bool:
        since_s = claim.awaited_since_s
        return since_s is not None and now_s - since_s >= timing().reclaim_s
