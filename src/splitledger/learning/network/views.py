"""Makes a network for one picture into one for whole studies, as `packing.py` lays them out.

Every view goes through the same bottom, trunk and head, as if it were one more scan of the batch. A
study's logits are the mean of those of the views that it has. If the model ends with a sigmoid or a
softmax, that is undone before the mean, and applied again after it.

The variables then adjust those logits, by a linear regression at the end of the head. If that were
trained as one with the network, a server could solve the features' gradient for the variables. So
in training the head leaves the regression out, and `variable_gradients` trains it beside the
network. No tensor that a step sends depends on a variable. See journal/views-and-variables.md.
"""

import dataclasses
import re
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Tensor, nn

from splitledger.config.names import plain
from splitledger.errors import BadInputError
from splitledger.learning.network.cutting import InParts, Logits
from splitledger.learning.network.definition import Augment, SplitNetwork
from splitledger.learning.network.recording import tensors_in
from splitledger.learning.outputs import Outputs
from splitledger.learning.packing import Packing
from splitledger.learning.tensors import Tensors, pull_back

REGRESSION = "head.study.regression."  # begins the name of each of its weights
GAIN = f"{REGRESSION}gain"  # by which it scales the pictures' logits, less 1


OfAView = tuple[Outputs, Outputs]  # what the model gives for one view, in `eval` and in training
LOGITS: OfAView = Outputs(), Outputs()


def for_studies(
    network: SplitNetwork, packing: Packing, findings: int, of_a_view: OfAView
) -> SplitNetwork:
    """Wraps the model and the parts, of which the network may have either or both."""
    if packing.is_plain:
        return network
    shape = tuple(network.input_shape)
    outputs, *others = network.task.logit_shape(findings, shape)
    if others or network.task.label_kind == "mask":
        raise BadInputError(
            "`network.views` and `network.variables` need a task with labels for the whole study, "
            "and not for each pixel. Remove those keys."
        )
    if not packing.has_room_in(shape):
        raise BadInputError(
            "`network.variables` has more values than a scan has pixels. Use fewer categories, or "
            "a larger `input_shape`."
        )
    study, changes = _StudyLogits(packing, outputs, of_a_view), dict[str, Any]()
    if network.parts:
        bottom, trunk, head = network.parts.values()
        changes |= {"bottom": ViewsBottom(bottom, packing), "trunk": _Trunk(trunk)}
        changes["head"] = _Head(head, study)
    # Three parts with skips can no longer be run one after the other, so they get a model too.
    model = network.model
    changes["model"] = InParts(**changes) if model is None else _Whole(model, study, packing)
    if network.augment:
        changes["augment"] = _EachViewAugmented(network.augment, packing.views)
    return dataclasses.replace(network, input_shape=packing.study_shape(shape), **changes)


class ViewsBottom(nn.Module):
    """Returns the activations of all views, and then the flags, the variables and any skips."""

    has_skips = True

    def __init__(self, bottom: nn.Module, packing: Packing) -> None:
        super().__init__()
        self.view, self._packing = bottom, packing

    def forward(self, studies: Tensor) -> tuple[Tensor, ...]:
        views, extras = _unpacked(studies, self._packing)
        outputs = tensors_in(self.view(_as_scans(views)))
        activations, *skips = (_by_study(each, views) for each in outputs)
        return activations, extras, *skips


class _Trunk(nn.Module):
    def __init__(self, trunk: nn.Module) -> None:
        super().__init__()
        self.view = trunk

    def forward(self, activations: Tensor) -> Tensor:
        return _by_study(self.view(_as_scans(activations)), activations)


class _Head(nn.Module):
    def __init__(self, head: nn.Module, study: nn.Module) -> None:
        super().__init__()
        self.view, self.study = head, study

    def forward(self, features: Tensor, extras: Tensor, *skips: Tensor) -> Any:
        logits = self.view(*map(_as_scans, (features, *skips)))
        return self.study(_by_study(logits, features), extras)


