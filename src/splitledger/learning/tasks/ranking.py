"""What a paper says of the probabilities of one finding: how well they rank, and if they are true.

A study is *called positive* if its probability is at the threshold or above. Lowering the threshold
through every probability that was given traces both the ROC and the precision-recall curve.

An evaluation asks for these figures a thousand times, and once more for each patient. So they sort
each finding's probabilities only once, and make few arrays. journal/scoring-speed.md has the times.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from splitledger.learning.studies import Floats
from splitledger.learning.tasks.showing import Figure, Plot
from splitledger.protocol.models import Measure

_GROUPS, _FEWEST_IN_A_GROUP = 10, 20  # of studies, in the plot of calibration
_NEWTON_STEPS = 30
_TINY = 1e-9  # keeps a division finite
_NEARLY_0_AND_1 = np.nextafter(0, 1), np.nextafter(1, 0)

_GLOSSARY = {
    "auroc": Figure(
        "AUROC",
        "The chance that a study with the finding gets a higher probability than a study without. "
        "Guessing gives 0.5, and a perfect model 1.",
        is_share=True,
    ),
    "average_precision": Figure(
        "Average precision",
        "How often a positive call is right, averaged over all sensitivities. Guessing gives the "
        "prevalence, so a rare finding has a low value even with a good model.",
        is_share=True,
    ),
    "prevalence": Figure(
        "Prevalence", "The share of the studies that have the finding.", is_share=True, among="all"
    ),
    "observed_to_expected": Figure(
        "Observed to expected",
        "The studies that have the finding, divided by the sum of the probabilities. Above 1, the "
        "probabilities are too low on the whole, and below 1 too high.",
        scale="log",
    ),
    "calibration_slope": Figure(
        "Calibration slope",
        "It is 1 if the probabilities are well calibrated. Below 1, they are too extreme. Above 1, "
        "they lie too close together, as they often do after a short training.",
        scale="linear",
    ),
    "brier": Figure(
        "Brier score", "The mean squared error of the probabilities. Lower is better.", scale="log"
    ),
}
_AT_A_THRESHOLD = {
    "sensitivity": "The share of the positive studies that are called positive.",
    "specificity": "The share of the negative studies that are called negative.",
    "positive_predictive_value": "The share of the positive calls that are right.",
    "negative_predictive_value": "The share of the negative calls that are right.",
}
AT_A_THRESHOLD = tuple(_AT_A_THRESHOLD)
_GLOSSARY |= {
    name: Figure(name.replace("_", " ").capitalize(), meaning, is_share=True)
    for name, meaning in _AT_A_THRESHOLD.items()
}
_AT_A_SPECIFICITY = {
    "sensitivity": "The share of the positive studies that are found, at the lowest threshold that "
    "correctly rejects at least that share of the negative studies.",
    "threshold": "The probability from which a study is then called positive. It was chosen on "
    "these same studies, so confirm it on new studies before you use it.",
}


class _Curve(NamedTuple):
    """A point for each threshold, from the highest."""

    thresholds: Floats
    found: np.ndarray  # how many positives are called positive
    false_alarms: np.ndarray  # and how many negatives

    @property
    def sensitivity(self) -> Floats:
        return np.asarray(self.found / self.found[-1])

    @property
    def precision(self) -> Floats:
        return np.asarray(self.found / (self.found + self.false_alarms))

    @property
    def auroc(self) -> float:
        """The area of the trapezia is counted in whole numbers, so only the division rounds."""
        found, alarms = self.found, self.false_alarms
        twice = found[0] * alarms[0] + (found[1:] + found[:-1]) @ (alarms[1:] - alarms[:-1])
        return float(twice / (2 * found[-1] * alarms[-1]))


def measures_of(
    predictions: Floats, labels: Floats, findings: Sequence[str], specificities: Sequence[float]
) -> dict[str, Measure]:
    """Returns each finding's AUROC, with its other figures. It has none without both labels."""
    measures = {}
    columns = predictions.T, (labels > 0.5).T.copy(), (labels <= 0.5).T.copy()
    for finding, values, has, lacks in zip(findings, *columns, strict=True):
        positives, negatives = int(np.count_nonzero(has)), int(np.count_nonzero(lacks))
        counts, values = {"positives": positives, "negatives": negatives}, values.copy()
        if not (positives and negatives):
            measures[finding] = Measure(None, counts)
            continue
        if positives + negatives < len(has):
            values, has = values.compress(known := has | lacks), has.compress(known)
        curve = _curve(values, has)
        others = _figures(curve, values, has, specificities)
        measures[finding] = Measure(curve.auroc, counts, others)
    return measures


def added_to(
    measures: dict[str, Measure],
    predictions: Floats,
    labels: Floats,
    findings: Sequence[str],
    specificities: Sequence[float],
) -> dict[str, Measure]:
    for finding, ranked in measures_of(predictions, labels, findings, specificities).items():
        if finding in measures:
            measures[finding].others.update(ranked.others)
    return measures


