"""Attacks on labels, from the gradient of the features.

    norm          a rare finding makes a long gradient
    direction     the cosine with the mean gradient of studies that are known to have the finding
    clustering    k-means on the gradients' directions; the known studies name the clusters
    regression    least squares from the gradient to the known studies' labels
    public_head   solves for the error in each logit, taking the head to be as the seed made it
    known_head    solves for the labels with the head as it is, which a trunk can work out

A trunk also has the features, which predict the labels as well as the model does. No protection of
labels can change that, so the two attacks that use them are reported apart. And every attack is
run a second time, on the gradients that the same scans would have given with each other's labels.
There a scan says nothing, so all that is found was given away by the gradient.
"""

import dataclasses
import functools
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor
from torch.nn import functional

from splitledger.audit.leakage.wiretap import Overheard, Victim
from splitledger.config.job import Privacy
from splitledger.learning.draws import Key
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.losses import Loss
from splitledger.learning.network.building import BuiltNetwork, network_of
from splitledger.learning.network.parts import Skips
from splitledger.learning.studies import Batch, Indices
from splitledger.learning.tasks.guesses import margin, score
from splitledger.learning.tensors import Tensors, decode, from_wire

FROM_SCANS = ("scans", "scans_and_gradients")
_WINDOW_STEPS = 128  # heads drift, so what is learned from known studies is learned afresh
_KNOWN_EVERY = 8  # the attacker knows the labels of one study in so many; those are not scored
_SURE_LOG_ODDS = 50.0


class Seen(NamedTuple):
    """A row for each study."""

    truth: Tensor
    gradients: Tensor
    logits: Tensor  # of the hospital's own head
    by_public_head: Tensor  # each logit's error, as solved for
    by_known_head: Tensor  # each label, as it was trained on


class LabelLeak(NamedTuple):
    studies: int
    as_sent: dict[str, float]  # each attack's score
    shuffled: dict[str, float]
    margin: float  # how far chance may carry one of these: three standard errors


def attack_labels(victims: list[Victim]) -> LabelLeak:
    epsilon = victims[0].job.privacy.label_epsilon
    windows = [window for victim in victims for window in _windows(victim)]
    as_sent, truth = _scored([each for each, _ in windows], epsilon)
    shuffled, _ = _scored([each for _, each in windows], epsilon)
    return LabelLeak(len(truth), as_sent, shuffled, margin(truth.numpy()))


# What the attacker sees.