class _Whole(Logits):
    def __init__(self, model: nn.Module, study: nn.Module, packing: Packing) -> None:
        super().__init__(model)
        self.study, self._packing = study, packing

    def forward(self, scans: Tensor) -> Any:
        views, extras = _unpacked(scans, self._packing)
        return self.study(_by_study(super().forward(_as_scans(views)), views), extras)


class _StudyLogits(nn.Module):
    def __init__(self, packing: Packing, outputs: int, of_a_view: OfAView) -> None:
        super().__init__()
        self._packing, self._of_a_view = packing, of_a_view
        # All start at zero, where the weights of a category that a hospital never sees remain.
        sizes = {_key_of(name): width for name, width in packing.widths.items()}
        self.regression = nn.ParameterDict()
        for key, width in (sizes and sizes | {"gain": 1, "intercept": 1}).items():
            self.regression[key] = nn.Parameter(torch.zeros(width, outputs))

    def forward(self, of_views: Tensor, extras: Tensor) -> Tensor:
        flags = extras[:, : self._packing.views]
        # The first view always counts, so that made-up inputs have a mean too.
        is_there = torch.cat([torch.ones_like(flags[:, :1]), flags[:, 1:]], 1)[:, :, None] > 0
        given = self._of_a_view[self.training]
        logits = (given.as_logits(of_views) * is_there).sum(1) / is_there.float().sum(1)
        if self.training or not self._packing.variables:
            return given.of_logits(logits)
        return _adjusted(logits, extras, self._packing, dict(self.regression.items()))


def variable_gradients(
    packing: Packing,
    weights: Tensors,
    logits: Tensor,
    skips: Sequence[Tensor],
    loss_of: Callable[[Tensor], Tensor],
) -> Tensors:
    """Returns the regression's gradients, for the `logits` that the head gave in training."""
    if not packing.variables:
        return {}
    own = {n: w.detach().requires_grad_() for n, w in weights.items() if n.startswith(REGRESSION)}
    by_key = {name.removeprefix(REGRESSION): weight for name, weight in own.items()}
    loss = loss_of(_adjusted(logits.detach(), skips[0], packing, by_key))
    return pull_back([(loss, torch.ones(()))], own)


def _adjusted(logits: Tensor, extras: Tensor, packing: Packing, weights: Tensors) -> Tensor:
    slopes = torch.cat([weights[_key_of(name)] for name in packing.variables])
    of_variables = extras[:, packing.views :] @ slopes + weights["intercept"]
    return logits * (1 + weights["gain"]) + of_variables


def _key_of(variable: str) -> str:
    """Names its weights, so that a job with `[start]` cannot take those of another variable."""
    return "of_" + re.sub(r"\W", "_", plain(variable))


@dataclasses.dataclass
class _EachViewAugmented:
    """Calls the network's `augment` once for each view. The study takes the first view's label."""

    augment: Augment
    views: int

    def __call__(self, study: dict[str, Any]) -> dict[str, Any]:
        views = study["image"][:-1].chunk(self.views)
        each = [self.augment({"image": view, "label": study["label"].clone()}) for view in views]
        images = [torch.as_tensor(result["image"]) for result in each]
        return {"image": torch.cat([*images, study["image"][-1:]]), "label": each[0]["label"]}


def _unpacked(studies: Tensor, packing: Packing) -> tuple[Tensor, Tensor]:
    """Returns the views, and the flags followed by the variables."""
    width = packing.views + sum(packing.widths.values())
    views = torch.unflatten(studies[:, :-1], 1, (packing.views, -1))
    return views, studies[:, -1].flatten(1)[:, :width]


def _as_scans(by_study: Tensor) -> Tensor:
    """Returns a plain copy, as a layer may write to its input or call `view` on it."""
    return by_study.clone(memory_format=torch.contiguous_format).flatten(0, 1)


def _by_study(of_scans: Tensor, like: Tensor) -> Tensor:
    return torch.unflatten(of_scans, 0, like.shape[:2])
