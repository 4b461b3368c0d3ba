"""Chooses the best epoch of a run, for a job with `training.keep_best`.

The log marks a snapshot when the last hospital ends an epoch. If the hospitals with most of the
steps get far ahead of it, the log marks their epoch instead, and notes who is *behind*. So an
epoch's number is never far from most of the job, and the early weights are there if the absent
hospital is retired. Until then such an epoch cannot be the best, and uses up no patience.

Every hospital answers for each snapshot with a `Score` or with a `NoScore`. Silence says nothing,
so an epoch is *judged* only once all have answered. Retired hospitals are left out, and so are the
epochs before a hospital was admitted, as it has no part in their snapshots.

Sites differ, so only the same sites' scores can be compared. A hospital *counts* if it has shared
a score and has withheld none, and an epoch in which such a hospital has failed cannot be the best.
A score on other held-out studies than the hospital's first score is taken as withheld. The best has
the best mean, and is the earliest of its equals. All this follows from the log, so every reader
finds the same epoch.
"""

import bisect
import itertools
import math
from collections.abc import Collection

from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import NoScore, Score
from splitledger.protocol.snapshots import Snapshot

# An epoch that passes without a hospital is marked once most of the job is so far past its end.
_LEAD_EPOCHS, _LEAD_STEPS = 2, 20
_MOST_SKIPPED = 6  # epochs, or a quarter of those so far if that is more


def epoch_to_mark(sites: Collection[Batches], epochs: int, marked: int, waits: bool) -> int:
    """Returns the epoch that needs a snapshot now, or 0. Under earlier rules the log `waits`.

    Sites drift apart, so it waits for the last one longer as the job goes on. An absence thus
    leaves few snapshots: six in 30 epochs, and under thirty in the longest job.
    """
    ended = min(epochs * each.saved // each.total for each in sites)
    passed = 0 if waits else _passed_by_most(sites, epochs)
    if passed > max(marked + min(marked, max(_MOST_SKIPPED, marked // 4)), ended):
        return passed
    return ended if ended > marked else 0


def _passed_by_most(sites: Collection[Batches], epochs: int) -> int:
    """Returns the last epoch that sites with half of all steps are well past."""

    def passed(site: Batches) -> int:
        steps = math.ceil(site.total / epochs)
        return (site.saved - max(_LEAD_EPOCHS * steps, _LEAD_STEPS)) // steps

    furthest_first = sorted(sites, key=passed, reverse=True)
    steps = list(itertools.accumulate(each.total for each in furthest_first))
    return passed(furthest_first[bisect.bisect_left(steps, steps[-1] / 2)])


def to_be_told(snapshots: list[Snapshot], answer: Score | NoScore) -> list[Snapshot]:
    """Those for which it is news. A hospital may come to share a score, but never change one."""

    def is_news(snapshot: Snapshot) -> bool:
        before = snapshot.scores.get(answer.hospital)
        if isinstance(answer, Score):
            return not isinstance(before, float)
        return before is None or (before, answer.why) == ("withheld", "failed")

    return [each for each in snapshots if 0 < each.epochs == answer.epochs and is_news(each)]


def all_withhold(snapshots: list[Snapshot], hospitals: set[str]) -> bool:
    """Whether all these hospitals have withheld their scores of the first epoch that has them."""
    first = next((each for each in snapshots if each.epochs and hospitals <= each.parties), None)
    return first is not None and all(first.scores.get(name) == "withheld" for name in hospitals)


def judge(snapshots: list[Snapshot], hospitals: set[str], higher_is_better: bool) -> int:
    """Sets `is_best`, and returns how many later epochs have been judged no better."""
    of_all = (e for e in snapshots if e.epochs and hospitals <= e.parties.difference(e.behind))
    judged = list(itertools.takewhile(lambda each: hospitals <= each.scores.keys(), of_all))
    answers = ([each.scores[hospital] for each in judged] for hospital in hospitals)
    counted = [own for own in answers if "withheld" not in own and set(own) != {"failed"}]
    merits = {}
    for place, epoch in enumerate(zip(*counted, strict=True)):
        if len(values := [each for each in epoch if isinstance(each, float)]) == len(epoch):
            total = float(f"{math.fsum(values):.12g}")  # or 0.1 + 0.2 would beat 0.15 + 0.15
            merits[place] = total if higher_is_better else -total
    best = max(merits, key=merits.__getitem__, default=None)
    for each in snapshots:
        each.is_best = best is not None and each is judged[best]
    return 0 if best is None else len(judged) - 1 - best
