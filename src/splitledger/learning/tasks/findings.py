"""Any number of findings, each present or absent: one logit for each, scored by AUROC."""

from collections.abc import Sequence

import numpy as np
from torch import Tensor
from torch.nn.functional import logsigmoid

from splitledger.learning import privacy
from splitledger.learning.losses import Loss, loss_of_known_labels
from splitledger.learning.studies import Batch, Floats
from splitledger.learning.tasks import ranking
from splitledger.learning.tasks.showing import Figure, Plot
from splitledger.learning.tasks.task import Task
from splitledger.protocol.models import Measure


class Findings(Task):
    """Multi-label classification: each finding is present (1) or absent (0) in each study.

    The loss is binary cross-entropy, and the metric is AUROC. This is the default task.
    """

    metric = "AUROC"
    label_kind = "yes or no"
    prediction = "each finding's probability"

    def label(self, given: Floats, findings: Sequence[str]) -> Floats:
        if ((given < 0) | (given > 1)).any():
            raise ValueError("a label is outside 0 to 1. Give each finding 1, 0 or NaN.")
        return super().label(given, findings)

    def loss(self, logits: Tensor, labels: Tensor) -> Tensor:
        return loss_of_known_labels(logits, labels)

    def predict(self, logits: Tensor) -> Tensor:
        return logits.sigmoid()

    def measure(
        self, predictions: Floats, labels: Floats, findings: Sequence[str]
    ) -> dict[str, Measure]:
        return {
            finding: Measure(auroc(values, truth), counted(truth))
            for finding, values, truth in zip(findings, predictions.T, labels.T, strict=True)
        }

    def figures(
        self,
        predictions: Floats,
        labels: Floats,
        findings: Sequence[str],
        specificities: Sequence[float],
    ) -> dict[str, Measure]:
        # The ROC curve gives the same AUROC as `measure`, except that it knows no ties among NaN.
        if type(self).measure is Findings.measure and not np.isnan(predictions).any():
            return ranking.measures_of(predictions, labels, findings, specificities)
        measures = self.measure(predictions.copy(), labels.copy(), findings)
        return ranking.added_to(measures, predictions, labels, findings, specificities)

    def explain(self, figure: str) -> Figure:
        return ranking.explain(figure) or super().explain(figure)

    def plots(
        self, predictions: Floats, labels: Floats, findings: Sequence[str]
    ) -> dict[str, list[Plot]]:
        return dict(zip(findings, map(ranking.plots, predictions.T, labels.T), strict=True))

    def protection(self, epsilon: float) -> str:
        return f"Labels are protected, with epsilon {epsilon:g} for each finding."

    def answers(
        self, batch: Batch, findings: Sequence[str], epsilon: float, secret: bytes
    ) -> Floats:
        """A missing label stays missing, and that it is missing is not hidden."""
        said = privacy.randomised(batch.scans, batch.labels > 0.5, findings, 2, epsilon, secret)
        return np.where(np.isnan(batch.labels), np.nan, said).astype(np.float32)

    def loss_of_answers(self, loss: Loss, epsilon: float) -> Loss:
        kept = privacy.share_kept(2, epsilon)

        def by_likelihood(logits: Tensor, answers: Tensor) -> Tensor:
            """With the log odds that the answer is yes, which lie within ±ε."""
            shift = logsigmoid(epsilon - logits) - logsigmoid(epsilon + logits)
            return loss(logits + shift, answers)

        def stretched(logits: Tensor, answers: Tensor) -> Tensor:
            """With targets whose mean is the true label. It is noisier, but suits any logits."""
            return loss(logits, (answers - (1 - kept) / 2) / kept)

        # Only of this task's own loss is it known that a logit is the log odds of one finding.
        is_own = loss in (self.loss, loss_of_known_labels)
        return by_likelihood if is_own else stretched


def unbiased(loss: Loss, epsilon: float) -> Loss:
    """Returns a loss of protected answers whose mean, over the noise, is that of the true labels.

    That holds for any `loss` that adds up a term for each label. It is given only 0, 1 and NaN.
    """
    kept = privacy.share_kept(2, epsilon)
    against = (1 - kept) / (2 * kept)

    def of_answers(logits: Tensor, answers: Tensor) -> Tensor:
        opposite = loss(logits.clone(), 1 - answers)  # first, as a loss may write to its arguments
        return (1 + against) * loss(logits, answers) - against * opposite

    return of_answers


def counted(labels: Floats) -> dict[str, int]:
    return {"positives": int((labels > 0.5).sum()), "negatives": int((labels <= 0.5).sum())}


def auroc(values: Floats, labels: Floats) -> float | None:
    """The chance that a positive outranks a negative, ties counting half. None without both.

    A missing label (NaN) is neither.
    """
    # The positives are sorted only because the searches are then much quicker.
    positives, negatives = np.sort(values[labels > 0.5]), np.sort(values[labels <= 0.5])
    if not len(positives) or not len(negatives):
        return None
    below = np.searchsorted(negatives, positives, "left").sum()
    not_above = np.searchsorted(negatives, positives, "right").sum()
    return float((below + not_above) / (2 * len(positives) * len(negatives)))
