"""What a hospital does to a batch before anything is computed from it.

All that crosses the boundary is a function of the protected batch, whatever the network. The noise
is drawn from the hospital's secret and the scan's own pixels, and not from the seed, the step or
the study's number. So a retry, an epoch, a rebuild or another run has nothing new to average.

**Labels** get randomised response. With probability 1 - tanh(ε/2) a label is replaced by a fair
coin, which flips it with probability 1 / (1 + e^ε) and makes it ε-differentially private. The
network still predicts the true label: `loss_of_answers` allows for the flips.

Runs with different ε must agree too. Each label has a falling series of thresholds, with a coin for
each, and the answer is the coin of the last threshold above tanh(ε/2). The series has no memory, so
the answer for a smaller ε is only a noisier copy of that for a larger: both together cost the
larger. (With one threshold for flipping, two answers that differ would show the truth for certain.)

**Scans** get white noise. That has no such guarantee: see docs/privacy.md.
"""

from decimal import Decimal

import numpy as np
from blake3 import blake3
from torch import Tensor
from torch.nn.functional import logsigmoid

from splitledger.config.job import Privacy
from splitledger.learning import draws
from splitledger.learning.network.definition import Loss, loss_of_known_labels
from splitledger.learning.studies import Batch, Floats

_THRESHOLDS = 32  # ε = 0.01 passes five of them, on average
_GREY_LEVELS = 64  # in one unit of brightness


def protect(batch: Batch, findings: tuple[str, ...], privacy: Privacy, secret: bytes) -> Batch:
    epsilon = privacy.label_epsilon
    labels = batch.labels if epsilon is None else noisy_labels(batch, findings, epsilon, secret)
    return Batch(noisy_scans(batch.scans, privacy, secret), labels)


def noisy_labels(batch: Batch, findings: tuple[str, ...], epsilon: float, secret: bytes) -> Floats:
    """A missing label (NaN) stays missing, and that it is missing is not hidden."""
    truth, kept = batch.labels > 0.5, _share_kept(epsilon)
    # The label is in the key. Otherwise an answer that changed when it was corrected would be true.
    keys = [
        ("label noise", secret, study, finding, label)
        for study, row in zip(map(_digest_of, batch.scans), truth.tolist(), strict=True)
        for finding, label in zip(findings, row, strict=True)
    ]
    dice = draws.uniform_for_each((2, _THRESHOLDS), keys)
    passed = (np.cumprod(1 - dice[:, 0], axis=1, dtype=np.float64) > kept).sum(axis=1)
    coins = dice[np.arange(len(dice)), 1, passed - 1] < 0.5
    answers = np.where(passed, coins, truth.ravel()).reshape(truth.shape)
    labels: Floats = np.where(np.isnan(batch.labels), np.nan, answers).astype(np.float32)
    return labels


def loss_of_answers(loss: Loss, privacy: Privacy) -> Loss:
    """What is trained on in place of the network's `loss`, which is for true labels."""
    if (epsilon := privacy.label_epsilon) is None:
        return loss
    kept = _share_kept(epsilon)

    def by_likelihood(logits: Tensor, answers: Tensor) -> Tensor:
        """With the log odds that the answer is yes, which lie within ±ε."""
        return loss(logits + (logsigmoid(epsilon - logits) - logsigmoid(epsilon + logits)), answers)

    def stretched(logits: Tensor, answers: Tensor) -> Tensor:
        """With targets whose mean is the true label. It is noisier, but asks nothing of logits."""
        return loss(logits, (answers - (1 - kept) / 2) / kept)

    # Only of the default loss is it known that a logit is the log odds of one finding.
    return by_likelihood if loss is loss_of_known_labels else stretched


def noisy_scans(scans: Floats, privacy: Privacy, secret: bytes) -> Floats:
    if (spread := privacy.scan_noise) is None:
        return scans
    # The spread is in the key: the same noise at two strengths could be solved for.
    noise = [
        draws.bell(scan.shape, "scan noise", secret, _digest_of(scan), float(spread))
        for scan in scans
    ]
    # Rounded, because the last bits of a sum tell something of its terms.
    rounded: Floats = np.rint((scans + np.stack(noise) * np.float32(spread)) * _GREY_LEVELS)
    return rounded / _GREY_LEVELS


def _share_kept(epsilon: float) -> float:
    odds = Decimal(-epsilon).exp()  # correctly rounded, which the C library's need not be
    return float((1 - odds) / (1 + odds))


def _digest_of(scan: Floats) -> bytes:
    return blake3(scan.tobytes()).digest()
