"""A measurement for each finding, such as an ejection fraction, scored by mean absolute error.

The task is told the range of each. So the head and the loss work with numbers from -2 to 2 whatever
the unit, a site that writes 0.55 where others write 55 is noticed, and a label can be protected.
"""

from collections.abc import Mapping, Sequence
from operator import itemgetter

import numpy as np
from torch import Tensor

from splitledger.config.names import plain
from splitledger.errors import BadInputError
from splitledger.learning import draws, privacy
from splitledger.learning.losses import Loss
from splitledger.learning.studies import Batch, Floats, Shape
from splitledger.learning.tasks.showing import Figure, Plot, short_of_one
from splitledger.learning.tasks.task import Task
from splitledger.protocol.models import Measure

Bound = float | Sequence[float]  # for all findings, or for each


def _between_the_limits(figures: Mapping[str, np.ndarray]) -> np.ndarray:
    return np.asarray(figures["upper_limit"] - figures["lower_limit"])


class Regression(Task):
    """Regression: each finding is a number from `low` to `high`, in the finding's own unit.

    The loss is the squared error, and the metric is the mean absolute error.

    Args:
        low: The lowest possible label: one number for all findings, or a list with one for each.
        high: The highest possible label, given in the same way as `low`.
    """

    metric = "MAE"
    higher_is_better = False
    prediction = "each finding's value, in the labels' unit"
    glossary = {
        "mae": Figure(
            "Mean absolute error",
            "How far off a prediction is, in the labels' unit.",
            spread=itemgetter("mae"),
        ),
        "rmse": Figure(
            "Root mean squared error",
            "Like the mean absolute error, but large errors count more.",
            spread=itemgetter("rmse"),
        ),
        "bias": Figure(
            "Bias", "The mean of prediction minus label. Above 0, predictions are too high."
        ),
        "r2": Figure(
            "R²",
            "The share of the labels' variance that is explained. 1 is perfect.",
            spread=short_of_one("r2"),
        ),
        "lower_limit": Figure("Lower limit of agreement", spread=_between_the_limits),
        "upper_limit": Figure(
            "Upper limit of agreement",
            "The bias, plus 1.96 standard deviations of the errors. About 95% of the errors lie "
            "between the lower and the upper limit.",
            spread=_between_the_limits,
        ),
    }

    def __init__(self, low: Bound, high: Bound) -> None:
        self._low, self._high = np.array(np.broadcast_arrays(low, high), np.float32)
        if not (np.isfinite(self._high - self._low) & (self._low < self._high)).all():
            raise ValueError("`Regression` needs a finite `low` that is below its `high`")
        self._middle = ((self._low + self._high) / 2).tolist()
        self._unit = ((self._high - self._low) / 4).tolist()

    @property
    def ranges(self) -> dict[str, Bound]:
        """The arguments that make this task again."""
        return {"low": self._low.tolist(), "high": self._high.tolist()}

    def logit_shape(self, findings: int, input_shape: Shape) -> Shape:
        if self._low.shape not in ((), (findings,)):
            raise BadInputError(
                f"`Regression` has {self._low.size} ranges, and the job has {findings} findings. "
                "Give one range for all, or one for each of `data.findings`."
            )
        return (findings,)

    def label(self, given: Floats, findings: Sequence[str]) -> Floats:
        label = super().label(given, findings)
        for finding, value, low, high in np.broadcast(findings, label, self._low, self._high):
            if value < low or value > high:
                raise ValueError(
                    f"`{finding}` is {value:g}, outside the task's range of {low:g} to {high:g}. "
                    "Check its unit, or ask for a network with a wider range."
                )
        return label

    def loss(self, logits: Tensor, labels: Tensor) -> Tensor:
        """The squared error, averaged over the labels that are not missing."""
        known = ~labels.isnan()
        errors = logits[known] - self._scaled(labels)[known]
        return errors.square().sum() / max(1, len(errors))

    def using(self, loss: Loss) -> Loss:
        return lambda logits, labels: loss(logits, self._scaled(labels))

    def predict(self, logits: Tensor) -> Tensor:
        return logits.clamp(-2, 2) * logits.new_tensor(self._unit) + logits.new_tensor(self._middle)

    def measure(
        self, predictions: Floats, labels: Floats, findings: Sequence[str]
    ) -> dict[str, Measure]:
        return dict(zip(findings, map(_measure, predictions.T, labels.T), strict=True))

    def figures(
        self,
        predictions: Floats,
        labels: Floats,
        findings: Sequence[str],
        specificities: Sequence[float],
    ) -> dict[str, Measure]:
        measures = self.measure(predictions.copy(), labels.copy(), findings)
        for finding, errors in zip(findings, (predictions - labels).T, strict=True):
            if finding in measures and len(errors := errors[~np.isnan(errors)]) > 1:
                measures[finding].others.update(_agreement(errors))
        return measures

    def plots(
        self, predictions: Floats, labels: Floats, findings: Sequence[str]
    ) -> dict[str, list[Plot]]:
        return dict(zip(findings, map(_plots, predictions.T, labels.T), strict=True))

    def protection(self, epsilon: float) -> str:
        return f"Labels are protected, with epsilon {epsilon:g} for each finding's value."

    def answers(
        self, batch: Batch, findings: Sequence[str], epsilon: float, secret: bytes
    ) -> Floats:
        """Each value is rounded to `low` or `high` at random, which keeps its mean.

        That one bit then gets randomised response. A missing label stays missing.
        """
        # Another range or task asks another question. If it had the same noise, two answers that
        # differ would show for certain that the true ones do.
        bounds = (np.broadcast_to(each + 0, len(findings)) for each in (self._low, self._high))
        names = [
            f"{plain(finding)} within {np.array(ends, '<f4').tobytes().hex()}"
            for finding, *ends in zip(findings, *bounds, strict=True)
        ]
        keys = [
            ("label rounding", secret, study, name)
            for study in map(privacy.digest_of, batch.scans)
            for name in names
        ]
        dice = draws.uniform_for_each((), keys).reshape(batch.labels.shape)
        is_high = dice * (self._high - self._low) < batch.labels - self._low
        said = privacy.randomised(batch.scans, is_high, names, 2, epsilon, secret)
        ends = np.where(said, self._high, self._low)
        return np.where(np.isnan(batch.labels), np.nan, ends).astype(np.float32)

    def loss_of_answers(self, loss: Loss, epsilon: float) -> Loss:
        """Noise draws the answers' mean towards the middle, so they are stretched away from it."""
        kept = privacy.share_kept(2, epsilon)

        def stretched(logits: Tensor, answers: Tensor) -> Tensor:
            middle = answers.new_tensor(self._middle)
            return loss(logits, middle + (answers - middle) / kept)

        return stretched

    def _scaled(self, labels: Tensor) -> Tensor:
        return (labels - labels.new_tensor(self._middle)) / labels.new_tensor(self._unit)


