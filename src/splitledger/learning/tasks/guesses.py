"""How `splitledger leakage` scores an attacker's guesses at the labels of `Findings`: by AUROC.

Guesses and labels have a row for each study, and a column for each finding.
"""

import math

import numpy as np

from splitledger.learning.studies import Floats
from splitledger.learning.tasks.findings import auroc

SCALE = "AUROC; 0.5 is a guess"


def score(guesses: Floats, labels: Floats) -> float:
    areas = [auroc(*columns) or 0 for columns in zip(guesses.T, labels.T, strict=True)]
    weights = _weights(labels)
    return float(np.average(areas, weights=weights)) if weights.any() else 0.5


def margin(labels: Floats) -> float:
    """How far chance may carry the score of blind guesses: three standard errors."""
    return 3 / math.sqrt(12 * max(1, float(_weights(labels).sum())))


def bound(epsilon: float) -> float:
    """The highest score against an ε-private label, if nothing else tells of it."""
    return 1 / (1 + math.exp(-epsilon))


def _weights(labels: Floats) -> np.ndarray:
    """How well each finding's AUROC is measured: one with three cases must not swing the mean."""
    present, absent = (labels > 0.5).sum(0), (labels <= 0.5).sum(0)
    return np.asarray(present * absent / np.maximum(1, present + absent))