def _windows(victim: Victim) -> Iterator[tuple[Seen, Seen]]:
    """As sent, and with shuffled labels. One epoch only: a later one repeats the same answers."""
    job, studies, steps = victim.job, victim.studies, victim.steps()
    batches = job.batches_of(victim.name)
    epoch = max(0, len(steps) // batches - 1)
    steps = [step for step in steps if step.batch // batches == epoch]

    def passed_on(indices: Indices) -> Batch:
        scans, labels = studies.training(indices)
        if len(indices) == 1:  # so the batch has no other label
            chance, count = np.random.default_rng(indices), job.studies_of(victim.name)
            return Batch(scans, studies.training(chance.integers(count, size=1)).labels)
        return Batch(scans, np.roll(labels, 1, axis=0))  # the order of studies is random already

    bare = BottomAndHead(replace(job, privacy=Privacy()), victim.name, victim.secret, studies)
    mixed = dataclasses.replace(studies, training=passed_on)
    twin = BottomAndHead(job, victim.name, victim.secret, mixed)
    bare_twin = BottomAndHead(replace(job, privacy=Privacy()), victim.name, victim.secret, mixed)
    network = network_of(job, len(studies.findings))

    def see(step: Overheard) -> tuple[Seen, Seen]:
        truth = torch.tensor(bare.read(step.batch).labels)
        features = from_wire(step.features, network.feature_shape)
        given = features, victim.skips(step)  # more than an attacker has, if there are skips
        public = _Head(network, victim.loss, network.head.initial, *given)
        own = _Head(
            network, victim.loss, decode(step.state), *given, *victim.chance_key(step.batch)
        )

        def seen(truth: Tensor, sent: bytes) -> Seen:
            gradients = from_wire(sent, network.feature_shape).flatten(1)
            solved = -public.errors(gradients) * len(truth), own.labels(gradients)
            return Seen(truth, gradients * len(truth), own.logits, *solved)

        other = twin.begin(step.state, step.batch).turn(step.features)
        others = torch.tensor(bare_twin.read(step.batch).labels)
        return seen(truth, step.feature_gradient), seen(others, other)

    for places in np.array_split(range(len(steps)), math.ceil(len(steps) / _WINDOW_STEPS)):
        as_sent, shuffled = zip(*(see(steps[place]) for place in places), strict=True)
        yield _joined(as_sent), _joined(shuffled)


def _joined(steps: tuple[Seen, ...]) -> Seen:
    return Seen(*map(torch.cat, zip(*steps, strict=True)))


class _Head:
    """A study's gradient is a sum of one direction a finding, each scaled by that one's error."""

    def __init__(
        self,
        network: BuiltNetwork,
        loss: Loss,
        weights: Tensors,
        features: Tensor,
        skips: Skips,
        *key: Key,
    ) -> None:
        features = features.detach().requires_grad_()
        logits = network.head.train(weights, features, *key, skips=skips).output
        slope = functools.partial(torch.autograd.grad, retain_graph=True)
        directions = [slope(logit.sum(), features)[0].flatten(1) for logit in logits.T]
        self._inverse = torch.linalg.pinv(torch.stack(directions, 2).double())
        (self._if_absent,) = slope(loss(logits, torch.zeros_like(logits)), logits)
        (self._if_present,) = slope(loss(logits, torch.ones_like(logits)), logits)
        self.logits = network.ending.in_training.as_logits(logits.detach())

    def errors(self, gradients: Tensor) -> Tensor:
        errors: Tensor = (self._inverse @ gradients.double()[..., None])[..., 0]
        return errors

    def labels(self, gradients: Tensor) -> Tensor:
        """Right only for the very head. Any other would mix in its own reading of the scan."""
        labels = (self.errors(gradients) - self._if_absent) / (self._if_present - self._if_absent)
        # Rounded, or the last bits would break ties by what the scan shows.
        return labels.nan_to_num().round(decimals=1).float()


# The attacks.


def _guesses(seen: Seen, known: Tensor, epsilon: float | None) -> Tensors:
    """A score for each study and finding. Of the truth they may use only the `known` rows."""
    told, unit = seen.truth[known].nan_to_num(), functional.normalize(seen.gradients)
    lengths = seen.gradients.norm(dim=1, keepdim=True)
    # The finding is not always the rarer class.
    rarer = torch.where(told.mean(0) < 0.5, 1.0, -1.0)
    answers = (seen.by_known_head - 0.5).sign() * (epsilon or _SURE_LOG_ODDS)
    return {
        "norm": lengths * rarer,
        "direction": unit @ functional.normalize(told.T @ seen.gradients[known]).T,
        "clustering": _by_cluster(unit, known, told),
        "regression": _by_regression(seen.gradients, known, told),
        "public_head": seen.by_public_head,
        "known_head": seen.by_known_head,
        "scans": seen.logits,
        "scans_and_gradients": seen.logits + answers,  # Bayes' rule
    }


def _by_cluster(unit: Tensor, known: Tensor, told: Tensor) -> Tensor:
    count = min(len(unit), 2 * told.shape[1])
    centres = unit[:count]
    for _ in range(20):
        members = functional.one_hot((unit @ centres.T).argmax(1), count).float()
        centres = functional.normalize(members.T @ unit)
    rates = (members[known].T @ told + told.mean(0)) / (members[known].sum(0)[:, None] + 1)
    return members @ rates


def _by_regression(gradients: Tensor, known: Tensor, told: Tensor) -> Tensor:
    given = gradients[known] - gradients[known].mean(0)
    left, sizes, right = torch.linalg.svd(given, full_matrices=False)
    damped = (sizes / (sizes.square() + 1e-2 * sizes[0].square())).nan_to_num()
    guesses: Tensor = gradients @ right.T * damped @ (left.T @ told)
    return guesses


# The scores.


def _scored(windows: list[Seen], epsilon: float | None) -> tuple[dict[str, float], Tensor]:
    """Each attack's score, and the true labels that it was scored on."""
    guesses, truths = [], []
    for seen in windows:
        known = torch.arange(len(seen.truth)) % _KNOWN_EVERY == 0
        made = _guesses(seen, known, epsilon)
        guesses.append({name: guess[~known] for name, guess in made.items()})
        truths.append(seen.truth[~known])
    truth = torch.cat(truths)
    pooled = {name: torch.cat([each[name] for each in guesses]) for name in guesses[0]}
    return {name: score(guess.numpy(), truth.numpy()) for name, guess in pooled.items()}, truth
