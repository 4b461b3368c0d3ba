"""What every task says of its labels, its loss, its metrics and its outputs.

A task is given to `SplitNetwork`, so it is part of the code that a hospital approves. It holds no
state: any number of threads call it, and replay must get the same bits from it.

The job's `data.findings` names what a task tells apart or measures. Labels are float32, with NaN
for what is unknown. *Logits* are what the head gives, and *predictions* are what a person reads.
"""

import abc
from collections.abc import Callable, Mapping, Sequence
from typing import ClassVar, Literal

import numpy as np
import torch
from torch import Tensor, nn

from splitledger.errors import BadInputError, is_passing
from splitledger.learning.losses import Loss
from splitledger.learning.studies import Batch, Floats, Shape
from splitledger.learning.tasks.showing import Figure, Plot
from splitledger.protocol.models import Measure


class Task(abc.ABC):
    """The base class of all tasks. A subclass must define `metric`, `loss` and `measure`.

    A task must keep no state and draw no random numbers. Labels are float32, with NaN for unknown.

    Attributes:
        metric: The name of the metric, in one word. Its lower case is a key in `report.json`.
        higher_is_better: Whether a higher value of the metric is better. The default is `True`.
        label_kind: How a hospital's table gives a label: `"numbers"` (the default), `"yes or no"`,
            or `"mask"` for the path of a file.
        prediction: A few words that describe what `predict` returns.
        glossary: A title and an explanation for each metric, for the evaluation report.
    """

    metric: ClassVar[str]
    higher_is_better: ClassVar[bool] = True
    label_kind: ClassVar[Literal["numbers", "yes or no", "mask"]] = "numbers"
    prediction: ClassVar[str] = "a number for each finding"
    glossary: ClassVar[Mapping[str, Figure]] = {}  # by the metric's key, or a name in `others`

    def label_shape(self, findings: int, input_shape: Shape) -> Shape:
        """Returns the shape of one study's label, given the number of findings."""
        return (1, *input_shape[1:]) if self.label_kind == "mask" else (findings,)

    def logit_shape(self, findings: int, input_shape: Shape) -> Shape:
        """Returns the shape of the head's output for one study, given the number of findings."""
        return (findings,)

    def label(self, given: Floats, findings: Sequence[str]) -> Floats:
        """Checks and converts one study's label, as read from a table, a mask or a `Dataset`.

        To reject the label, raise a `ValueError` whose message says how to correct it.
        """
        if self.label_kind == "mask":
            return given
        if given.size != len(findings) or np.isinf(given).any():
            raise ValueError(f"it needs {len(findings)} labels. Give each a number or NaN.")
        return given.flatten()

    @abc.abstractmethod
    def loss(self, logits: Tensor, labels: Tensor) -> Tensor:
        """Returns the loss of a batch, as one number."""

    def using(self, loss: Loss) -> Loss:
        """Returns the loss to train on when the `SplitNetwork` brings a `loss` of its own."""
        return loss

    def predict(self, logits: Tensor) -> Tensor:
        """Turns a batch of logits into predictions. An exported model ends with this function."""
        return logits

    def labelled(self, labels: Tensor, findings: int) -> Tensor:
        """Returns for each finding whether this batch of labels trains it."""
        known = ~labels.isnan()
        return known.any(0) if known.shape[1:] == (findings,) else known.any().repeat(findings)

    def withhold(self, predictions: Tensor, untrained: Tensor) -> Tensor:
        """Puts NaN for the predictions that rest on a finding which no label has trained.

        `untrained` has a flag for each finding, and at least one is set. If the predictions do not
        have one entry for each finding, the default withholds them all.
        """
        if predictions.shape[1:2] != untrained.shape:
            return predictions * torch.nan
        return torch.where(
            untrained.view(-1, *[1] * (predictions.dim() - 2)), torch.nan, predictions
        )

    def row(self, prediction: Floats, findings: Sequence[str]) -> dict[str, str | float]:
        """Returns one study's cells in the table that `splitledger predict` writes."""
        values = prediction.flatten().tolist()
        is_one_each = len(values) == len(findings)
        names = findings if is_one_each else [f"prediction_{n}" for n in range(len(values))]
        return dict(zip(names, values, strict=True))

    def condense(self, predictions: Tensor, labels: Tensor) -> tuple[Tensor, Tensor]:
        """Shrinks a held-out batch before it is kept for `measure`. Keep one row for each study."""
        return predictions, labels

    @abc.abstractmethod
    def measure(
        self, predictions: Floats, labels: Floats, findings: Sequence[str]
    ) -> dict[str, Measure]:
        """Returns a `Measure` for each finding, from arrays with a row for each held-out study."""

    # For `splitledger evaluate`. All take what `condense` has kept.

    def figures(
        self,
        predictions: Floats,
        labels: Floats,
        findings: Sequence[str],
        specificities: Sequence[float],
    ) -> dict[str, Measure]:
        """Returns the metrics that `splitledger evaluate` reports. The default is `measure`.

        To compute the intervals, this method is called for each resample and each single patient.
        """
        # A user's metric may write to its arguments, so it always gets copies.
        return self.measure(predictions.copy(), labels.copy(), findings)

    def explain(self, figure: str) -> Figure:
        name = self.metric if figure == self.metric.lower() else figure
        return self.glossary.get(figure) or Figure(name[0].upper() + name[1:].replace("_", " "))

    def plots(
        self, predictions: Floats, labels: Floats, findings: Sequence[str]
    ) -> dict[str, list[Plot]]:
        """Returns the plots that `splitledger evaluate` draws for each finding."""
        return {}

    def held_out_row(
        self, prediction: Floats, label: Floats, findings: Sequence[str]
    ) -> dict[str, str | float]:
        """Returns one study's cells in the CSV file that `splitledger evaluate` writes."""
        values = label.flatten().tolist()
        names = findings if len(values) == len(findings) else range(len(values))
        truth = {f"true_{name}": value for name, value in zip(names, values, strict=True)}
        return self.row(prediction, findings) | truth

    # Label protection. A task that leaves these three alone refuses it.

    def protection(self, epsilon: float) -> str:
        """Returns a sentence that says what `privacy.label_epsilon` protects.

        The default refuses the job. To protect labels, override this method and `answers`.
        """
        raise BadInputError(
            "`privacy.label_epsilon` would protect nothing, because the task "
            f"{type(self).__name__} has no way to protect its labels. Remove the key, or see "
            "docs/how-to/tasks.md."
        )

    def answers(
        self, batch: Batch, findings: Sequence[str], epsilon: float, secret: bytes
    ) -> Floats:
        """Returns the noisy labels to train on. A study must get the same labels every time."""
        raise NotImplementedError("it has `protection`, and no `answers`")

    def loss_of_answers(self, loss: Loss, epsilon: float) -> Loss:
        """Returns the loss for the noisy labels, given the `loss` for true labels."""
        return loss


def if_measurable(
    measure: Callable[..., Mapping[str, Measure]], *given: object
) -> Mapping[str, Measure]:
    """For a part of the studies. A user's metric may raise if that is small, or lacks a class."""
    try:
        return measure(*given)
    except Exception as error:
        if is_passing(error):
            raise
        return {}


class Predicting(nn.Module):
    """A task's `predict`, as a layer."""

    def __init__(self, task: Task) -> None:
        super().__init__()
        self._task = task
        self.untrained: list[bool] = []  # by finding
        self.gives_logits = False

    def forward(self, logits: Tensor) -> Tensor:
        # The copy leaves an operation in an exported program, by which its logits are found.
        predictions = logits.clone() if self.gives_logits else self._task.predict(logits)
        if not any(self.untrained):
            return predictions
        return self._task.withhold(predictions, logits.new_tensor(self.untrained, dtype=torch.bool))
