"""Tells the slow sites from the quick ones, so that neither kind waits for the other.

A pass's *lag* is the time for which its server has waited for the hospital: for its uplink, its
head, its downlink and its vote. Servers report lags. The coordinator keeps the books, and its
heartbeats say which sites are slow. `scheduler.py` and `budget.py` keep those apart.

A lag is too long if it exceeds that of the quickest site by `reclaim_s`, and is twice as long. So
nobody is slow where all have the same thin links, and nothing is kept for a quick site that has
finished. A site is slow from a pass that lags too long until a whole pass that does not.

A site may have been late only once, and its next pass may be queued behind the really slow. So now
and then a slow site is put *on trial*, and counts as quick until it lags again. A trial that fails
can delay the quick sites as a stalled hospital does, so trials come one at a time, and ever more
seldom for the same site. While any site lags, one that has shown nothing yet needs a trial too.

A job may lose all but one of its servers. If that has room for one pass, it has no half for the
slow sites. They would wait for ever for a quick site whose steps all fail, so there one that saves
no step is no measure of the others.
"""

import collections
import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from splitledger.config.timing import USUAL_LEASE_S, timing
from splitledger.protocol.entries import Save
from splitledger.protocol.messages import Lag, Report, Slowness

CHANCES = 3  # a site's quickest lag is the least of so many, so that one hitch does not change it
SLOW_FOR_TIMES = 3  # as long as a site has been slow already, unless a pass shows otherwise
ACTIVE_S = USUAL_LEASE_S  # a site that has wanted nothing for so long is left out
MOST_TURNS = 8  # or a pass could give up waiting for memory before its turn came
_LEAST_S = 0.05  # shorter lags differ only by chance


def longest_lag_s(slowness: Slowness) -> float:
    return slowness.quickest_s + max(timing().reclaim_s, slowness.quickest_s)


def turns_for(lag_s: float, slowness: Slowness) -> float:
    """A pass that lags counts as several turns, or many that are almost slow would add up."""
    usual_s = 2 * max(_LEAST_S, slowness.quickest_s)
    return min(MOST_TURNS, max(1.0, min(lag_s, longest_lag_s(slowness)) / usual_s) ** 2)


@dataclass
class _Site:
    # Of its last passes, with infinity for one that was cut short. At first it is hoped to be 0.
    lately_s: collections.deque[float] = field(
        default_factory=lambda: collections.deque([0.0], CHANCES)
    )
    last_s: float | None = None  # the last lag that has shown anything
    shown_s: float = -math.inf  # when that was
    waits_s: collections.deque[float] = field(  # for its last passes, even if they were cut short
        default_factory=lambda: collections.deque([0.0, 0.0], 2 * CHANCES - 1)
    )
    active_s: float = -math.inf  # when it last wanted anything
    slow_since_s: float = math.inf
    is_on_trial: bool = False
    is_in_the_way: bool = False  # the slow sites have waited for it, and it has saved no step since

    @property
    def proven_s(self) -> float:
        """The lag by which others may be judged. One hitch does not change it, nor one spurt."""
        return max(min(self.lately_s), sorted(self.waits_s)[-2])


