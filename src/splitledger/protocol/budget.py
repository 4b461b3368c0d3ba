"""A trunk server's memory budget: a hard limit, whatever the scheduler or a hospital does.

A pass is granted all the bytes that it will ever hold before any of them is sent. When they are
short, sites take turns, and none holds more than its share unless one pass is more than that.

A hospital that keeps a pass waiting loses its bytes if another site needs them, be it silent or
only hung. It then sits out for as long as it was waited for, so that it cannot stall the others
twice before each has had a turn. A silent pass also gives way to its own site, which may have
restarted.
"""

import collections
import math
from collections.abc import Callable
from dataclasses import dataclass, field

from splitledger.config.timing import timing

ROUND_COPIES = 56  # of the trunk's weights: the most that summing and closing rounds hold at once


def bytes_for_passes(budget_bytes: int, pass_bytes: int, weights_bytes: int) -> int:
    """Rounds may take a quarter on top of the budget, and another out of it if they need to."""
    quarter = budget_bytes // 4
    given_up = min(quarter, max(0, ROUND_COPIES * weights_bytes - quarter))
    return max(pass_bytes, budget_bytes - given_up)


@dataclass(eq=False)
class Claim:
    hospital: str
    size_bytes: int
    silent_s: Callable[[], float]
    awaited_since_s: float | None = None  # while it is the hospital's turn to speak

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

    @property
    def held_bytes(self) -> int:
        return sum(claim.size_bytes for claim in self.held)

    def may_ask(self, hospital: str, now_s: float) -> bool:
        claims = sum(claim.hospital == hospital for claim in self.held + self.waiting)
        return claims < 2 * self.in_flight + 2 and now_s >= self._out_until_s[hospital]

    def release(self, claim: Claim) -> None:
        (self.held if claim in self.held else self.waiting).remove(claim)

    def grant(self, now_s: float) -> None:
        while (claim := self._next()) and self._fits(claim):
            self.waiting.remove(claim)
            self.held.append(claim)
            self._granted_s[claim.hospital] = now_s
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

    def _next(self) -> Claim | None:
        entitled = filter(self._is_within_share, self.waiting)
        return min(entitled, key=lambda claim: self._granted_s[claim.hospital], default=None)

    def _fits(self, claim: Claim) -> bool:
        return self.held_bytes + claim.size_bytes <= self.limit_bytes

    def _is_within_share(self, claim: Claim) -> bool:
        own_bytes = sum(each.size_bytes for each in self.held if each.hospital == claim.hospital)
        return not own_bytes or own_bytes + claim.size_bytes <= self.site_share * self.limit_bytes

    def _is_hung(self, claim: Claim, now_s: float) -> bool:
        since_s = claim.awaited_since_s
        return since_s is not None and now_s - since_s >= timing().reclaim_s
