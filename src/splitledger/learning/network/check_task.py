"""Tries a user's task, augmentation and schedule, which would otherwise fail late in a run."""

import gc
import math
import random
from collections.abc import Sequence

import msgspec
import numpy as np
import torch
from torch import Tensor

from splitledger.config.job import Job
from splitledger.config.versions import SECOND
from splitledger.learning import draws
from splitledger.learning.augmentation import augmented, state_of
from splitledger.learning.network.building import BuiltNetwork, as_defined, blamed, fault
from splitledger.learning.network.definition import Augment, Schedule
from splitledger.learning.network.remembering import kept_by_augment
from splitledger.learning.studies import Batch
from splitledger.learning.tasks.regression import Regression
from splitledger.learning.tensors import pull_back
from splitledger.protocol.models import Measure
from splitledger.protocol.steps import digest

_AUGMENTED_STUDIES = 32  # so that a transform with a small probability takes its turn
_WATCHED_CALLS = 12  # so many random draws come in order once in 240 million times
_SCHEDULE_POINTS = 1000
_MADE_UP_STUDIES = 16


def check_outputs(network: BuiltNetwork) -> None:
    if network.arithmetic <= SECOND.arithmetic:  # a stored job must still resume
        return
    if not network.ending.is_known:
        raise fault(
            network.choice,
            "trials do not tell what the model gives, as its outputs keep within narrow bounds. "
            'Set `network.outputs` to "logits", "probabilities" or "log-probabilities".',
        )
    is_scaled = type(network.task).predict is Regression.predict
    if is_scaled and not network.ending.in_scoring.take_offsets:
        raise fault(
            network.choice,
            "`Regression` scales the labels to run from -2 to 2, but the model's outputs keep to "
            "narrower bounds. Remove its last activation, such as Softplus, ReLU or Sigmoid. If it "
            'has none, set `network.outputs` to "logits".',
        )
    kinds = {network.ending.in_training.kind, network.ending.in_scoring.kind} - {"logits"}
    if kinds and network.choice.variables:
        raise fault(
            network.choice,
            f"the model gives {min(kinds)}, but `network.variables` are added to logits. Move the "
            "model's last sigmoid or softmax into the loss.",
        )


def check_task(job: Job, network: BuiltNetwork, logits: Tensor) -> None:
    findings = _findings(job, network)
    _check_scoring(network, logits.detach(), findings)
    if job.privacy.label_epsilon is not None:
        _check_answers(network, logits.detach(), findings, job.privacy.label_epsilon)
    if network.augment is not None:
        _check_augment(network, network.augment)
        if network.arithmetic > SECOND.arithmetic:  # a stored job must still resume
            _check_augment_counts_nothing(network)
    if network.schedule is not None:
        _check_schedule(network, network.schedule)


def try_evaluation(job: Job, network: BuiltNetwork) -> None:
    """Calls those methods of the task that only `splitledger evaluate` needs."""
    task, findings = network.task, _findings(job, network)
    logits = torch.tensor(draws.uniform((_MADE_UP_STUDIES, *network.logit_shape), "logits"))
    kept = task.condense(task.predict(logits.double()), torch.tensor(_labels(network, len(logits))))
    predictions, labels = (each.numpy() for each in kept)
    task.plots(predictions, labels, findings)
    task.figures(predictions, labels, findings, [0.9])
    task.held_out_row(predictions[0], labels[0], findings)


def _findings(job: Job, network: BuiltNetwork) -> Sequence[str]:
    return job.data.findings or [*map(str, range(network.findings))]


def _check_scoring(network: BuiltNetwork, logits: Tensor, findings: Sequence[str]) -> None:
    task, labels = network.task, torch.tensor(_labels(network, len(logits)))
    fix = "Let `measure` return a `Measure` of plain numbers for each finding: "
    fix += "see docs/how-to/tasks.md."
    with blamed(network.choice, "the task cannot score made-up studies", fix):
        predictions = task.predict(logits.double())
        task.row(predictions[0].numpy(), findings)
        kept = [each.numpy() for each in task.condense(predictions, labels)]
        measures = task.measure(kept[0], kept[1], findings)
        msgspec.json.decode(msgspec.json.encode(measures), type=dict[str, Measure])


def _check_answers(
    network: BuiltNetwork, logits: Tensor, findings: Sequence[str], epsilon: float
) -> None:
    task, count = network.task, len(logits)
    batch = Batch(network.made_up_scans(count).numpy(), _labels(network, count))
    fix = (
        "Let `answers` give each study the same noisy labels every time: see docs/how-to/tasks.md."
    )
    with blamed(network.choice, "the task cannot protect made-up labels", fix):
        first, second = (task.answers(batch, findings, epsilon, b"made up") for _ in range(2))
        if first.tobytes() != second.tobytes():
            raise ValueError("its answers differ the second time")
        network.ending.training_loss(epsilon)(logits.clone(), torch.tensor(first))
        is_biased = network.ending.weighs_both_answers and not _adds_up_over_labels(network)
        misses_the_mean = _stretches_answers(network) and not _seeks_the_mean(network)
    if misses_the_mean:
        raise fault(
            network.choice,
            "the loss does not seek the labels' mean, which is all that `privacy.label_epsilon` "
            "keeps of a measurement. An absolute or a Huber loss would learn values near `low` or "
            "`high`. Use a squared error, or remove `loss`.",
        )
    if is_biased:
        raise fault(
            network.choice,
            "the loss is not a sum with a term for each label, so it cannot be corrected for the "
            "noise of `privacy.label_epsilon`. Use such a loss, as a weighted or a focal "
            "cross-entropy is, or remove `loss`.",
        )