class Lags:
    """The coordinator's books."""

    def __init__(self, before: Slowness, hospitals: Iterable[str] = ()) -> None:
        """It goes on from the last heartbeat, or each election would try all slow sites anew."""
        self.slowness = before
        self._sites: dict[str, _Site] = collections.defaultdict(_Site)
        self._lagged_s = self._tried_s = -math.inf  # when any site last did, or was on trial
        self._trials_earned = 0
        self._in_vain_since_s = math.inf  # the slow sites have had no room, and no step was saved
        for name in hospitals if before.quickest_s < math.inf else ():
            site = self._sites[name]
            site.last_s = math.inf if name in before.slow else before.quickest_s
            site.lately_s[0] = before.quickest_s

    @property
    def on_trial(self) -> set[str]:
        return {name for name, site in self._sites.items() if site.is_on_trial}

    def turns(self, hospital: str) -> float:
        lately_s = sorted(self._sites[hospital].lately_s)
        return turns_for(lately_s[(len(lately_s) - 1) // 2], self.slowness)

    def note(self, report: Report, now_s: float) -> None:
        for request in report.waiting:
            self._sites[request.hospital].active_s = now_s
        for lag in report.memory.lags:
            self._note(lag, now_s)
        self._note_progress(report, now_s)

    def _note_progress(self, report: Report, now_s: float) -> None:
        saves = [entry for entry in report.entries if isinstance(entry, Save)]
        for save in saves:
            self._sites[save.step.id.hospital].is_in_the_way = False
        self._in_vain_since_s = min(self._in_vain_since_s, now_s)
        if saves or report.memory.slow_passes or not self.slowness.slow:
            self._in_vain_since_s = math.inf
        elif now_s - self._in_vain_since_s >= ACTIVE_S:
            for site in (self._sites[name] for name in self._sites.keys() - self.slowness.slow):
                if site.active_s == now_s and not site.is_in_the_way:
                    site.is_in_the_way, self._in_vain_since_s = True, math.inf

    def _note(self, lag: Lag, now_s: float) -> None:
        site, is_long = self._sites[lag.hospital], lag.for_s >= longest_lag_s(self.slowness)
        site.active_s = now_s
        # A pass that only scores shows little, but it is all that some sites have to show.
        ends_a_trial = site.is_on_trial and lag.is_over and lag.for_s > 0
        if not (is_long or lag.is_whole or ends_a_trial):
            return
        lag_s = math.inf if is_long and lag.is_over and not lag.is_whole else lag.for_s
        if lag.is_whole or lag_s == math.inf:
            site.lately_s.append(lag_s)
        if is_long:
            self._lagged_s = now_s
        elif lag.is_whole:
            site.slow_since_s = math.inf
            self._trials_earned += 2 * site.is_on_trial  # so that many newcomers are soon through
        # One that was cut short says nothing once the quickest site lags far longer than it did.
        site.last_s, site.shown_s, site.is_on_trial = min(lag_s, 2 * lag.for_s), now_s, False
        if lag.is_over:
            site.waits_s.append(lag.for_s)

    def judge(self, hospitals: Collection[str], now_s: float) -> Slowness:
        sites = {name: self._sites[name] for name in hospitals}
        active = [site for site in sites.values() if now_s - site.active_s < ACTIVE_S]
        if len(active) < 2:
            self.slowness = Slowness()
            return self.slowness
        measures_s = (site.proven_s for site in active if not site.is_in_the_way)
        quickest_s = min(measures_s, default=math.inf)
        longest_s = longest_lag_s(Slowness(quickest_s))
        unknown_s = math.inf if now_s - self._lagged_s < timing().reclaim_s else 0.0

        def is_slow(site: _Site) -> bool:
            last_s = unknown_s if site.last_s is None else site.last_s
            return last_s >= longest_s and longest_s < math.inf and not site.is_on_trial

        for site in sites.values():
            site.is_on_trial &= now_s - site.active_s < timing().reclaim_s
            self._tried_s = now_s if site.is_on_trial else self._tried_s
        slow = list(filter(is_slow, active))
        for site in slow:
            if site.slow_since_s == math.inf:
                site.slow_since_s = now_s
                self._tried_s = max(self._tried_s, site.shown_s)  # which cost as much as a trial
        self._begin_trials(slow, longest_s, now_s)
        self.slowness = Slowness(quickest_s, [name for name in sites if is_slow(sites[name])])
        return self.slowness

    def _begin_trials(self, slow: list[_Site], longest_s: float, now_s: float) -> None:
        reclaim_s = timing().reclaim_s

        def is_due(site: _Site) -> bool:
            is_hopeful = min(site.lately_s) < longest_s
            slow_s = 0.0 if is_hopeful else max(0.0, site.shown_s - site.slow_since_s)
            is_asking = now_s - site.active_s < reclaim_s
            return is_asking and now_s - site.shown_s >= max(reclaim_s, SLOW_FOR_TIMES * slow_s)

        # The quick sites catch up between two trials.
        trials = self._trials_earned or int(now_s - self._tried_s >= longest_s)
        latest_first = sorted(filter(is_due, slow), key=lambda site: -site.slow_since_s)
        for site in latest_first[:trials]:
            site.is_on_trial, self._tried_s = True, now_s
        self._trials_earned = 0
