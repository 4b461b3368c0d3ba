"""A task that the package does not have: who will relapse first, when not all have yet?"""

import torch
from torch import nn

from splitledger import Measure, Setting, SplitNetwork, Task


class Survival(Task):
    """The findings are `months` of follow-up, and whether the patient had `relapsed` by then."""

    metric = "concordance"
    prediction = "the log of the relative risk"

    def logit_shape(self, findings, input_shape):
        return (1,)

    def loss(self, logits, labels):
        """Cox's partial likelihood, among the studies of a batch."""
        known = ~labels.isnan().any(1)
        risks, (months, relapsed) = logits[known, 0], labels[known].T
        at_risk = torch.where(months[None] >= months[:, None], risks[None], -torch.inf)
        return ((at_risk.logsumexp(1) - risks) * relapsed).sum() / len(labels)

    def row(self, prediction, findings):
        return {"risk": float(prediction[0])}

    def measure(self, predictions, labels, findings):
        """Of the pairs in which one is known to relapse first, the share that are ranked so."""
        risks, (months, relapsed) = predictions[:, 0], labels.T
        pairs = (months[:, None] < months[None]) & (relapsed[:, None] == 1)
        rightly = (risks[:, None] > risks[None])[pairs]
        value = float(rightly.mean()) if len(rightly) else None
        return {"relapse": Measure(value, {"relapses": int((relapsed == 1).sum())})}


def build(setting: Setting) -> SplitNetwork:
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 8, 3, 2), nn.ReLU()),
        trunk=nn.Sequential(nn.Conv2d(8, 16, 3), nn.ReLU(), nn.AdaptiveAvgPool2d(1), nn.Flatten()),
        head=nn.Linear(16, 1),
        input_shape=(1, 24, 24),
        task=Survival(),
    )
