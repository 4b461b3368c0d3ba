"""Muon's default learning rates for a part that starts from pretrained weights.

Muon moves every matrix equally far, which suits matrices that were all drawn alike. Pretrained ones
differ in size by a factor of 50, so one rate wrecks a small matrix and hardly moves a large one.
Each pretrained matrix therefore moves by a share of its own size. The changes of all layers add up
in the features, so that share falls with the number of matrices that are trained.

journal/pretrained-trunks.md has the measurements. Changing a number here changes what a log
replays to.
"""

import math

from torch import Tensor

from splitledger.config.job import Job
from splitledger.config.versions import FIRST
from splitledger.learning.network.building import BuiltNetwork
from splitledger.learning.network.parts import Part
from splitledger.learning.network.pretrained import loaded_matrices
from splitledger.learning.network.projections import is_projection
from splitledger.learning.optimisers import Rule

_CHANGE_OF_ALL = 0.06  # the shares of their sizes by which all matrices move in a step, added up
_MOST_CHANGE = 0.03  # of one matrix
_PEAK_RATES = {"bottom": 0.04, "trunk": 0.015}  # of the job in which those two were tuned
_ADAPTER_HASTE = 3  # for new matrices beside frozen pretrained ones, as LoRA adds
_ADAPTER_MEMORY = 0.4  # of their momentum's usual length, which adds to a gradient's delay
_LAST_SHARE = 0.2  # of the head's rate, for its last matrix while adapters are trained
_PROJECTION_SHARE = 0.1  # of a pretrained part's rate, for a narrow cut: journal/narrow-cut.md
_LEAST_SHARE = 0.1  # of a part's matrices' values. A table of positions in a new part has fewer.


class FineTuning:
    """Adapts the rule of a bottom or a trunk to each of its weights."""

    def __init__(self, job: Job, network: BuiltNetwork, part: Part) -> None:
        self._part = part.name
        self._factors: dict[str, tuple[float, float]] = {}  # for the rate and the decay, by weight
        self._shortens_memory = False
        self._projections = [name for name in part.trained if is_projection(name)]
        self._projection_share = _projection_share(job, network, part) if self._projections else 1
        if not _has_default_rate(job, part) or not (pretrained := _pretrained_in(network, part)):
            return
        is_learnt = _is_learnt(part, pretrained)
        if not (tuned := pretrained.intersection(part.trained)):
            if part.name == "trunk" and is_learnt:
                self._factors = dict.fromkeys(_matrices(part), (_ADAPTER_HASTE, 1 / _ADAPTER_HASTE))
                self._shortens_memory = job.training.momentum is None
            return
        trained = len(_matrices(network.bottom) + _matrices(network.in_rounds[0]))
        gentleness = min(_MOST_CHANGE, _CHANGE_OF_ALL / trained) / _PEAK_RATES[part.name]
        for name in part.trained:
            if name in tuned:
                size = _size(part.initial[name])
                self._factors[name] = gentleness * size, 1 / size
            elif part.initial[name].dim() < 2 and is_learnt:
                self._factors[name] = gentleness, 1

    def rules(self, rule: Rule) -> dict[str, Rule]:
        """Returns the part's rule under the part's name, and that of each weight that differs."""
        shorter = max(0.0, 1 - (1 - rule.momentum) / _ADAPTER_MEMORY)
        rate = rule.learning_rate * self._projection_share
        of_projections = rule._replace(learning_rate=rate, weight_decay=0)
        rules = {self._part: rule} | {
            name: rule._replace(
                learning_rate=rule.learning_rate * for_rate,
                weight_decay=rule.weight_decay * for_decay,
                momentum=shorter if self._shortens_memory else rule.momentum,
            )
            for name, (for_rate, for_decay) in self._factors.items()
        }
        return rules | dict.fromkeys(self._projections, of_projections)


def last_layer_rules(job: Job, network: BuiltNetwork, of_head: Rule) -> dict[str, Rule]:
    """Returns a gentler rule for the matrix that gives the logits, if the trunk trains adapters."""
    trunk, head = network.in_rounds[0], network.trained_head
    if not _has_default_rate(job, trunk) or job.training.head_learning_rate is not None:
        return {}
    loaded = _pretrained_in(network, trunk)
    if not (_matrices(trunk) and loaded.isdisjoint(trunk.trained) and _is_learnt(trunk, loaded)):
        return {}
    last = (name for name in head.trained if head.initial[name].shape[:-1] == network.logit_shape)
    return dict.fromkeys(last, of_head._replace(learning_rate=_LAST_SHARE * of_head.learning_rate))


def _projection_share(job: Job, network: BuiltNetwork, part: Part) -> float:
    """Beside new weights a projection has far to go. Beside pretrained ones it is nearly right."""
    pretrained = job.training.optimiser == "muon" and _pretrained_in(network, part)
    return _PROJECTION_SHARE if pretrained and _is_learnt(part, pretrained) else 1


def _is_learnt(part: Part, pretrained: frozenset[str]) -> bool:
    values = {name: each.numel() for name, each in _own(part).items() if each.dim() > 1}
    return sum(values[name] for name in pretrained) >= _LEAST_SHARE * sum(values.values())


def _has_default_rate(job: Job, part: Part) -> bool:
    training = job.training
    chosen = {"bottom": training.bottom_learning_rate, "trunk": training.trunk_learning_rate}
    is_new = job.versions.arithmetic > FIRST.arithmetic
    return is_new and training.optimiser == "muon" and chosen[part.name] is None


def _pretrained_in(network: BuiltNetwork, part: Part) -> frozenset[str]:
    if part.name == "trunk" or part is network.bottom:
        return network.pretrained.intersection(part.initial)
    # A secret bottom was built with another key already.
    return loaded_matrices(_own(part), network.bottom.initial)


def _matrices(part: Part) -> list[str]:
    own = _own(part)
    return [name for name in part.trained if name in own and own[name].dim() > 1]


def _own(part: Part) -> dict[str, Tensor]:
    """Its weights without those of a narrow cut, which are neither drawn nor pretrained."""
    return {name: each for name, each in part.initial.items() if not is_projection(name)}


def _size(weight: Tensor) -> float:
    """Returns the root mean square of a matrix's singular values. Muon's step has about 1."""
    matrix = weight.flatten(1)
    # Rounded, since the last bits of a sum depend on how many threads add it up.
    return float(f"{float(matrix.double().norm()) / math.sqrt(min(matrix.shape)):.3g}")
