"""What a hospital does to a batch before anything is computed from it.

All that crosses the boundary is a function of the protected batch, whatever the network. The noise
is drawn from the hospital's secret and the scan's own pixels, and not from the seed, the step or
the study's number. So a retry, an epoch, a rebuild or another run has nothing new to average.

**Labels** get randomised response, if their task allows it. A label is one of k choices. With
probability (e^ε - 1) / (e^ε + k - 1) it is *kept*, and otherwise it is replaced by a fair draw from
all k. That makes it ε-differentially private. The network still predicts the true label, because
the task's `loss_of_answers` allows for the noise.

Runs with different ε must agree too. Each label has a falling series of thresholds, with a draw for
each, and the answer is the draw of the last threshold above the share kept. The series has no
memory, so the answer for a smaller ε is only a noisier copy of that for a larger: both together
cost the larger. (With one threshold, two answers that differ would show the truth for certain.)

**Scans** get white noise. That has no such guarantee: see docs/explanation/privacy.md.
"""

from collections.abc import Sequence
from decimal import Decimal
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from splitledger.config.job import Privacy
from splitledger.config.names import plain
from splitledger.learning import draws
from splitledger.learning.packing import PLAIN, Packing
from splitledger.learning.studies import Floats

_THRESHOLDS = 32  # ε = 0.01 passes five of them, on average
_GREY_LEVELS = 64  # in one unit of brightness


def randomised(
    scans: Floats,
    truth: NDArray[Any],
    names: Sequence[str],
    choices: int,
    epsilon: float,
    secret: bytes,
) -> NDArray[np.intp]:
    """`truth` has a row for each scan and a column for each name, with choices counted from 0."""
    # The label is in the key. Otherwise an answer that changed when it was corrected would be true.
    keys = [
        ("label noise", secret, study, plain(name), label)
        for study, row in zip(map(digest_of, scans), truth.tolist(), strict=True)
        for name, label in zip(names, row, strict=True)
    ]
    dice = draws.uniform_for_each((2, _THRESHOLDS), keys).astype(np.float64)
    passed = (np.cumprod(1 - dice[:, 0], axis=1) > share_kept(choices, epsilon)).sum(axis=1)
    drawn = choices - 1 - (choices * dice[np.arange(len(dice)), 1, passed - 1]).astype(np.intp)
    return np.where(passed, drawn, truth.ravel()).reshape(truth.shape)


def noisy_scans(scans: Floats, privacy: Privacy, secret: bytes, packing: Packing = PLAIN) -> Floats:
    if (spread := privacy.scan_noise) is None:
        return scans
    return packing.with_each_view(lambda views: _with_noise(views, spread, secret), scans)


def _with_noise(scans: Floats, spread: float, secret: bytes) -> Floats:
    # The spread is in the key: the same noise at two strengths could be solved for.
    noise = [
        draws.bell(scan.shape, "scan noise", secret, digest_of(scan), float(spread))
        for scan in scans
    ]
    # Rounded, because the last bits of a sum tell something of its terms.
    rounded: Floats = np.rint((scans + np.stack(noise) * np.float32(spread)) * _GREY_LEVELS)
    return rounded / _GREY_LEVELS


def share_kept(choices: int, epsilon: float) -> float:
    odds = Decimal(-epsilon).exp()  # correctly rounded, which the C library's need not be
    return float((1 - odds) / (1 + (choices - 1) * odds))


def digest_of(scan: Floats) -> bytes:
    return blake3(scan.tobytes()).digest()