def add_thresholds(
    measures: dict[str, Measure],
    predictions: Floats,
    labels: Floats,
    findings: Sequence[str],
    thresholds: dict[str, float],
) -> None:
    """Adds the figures at thresholds that were chosen on other studies, in place."""
    for finding, values, truth in zip(findings, predictions.T, labels.T, strict=True):
        if finding in thresholds:
            known = ~np.isnan(truth)
            has, is_called = truth[known] > 0.5, values[known] >= thresholds[finding]
            shares = ((has == is_called)[among] for among in (has, ~has, is_called, ~is_called))
            for name, is_right in zip(AT_A_THRESHOLD, shares, strict=True):
                measures[finding].others[name] = float(is_right.mean()) if len(is_right) else None


def explain(figure: str) -> Figure | None:
    kind, _, percent = figure.partition("_at_")
    if percent and kind in _AT_A_SPECIFICITY:
        title = f"{kind.capitalize()} at {percent}% specificity"
        meaning = _AT_A_SPECIFICITY[kind]
        return Figure(title, meaning, is_share=kind == "sensitivity", in_full=kind == "threshold")
    return _GLOSSARY.get(figure)


def plots(values: Floats, labels: Floats) -> list[Plot]:
    if not (known := _known(values, labels)):
        return []
    values, has = known
    curve, prevalence = _curve(values, has), float(has.mean())
    alarms, found = np.r_[0, curve.false_alarms / curve.false_alarms[-1]], curve.sensitivity
    count = max(2, min(_GROUPS, len(has) // _FEWEST_IN_A_GROUP))
    groups = np.array_split(np.argsort(values), count)
    said, seen = (np.array([each[group].mean() for group in groups]) for each in (values, has))
    most = float(max(said.max(), seen.max()))
    roc = "ROC curve", "1 - specificity", "Sensitivity", alarms, np.r_[0, found]
    precision = "Precision and recall", "Sensitivity", "Positive predictive value"
    calibration = f"Calibration, in {count} equal groups", "Mean probability", "Share positive"
    chance, precisions = [((0.0, prevalence), (1.0, prevalence))], curve.precision
    return [
        Plot(*roc, "line", [((0, 0), (1, 1))], is_of_shares=True),
        Plot(*precision, np.r_[0, found], np.r_[precisions[0], precisions], "steps", chance, True),
        Plot(*calibration, said, seen, "marks", [((0, 0), (most, most))]),
    ]


def _known(values: Floats, labels: Floats) -> tuple[Floats, np.ndarray] | None:
    """The probabilities of the studies that have a label, and which are positive, if both occur."""
    known = ~np.isnan(labels)
    has = labels[known] > 0.5
    return (values[known], has) if 0 < has.sum() < len(has) else None


def _curve(values: Floats, has: np.ndarray) -> _Curve:
    ranked = values[order := (-values).argsort()]
    (ends,) = np.concatenate([ranked[1:] != ranked[:-1], [True]]).nonzero()  # of each tie
    found = has[order].cumsum()[ends]
    return _Curve(ranked[ends], found, ends + 1 - found)


def _figures(
    curve: _Curve, values: Floats, has: np.ndarray, specificities: Sequence[float]
) -> dict[str, float | None]:
    sensitivity, positives = curve.sensitivity, curve.found[-1]
    gains = sensitivity.copy()
    gains[1:] -= sensitivity[:-1]
    figures: dict[str, float | None] = {"average_precision": float(gains @ curve.precision)}
    for specificity in specificities:
        allowed = (1 - specificity) * curve.false_alarms[-1] + 1e-9
        at = curve.false_alarms.searchsorted(math.ceil(allowed)) - 1
        name = f"at_{100 * specificity:g}"
        figures[f"sensitivity_{name}"] = float(sensitivity[at]) if at >= 0 else 0.0
        figures[f"threshold_{name}"] = float(curve.thresholds[at]) if at >= 0 else None
    return figures | {
        "prevalence": float(positives / len(has)),
        "observed_to_expected": float(positives / max(_TINY, values.sum())),
        "calibration_slope": _slope(values, has),
        "brier": float(np.square(values - has).mean()),
    }


def _slope(values: Floats, has: np.ndarray) -> float | None:
    """Of a logistic regression of the labels on the log odds. It has none if those never err.

    Nor has it one if it would depend on the odds of a probability of 0 or 1, which are not known.
    """
    within = values.astype(np.float64).clip(*_NEARLY_0_AND_1)
    odds = np.log(within / (1 - within))
    own, others = odds.compress(has), odds.compress(~has)
    if own.min() >= others.max() or own.max() <= others.min():
        return None
    inputs, fitted = np.stack([np.ones_like(odds), odds - odds.mean()]), np.zeros(2)
    for _ in range(_NEWTON_STEPS):
        chances = fitted / 2 @ inputs  # and then, in place, (1 + tanh) / 2
        np.tanh(chances, out=chances)
        chances += 1
        chances *= 0.5
        curvature = (inputs * (chances * (1 - chances))) @ inputs.T + _TINY * np.eye(2)
        fitted += (step := np.linalg.solve(curvature, inputs @ (errors := has - chances)))
        if np.abs(step).max() < 1e-3:  # so that the next would be about a millionth
            is_known = (np.abs(errors[within != values]) < 1e-3).all()
            return float(fitted[1]) if is_known else None
    return None
