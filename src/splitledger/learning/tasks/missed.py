"""Finds the findings whose metric is undefined because of the model, and not of the labels.

A user's F1 may be 0 / 0 while the model calls no study positive. If such a finding were left out of
the mean, as one without positive studies is, then missing a finding would improve the mean.
"""

import math
from collections.abc import Mapping, Sequence

import numpy as np

from splitledger.learning.studies import Floats
from splitledger.learning.tasks.task import Task, if_measurable
from splitledger.protocol.models import Measure


def missed(
    task: Task,
    measures: Mapping[str, Measure],
    predictions: Floats,
    labels: Floats,
    findings: Sequence[str],
) -> set[str]:
    """Returns those of the `measures` that have no value, but would have one for a good model."""
    if not (undefined := measures.keys() - _defined(measures)):
        return set()
    if task.label_kind == "mask" or predictions.shape != labels.shape:
        # No predictions can be made up. None is what a task gives for too few studies.
        return {name for name in undefined if measures[name].value is not None}
    right = np.nan_to_num(labels).astype(predictions.dtype)
    mostly = right.copy()
    mostly[::3] = 1 - mostly[::3]
    trials = (
        if_measurable(task.measure, each, labels.copy(), findings) for each in (right, mostly)
    )
    return undefined & set[str]().union(*map(_defined, trials))


def _defined(measures: Mapping[str, Measure]) -> set[str]:
    return {n for n, e in measures.items() if e.value is not None and math.isfinite(e.value)}
