"""How well a model ranks held-out studies."""

import statistics

import numpy as np
from torch import Tensor

from splitledger.learning.studies import Floats
from splitledger.protocol.models import Scores


def score(logits: Tensor, labels: Floats, findings: tuple[str, ...], loss: float) -> Scores:
    columns = zip(findings, logits.numpy().T, labels.T, strict=True)
    by_finding = {finding: auroc(values, truth) for finding, values, truth in columns}
    known = [area for area in by_finding.values() if area is not None]
    return Scores(loss, statistics.fmean(known) if known else None, by_finding)


def auroc(values: Floats, labels: Floats) -> float | None:
    """The chance that a positive outranks a negative, ties counting half. None without both.

    A missing label (NaN) is neither.
    """
    positives, negatives = values[labels > 0.5], np.sort(values[labels <= 0.5])
    if not len(positives) or not len(negatives):
        return None
    below = np.searchsorted(negatives, positives, "left").sum()
    not_above = np.searchsorted(negatives, positives, "right").sum()
    return float((below + not_above) / (2 * len(positives) * len(negatives)))
