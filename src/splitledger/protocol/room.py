"""Who gets room on a trunk server, and who loses it.

Two things are rationed. *Bytes* are a hard limit: a pass is granted all that it will ever hold
before any of it is sent. *Slots* are a soft one: passes beyond what the processors can work on
would only wait there, growing stale. A pass that has been running for a while is slow because of
its link or its hospital, not the server, so it stops counting against the slots.

If the server's own computing is what is slow, it has fewer slots. Otherwise an overloaded machine
would begin so many passes that none ended within its lease.

A site that sends only keepalives can keep its room for a whole lease, and must not keep all.
So none holds more than its share of the bytes, or counts against others for more than its share of
the slots, unless one pass is more than that.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

SLOT_S = 1.0  # how long a pass counts against the slots
RECLAIM_S = 0.8  # a hospital that has been silent this long loses room that others wait for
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
    urgency: float  # the hospital's work left, as a share of the most that any has
    asked_s: float
    silent_s: Callable[[], float]
    granted_s: float | None = None


@dataclass
class Room:
    budget_bytes: int
    slots: int
    easy_s: float = 0.2  # computing that takes no longer than this is no threat to a lease
    site_share: float = 1.0
    waiting: list[Claim] = field(default_factory=list)
    held: list[Claim] = field(default_factory=list)
    peak_bytes: int = 0
    computing_s: float = 0.0  # what going forward or backward has lately taken, queueing included

    @property
    def held_bytes(self) -> int:
        return sum(claim.size_bytes for claim in self.held)

    @property
    def load(self) -> float:
        return (len(self.held) + len(self.waiting)) / self.slots

    def claims_of(self, hospital: str) -> int:
        return sum(claim.hospital == hospital for claim in self.held + self.waiting)

    def ask(self, claim: Claim) -> None:
        self.waiting.append(claim)

    def release(self, claim: Claim) -> None:
        (self.waiting if claim.granted_s is None else self.held).remove(claim)

    def computed(self, took_s: float) -> None:
        self.computing_s += (took_s - self.computing_s) / 4

    def grant(self, now_s: float) -> None:
        """Serves the most work left first. Waiting counts too, so that nobody starves.

        A site with an overdue pass goes last, or one that hangs could take a slot again and again.
        """
        overdue = {claim.hospital for claim in self.held if self._is_overdue(claim, now_s)}
        self.waiting.sort(key=lambda claim: -(now_s - claim.asked_s + 0.01) * claim.urgency)
        self.waiting.sort(key=lambda claim: claim.hospital in overdue)
        for claim in filter(self._is_within_share, list(self.waiting)):
            if self._fits(claim) and self._has_slot(claim, now_s):
                self.waiting.remove(claim)
                claim.granted_s = now_s
                self.held.append(claim)
            elif len(self._held_by(claim.hospital)) <= self.site_share * self.slots:
                break  # nobody overtakes a site that has no more than its share
        self.peak_bytes = max(self.peak_bytes, self.held_bytes)

    def to_reclaim(self) -> list[Claim]:
        if all(self._fits(claim) and self._is_within_share(claim) for claim in self.waiting):
            return []
        return [claim for claim in self.held + self.waiting if claim.silent_s() >= RECLAIM_S]

    def _fits(self, claim: Claim) -> bool:
        return self.held_bytes + claim.size_bytes <= self.budget_bytes

    def _held_by(self, hospital: str) -> list[Claim]:
        return [claim for claim in self.held if claim.hospital == hospital]

    def _is_within_share(self, claim: Claim) -> bool:
        own_bytes = sum(each.size_bytes for each in self._held_by(claim.hospital))
        return not own_bytes or own_bytes + claim.size_bytes <= self.site_share * self.budget_bytes

    def _is_overdue(self, claim: Claim, now_s: float) -> bool:
        return now_s - (claim.granted_s or 0) >= max(SLOT_S, 10 * self.computing_s)

    def _has_slot(self, claim: Claim, now_s: float) -> bool:
        young = (each for each in self.held if not self._is_overdue(each, now_s))
        busy = Counter(each.hospital for each in young if each.silent_s() < RECLAIM_S)
        strain = max(1.0, self.computing_s / self.easy_s)
        # The site with the most work left sets the length of the job, so it gets in more easily.
        slots = self.slots * (0.5 + claim.urgency) / strain**2
        own, share = busy.pop(claim.hospital, 0), max(1, self.site_share * slots)
        return own + sum(min(passes, share) for passes in busy.values()) < slots
