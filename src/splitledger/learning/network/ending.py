"""Joins a network's head to its task and its loss, each of which takes values of a certain kind."""

import functools
import math
from collections.abc import Callable, Iterator

import torch
from torch import Tensor

from splitledger.config.network import OutputKind
from splitledger.config.versions import SECOND
from splitledger.errors import is_passing
from splitledger.learning import draws, pooling, stretching
from splitledger.learning.losses import Loss, loss_of_known_labels
from splitledger.learning.network.isolation import isolated
from splitledger.learning.network.one_model import OF_THE_HEAD
from splitledger.learning.network.parts import Part, Skips
from splitledger.learning.network.views import REGRESSION, OfAView
from splitledger.learning.outputs import AS_THEY_ARE, Outputs, told_from
from splitledger.learning.studies import Shape
from splitledger.learning.tasks.classes import Classes
from splitledger.learning.tasks.findings import Findings, unbiased
from splitledger.learning.tasks.regression import Regression
from splitledger.learning.tasks.segmentation import Segmentation
from splitledger.learning.tasks.task import Task
from splitledger.learning.tensors import pull_back

_OF_PROBABILITIES = Findings, Classes, Segmentation
_SPREADS = 10.0, 1.0, 100.0, 0.1  # of the noise in a trial. A deep head overflows with the wider.
_MOST_TRIALS = 48
_ENOUGH_VALUES, _MOST_STUDIES = 4096, 64


