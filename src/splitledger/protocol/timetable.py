"""Decides which pass a server begins next. This affects speed and staleness, but never safety.

A step needs a *credit*, which its `Grant` hands over. That is a room in the server's memory
(`budget.py`), the start of its lease, and its turn on the server's inbound link. Each server keeps
its own timetable, from its copy of the log and the coordinator's last `Plan` (`planner.py`):

1. **Few steps run at once.** A server runs no more than it can without a queue, nor more than its
   share of the job's staleness, because each step that is saved makes all those that run staler. A
   step that is *late*, as its hospital takes far longer than most, does not count. One that
   spends most of its time on a long path needs little of the processors, and counts in part.
2. **In proportion to work left.** Each site has a *spacing* between its starts, inversely as its
   steps left, and the site that has waited the most spacings goes first. It waits out its spacing
   even if the server is idle, or it would finish early, with a bottom that fits an old trunk.
3. **One upload at a time.** A grant leaves so that its upload arrives as the server's link comes
   free. A site's own grants are as far apart as an upload takes on that site's link, unless that
   is idle. Downloads go in the order of their grants, but that of a site with more left may pass
   another's.
4. **Slow sites make way.** A pass's *lag* is the time for which the server waits for its hospital.
   A site is *slow* if it lags far longer than the quickest site that is here. The slow sites have
   half of the memory. Beyond that, a pass that lags so loses its room if a quick site needs it.

A site may have been slow only once. So now and then it gets a room beyond that half, ever more
seldom if it lags again. A silent site loses its room to anyone. And since a site may ask for a long
lease, any pass makes way for another site of its kind once it has lasted as long as that one's.

A pass that saves no step needs only a room. journal/one-credit.md says what each rule is worth.
"""

import collections
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from splitledger.config.timing import (
    FIRST_LEASE_S,
    LATE_S,
    LONGEST_BACKLOG_S,
    LONGEST_SPACING_S,
    PLANNED_S,
    timing,
)
from splitledger.protocol.budget import Budget, Claim, workspaces_for
from splitledger.protocol.messages import Plan
from splitledger.protocol.stages import Stage
from splitledger.protocol.state import State

HEADROOM = 0.9  # of the job's cycle, so that an estimate that is a little high costs no speed
LONGEST_SPACING_CYCLES = 12  # about `LONGEST_SPACING_S` at the main job's speed
LATE_TIMES = 1.2  # a site's mean time between steps: one that has waited so long goes first
EASY = 0.1  # of a lease: going forward or backward in no more than this is no threat to it
UNBURDENED_SERVERS = 16  # among so many, the coordinator has no time left for passes
LIGHT_BURDEN = 0.25  # of its credits: the most that it gives up if passes are long
FEWEST_RUNNING = 8  # that a job allows, however little staleness it bears
MOST_TURNS = 8  # that one pass counts as, however long it lags
CUT_SHORT_TIMES = 4  # the longest lag is what a pass that is cut short is thought to need
_MOST_AHEAD = 2  # uploads: no grant leaves earlier than so long before the link is free
_MOST_DOUBLINGS = 5
_MANY_SITES = 4  # while so many turn late together, all is done to find the quick ones
_LEAST_S = 0.05  # shorter lags differ only by chance


class Means(NamedTuple):
    """A server's own capacity and speed, from which it works out the credits that it offers."""

    credits: int  # how many steps its processors can usefully work on at once
    passes: int  # how many fit its memory
    computing_s: float  # what going forward or backward has lately taken there
    steps_behind: int  # saved steps that its version of the trunk lacks
    is_draining: bool
    coordinates: int  # how many servers, itself included, or 0
    has_long_passes: bool = False  # so steps are few, and coordinating them is little work


