"""Lets a site that has come late catch up, in a job that keeps its best epoch.

A snapshot has everybody's weights of one moment. So an epoch can be kept only if the sites reach it
at about the same time, and the usual spacings would leave a late site behind until the end. A site
is *catching up* from when it joins until it is within an epoch of the job as a whole. Meanwhile
each site that is over an epoch *ahead* of it gets the longest spacing.

A site that is absent, stalled or slow holds nobody back. `epochs.py` deals with what it misses.
"""

from dataclasses import dataclass

from splitledger.protocol.lags import Lags
from splitledger.protocol.state import State

AT_WORK_S = 4.0  # since a site's last step, or its last pass for a score that it owes
START_S = 10.0  # after the job's first step, in which the other sites may still be starting


@dataclass
class _Site:
    incarnation: int
    saved: int
    is_catching_up: bool
    at_work_until_s: float


class Leads:
    def __init__(self, lags: Lags) -> None:
        self._lags = lags
        self._sites: dict[str, _Site] = {}

    def ahead(self, state: State, now_s: float) -> set[str]:
        if not state.keeps_best or state.stopped or state.is_trained:
            return set()
        last = next((each for each in reversed(state.snapshots) if each.epochs), None)
        of_job = state.epochs * state.saved / (state.saved + state.steps_left)
        trained, awaited = {}, []
        for name, batches in state.batches_by_hospital().items():
            trained[name] = state.epochs * batches.saved / batches.total
            site = self._site(state, name, now_s)
            if last and name not in last.scores:
                until_s = self._lags.active_s(name) + AT_WORK_S
                site.at_work_until_s = max(site.at_work_until_s, until_s)
            site.is_catching_up &= not batches.saved or trained[name] < of_job - 1
            is_at_work = now_s < site.at_work_until_s and name not in self._lags.slowness.slow
            if site.is_catching_up and is_at_work:
                awaited.append(trained[name])
        most = min(awaited, default=state.epochs) + 1
        return {name for name, epochs in trained.items() if epochs > most}

    def _site(self, state: State, name: str, now_s: float) -> _Site:
        """Returns what is known of the site, brought up to date."""
        incarnation, saved = state.accounts[name].incarnation, state.accounts[name].batches.saved
        site = self._sites.setdefault(name, _Site(incarnation, saved, not saved, now_s))
        if not state.saved:
            site.at_work_until_s = now_s + START_S
        elif saved != site.saved:
            site.at_work_until_s = now_s + AT_WORK_S
        site.is_catching_up |= incarnation != site.incarnation
        site.incarnation, site.saved = incarnation, saved
        return site