def _stretches_answers(network: BuiltNetwork) -> bool:
    is_new = network.arithmetic > SECOND.arithmetic  # a stored job must still resume
    return is_new and type(network.task).loss_of_answers is Regression.loss_of_answers


def _seeks_the_mean(network: BuiltNetwork) -> bool:
    """If it does, a label pulls as the two ends of its range do on average."""
    task = network.task
    assert isinstance(task, Regression)
    shape = (_MADE_UP_STUDIES, *network.logit_shape)
    logits = torch.tensor(4 * draws.uniform(shape, "logits") - 2).requires_grad_()
    low, high = (
        torch.tensor(end).expand(len(logits), *network.label_shape) for end in task.ranges.values()
    )

    def pull(share: float) -> Tensor:
        with torch.enable_grad():
            loss = network.loss(logits.clone(), low.lerp(high, share))
            return pull_back([(loss, torch.ones(()))], {"": logits})[""]

    def bends(reach: float) -> bool:
        first, between, last = (pull(0.5 + reach * each) for each in (-0.5, -0.2, 0.5))
        return bool(between.dist(first.lerp(last, 0.3)) > 0.01 * first.dist(last))

    return not any(map(bends, (1, 30, 1000)))  # as answers are stretched far beyond the range


def _adds_up_over_labels(network: BuiltNetwork) -> bool:
    """If it does, any labels and their opposites have the same two losses in sum."""
    shape = (_MADE_UP_STUDIES, *network.logit_shape)
    logits = torch.tensor(4 * draws.uniform(shape, "logits") - 2)

    def with_opposites(share: float) -> float:
        labels = torch.tensor(draws.uniform((len(logits), *network.label_shape), share) < share)
        outputs = network.ending.in_training.of_logits(logits)
        return sum(float(network.loss(outputs.clone(), e.float())) for e in (labels, ~labels))

    sums = [with_opposites(share) for share in (0.2, 0.35, 0.5)]
    return math.isclose(min(sums), max(sums), rel_tol=1e-4)


def _check_augment(network: BuiltNetwork, augment: Augment) -> None:
    """A transform that seldom acts still draws each time, so every generator is watched."""
    kinds = np.random.RandomState, np.random.Generator
    generators = [each for each in gc.get_objects() if issubclass(type(each), kinds)]

    def results() -> tuple[object, ...]:
        scans, labels = network.made_up_scans(4), _labels(network, 4)
        keys = range(_AUGMENTED_STUDIES // len(scans))
        batches = (augmented(augment, scans, labels, "check", key) for key in keys)
        digests = [digest(b"".join(each.tobytes() for each in batch)) for batch in batches]
        states = random.getstate(), repr(np.random.get_state()), [*map(state_of, generators)]
        return digests, states

    def is_as_in_plain_pytorch() -> bool:
        given = network.made_up_scans(4), _labels(network, 4)
        for key in range(_AUGMENTED_STUDIES // 4):
            both = (augmented(augment, *given, key, is_plain=each) for each in (False, True))
            if not all(
                np.allclose(a, b, atol=1e-3, equal_nan=True) for a, b in zip(*both, strict=True)
            ):
                return False
        return True

    fix = (
        "It takes and returns a dictionary with one study's `image` and `label`, and keeps their "
        'shapes. Use MONAI\'s dictionary transforms, such as `RandFlipd(keys="image")`.'
    )
    with blamed(network.choice, "`augment` fails", fix):
        first, second = results(), results()
        is_plain = network.arithmetic <= SECOND.arithmetic or is_as_in_plain_pytorch()
    if first != second:
        raise fault(
            network.choice,
            "`augment` is not deterministic, so a run could not be replayed. Give MONAI's "
            "`Compose` itself, or draw from torch's default generator and not from NumPy's.",
        )
    if not is_plain:
        raise fault(
            network.choice,
            "`augment` would draw other numbers than in plain PyTorch, as it does if it sets "
            "`torch.default_generator` itself. Use `torch.get_rng_state` and "
            "`torch.set_rng_state`, or `torch.manual_seed`.",
        )


def _check_augment_counts_nothing(network: BuiltNetwork) -> None:
    is_plain = network.packing.is_plain
    augment = network.augment if is_plain else as_defined(network.choice, network.setting).augment
    assert augment is not None
    shape = _WATCHED_CALLS, *network.packing.view_shape(network.input_shape)
    scans, labels = torch.tensor(draws.uniform(shape, "scans")), _labels(network, _WATCHED_CALLS)
    with blamed(network.choice, "`augment` fails", "Let it take any scan."):
        kept = kept_by_augment(augment, scans, labels)
    if kept:
        raise fault(
            network.choice,
            f"`augment` changes `{kept}` from call to call, which would not be saved with a "
            "step. Let it count nothing. To change it after a warm-up, train a second job "
            "with `[start]`.",
        )


def _check_schedule(network: BuiltNetwork, schedule: Schedule) -> None:
    fix = "It must take the share of the work done, 0 to 1, and return a factor of 0 or more."
    points = [point / _SCHEDULE_POINTS for point in range(_SCHEDULE_POINTS)]
    with blamed(network.choice, "`schedule` fails", fix):
        shares = [float(schedule(done)) for done in points]
        for done, share in zip(points, shares, strict=True):
            if not 0 <= share < math.inf:
                raise ValueError(f"it gives {share:g} for {done:g}")
        if shares != [float(schedule(done)) for done in points]:
            raise ValueError("it gives different factors the second time")


def _labels(network: BuiltNetwork, studies: int) -> np.ndarray:
    return draws.uniform((studies, *network.label_shape), "labels").round()