class Ending:
    """It tries the head only when it is first asked, which the stand-in's nodes never need."""

    def __init__(
        self,
        task: Task,
        loss: Loss | None,
        head: Part,
        made_up: Callable[[Part], tuple[Tensor, Skips]] | None,
        declared: OutputKind | None,
        arithmetic: int,
        trunk: Part | None = None,
    ) -> None:
        """`made_up` gives inputs for a part. It is None if the head is known to give logits."""
        self._task, self._trunk, self._head, self._made_up = task, trunk, head, made_up
        self._declared, self._arithmetic = declared, arithmetic
        self.bare_loss = task.using(loss) if loss else task.loss
        built_in = loss_of_known_labels, *(each.loss for each in _OF_PROBABILITIES)
        self._loss_takes_logits = getattr(self.bare_loss, "__func__", self.bare_loss) in built_in
        self._predicts_itself = type(task).predict not in (e.predict for e in _OF_PROBABILITIES)
        # Whether the task chooses one class. It is None if the task predicts no probabilities.
        has_probabilities = isinstance(task, _OF_PROBABILITIES)
        self.are_exclusive = not isinstance(task, Findings) if has_probabilities else None
        self._told = functools.cache(self._tell)
        self.pulls_other_classes = functools.cache(self._pulls_other_classes)
        self._has_users_loss = bool(loss) or type(task) not in (*_OF_PROBABILITIES, Regression)

    @property
    def is_known(self) -> bool:
        return all(self._told(training) for training in (True, False))

    @property
    def in_training(self) -> Outputs:
        return self._told(True) or AS_THEY_ARE

    @property
    def in_scoring(self) -> Outputs:
        """A model may apply its softmax only in `eval` mode."""
        told = self._told(False) or AS_THEY_ARE
        return AS_THEY_ARE if self._predicts_itself and told.kind != "logits" else told

    @property
    def in_each_mode(self) -> OfAView:
        told = self._told(False), self._told(True)
        scoring, training = (e if e and e.kind != "logits" else Outputs() for e in told)
        return scoring, training

    def training_loss(self, epsilon: float | None = None) -> Loss:
        """Returns the loss of what the head gives in a step, for labels with this protection."""
        if self._arithmetic <= SECOND.arithmetic or self.in_training.kind == "logits":
            return self._of_answers(self.bare_loss, epsilon)
        if epsilon is None and not self._loss_takes_logits:
            return self._of_answers(self.bare_loss, None)
        loss = self._of_answers(self._loss_of_logits, epsilon)
        return lambda outputs, labels: loss(self.in_training.as_logits(outputs), labels)

    def scoring_loss(self, epsilon: float | None = None) -> Loss:
        """Returns the same loss, of what `in_scoring.as_logits` gives."""
        if self._predicts_itself and self._told(False) == self._told(True):
            return self.training_loss(epsilon)
        return self._of_answers(self._loss_of_logits, epsilon)

    @property
    def weighs_both_answers(self) -> bool:
        """Whether label protection corrects the loss with `unbiased`."""
        return (
            self._arithmetic > SECOND.arithmetic
            and type(self._task).loss_of_answers is Findings.loss_of_answers
            and self._loss_of_logits not in (self._task.loss, loss_of_known_labels)
        )

    @property
    def _loss_of_logits(self) -> Loss:
        if self._loss_takes_logits or self.in_training.kind == "logits":
            return self.bare_loss
        return lambda logits, labels: self.bare_loss(self.in_training.of_logits(logits), labels)

    def _of_answers(self, loss: Loss, epsilon: float | None) -> Loss:
        if epsilon is not None:
            correct = unbiased if self.weighs_both_answers else self._task.loss_of_answers
            loss = correct(loss, epsilon)
            if self._has_users_loss and self._arithmetic > SECOND.arithmetic:
                if isinstance(self._task, Findings):
                    loss = stretching.for_findings(loss)
                elif isinstance(self._task, Classes):
                    loss = stretching.for_classes(loss)
        if not self._has_users_loss:
            return loss
        return isolated(loss, keys_draws=self._arithmetic > SECOND.arithmetic)

    def _pulls_other_classes(self, logit_shape: Shape, label_shape: Shape) -> bool:
        """Whether the loss can make a class that no label has look labelled to a trunk server."""
        if (
            not (self.are_exclusive and self._has_users_loss)
            or self._arithmetic <= SECOND.arithmetic
        ):
            return False
        studies = max(2, min(_MOST_STUDIES, _ENOUGH_VALUES // math.prod(logit_shape)))
        drawn = draws.uniform((studies, 1, *label_shape[1:]), "made-up classes")
        labels = torch.tensor(drawn * (logit_shape[0] - 1)).floor()  # any class but the last
        labels[0] = 0
        if self._task.label_kind != "mask":
            labels = (labels == torch.arange(logit_shape[0])).float()
        for trial in range(len(_SPREADS)):
            logits = _with_noise(torch.zeros(studies, *logit_shape), "logits", trial)
            logits[0, 0] += 3 * _SPREADS[0]  # so that one study is sure, and right
            outputs = self.in_training.of_logits(logits).requires_grad_()
            try:
                with torch.enable_grad():
                    loss = self.training_loss()(outputs.clone(), labels.clone())
                    pulled = pull_back([(loss, torch.ones(()))], {"": outputs})[""]
            except Exception as error:  # it need not take such values, or so many studies
                if is_passing(error):
                    raise
                return True
            if pooling.taught_by(pulled, True)[-1]:
                return True
        return False

    def _tell(self, training: bool) -> Outputs | None:
        """What is declared of a model that ends otherwise in `eval` is not meant for its logits."""
        if self._declared and self._tried(training) == Outputs() != self._tried(not training):
            return Outputs()
        return self._tried(training, self._declared)

    def _tried(self, training: bool, declared: OutputKind | None = None) -> Outputs | None:
        if self._made_up is None:
            return Outputs()
        head = self._head
        every = [
            name
            for name in head.initial.keys() - head.momenta.keys()
            if name.startswith(("head.", OF_THE_HEAD)) and not name.startswith(REGRESSION)
        ]

        def told(parts: list[Part], moved: list[str]) -> Outputs | None:
            return told_from(self._trials(training, parts, moved), self.are_exclusive, declared)

        # Bounds may rest on other weights, such as a share or cut points that must stay in order.
        of_layers = [name for name in every if _is_a_layers_matrix(name, head.initial[name])]
        found = told([head], of_layers) or told([head], every)
        if of_layers or found not in (None, Outputs()) or (trunk := self._trunk) is None:
            return found
        # Such a head passes on what the trunk gives, which may be probabilities.
        matrices = [name for name, each in trunk.initial.items() if _is_a_layers_matrix(name, each)]
        has_the_trunk = head.initial is trunk.initial  # as the one model's head has
        return told([trunk] if has_the_trunk else [trunk, head], matrices[-1:])

    def _trials(self, training: bool, parts: list[Part], moved: list[str]) -> Iterator[Tensor]:
        assert self._made_up
        (inputs, skips), values = self._made_up(parts[0]), 0
        for trial in range(_MOST_TRIALS):
            outputs = _with_noise(inputs, "inputs", trial)
            try:
                for part in parts:
                    own, first = skips if part.name == "head" else (), part.initial
                    weights = first | {
                        n: _with_noise(first[n], n, trial) for n in moved if n in first
                    }
                    with torch.no_grad():
                        if training:
                            outputs = part.train(weights, outputs, trial, skips=own).output
                        else:
                            outputs = part.infer(weights, outputs, own)
            except Exception as error:  # it need not be able to compute with such weights
                if is_passing(error):
                    raise
                continue
            yield outputs
            values += math.prod(outputs.shape)
            if values >= _ENOUGH_VALUES and trial + 1 >= 2 * len(_SPREADS):
                return


def _is_a_layers_matrix(name: str, weight: Tensor) -> bool:
    return weight.squeeze().dim() > 1 or (weight.dim() > 1 and name.endswith(".weight"))


def _with_noise(tensor: Tensor, name: str, trial: int) -> Tensor:
    noise = torch.from_numpy(draws.uniform((tensor.numel(),), "head's trial", name, trial) - 0.5)
    return tensor + 2 * _SPREADS[trial % len(_SPREADS)] * noise.view(tensor.shape)