def _measure(values: Floats, labels: Floats) -> Measure:
    known = ~np.isnan(labels)
    counts, errors = {"studies": int(known.sum())}, values[known] - labels[known]
    if not known.any():
        return Measure(None, counts)
    squared, variance = float(np.square(errors).mean()), float(labels[known].var(dtype=float))
    others = {
        "rmse": squared**0.5,
        "bias": float(errors.mean()),
        "r2": 1 - squared / variance if variance else None,
    }
    return Measure(float(np.abs(errors).mean()), counts, others)


def _agreement(errors: Floats) -> dict[str, float]:
    bias, margin = float(errors.mean()), 1.96 * float(errors.std(ddof=1))
    return {"bias": bias, "lower_limit": bias - margin, "upper_limit": bias + margin}


def _plots(values: Floats, labels: Floats) -> list[Plot]:
    if (known := ~np.isnan(labels)).sum() < 2:
        return []
    values, labels = values[known], labels[known]
    low, high = float(labels.min()), float(labels.max())
    agreement = "Predicted against true", "Label", "Prediction", labels, values
    levels = [((low, at), (high, at)) for at in _agreement(values - labels).values()]
    errors = (
        "Bland-Altman, with bias and limits",
        "Mean of label and prediction",
        "Prediction minus label",
    )
    return [
        Plot(*agreement, "dots", [((low, low), (high, high))]),
        Plot(*errors, (labels + values) / 2, values - labels, "dots", levels),
    ]
