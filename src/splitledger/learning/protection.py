"""Closes two gaps that randomised response leaves: missing labels, and copies of one picture.

**A missing label** is replaced by a fair draw, which is then randomised like any other label. The
draws pull a finding's answers towards their middle. To undo that, the answers are stretched by the
share of labels that are known, and the finding's gradient shrinks by the same share. The mean
gradient is then that of the known labels alone.

That share is private too. A fair draw lies between the answers to any two true labels, so it uses
only a part of ε. The count of missing labels gets Laplace noise that uses the rest. Changing one
known label into another does not change the count, so every change of one label costs at most ε.

**Copies** would share their noise, as the pixels key it, and so show whether their labels agree.
Each later copy is therefore keyed by its rank too.
"""

from collections.abc import Sequence
from decimal import Decimal

import numpy as np
from torch import Tensor

from splitledger.config.job import Job
from splitledger.config.names import canonical, plain, spelt_twice
from splitledger.config.versions import FOURTH, SECOND
from splitledger.errors import BadInputError
from splitledger.learning import draws, privacy
from splitledger.learning.losses import Loss
from splitledger.learning.studies import Batch, Census, Floats, Indices, Studies
from splitledger.learning.tasks.classes import Classes
from splitledger.learning.tasks.findings import Findings
from splitledger.learning.tasks.regression import Regression
from splitledger.learning.tasks.task import Task

# In scales of the noise. A count of zero passes for more once in 300,000 findings.
_SURELY_SOME, _HARDLY_ANY = 12, 8


class Protection:
    """A hospital's protection of its labels in one job."""

    def __init__(self, job: Job, task: Task, studies: Studies, secret: bytes) -> None:
        assert job.privacy.label_epsilon is not None
        self._task, self._epsilon, self._secret = task, job.privacy.label_epsilon, secret
        names = studies.noise_names
        if job.versions.arithmetic > FOURTH.arithmetic:
            names = tuple(map(canonical, names))
            if problem := spelt_twice(studies.noise_names):
                raise BadInputError(problem)
        self._names = names
        is_new = job.versions.arithmetic > SECOND.arithmetic
        census = studies.census() if studies.census and is_new else None
        self._ranks = census.ranks if census else {}
        self._choices = _possible_answers(task, names) if census else None
        self._known = np.ones(len(names), np.float32)
        # A study has one class, so all the classes are drawn and counted as one.
        whole = "|".join(sorted(map(plain, names)))
        self._questions = [whole if isinstance(task, Classes) else plain(each) for each in names]
        if census and self._choices is not None:
            self._known = np.array(self._shares_known(census, len(self._choices)), np.float32)

    def answers(self, keyed: Batch, places: Indices) -> Floats:
        """Returns the labels to train on. `keyed` has the first view of the studies at `places`."""
        scans = keyed.scans
        if ranks := {row: self._ranks[at] for row, at in enumerate(places) if at in self._ranks}:
            scans = scans.copy()
            for row, rank in ranks.items():
                key = "copy", privacy.digest_of(scans[row]), rank
                scans[row] = draws.uniform(scans[row].shape, *key)
        labels = keyed.labels
        if self._choices is not None:
            labels = self._completed(labels.copy(), scans, self._choices)
        said = self._task.answers(Batch(scans, labels), self._names, self._epsilon, self._secret)
        if self._choices is None:
            return said
        middle, known = self._choices.mean(0), np.where(self._known, self._known, np.nan)
        return np.where(known == 1, said, middle + (said - middle) / known).astype(np.float32)

    def weighing(self, loss: Loss) -> Loss:
        """Returns the loss of a step, in which stretched answers pull no harder than others."""

        def weighed(logits: Tensor, answers: Tensor) -> Tensor:
            still = logits.detach()
            return loss(still + (logits - still) * logits.new_tensor(self._known), answers)

        return loss if (self._known == 1).all() else weighed

    def _completed(self, labels: Floats, scans: Floats, choices: Floats) -> Floats:
        for row in np.flatnonzero(np.isnan(labels).any(1)):
            study = privacy.digest_of(scans[row])
            keys = [("missing label", self._secret, study, each) for each in self._questions]
            picks = (draws.uniform_for_each((), keys).astype(np.float64) * len(choices)).astype(int)
            drawn = choices[picks, np.arange(len(picks))]
            labels[row] = np.where(np.isnan(labels[row]), drawn, labels[row])
        return labels

    def _shares_known(self, census: Census, choices: int) -> list[float]:
        """In decimals, whose logarithms are rounded alike on every machine."""
        odds = Decimal(-self._epsilon).exp()
        above_fair = (choices / (1 + (choices - 1) * odds)).ln()
        scale = 1 / min(above_fair, Decimal(self._epsilon) - above_fair)
        shares = []
        for question, missing in zip(self._questions, census.missing, strict=True):
            # Noise that two counts or two scales had in common could be solved for.
            key = "missing count", self._secret, question, missing, choices, float(self._epsilon)
            up, down = (Decimal(1 - each).ln() for each in draws.uniform((2,), *key).tolist())
            known = census.studies - (noisy := round(missing + scale * (up - down)))
            if noisy < _SURELY_SOME * scale:
                shares.append(1.0)
            else:
                shares.append(0.0 if known < _HARDLY_ANY * scale else known / census.studies)
        return shares


def may_hide_a_gap(job: Job, hospital: str) -> bool:
    """Returns whether the noise could pass for labels if the hospital had none for a finding."""
    if (epsilon := job.privacy.label_epsilon) is None:
        return False
    # Twice the usual bound of 30 / ε, since the hospital may have fewer studies than planned.
    return job.studies_of(hospital) < 60 / min(epsilon, 1)


def _possible_answers(task: Task, names: Sequence[str]) -> Floats | None:
    """Returns a row for each answer. A task of the user's own must hide its own missing labels."""
    if isinstance(task, Classes):
        return np.eye(len(names), dtype=np.float32)[np.argsort([*map(plain, names)])]
    if isinstance(task, Findings | Regression):
        ends = task.ranges.values() if isinstance(task, Regression) else (0, 1)
        return np.array([np.broadcast_to(each, len(names)) for each in ends], np.float32)
    return None
