"""A trunk server's memory budget: a hard limit, whatever the scheduler or a hospital does.

A pass has its memory in two parts. Its *room* holds the activations and later their gradient, and
is granted before any of them is sent. Its *workspace* is all that computing takes, and is granted
only once the upload is in. If the hospital is then late with its head, and another pass needs the
memory, the pass loses its workspace, and goes forward again later. So a late pass holds only its
room. Rooms always leave a workspace free, and while nobody is late they leave one for each pass.

The rest of this file is for when even rooms are short. Sites then take turns, and none holds more
than its share. The slow sites (`lags.py`) together have half of the bytes, in which their passes
run to their end. Any other late pass loses its room when a quick site needs it. Servers that have
only one room are shared instead: half of them serve slow sites, and send a quick one away.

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
from splitledger.protocol.lags import MOST_TURNS, longest_lag_s, turns_for
from splitledger.protocol.messages import Slowness
from splitledger.protocol.models import TrunkModel

# Of the trunk's weights: one as they were built, three in the latest state, two for its owners,
# three versions, and three for sums and replicas.
ROUND_COPIES = 12
SMALL_BYTES = 6 << 20  # an old state or version of up to this size is not worth a file
_SMALL_COPIES, _MOST_SMALL_BYTES = 68, 96 << 20  # for those, and for adding many gradients at once
_SMALL_ROUNDS_BYTES = 160 << 20  # those of a trunk of about 1 MiB
_MANY_SITES = 4  # if so many turn slow together, every room is used to find the quick ones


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


def room_bytes(model: TrunkModel, batch_size: int) -> int:
    """Returns what a pass holds while it waits: its tensors at both cuts, and its version."""
    study_bytes = model.cut.activation_bytes + model.cut.feature_bytes
    return min(batch_size * study_bytes + model.served_bytes, model.held_bytes(batch_size))


@dataclass(eq=False)
class Claim:
    hospital: str
    size_bytes: int  # of its room
    silent_s: Callable[[], float]
    lease_s: float | None = None  # a step's
    asked_s: float = 0.0
    granted_s: float = 0.0
    awaited_since_s: float | None = None  # while it is the hospital's turn
    awaited_s: float = 0.0  # in the hospital's earlier turns
    is_answered: bool = False  # the hospital has been sent all, so only servers keep it waiting
    began_slow: bool = False  # its site was known to be slow when its room was granted
    drop_graph: Callable[[], None] | None = None  # while its workspace only waits for the head

    @property
    def is_step(self) -> bool:
        return self.lease_s is not None

    @property
    def is_awaited(self) -> bool:
        return self.awaited_since_s is not None

    @property
    def is_silent(self) -> bool:
        return self.silent_s() >= timing().reclaim_s

    def turn_s(self, now_s: float) -> float:
        return 0.0 if self.awaited_since_s is None else now_s - self.awaited_since_s

    def lag_s(self, now_s: float) -> float:
        return self.awaited_s + self.turn_s(now_s)


@dataclass
class Budget:
    limit_bytes: int
    site_share: float
    in_flight: int
    pass_bytes: int = 0  # of a full batch
    room_bytes: int = 0  # of those
    most_shares: int = field(default=0, kw_only=True)
    waiting: list[Claim] = field(default_factory=list)  # for a room
    held: list[Claim] = field(default_factory=list)
    ready: dict[Claim, float] = field(default_factory=dict)  # for a workspace, and since when
    working: list[Claim] = field(default_factory=list)  # those that have one
    computing_s: float = 0.0  # about what it would cost to go forward again
    peak_bytes: int = 0
    slowness: Slowness = field(default_factory=Slowness)  # by the last heartbeat
    is_for_the_slow: bool = False  # it is in their half of the servers
    is_alone: bool = False  # so that there is no such half

    def __post_init__(self) -> None:
        self._granted_s: dict[str, float] = collections.defaultdict(lambda: -math.inf)  # last
        self._lag_s: dict[str, float] = collections.defaultdict(
            float
        )  # each site's longest of late
        self._served_s: dict[str, float] = collections.defaultdict(lambda: -math.inf)  # last
        self._slow_until_s: dict[str, float] = {}  # by when the heartbeats will say so too
        self._out_until_s: dict[str, float] = collections.defaultdict(lambda: -math.inf)
        self._cut_short_s: dict[str, float] = collections.defaultdict(float)  # after so long
        self._slow: set[str] = set()
        # When the last few sites were found slow here, though they had been taken for quick.
        self._surprised_s = collections.deque([-math.inf] * _MANY_SITES, _MANY_SITES)
        self._slow_granted_s = -math.inf  # when any slow site was last given a room
        self._quick_left_s = -math.inf  # when a pass of a quick site last ended

    @property
    def workspace_bytes(self) -> int:
        return self.pass_bytes - self.room_bytes

    @property
    def held_bytes(self) -> int:
        return sum(each.size_bytes for each in self.held) + len(self.working) * self.workspace_bytes

    @property
    def late_s(self) -> float:
        """The lag from which a pass is late. A wrong guess costs a forward pass, and no step."""
        reclaim_s = timing().reclaim_s
        return max(self.computing_s, reclaim_s / 4, min(reclaim_s, 2 * self.slowness.quickest_s))

    def slow_passes(self, now_s: float) -> int:
        """Returns how many rooms the slow sites may have."""
        rooms = self.limit_bytes // 2 // max(1, self.room_bytes)
        spare = (self.limit_bytes - self.pass_bytes) // max(1, self.room_bytes)
        return min(rooms, spare) or int(self.is_for_the_slow or self._is_left_idle(now_s))

    @property
    def is_occupied(self) -> bool:
        """By a slow site that it serves to the end, and that leaves no room for another."""
        spared_bytes = sum(claim.size_bytes for claim in self._spared())
        return spared_bytes + self.pass_bytes > self.limit_bytes

    def may_ask(self, hospital: str, now_s: float) -> bool:
        claims = sum(claim.hospital == hospital for claim in self.held + self.waiting)
        return claims < 2 * self.in_flight + 2 and now_s >= self._out_until_s[hospital]

    def release_workspace(self, claim: Claim) -> None:
        self.ready.pop(claim, None)
        if claim in self.working:
            self.working.remove(claim)

    def release(self, claim: Claim, now_s: float) -> None:
        self.release_workspace(claim)
        if not self._is_slow(claim):
            self._quick_left_s = now_s
        if claim in self.held:
            self._lag_s[claim.hospital] = max(claim.awaited_s, 0.75 * self._lag_s[claim.hospital])
        if claim.is_answered or (claim.began_slow and self._fit_their_half([claim])):
            self._served_s[claim.hospital] = now_s
        (self.held if claim in self.held else self.waiting).remove(claim)

    def grant(self, now_s: float) -> None:
        """The methods that follow go by what this one has found, so call it first."""
        self._find_the_slow(now_s)
        # One workspace always fits, unless the limit has been lowered since the rooms were granted.
        while self.ready and (self._make_way(self.workspace_bytes, now_s) or not self.working):
            self.working.append(first := self._next_to_work(now_s))
            del self.ready[first]
        while claim := self._next(now_s):
            if not (self._fits(claim, now_s) and self._make_way(claim.size_bytes, now_s)):
                break
            self.waiting.remove(claim)
            self.held.append(claim)
            if self._is_slow(claim):
                claim.began_slow, self._slow_granted_s = True, now_s
            self._granted_s[claim.hospital] = claim.granted_s = now_s
        self.peak_bytes = max(self.peak_bytes, self.held_bytes)

    def to_reclaim(self, now_s: float) -> list[Claim]:
        """The passes of silent sites, or else late ones whose rooms the quick sites need."""
        if all(claim.is_silent for claim in self.waiting):
            return []
        if not (silent := [claim for claim in self.held + self.waiting if claim.is_silent]):
            return self._in_the_way(now_s)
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
        needy = [claim for claim in self.waiting if self._is_within_share(claim)] + [*self.ready]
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

        A step stays until the scheduler knows that its site is slow, and so sends it elsewhere.
        """
        since_s, is_occupied = now_s - timing().reclaim_s, self.is_occupied

        def is_misplaced(claim: Claim) -> bool:
            if not self._is_slow(claim):
                return is_occupied
            has_waited = not claim.is_step or claim.asked_s <= since_s
            return has_waited and not (self._fit_their_half([claim]) or self._is_left_idle(now_s))

        return list(filter(is_misplaced, self.waiting))

    def _find_the_slow(self, now_s: float) -> None:
        longest_s = longest_lag_s(self.slowness)
        for claim in self.held:
            if claim.lag_s(now_s) >= longest_s:
                if not claim.began_slow and claim.hospital not in self._slow_until_s:
                    self._surprised_s.append(now_s)
                self._slow_until_s[claim.hospital] = now_s + timing().reclaim_s
        self._slow_until_s = {name: at for name, at in self._slow_until_s.items() if at > now_s}
        self._slow = {*self.slowness.slow, *self._slow_until_s}

    def _is_slow(self, claim: Claim) -> bool:
        return claim.hospital in self._slow

    def _spared(self) -> list[Claim]:
        """Returns the slow passes that run to their end: the oldest, and those that began slow."""
        served = (claim for claim in self.held if not (claim.is_answered or claim.is_silent))
        slow = list(filter(self._is_slow, served))
        slow[1:] = [claim for claim in slow[1:] if claim.began_slow]
        while not self._fit_their_half(slow):
            slow.pop()
        return slow

    def _in_the_way(self, now_s: float) -> list[Claim]:
        """Returns the youngest slow passes, as far as quick ones lack the bytes for their rooms."""
        needy = [c for c in self.waiting if not self._is_slow(c) and self._is_within_share(c)]
        rooms_bytes = sum(claim.size_bytes for claim in self.held + needy)
        workspaces = self._fewest_workspaces(sum(not c.began_slow for c in self.held + needy))
        short_bytes = rooms_bytes + (workspaces if needy else 1) * self.workspace_bytes
        short_bytes -= self.limit_bytes
        spared, taken, suspect_s = self._spared(), [], math.inf
        if self._is_searching(now_s):  # to wait until each pass proves slow would add up
            suspect_s = max(self.late_s, 2 * self.slowness.quickest_s)
        if self._is_searching(now_s, _MANY_SITES):
            spared = []
        for claim in reversed(self.held):
            lags = self._is_slow(claim) or claim.lag_s(now_s) >= suspect_s
            if short_bytes > 0 and lags and claim not in spared and claim.is_awaited:
                taken.append(claim)
                short_bytes -= claim.size_bytes
                if not self._is_slow(claim):  # or its site would soon be in the way again
                    claim.awaited_s += longest_lag_s(self.slowness)
                    self._slow_until_s[claim.hospital] = now_s + timing().reclaim_s
                    self._surprised_s.append(now_s)
        return taken

    def _is_searching(self, now_s: float, sites: int = 1) -> bool:
        """Says whether so many sites have just turned slow, and others that may be quick wait."""
        quick_s = (claim.asked_s for claim in self.waiting if not self._is_slow(claim))
        is_recent = now_s - self._surprised_s[-sites] < 2 * timing().reclaim_s
        return is_recent and now_s - min(quick_s, default=now_s) >= self.late_s

    def _is_left_idle(self, now_s: float) -> bool:
        """Says whether the quick sites have lately had no use for the only server."""
        is_long_ago = now_s - self._quick_left_s >= timing().reclaim_s
        return self.is_alone and is_long_ago and all(map(self._is_slow, self.held + self.waiting))

    def _fit_their_half(self, claims: list[Claim]) -> bool:
        size_bytes = sum(claim.size_bytes for claim in claims)
        if size_bytes + self.pass_bytes > self.limit_bytes:
            return len(claims) <= self.is_for_the_slow
        return len(claims) <= 1 or size_bytes <= self.limit_bytes // 2

    def next_of_the_slow(self) -> Claim | None:
        """Returns the slow sites' claim whose turn comes when their half has room.

        It does not matter when they asked, as one slow pass can outlast their patience.
        """
        holders = {claim.hospital for claim in self.held}

        def served_s(claim: Claim) -> float:
            return (self._granted_s if claim.hospital in holders else self._served_s)[
                claim.hospital
            ]

        slow = sorted(filter(self._is_slow, self.waiting), key=served_s)
        return next(filter(self._is_within_share, slow), None)

    def _next(self, now_s: float) -> Claim | None:
        """Returns the claim whose turn it is for a room. The slow sites queue as one."""
        waited_s: dict[Claim, float] = {}
        for claim in self.waiting:
            if not self._is_slow(claim) and self._is_within_share(claim):
                since_s = max(claim.asked_s, self._granted_s[claim.hospital])
                turns = turns_for(self._lag_s[claim.hospital], self.slowness)
                waited_s[claim] = (now_s - since_s) / turns
        if self._slow and (slow := self.next_of_the_slow()) and not self._is_searching(now_s):
            is_lent = not self.held and self._is_left_idle(now_s)
            if is_lent or self._fit_their_half([*filter(self._is_slow, self.held), slow]):
                waited_s[slow] = now_s - self._slow_granted_s
        return max(waited_s, key=waited_s.__getitem__, default=None)

    def _next_to_work(self, now_s: float) -> Claim:
        def waited_s(claim: Claim) -> float:
            return (now_s - self.ready[claim]) / (MOST_TURNS if self._is_slow(claim) else 1)

        return max(self.ready, key=waited_s)

    def _fits(self, claim: Claim, now_s: float) -> bool:
        """Says whether this room would leave a workspace for each pass that is expected in time.

        For each pass that is late against expectation, one more is expected to be. So the passes
        double while all are late, and a quick site among many slow ones is soon reached.
        """
        hopeful = sum(not each.began_slow for each in self.held) + (not self._is_slow(claim))
        in_time = hopeful - 2 * self._surprises(now_s)
        if self._is_searching(now_s, _MANY_SITES):
            in_time = 0
        workspaces = max(in_time, self._fewest_workspaces(hopeful))
        rooms_bytes = sum(each.size_bytes for each in (*self.held, claim))
        return rooms_bytes + workspaces * self.workspace_bytes <= self.limit_bytes

    def _fewest_workspaces(self, passes: int) -> int:
        """Returns how many the rooms must leave, as a slow download shows only after computing."""
        return max(1, min(passes, self.limit_bytes // max(1, self.pass_bytes) // 3))

    def _surprises(self, now_s: float) -> int:
        """Counts the passes that are late although their sites were taken for quick."""
        late_s = self.late_s
        return sum(not claim.began_slow and claim.lag_s(now_s) >= late_s for claim in self.held)

    def _make_way(self, size_bytes: int, now_s: float) -> bool:
        """Drops the graphs of late heads until so many bytes are free, and says if they are."""
        while self.held_bytes + size_bytes > self.limit_bytes:
            # Where one head is late, others may be. Each then gets only as long as a repeat takes.
            is_wary = self._surprises(now_s) or self._is_searching(now_s)
            patience_s = self.computing_s if is_wary else self.late_s
            for claim in sorted(self.working, key=self._is_slow, reverse=True):
                if claim.drop_graph and (self._is_slow(claim) or claim.turn_s(now_s) >= patience_s):
                    claim.drop_graph()
                    self.working.remove(claim)
                    break
            else:
                return False
        return True

    def _is_within_share(self, claim: Claim) -> bool:
        """A slow site's share is one of the slow sites' half. A quick one's covers workspaces."""
        is_slow = self._is_slow(claim)
        own = [each for each in self.held if each.hospital == claim.hospital]
        beside_bytes = 0 if is_slow else self.workspace_bytes
        own_bytes = sum(each.size_bytes + beside_bytes for each in (*own, claim))
        return not own or own_bytes <= self.site_share * self.limit_bytes / (2 if is_slow else 1)
