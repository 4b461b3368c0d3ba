"""Chooses the best epoch of a run, for a job with `training.keep_best`.

The log marks a snapshot as each epoch ends, and every hospital answers with a `Score` or with a
`NoScore`. Silence says nothing, so an epoch is *judged* only once all have answered. Retired
hospitals are left out, and so are the epochs before a hospital was admitted, as it has no part in
their snapshots.

Sites differ, so only the same sites' scores can be compared. A hospital *counts* if it has shared
a score and has withheld none, and an epoch in which such a hospital has failed cannot be the best.
A score on other held-out studies than the hospital's first score is taken as withheld. The best has
the best mean, and is the earliest of its equals. All this follows from the log, so every reader
finds the same epoch.
"""

import itertools
import math

from splitledger.protocol.entries import NoScore, Score
from splitledger.protocol.snapshots import Snapshot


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
    of_all = (each for each in snapshots if each.epochs and hospitals <= each.parties)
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
