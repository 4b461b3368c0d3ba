"""What every task says of its labels, its loss, its metrics and its outputs.

A task is given to `SplitNetwork`, so it is part of the code that a hospital approves. It holds no
state: any number of threads call it, and replay must get the same bits from it.

The job's `data.findings` names what a task tells apart or measures. Labels are float32, with NaN
for what is unknown. *Logits* are what the head gives, and *predictions* are what a person reads.
"""

import abc
from collections.abc import Mapping, Sequence
from typing import ClassVar, Literal

import numpy as np
from torch import Tensor, nn

from splitledger.errors import BadInputError
from splitledger.learning.network.definition import Loss
from splitledger.learning.studies import Batch, Floats, Shape
from splitledger.learning.tasks.showing import Figure, Plot
from splitledger.protocol.models import Measure


class Task(abc.ABC):
    """A task of your own needs `metric`, `loss` and `measure`: see docs/how-to/tasks.md."""

    # Of the number that `measure` gives for each finding. Its lower case is a key of report.json.
    metric: ClassVar[str]
    higher_is_better: ClassVar[bool] = True
    # How a hospital's table gives a label: as numbers, as 1, 0 or names, or as a file.
    label_kind: ClassVar[Literal["numbers", "yes or no", "mask"]] = "numbers"
    prediction: ClassVar[str] = "a number for each finding"  # what `predict` gives, in words
    glossary: ClassVar[Mapping[str, Figure]] = {}  # by the metric's key, or a name in `others`

    def label_shape(self, findings: int, input_shape: Shape) -> Shape:
        """Of one study's label."""
        return (1, *input_shape[1:]) if self.label_kind == "mask" else (findings,)

    def logit_shape(self, findings: int, input_shape: Shape) -> Shape:
        """Of what the head must give for one study."""
        return (findings,)

    def label(self, given: Floats, findings: Sequence[str]) -> Floats:
        """From what a table, a mask or a `Dataset` gives. A `ValueError` says how to fix that."""
        if self.label_kind == "mask":
            return given
        if given.size != len(findings) or np.isinf(given).any():
            raise ValueError(f"it needs {len(findings)} labels. Give each a number or NaN.")
        return given.flatten()

    @abc.abstractmethod
    def loss(self, logits: Tensor, labels: Tensor) -> Tensor:
        """One number for a batch."""

    def using(self, loss: Loss) -> Loss:
        """What is trained on if the network has a `loss` of its own."""
        return loss

    def predict(self, logits: Tensor) -> Tensor:
        """For a batch. It is also the last layer of an exported model."""
        return logits

    def row(self, prediction: Floats, findings: Sequence[str]) -> dict[str, str | float]:
        """One study's cells in the table that `splitledger predict` writes."""
        values = prediction.flatten().tolist()
        is_one_each = len(values) == len(findings)
        names = findings if is_one_each else [f"prediction_{n}" for n in range(len(values))]
        return dict(zip(names, values, strict=True))

    def condense(self, predictions: Tensor, labels: Tensor) -> tuple[Tensor, Tensor]:
        """What is kept of a held-out batch for `measure`, still with a row for each study."""
        return predictions, labels

    @abc.abstractmethod
    def measure(
        self, predictions: Floats, labels: Floats, findings: Sequence[str]
    ) -> dict[str, Measure]:
        """How good the predictions for a hospital's held-out studies are, by finding."""

    # For `splitledger evaluate`. All take what `condense` has kept.

    def figures(
        self,
        predictions: Floats,
        labels: Floats,
        findings: Sequence[str],
        specificities: Sequence[float],
    ) -> dict[str, Measure]:
        """As `measure`, with whatever else a paper needs. Each figure is given an interval."""
        return self.measure(predictions, labels, findings)

    def explain(self, figure: str) -> Figure:
        name = self.metric if figure == self.metric.lower() else figure
        return self.glossary.get(figure) or Figure(name[0].upper() + name[1:].replace("_", " "))

    def plots(
        self, predictions: Floats, labels: Floats, findings: Sequence[str]
    ) -> dict[str, list[Plot]]:
        """By finding."""
        return {}

    def held_out_row(
        self, prediction: Floats, label: Floats, findings: Sequence[str]
    ) -> dict[str, str | float]:
        """One study's cells in the table of held-out predictions."""
        values = label.flatten().tolist()
        names = findings if len(values) == len(findings) else range(len(values))
        truth = {f"true_{name}": value for name, value in zip(names, values, strict=True)}
        return self.row(prediction, findings) | truth

    # Label protection. A task that leaves these three alone refuses it.

    def protection(self, epsilon: float) -> str:
        """What `privacy.label_epsilon` covers, in a sentence."""
        raise BadInputError(
            f"`privacy.label_epsilon` would promise nothing, as the task {type(self).__name__} "
            "has no way to protect its labels. Remove the key, or see docs/how-to/tasks.md."
        )

    def answers(
        self, batch: Batch, findings: Sequence[str], epsilon: float, secret: bytes
    ) -> Floats:
        """The noisy labels that are trained on. A study must get the same ones every time."""
        raise NotImplementedError("it has `protection`, and no `answers`")

    def loss_of_answers(self, loss: Loss, epsilon: float) -> Loss:
        """What is trained on in place of `loss`, which is for true labels."""
        return loss


class Predicting(nn.Module):
    """A task's `predict`, as a layer."""

    def __init__(self, task: Task) -> None:
        super().__init__()
        self._task = task

    def forward(self, logits: Tensor) -> Tensor:
        return self._task.predict(logits)
