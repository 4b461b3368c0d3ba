"""Finds the findings whose metric is undefined because of the model, and not of the labels.

A user's F1 may be 0 / 0 while the model calls no study positive. If such a finding were left out of
the mean, as one without positive studies is, then missing a finding would improve the mean.
Likewise a ratio may be infinite for a perfect model, and leaving that out would worsen the mean.
"""

import math
from collections.abc import Collection, Mapping, Sequence

import numpy as np

from splitledger.learning.studies import Floats
from splitledger.learning.tasks.task import Task, if_measurable
from splitledger.protocol.models import Measure

_BEYOND_ANY = 1e30  # finite, as neither the log nor JSON can hold infinity


def missed(
    task: Task,
    measures: Mapping[str, Measure],
    predictions: Floats,
    labels: Floats,
    findings: Sequence[str],
) -> dict[str, bool]:
    """Returns the findings that have no value, but would have one for a good model.

    It says of each whether 0 can stand in, which needs a metric that good models have above 0.
    """
    best = _best_of(task)
    undefined = {
        n: e.value for n, e in measures.items() if n not in _defined(measures) and e.value != best
    }
    if not undefined:
        return {}

    def takes_zero(name: str, others: Collection[float]) -> bool:
        is_above = min(others, default=0) >= 0 and any(others)
        return task.higher_is_better and undefined[name] != -math.inf and is_above

    if task.label_kind == "mask" or predictions.shape != labels.shape:
        # No predictions can be made up. None is what a task gives for too few studies.
        others = _defined(measures).values()
        absent = (_in_no_mask if task.label_kind == "mask" else _unlabelled)(labels, findings)
        blamed = (n for n, value in undefined.items() if value is not None and n not in absent)
        return {name: takes_zero(name, others) for name in blamed}
    right = np.nan_to_num(labels).astype(predictions.dtype)
    # A third of each kind of label is mistaken, but never a finding's only case.
    ranks = np.where(right > 0, (right > 0).cumsum(0), (right <= 0).cumsum(0))
    mostly = np.where(ranks % 3 == 2, 1 - right, right)
    trials = (
        if_measurable(task.measure, each, labels.copy(), findings) for each in (right, mostly)
    )
    tried = [*map(_defined, trials)]
    # If a finding's labels are all alike, only a mistake may give it a value, as with F1.
    for name, own in zip(findings, labels.swapaxes(0, 1) if labels.ndim > 1 else (), strict=False):
        if len(np.unique(own[~np.isnan(own)])) < 2:
            tried[1].pop(name, None)
    values = {name: [each[name] for each in tried if name in each] for name in undefined}
    return {n: takes_zero(n, own[:1] if own[0] > 0 else own) for n, own in values.items() if own}


def perfect(
    task: Task,
    measures: Mapping[str, Measure],
    predictions: Floats,
    labels: Floats,
    findings: Sequence[str],
) -> dict[str, float]:
    """Returns a finite value for each finding whose metric is infinitely good.

    It is that of a model with half a mistake of each kind. That beats any whole mistake, yet leaves
    the other findings some say in the four digits of a shared mean.
    """
    best, better = _best_of(task), max if task.higher_is_better else min

    def stand_in(name: str) -> float:
        values = []
        if name in findings and predictions.shape == labels.shape == (len(labels), len(findings)):
            twice = np.concatenate([labels, labels])
            right = np.nan_to_num(twice).astype(predictions.dtype)
            known = np.ma.masked_invalid(twice[:, findings.index(name)])
            ends, swapped = [known.argmin(), known.argmax()], right.copy()
            swapped[ends] = right[ends[::-1]]
            nearly = right + (0.5 - right) * 1e-6  # for a metric that has no threshold
            for each in swapped, nearly:
                tried = _defined(if_measurable(task.measure, each, twice.copy(), findings))
                values += [tried[name]] if name in tried else []
        return better(values, default=math.copysign(_BEYOND_ANY, best))

    return {name: stand_in(name) for name, each in measures.items() if each.value == best}


def _unlabelled(labels: Floats, findings: Sequence[str]) -> list[str]:
    if labels.shape[1:2] != (len(findings),):
        return []
    return [name for n, name in enumerate(findings) if np.isnan(labels[:, n]).all()]


def _in_no_mask(labels: Floats, findings: Sequence[str]) -> list[str]:
    """`labels` are the masks, or what `condense` has kept of each structure in them."""
    if labels.ndim > 1 and labels.shape[1] == len(findings):
        return [name for n, name in enumerate(findings) if not np.nan_to_num(labels[:, n]).any()]
    is_whole = labels.ndim > 3 and labels.shape[1] == 1
    return [name for n, name in enumerate(findings) if is_whole and not (labels == n).any()]


def _best_of(task: Task) -> float:
    return math.inf if task.higher_is_better else -math.inf


def _defined(measures: Mapping[str, Measure]) -> dict[str, float]:
    values = ((name, each.value) for name, each in measures.items())
    return {name: value for name, value in values if value is not None and math.isfinite(value)}
