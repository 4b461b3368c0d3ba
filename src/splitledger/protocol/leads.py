"""Keeps the first sites from racing off as a job begins, if the job keeps its best epoch.

A snapshot has everybody's weights of one moment. Sites start some seconds apart, in which the first
could train all the epochs of a short job. So while another site has yet to save a step, one that
has trained over an epoch gets the longest spacing. That lasts only for the job's first seconds, so
a site that is absent or slow holds nobody back. `epochs.py` deals with what it misses.
"""

import math

from splitledger.protocol.state import State

START_S = 10.0  # after the job's first step


class Leads:
    def __init__(self) -> None:
        self._until_s = -math.inf

    def ahead(self, state: State, now_s: float) -> set[str]:
        if state.keeps_best and not state.saved:
            self._until_s = now_s + START_S
        sites = state.batches_by_hospital() if now_s < self._until_s else {}
        if all(site.saved for site in sites.values()):
            return set()
        return {name for name, site in sites.items() if state.epochs * site.saved > site.total}
