"""One class among several: a softmax over the findings, scored by balanced accuracy."""

import math
from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from splitledger.config.names import plain
from splitledger.errors import BadInputError
from splitledger.learning import privacy
from splitledger.learning.losses import Loss
from splitledger.learning.studies import Batch, Floats, Shape
from splitledger.learning.tasks import ranking
from splitledger.learning.tasks.findings import auroc
from splitledger.learning.tasks.showing import Figure, Plot
from splitledger.learning.tasks.task import Task
from splitledger.protocol.models import Measure


class Classes(Task):
    """Multi-class classification: each study belongs to exactly one of the job's findings.

    A label is 1 for the study's own class and 0 for the other classes. The loss is cross-entropy,
    and the metric is balanced accuracy.
    """

    # A class's is the share of its studies that are put in it, so the mean is balanced.
    metric = "balanced_accuracy"
    label_kind = "yes or no"
    prediction = "each class's probability"
    glossary = {
        "balanced_accuracy": Figure(
            "Sensitivity",
            "The share of a class's studies for which that class was the likeliest. The mean over "
            "the classes is the balanced accuracy.",
            is_share=True,
        ),
        "precision": Figure(
            "Positive predictive value",
            "Of the studies for which a class was the likeliest, the share that are of that class.",
            is_share=True,
        ),
    }

    def logit_shape(self, findings: int, input_shape: Shape) -> Shape:
        if findings < 2:
            raise BadInputError(
                "`Classes` needs two or more classes. Name every class in `data.findings`."
            )
        return (findings,)

    def label(self, given: Floats, findings: Sequence[str]) -> Floats:
        """A single number counts the classes from 0, as in PyTorch."""
        if np.isnan(given).all():
            return np.full(len(findings), np.nan, np.float32)
        is_own = np.arange(len(findings)) == given.item() if given.size == 1 else given == 1
        if is_own.shape != (len(findings),) or is_own.sum() != 1:
            raise ValueError(
                f"it must belong to exactly one of the classes {', '.join(findings)}. Give it one "
                "class, or add its class to the job's `data.findings`."
            )
        label: Floats = is_own.astype(np.float32)
        return label

    def loss(self, logits: Tensor, labels: Tensor) -> Tensor:
        """Cross-entropy, averaged over the studies whose class is known."""
        known = ~labels.isnan().any(1)
        if not known.any():
            return logits.sum() * 0
        return torch.nn.functional.cross_entropy(logits[known], labels[known])

    def predict(self, logits: Tensor) -> Tensor:
        return logits.softmax(1)

    def labelled(self, labels: Tensor, findings: int) -> Tensor:
        """Counts a class as trained only once a study has belonged to it."""
        return super().labelled(labels.where(labels > 0, torch.nan), findings)

    def withhold(self, predictions: Tensor, untrained: Tensor) -> Tensor:
        """Withholds all or nothing, since one NaN would win a caller's `argmax`."""
        return torch.where(untrained.all(), torch.nan, predictions)

    def row(self, prediction: Floats, findings: Sequence[str]) -> dict[str, str | float]:
        return {"class": findings[int(prediction.argmax())]} | super().row(prediction, findings)

    def measure(
        self, predictions: Floats, labels: Floats, findings: Sequence[str]
    ) -> dict[str, Measure]:
        known = ~np.isnan(labels).any(1)
        predictions, labels = predictions[known], labels[known]
        chosen, true = predictions.argmax(1), labels.argmax(1)

        def measure(number: int) -> Measure:
            is_chosen, is_true = chosen == number, true == number
            others = {
                "precision": _share(is_true[is_chosen]),
                "auroc": auroc(predictions[:, number], labels[:, number]),
            }
            return Measure(_share(is_chosen[is_true]), {"studies": int(is_true.sum())}, others)

        return {finding: measure(number) for number, finding in enumerate(findings)}

    def figures(
        self,
        predictions: Floats,
        labels: Floats,
        findings: Sequence[str],
        specificities: Sequence[float],
    ) -> dict[str, Measure]:
        """Each class is also taken as a finding, against all the others."""
        measures = self.measure(predictions.copy(), labels.copy(), findings)
        return ranking.added_to(measures, predictions, labels, findings, specificities)

    def explain(self, figure: str) -> Figure:
        if ranked := ranking.explain(figure):
            return ranked._replace(among=ranked.among or "classes")
        return super().explain(figure)

    def plots(
        self, predictions: Floats, labels: Floats, findings: Sequence[str]
    ) -> dict[str, list[Plot]]:
        def of(number: int) -> list[Plot]:
            said = np.bincount(predictions[labels[:, number] == 1].argmax(1), None, len(findings))
            words = "Classes predicted for its studies", "Likeliest class", "Studies"
            curves = ranking.plots(predictions[:, number], labels[:, number])
            return [Plot(*words, np.array(findings), said, "bars"), *curves[::2]]

        return {finding: of(number) for number, finding in enumerate(findings)}

    def protection(self, epsilon: float) -> str:
        return f"Labels are protected, with epsilon {epsilon:g} for each study's class."

    def answers(
        self, batch: Batch, findings: Sequence[str], epsilon: float, secret: bytes
    ) -> Floats:
        """An unknown class stays unknown, and that it is unknown is not hidden."""
        names = sorted(map(plain, findings))  # so that another order draws the same noise
        ranks = np.array([names.index(plain(finding)) for finding in findings])
        truth, name = ranks[batch.labels.argmax(1)][:, None], "|".join(names)
        chosen = ranks == privacy.randomised(
            batch.scans, truth, [name], len(names), epsilon, secret
        )
        return np.where(np.isnan(batch.labels), np.nan, chosen).astype(np.float32)

    def loss_of_answers(self, loss: Loss, epsilon: float) -> Loss:
        def by_likelihood(logits: Tensor, answers: Tensor) -> Tensor:
            """With the log of the chance of each answer: that it was kept, or else drawn."""
            kept = privacy.share_kept(logits.shape[1], epsilon)
            if_kept = logits.log_softmax(1) + math.log(kept)
            if_drawn = logits.new_tensor((1 - kept) / logits.shape[1]).log()
            return loss(if_kept.logaddexp(if_drawn), answers)

        return by_likelihood


def _share(hits: np.ndarray) -> float | None:
    return float(hits.mean()) if len(hits) else None