def offer(own: Means, lease_s: float, staleness_steps: int) -> int:
    """The credits that a server offers. `lease_s` is the longest that a step can have."""
    if own.is_draining or own.steps_behind > staleness_steps:
        return 0
    credits = min(own.credits, own.passes + 1)  # one may be awaiting its vote
    # Fewer while its own computing is slow, or it would end no step within its lease.
    credits = math.ceil(credits / max(1.0, own.computing_s / (EASY * lease_s)) ** 2)
    # Every step waits for the coordinator, so that offers fewer the more servers it has.
    burden = min(own.coordinates / UNBURDENED_SERVERS, LIGHT_BURDEN if own.has_long_passes else 1)
    return math.ceil(credits * (1 - burden))


def longest_lag_s(quickest_s: float) -> float:
    """So nobody is slow where all have the same thin links."""
    return quickest_s + max(timing().reclaim_s, quickest_s)


def late_s(plan: Plan) -> float:
    """The lag from which a pass is late."""
    return max(plan.step_s, 2 * plan.lag_s)


class Situation(NamedTuple):
    """All that a server's timetable takes into account, beside its own passes."""

    state: State
    plan: Plan
    credits: int  # see `offer`
    share: float = 1.0  # of the job's steps that this server is to run
    unlogged: int = 0  # its steps that have voted, and are not in the log yet
    upload_s: float = 0.0  # for which one payload fills its inbound link
    held_by: Stage = "credits"  # why it offers no credits, if it offers none


@dataclass
class _Site:
    lag_s: float | None = None  # of its last pass here
    worst_s: float = 0.0  # its lag, as others are judged by it. One spurt changes it little.
    best_s: float = math.inf  # and likewise with a hitch
    granted_s: float = -math.inf  # when it last had a room here
    started_s: float = -math.inf  # and a credit
    paced_s: float = -math.inf  # from when its next spacing counts
    ended_s: float = -math.inf
    waited_s: float = -math.inf  # when it was last seen waiting
    opening_s: float = 0.0  # from a grant until its activations are announced, of late
    cuts: int = 0  # how many of its passes in a row were cut short
    cut_after_s: float = 0.0  # the last time that it overstayed


