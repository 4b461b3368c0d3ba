"""A class for each pixel, trained by cross-entropy and Dice together, and scored by Dice."""

from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from splitledger.errors import BadInputError
from splitledger.learning.studies import Floats, Shape
from splitledger.learning.tasks.showing import Figure, Plot, short_of_one
from splitledger.learning.tasks.task import Task
from splitledger.protocol.models import Measure


class Segmentation(Task):
    """Segmentation: the label is a mask in which the value `n` marks the job's finding number `n`.

    Finding 0 is the background. The loss is cross-entropy plus Dice loss, and the metric is Dice.
    """

    metric = "Dice"
    label_kind = "mask"
    prediction = "each finding's probability at each pixel"
    glossary = {
        "dice": Figure(
            "Dice",
            "The overlap of the predicted and the drawn outline, from 0 for none to 1 for perfect. "
            "It is averaged over the studies that have the structure, at the network's own size.",
            spread=short_of_one("dice"),
            lowest=0,
        ),
        "iou": Figure(
            "Intersection over union",
            "The shared area, over the area of either.",
            spread=short_of_one("iou"),
            lowest=0,
        ),
        "false_alarms": Figure(
            "False alarms",
            "Of the studies without the structure, the share in which any of it is predicted.",
            is_share=True,
        ),
    }

    def logit_shape(self, findings: int, input_shape: Shape) -> Shape:
        if findings < 2:
            raise BadInputError(
                '`Segmentation` needs a background. Put "background" first in `data.findings`.'
            )
        return (findings, *input_shape[1:])

    def label(self, given: Floats, findings: Sequence[str]) -> Floats:
        if len(others := given[(given < 0) | (given >= len(findings)) | (given != given.round())]):
            meanings = ", ".join(f"{number} for {name}" for number, name in enumerate(findings))
            raise ValueError(
                f"its mask has the value {others[0]:g}. Write {meanings}, or name more in the "
                "job's `data.findings`."
            )
        return given

    def loss(self, logits: Tensor, labels: Tensor) -> Tensor:
        """Dice is taken over the whole batch, so a study without a structure does no harm."""
        logs, truth = logits.log_softmax(1), _one_hot(labels, logits.shape[1])
        shares, over = logs.exp(), (0, *range(2, logits.dim()))
        dice = (2 * (shares * truth).sum(over) + 1) / (shares.sum(over) + truth.sum(over) + 1)
        return 1 - dice[1:].mean() - (logs * truth).sum(1).mean()

    def predict(self, logits: Tensor) -> Tensor:
        return logits.softmax(1)

    def labelled(self, labels: Tensor, findings: int) -> Tensor:
        """Counts a structure as trained only once a mask has shown it."""
        return torch.stack([(labels == number).any() for number in range(findings)])

    def withhold(self, predictions: Tensor, untrained: Tensor) -> Tensor:
        """Withholds all or nothing, since one NaN would win a caller's `argmax`."""
        return torch.where(untrained.all(), torch.nan, predictions)

    def row(self, prediction: Floats, findings: Sequence[str]) -> dict[str, str | float]:
        """The share of the scan that each structure fills."""
        mask = prediction.argmax(0)
        return {name: float((mask == n).mean()) for n, name in enumerate(findings) if n}

    def condense(self, predictions: Tensor, labels: Tensor) -> tuple[Tensor, Tensor]:
        """Pixels by finding: those predicted and those rightly so; and those that are labelled."""
        chosen = _one_hot(predictions.argmax(1, keepdim=True), predictions.shape[1]).flatten(2)
        truth = _one_hot(labels, predictions.shape[1]).flatten(2)
        return torch.stack([chosen.sum(2), (chosen & truth).sum(2)], 2), truth.sum(2)

    def measure(
        self, predictions: Floats, labels: Floats, findings: Sequence[str]
    ) -> dict[str, Measure]:
        """The mean over the studies whose mask has the structure."""

        def measure(number: int) -> Measure:
            (predicted, right), true = predictions[:, number].T, labels[:, number]
            has = true > 0
            if not has.any():
                return Measure(None, {"studies": 0})
            right, both = right[has], predicted[has] + true[has]
            others = {
                "iou": float((right / (both - right)).mean()),
                "false_alarms": None if has.all() else float((predicted[~has] > 0).mean()),
            }
            return Measure(float((2 * right / both).mean()), {"studies": len(both)}, others)

        return {finding: measure(number) for number, finding in enumerate(findings) if number}

    def figures(
        self,
        predictions: Floats,
        labels: Floats,
        findings: Sequence[str],
        specificities: Sequence[float],
    ) -> dict[str, Measure]:
        """False alarms are counted even if no study has the structure."""
        measures = self.measure(predictions.copy(), labels.copy(), findings)
        for number, finding in enumerate(findings):
            if finding in measures and len(labels) and not labels[:, number].any():
                alarms = float((predictions[:, number, 0] > 0).mean())
                measures[finding].others.update(iou=None, false_alarms=alarms)
        return measures

    def plots(
        self, predictions: Floats, labels: Floats, findings: Sequence[str]
    ) -> dict[str, list[Plot]]:
        def of(number: int) -> list[Plot]:
            has = labels[:, number] > 0
            (predicted, right), true = predictions[has, number].T, labels[has, number]
            most, size = float(np.max(true, initial=1)), "True size, in pixels"
            dice, equal = 2 * right / (predicted + true), [((0.0, 0.0), (most, most))]
            return [
                Plot("Overlap in each study", size, "Dice", true, dice, "dots"),
                Plot("Size in each study", size, "Predicted size", true, predicted, "dots", equal),
            ]

        return {finding: of(number) for number, finding in enumerate(findings) if number}

    def held_out_row(
        self, prediction: Floats, label: Floats, findings: Sequence[str]
    ) -> dict[str, str | float]:
        """Counts of pixels. `predict --masks` writes the masks themselves."""
        columns = {"predicted": prediction[:, 0], "true": label, "shared": prediction[:, 1]}
        return {
            f"{kind}_{finding}": int(pixels[number])
            for number, finding in enumerate(findings)
            for kind, pixels in columns.items()
            if number
        }

    def protection(self, epsilon: float) -> str:
        raise BadInputError(
            "`privacy.label_epsilon` would protect nothing in a segmentation: epsilon adds up over "
            "a mask's pixels, so noise on each leaves the outline visible. Remove the key, and use "
            "only trunk servers that may see the masks."
        )


def _one_hot(masks: Tensor, classes: int) -> Tensor:
    return masks == torch.arange(classes).view(-1, *[1] * (masks.dim() - 2))
