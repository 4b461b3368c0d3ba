"""`training.keep_best` and `training.patience`, for a command that trains in one process.

It chooses as `protocol/epochs.py` does for a run: the best epoch has the best mean over the sites,
and is the earliest of its equals. One that lacks a site's score loses to one that has it.
"""

import math
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from splitledger.protocol.models import Scores


class ScoredEpoch(NamedTuple):
    """The model as it was scored when an epoch had ended."""

    number: int  # from 1
    own_part: bytes  # the bottom and the head, settled
    trunk: bytes
    statistics: bytes  # of the trunk
    scores: Mapping[str, Scores]  # by site


def best_epoch(epochs: Iterable[ScoredEpoch], patience: int | None) -> ScoredEpoch:
    """Asks for no further epoch once `patience` has run out. If none has a score, the last wins."""
    best = next(later := iter(epochs))
    for epoch in later:
        if _merit(epoch) > _merit(best) or _merit(best) == (0, 0):
            best = epoch
        elif patience and epoch.number - best.number >= patience:
            break
    return best


def _merit(epoch: ScoredEpoch) -> tuple[int, float]:
    means = [
        mean if each.higher_is_better else -mean
        for each in epoch.scores.values()
        if (mean := each.mean) is not None
    ]
    return len(means), float(f"{math.fsum(means):.12g}")  # or 0.1 + 0.2 would beat 0.15 + 0.15