class Timetable:
    def __init__(self, budget: Budget, in_flight: int, usual_lease_s: float) -> None:
        self._budget, self._in_flight, self._usual_lease_s = budget, in_flight, usual_lease_s
        self.waiting: list[Claim] = []
        self.voting: list[Claim] = []  # the steps that have given back their rooms
        self.next_s = math.inf  # when a claim is next due, unless something happens before
        self._sites: dict[str, _Site] = collections.defaultdict(_Site)
        self._link_free_s = self._tried_s = self._served_s = -math.inf
        # As the last call of `grant` found them:
        self._lags_s: dict[str, float] = {}  # of the sites that are here
        self._longest_s, self._surprised = math.inf, 0
        self._short: list[Claim] = []  # those that lack only memory
        self._held_by: dict[str, Stage] = {}  # what each site's next step waits for

    @property
    def claims(self) -> list[Claim]:
        return self.waiting + self._budget.held + self.voting

    def may_ask(self, hospital: str) -> bool:
        return sum(claim.hospital == hospital for claim in self.claims) < 2 * self._in_flight + 2

    def grant(self, now: Situation, now_s: float) -> None:
        """Hands out workspaces and rooms. `to_reclaim` goes by what this has found."""
        budget, self.next_s = self._budget, math.inf
        self._find_the_slow(now, now_s)
        # For so long a pass may keep a workspace. A wrong guess costs a forward pass, and no step.
        patience_s = min(late_s(now.plan), timing().reclaim_s)
        self._surprised = self._surprises(now.plan, now_s)
        patience_s /= 1 + self._surprised
        is_late = self._lateness(max(budget.computing_s, patience_s), now_s)
        for each in self.waiting:
            each.share = self._share_of_a_far_pass(now.plan) if each.is_far else 1.0
        budget.grant_workspaces(is_late, self._may_work)
        while due := self._due(now, now_s):
            claim = next((each for each in due if self._may_hold(each, now_s)), None)
            if claim and self._is_before(self._link_free_s - self._opening_s(claim, now), now_s):
                due, self._held_by = [], {}
                break
            if not (claim and budget.grant_room(claim, is_late, self._slow_bytes())):
                break
            if self._is_slow(claim) and not self._fit_their_half(self._held_by_the_slow()):
                self._tried_s = now_s
            self._note_start(claim, now, now_s)
        self._short = due
        for claim in self.waiting:
            claim.note_wait(self._held_by.get(claim.hospital, "server link"), now_s)

    def _note_start(self, claim: Claim, now: Situation, now_s: float) -> None:
        self.waiting.remove(claim)
        claim.note_wait("credits", now_s)
        site = self._sites[claim.hospital]
        site.granted_s = claim.granted_s = self._served_s = now_s
        spacing_s, weight = self._spacing_s(claim.hospital, now) if claim.is_step else (0, 0)
        # A larger site's download passes this one only for a while, or it could wait for ever.
        claim.rank = now_s + now.plan.step_s * max(0, 1 - weight) / 2
        if claim.is_step:
            # What it has waited beyond its spacing is made up for, or each queue would slow it.
            site.started_s = now_s
            site.paced_s = min(now_s, max(site.paced_s + spacing_s, now_s - spacing_s / 2))
            site.paced_s = now_s if site.lag_s is None else site.paced_s
        # A timer that fires a little late must not cost the link any time.
        arrives_s = now_s + self._opening_s(claim, now)
        is_idle = arrives_s > self._link_free_s + now.upload_s / 4
        self._link_free_s = (arrives_s if is_idle else self._link_free_s) + now.upload_s

    def _opening_s(self, claim: Claim, now: Situation) -> float:
        """Returns how long after its grant an upload is expected to begin arriving."""
        return min(self._sites[claim.hospital].opening_s, _MOST_AHEAD * now.upload_s)

    def note_end(self, claim: Claim, is_whole: bool, now_s: float) -> float:
        """Returns how long the pass has lagged, or is thought to have needed."""
        site, lag_s = self._sites[claim.hospital], claim.lag_s(now_s)
        site.ended_s = now_s
        if opening := claim.turns_s.get("opening"):
            site.opening_s += (
                min(opening[1] - opening[0], timing().reclaim_s) - site.opening_s
            ) / 4
        if is_whole:
            site.lag_s, site.worst_s, site.cuts = lag_s, max(lag_s, site.worst_s / 2), 0
            site.best_s = min(lag_s, 1.25 * max(_LEAST_S, site.best_s))
        elif lag_s >= (long_s := min(self._longest_s, longest_lag_s(site.lag_s or 0.0))):
            # Nothing new is learnt of a slow site whose pass was no slower than its last.
            last_s = site.lag_s or 0.0
            is_as_known = last_s >= long_s and lag_s < longest_lag_s(last_s)
            lag_s = max(lag_s, last_s if is_as_known else CUT_SHORT_TIMES * long_s)
            site.lag_s, site.worst_s = lag_s, max(site.worst_s, lag_s)
            site.cuts, site.granted_s, site.started_s = site.cuts + 1, now_s, now_s
        else:  # a site whose passes all fail must not keep the slow sites out for ever
            site.worst_s = min(2 * max(site.worst_s, lag_s), max(site.worst_s, self._usual_lease_s))
        return lag_s

    # Whose turn it is.

    def _due(self, now: Situation, now_s: float) -> list[Claim]:
        """Returns the claims that need only memory, in the order of their turns."""
        firsts: dict[tuple[str, bool], Claim] = {}
        self._held_by = held_by = {}
        for claim in self.waiting:
            # A site may have been heard since `_find_the_slow`. It then waits for the next look.
            if claim.hospital in self._lags_s and not claim.is_silent:
                firsts.setdefault((claim.hospital, claim.is_step), claim)
        if not firsts or self._is_before(self._link_free_s - _MOST_AHEAD * now.upload_s, now_s):
            return []
        steps = [claim for claim in self._budget.held + self.voting if claim.is_step]
        credits, most = self._credits(now)
        credits *= 2 if self._surprised >= _MANY_SITES else 1  # as each holds its credit for longer
        is_late = self._lateness(late_s(now.plan), now_s)
        prompt = [step for step in steps if not is_late(step)]
        has_credit = sum(step.share for step in prompt) < credits and len(prompt) < most
        ranks: dict[Claim, tuple[bool, float]] = {}
        usual_s, hitch_s = self._usual_lag_s(), timing().reclaim_s / 2
        for claim in firsts.values():
            site, turns = self._sites[claim.hospital], self._turns(claim, usual_s)
            if not claim.is_step:
                ranks[claim] = False, (now_s - site.granted_s) / turns
                continue
            own = [step for step in steps if step.hospital == claim.hospital]
            spacing_s, weight = self._spacing_s(claim.hospital, now)
            crossed_s = site.started_s + HEADROOM * claim.crossing_s
            if all(step.is_uploaded for step in own) and sum(not s.is_answered for s in own) <= 2:
                crossed_s = -math.inf  # its uplink is idle, and its downlink keeps up
            held_by[claim.hospital] = "link" if now_s < crossed_s else "spacing"
            if self._is_before(max(site.paced_s + spacing_s, crossed_s), now_s):
                continue
            if claim.crossing_s * sum(not step.is_uploaded for step in own) >= LONGEST_BACKLOG_S:
                held_by[claim.hospital] = "link"
                continue  # as its lease would run while it waits for its own link
            # Late steps are stale too, so they may add only half.
            is_too_many = is_late(claim) and len(steps) >= 1.5 * most
            held_by[claim.hospital] = "rounds" if most < credits else now.held_by
            if has_credit and len(own) < self._in_flight and not is_too_many:
                held_by[claim.hospital] = "memory"
                waited_s = (now_s - site.started_s) / turns
                # A hitch may cost a site some turns, but must not lengthen its gap.
                gap_s = waited_s * (turns if self._lags_s[claim.hospital] < hitch_s else 1)
                is_overdue = gap_s >= self._longest_wait_s(claim.hospital, now, len(steps))
                # What counts is how long it will have waited if it is passed over.
                ranks[claim] = is_overdue, (waited_s + now.plan.step_s / credits / turns) * weight
        return sorted(ranks, key=ranks.__getitem__, reverse=True)

    def _share_of_a_far_pass(self, plan: Plan) -> float:
        """A credit allows for a step that is away from its server for half of its time."""
        own_s = 2 * self._budget.computing_s
        return min(1.0, 2 * own_s / (own_s + plan.lag_s)) if own_s else 1.0

    def _is_before(self, due_s: float, now_s: float) -> bool:
        if now_s < due_s:
            self.next_s = min(self.next_s, due_s)
        return now_s < due_s

    def _credits(self, now: Situation) -> tuple[int, int]:
        """Returns how many steps may run here, by the server's means and by the job's staleness."""
        state = now.state
        # A step starts out stale by those that are in the log, but in no version yet.
        unsummed = len(state.unapplied) + sum(len(of.prepared) for of in state.accounts.values())
        most_running = state.staleness_steps - unsummed
        fewest = math.ceil(FEWEST_RUNNING * now.share)
        return now.credits, max(fewest, int(most_running * now.share) - now.unlogged)

    def _spacing_s(self, hospital: str, now: Situation) -> tuple[float, float]:
        """Returns a site's spacing here, and its starts for each of the largest site's.

        It follows from how long steps usually take, and not from how far any one site has come.
        """
        plan, accounts = now.plan, now.state.accounts
        own, homes = accounts[hospital].batches, len(plan.homes.get(hospital, ())) or 1
        median = accounts[plan.median if plan.median in accounts else hospital].batches
        largest_left = max(1.0, plan.largest_steps * median.left / median.total)
        longest_s = max(LONGEST_SPACING_S, LONGEST_SPACING_CYCLES * plan.cycle_s)
        least_s, weight = HEADROOM * plan.cycle_s, max(1, own.left) / largest_left
        # A snapshot has everybody's weights of one moment, so the first to start must not race off.
        if plan.is_starting and now.state.epochs * own.saved > own.total:
            return longest_s * homes, weight / homes
        weight = max(weight, least_s / longest_s)
        return (least_s / weight * homes if weight < 1 else 0.0), weight / homes

    def _longest_wait_s(self, hospital: str, now: Situation, running: int) -> float:
        """When credits are short, every site waits several spacings. That must leave no gap."""
        accounts = now.state.accounts
        steps = sum(accounts[name].batches.total for name in self._lags_s if name in accounts)
        # Sites that are nearly done may be packed here, or may have just left.
        steps = min(steps, round(now.share * (now.state.saved + now.state.steps_left)))
        job_s = LATE_TIMES * steps * now.plan.step_s / (running + 1)  # at the present rate
        return max(LATE_S, job_s / accounts[hospital].batches.total)

    def _turns(self, claim: Claim, usual_s: float) -> float:
        """A pass that lags counts as several turns, or many that are almost slow would add up."""
        return min(MOST_TURNS, max(1.0, self._lags_s[claim.hospital] / usual_s) ** 2)

    def _usual_lag_s(self) -> float:
        best_s = (min(lag_s, self._sites[name].best_s) for name, lag_s in self._lags_s.items())
        return 2 * max(_LEAST_S, min(best_s))

    # Slow sites.

    def _find_the_slow(self, now: Situation, now_s: float) -> None:
        plan = now.plan
        heard = [claim for claim in self.claims if not claim.is_silent]
        since_s = now_s - timing().reclaim_s
        here = [claim.hospital for claim in heard]
        here += [name for name, site in self._sites.items() if site.ended_s > since_s]
        for name in {*here}.difference(self._lags_s):  # which may come from another server
            site = self._sites[name]
            site.worst_s = plan.worsts_s.get(name, site.worst_s)
            # One that has been served elsewhere has waited a little longer than the site that was
            # last served here. Or a dozen that moved together would all pass a quick site.
            account = now.state.accounts.get(name)
            if site.waited_s <= site.granted_s and account and account.batches.saved:
                site.started_s = max(site.started_s, self._served_s - timing().silence_s)
        for claim in self.waiting:
            self._sites[claim.hospital].waited_s = now_s
        self._lags_s = lags_s = {name: self._last_lag_s(name, plan, now_s) for name in here}
        for claim in heard:
            lags_s[claim.hospital] = max(lags_s[claim.hospital], claim.lag_s(now_s))
        measures_s = (max(lag_s, self._sites[name].worst_s) for name, lag_s in lags_s.items())
        self._longest_s = longest_lag_s(min(measures_s, default=math.inf))

    def _last_lag_s(self, hospital: str, plan: Plan, now_s: float) -> float:
        """The plan knows of the site's passes at other servers, but not yet of the last ones."""
        site = self._sites[hospital]
        own_s = plan.lag_s if site.lag_s is None else site.lag_s
        return own_s if now_s - site.ended_s < PLANNED_S else plan.lags_s.get(hospital, own_s)

    def _surprises(self, plan: Plan, now_s: float) -> int:
        """Counts the sites that have just turned late. Others may have, and waits would add up."""
        return len(
            {
                claim.hospital
                for claim in self._budget.held
                if (self._sites[claim.hospital].lag_s or 0) < late_s(plan) <= claim.lag_s(now_s)
                and now_s - claim.granted_s < 2 * self._longest_s
            }
        )

    def _lateness(self, from_s: float, now_s: float) -> Callable[[Claim], bool]:
        """Returns a test of whether a pass is late, or is expected to be."""
        return lambda claim: max(self._lags_s.get(claim.hospital, 0), claim.lag_s(now_s)) >= from_s

    def _is_slow(self, claim: Claim) -> bool:
        return self._lags_s.get(claim.hospital, math.inf) >= self._longest_s

    def _held_by_the_slow(self) -> list[Claim]:
        return [claim for claim in self._budget.held if self._is_slow(claim)]

    def _slow_bytes(self) -> int:
        return sum(claim.size_bytes for claim in self._held_by_the_slow())

    def _fit_their_half(self, claims: list[Claim]) -> bool:
        budget, size_bytes = self._budget, sum(claim.size_bytes for claim in claims)
        leaves_a_pass = size_bytes + budget.pass_bytes <= budget.limit_bytes
        if budget.must_check():
            leaves_a_pass = budget.can_check_beside(size_bytes)
        return leaves_a_pass and (len(claims) == 1 or size_bytes <= budget.limit_bytes // 2)

    def _may_hold(self, claim: Claim, now_s: float) -> bool:
        """No site has more than half of the memory beside another, nor have the slow ones."""
        budget, site = self._budget, self._sites[claim.hospital]
        own = [each for each in budget.held if each.hospital == claim.hospital]
        if own and self._is_over_half([*own, claim], workspaces_for([*own, claim])):
            return False
        if not self._is_slow(claim):
            return True
        if budget.puts_off_a_sample(claim, self._slow_bytes()):
            return False  # or one slow pass after another would put it off for good
        if self._fit_their_half([*self._held_by_the_slow(), claim]):
            return True
        rest_s = timing().reclaim_s * 2 ** min(site.cuts, _MOST_DOUBLINGS)
        has_rested = not own and now_s - site.ended_s >= rest_s
        return has_rested and now_s - self._tried_s >= 3 * self._longest_s

    def _may_work(self, claim: Claim) -> bool:
        own = [each for each in self._budget.held if each.hospital == claim.hospital]
        working = sum(each in self._budget.working for each in own)
        return not (working and self._is_over_half(own, working + 1))

    def _is_over_half(self, own: list[Claim], workspaces: int) -> bool:
        budget = self._budget
        own_bytes = sum(each.size_bytes for each in own) + workspaces * budget.workspace_bytes
        return len(self._lags_s) > 1 and own_bytes > budget.limit_bytes / 2

    def to_reclaim(self, now_s: float) -> list[Claim]:
        """Returns the passes that are to lose their rooms, as others lack memory."""
        held, needy = self._budget.held, self._short + self._budget.ready
        if silent := [claim for claim in held if needy and claim.is_silent]:
            return silent
        needy = [claim for claim in needy if claim in held or self._may_hold(claim, now_s)]
        return self._in_the_way(needy, now_s) or self._overstayed(needy, now_s)

    def _in_the_way(self, needy: list[Claim], now_s: float) -> list[Claim]:
        """Returns the youngest passes that lag too long, one for each quick site that waits."""
        unspared = self._held_by_the_slow()
        spared = [claim for claim in unspared if not claim.is_answered]
        while spared and (self._surprised >= _MANY_SITES or not self._fit_their_half(spared)):
            spared.pop()
        lagging = [
            claim
            for claim in reversed(unspared)
            if claim.is_awaited and claim.lag_s(now_s) >= self._longest_s and claim not in spared
        ]
        return lagging[: sum(not self._is_slow(claim) for claim in needy)]

    def _overstayed(self, needy: list[Claim], now_s: float) -> list[Claim]:
        """Its site has twice as long the next time, or two could cut each other short for ever."""
        for claim in self._budget.held:
            site, held_s = self._sites[claim.hospital], now_s - claim.granted_s
            leases_s = [
                each.lease_s or (FIRST_LEASE_S if claim.is_step else 0)
                for each in needy
                if each.hospital != claim.hospital and self._is_slow(each) == self._is_slow(claim)
            ]
            due_s = max(min(leases_s, default=math.inf), self._usual_lease_s, 2 * site.cut_after_s)
            if held_s >= due_s:
                site.cut_after_s = held_s
                return [claim]
        return []
