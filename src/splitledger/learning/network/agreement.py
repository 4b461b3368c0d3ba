"""Compares the parts, just as the nodes run them, with a fresh build of the user's own model.

The nodes run a recording of `forward` on hollow copies, lay maps out channels last, replace some
kernels and work in tiles. None of that may change the outputs, the gradient of any weight of the
model, or the loss's gradient. The fresh build shares nothing with the parts, and is never cut, so
whatever they lose shows. Both get the same scans and the same dropout. The weights are first moved,
as training moves them, since a layer of zeros would hide all that comes before it.

Only some sizes of batch are run: `sizes.py` answers for the others.
"""

import contextlib
import copy
import functools
import logging
import random
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from splitledger.config.versions import FOURTH, THIRD
from splitledger.errors import BadInputError, is_passing
from splitledger.learning import draws
from splitledger.learning.chains.sequences import BottomRun
from splitledger.learning.losses import Loss
from splitledger.learning.network.building import BuiltNetwork, as_received, blamed, fault
from splitledger.learning.network.cutting import CutError, Logits, around_parts, put_in_eval
from splitledger.learning.network.joined import as_one_module
from splitledger.learning.network.modes import is_measured
from splitledger.learning.network.parts import Part, place_of
from splitledger.learning.network.recording import tensors_in
from splitledger.learning.network.torch_draws import DrawsInAnyLayout, KeyedDraws
from splitledger.learning.norms import mending_norms
from splitledger.learning.tensors import Tensors, is_missing, pull_back, tensors_of

_MOST_WITH_GRADIENTS = 4  # studies. More could take more memory than any node has been promised.
_MOVED_BY = 0.02
_ALLOWED = 1e-3  # share of a result by which it may differ
_ALLOWED_FOR_KERNELS = 0.02  # likewise, beside what rounding does to the model
_PULL = 2.0**16  # on the outputs. So large a gradient shows whether a hook that clips it is lost.
_NUDGE = 1e-4  # of the scans, to see what rounding may do
# In a long sum of equal gradients, as under the pooling of a large volume, PyTorch rounds every
# addition the same way. That error does not move with the scans, but with the size of the pull.
_HARDER = 1.01
_VALUES_WATCHED = 4096  # of each layer's output, to name the first that differs
LOGITS = "logits"  # among the gradients, which have the names of the model's weights
_BY_HAND = "Move whatever `forward` does besides calling layers into a layer of its own"


def agreement_checks(
    network: BuiltNetwork, fewest: int, batch_size: int
) -> list[Callable[[], None]]:
    """Returns the trials for a job with this shortest batch and this full one."""
    fresh = functools.lru_cache(1)(functools.partial(_Model, network))
    in_training = sorted({fewest, min(batch_size, _MOST_WITH_GRADIENTS), batch_size})
    trials = [(True, each) for each in in_training] + [(False, n) for n in sorted({1, batch_size})]
    return [functools.partial(_check, network, fresh, *trial) for trial in trials]


def require_agreement(network: BuiltNetwork, studies: int) -> None:
    """Tries one size of batch, in training."""
    _check(network, functools.partial(_Model, network), True, studies)


def move_weights(model: nn.Module) -> None:
    with KeyedDraws("moved weights"), torch.no_grad():
        for weight in model.parameters():
            if weight.requires_grad:
                weight.add_(torch.rand(weight.shape) - 0.5, alpha=_MOVED_BY)


def _check(
    network: BuiltNetwork, fresh: Callable[[bool], "_Model"], training: bool, studies: int
) -> None:
    try:
        with blamed(network.choice, "the model fails on a batch", "Fix its `forward`."):
            _Trial(network, fresh(training), studies).run()
    except BadInputError as error:
        if network.arithmetic > FOURTH.arithmetic or is_passing(error):
            raise
        logging.getLogger(__name__).warning(
            "Warning: this job goes on as an earlier release began it, but a new job with its "
            "network would be refused. %s",
            error,
        )


class _Model:
    """A fresh build in one mode, run as its user would run it."""

    def __init__(self, network: BuiltNetwork, training: bool) -> None:
        built, self.training = network.uncut(is_pretrained=True), training
        self.loss = built.task.using(built.loss) if built.loss else built.task.loss
        self.whole = as_one_module(built)
        self._layers = [*built.parts.values()] if built.model is None else [Logits(built.model)]
        self._norms = [each for each in self.whole.modules() if is_measured(each)]
        move_weights(self.whole)
        self.whole.train()  # again, as a layer that stays in `eval` may have cached other weights
        self._statistics = [copy.deepcopy(each._buffers) for each in self._norms if training]
        if not training and self._norms:
            self._measure(network.made_up_scans(_MOST_WITH_GRADIENTS))
        own, names = tensors_of(self.whole), network.names_in_the_model
        self.weights = {
            name: (own[names[name]] if name in names else first).detach().clone()
            for part in network.parts
            for name, first in part.initial.items()
        }
        fixed = {names[name] for name in network.bottom.initial if network.choice.one_model}
        weights = {each: name for name, each in self.whole.named_parameters()}
        for outer in (each for part in self._layers for each in around_parts(part)):
            for name, each in outer.named_parameters(type(outer).__name__):
                weights.setdefault(each, name)
        self.trained: Tensors = {
            n: each for each, n in weights.items() if each.requires_grad and n not in fixed
        }
        if not training:  # only now, as a layer may then merge its weights
            put_in_eval(self._layers)

    def __call__(self, scans: Tensor) -> Tensor:
        for norm, first in zip(self._norms, self._statistics, strict=False):
            norm._buffers.update(copy.deepcopy(first))  # as a step may read them
        values = scans.clone(memory_format=torch.contiguous_format)
        with DrawsInAnyLayout("agreement"):
            for layer in self._layers:
                values = layer(values.clone())  # as a part may write to its input
        return values

    def _measure(self, scans: Tensor) -> None:
        """Gives the norm layers statistics. With their first ones, the scans would fade away."""
        for norm in self._norms:
            vars(norm)["momentum"] = float(norm.momentum != 0)
        with torch.enable_grad():  # on which a `forward` may rely in training
            self(scans)


class _Trial:
    def __init__(self, network: BuiltNetwork, model: _Model, studies: int) -> None:
        self._network, self._model, self._scans = network, model, network.made_up_scans(studies)
        self._has_gradients = model.training and studies <= _MOST_WITH_GRADIENTS
        self._batch = f"in {'training' if model.training else '`eval`'} on a batch of {studies}"

    def run(self) -> None:
        """Raises `BadInputError`, which names the cause and the fix."""
        generators = random.getstate(), repr(np.random.get_state())
        # A model that permutes its maps meets the faults of PyTorch's norms by itself.
        with torch.set_grad_enabled(self._has_gradients), mending_norms(THIRD.arithmetic):
            try:
                logits = self._model(self._scans)
            except Exception as error:
                lacks_a_graph = self._model.training and not self._has_gradients
                if self._network.choice.cut_after or not lacks_a_graph or is_passing(error):
                    raise
                return  # a part that was given by hand may rely on one, as for `register_hook`
            slope = self._slope_of_own_loss(logits) if self._model.training else None
            wanted = self._with_gradients(logits)
            self._require_all_trained(wanted)
            found = self._of_the_parts()
            if generators != (random.getstate(), repr(np.random.get_state())):
                problem = f"it draws from `random` or NumPy {self._batch}"
                raise self._fault(problem, "Use torch's random functions instead")
            if slope is not None:
                self._require_same_loss(wanted[LOGITS], slope)
            if _differing(found, wanted):
                self._require_mere_rounding(found, wanted)

    def _with_gradients(self, logits: Tensor, harder: float = 1) -> Tensors:
        results, trained = {LOGITS: logits.detach()}, self._model.trained
        if self._has_gradients:
            found = pull_back([(logits, _PULL * harder * _noise(logits))], trained)
            results |= {name: _or_zeros(each) / harder for name, each in found.items()}
        return results

    def _of_the_parts(self, has_own_kernels: bool = True) -> Tensors:
        network, names = self._network, self._network.names_in_the_model
        parts = [part.for_a_trial(has_own_kernels) for part in network.parts]
        # A bottom that is fixed in the job would write its statistics in place.
        weights = {
            n: e.clone() if n.startswith("bottom.") else e for n, e in self._model.weights.items()
        }
        scans, cross = self._scans, as_received if has_own_kernels else _as_it_lies
        if not has_own_kernels:
            scans = scans.clone(memory_format=torch.contiguous_format)
        problem = f"the parts fail {self._batch}, which the whole model takes"
        with blamed(network.choice, problem, f"{_BY_HAND}."), DrawsInAnyLayout("agreement"):
            if not self._model.training:
                activations, *skips = parts[0].infer_with_skips(weights, scans)
                features = parts[1].infer(weights, cross(activations))
                return {LOGITS: parts[2].infer(weights, cross(features), skips)}
            found = step_in_parts(parts, weights, scans, cross, is_tiled=network.wire.is_exact)
        return {names.get(name, name): each for name, each in found.items()}

    def _require_all_trained(self, wanted: Tensors) -> None:
        names = self._network.names_in_the_model
        in_parts = {names.get(name) for part in self._network.parts for name in part.trained}
        for name, gradient in wanted.items():
            if name not in in_parts and name != LOGITS and gradient.any():
                raise self._fault(
                    f"`{name}` has a gradient in the whole model, but no part would train it",
                    "Let the layer that uses this weight hold it, and keep all its uses in one "
                    "part. Or freeze it with `requires_grad_(False)`",
                )

    def _slope_of_own_loss(self, logits: Tensor) -> Tensor | None:
        """Returns the gradient of the model's own loss, which must pull on the logits alone."""
        weights = self._model.trained if self._has_gradients else {}
        found = loss_gradients(self._model.loss, logits, self._network, weights)
        slope = found.pop(LOGITS, None)
        if pulled := [name for name, each in found.items() if each.nan_to_num().any()]:
            raise fault(
                self._network.choice,
                "the loss adds a term that it reads from the model, and that depends on "
                f"`{pulled[-1]}`. A step differentiates the loss only by the logits, so that term "
                "would train nothing. Let the layer add the term's gradient itself, with a "
                "`torch.autograd.Function`. To penalise weights, use an optimiser's "
                "`weight_decay`.",
            )
        return slope

    def _require_same_loss(self, logits: Tensor, wanted: Tensor) -> None:
        found = loss_gradients(self._network.ending.bare_loss, logits, self._network, {})
        if not found or found[LOGITS].dist(wanted) > _ALLOWED * wanted.norm():
            raise fault(
                self._network.choice,
                "the loss reads something that `forward` has left in the model, but a step runs a "
                "copy of the model. Compute the loss from the logits and the labels alone.",
            )

    def _require_mere_rounding(self, found: Tensors, wanted: Tensors) -> None:
        """Excuses only a difference that PyTorch's own kernels lack, and that rounding explains."""
        layouts = ""
        if not (name := _differing(self._of_the_parts(has_own_kernels=False), wanted)):
            nudged = self._model(self._scans * (1 + _NUDGE * _noise(self._scans)))
            name = _differing(found, wanted, self._with_gradients(nudged, _HARDER))
            layouts = "Call `contiguous()` before any code that depends on a tensor's strides"
        if not name:
            return
        what = name if name == LOGITS else f"gradients of `{name}`"
        problem = f"the three parts give other {what} than the whole model does, {self._batch}"
        if layer := name == LOGITS and self._first_layer_to_differ():
            problem += f". The first layer to give another output is `{layer}`"
        fix = "Give a layer all that it needs as arguments, and not by an attribute or a hook"
        raise self._fault(
            problem, layouts or (f"{_BY_HAND}. {fix}" if self._network.choice.cut_after else fix)
        )

    def _first_layer_to_differ(self) -> str | None:
        own = {id(layer): name for name, layer in self._model.whole.named_modules()}
        names = self._network.names_in_the_model
        with torch.no_grad():
            with _watching(lambda layer: own.get(id(layer))) as wanted:
                self._model(self._scans)
            with _watching(lambda layer: names.get(place_of(layer))) as found:
                self._of_the_parts()
        alike = (name for name in wanted if name in found)
        return next((n for n in alike if _differing({LOGITS: found[n]}, {LOGITS: wanted[n]})), "")

    def _fault(self, problem: str, fix: str) -> BadInputError:
        if self._network.choice.cut_after:
            return CutError(problem, f"{fix}.")
        return fault(self._network.choice, f"{problem}. {fix}.")


def step_in_parts(
    parts: Sequence[Part],
    weights: Tensors,
    scans: Tensor,
    cross: Callable[[Tensor], Tensor] = as_received,
    is_tiled: bool = False,
) -> Tensors:
    """Returns a step's logits and gradients. All that passes a cut goes through `cross`."""
    bottom = parts[0].train(weights, scans, through=(run := BottomRun(is_tiled)))
    if run.last:
        run.last.forward_until(len(scans))
    first = parts[1].first_layer(weights, activations := cross(bottom.output))
    trunk = parts[1].train(weights, activations, through=first)
    head = parts[2].train(weights, features := cross(trunk.output), skips=bottom.skips)
    results = {LOGITS: head.output.detach()}
    if not torch.is_grad_enabled():
        return results
    found = head.gradients(head.output, _PULL * _noise(head.output), features=features)
    pulled = cross(found.pop("features")).detach()
    found |= trunk.gradients(trunk.output, pulled, activations=activations)
    found |= bottom.gradients(bottom.output, cross(found.pop("activations")).detach(), head)
    return results | {name: _or_zeros(each) for name, each in found.items()}


def loss_gradients(loss: Loss, logits: Tensor, network: BuiltNetwork, weights: Tensors) -> Tensors:
    """Returns the gradient of the logits, and those that reach the `weights` in any other way.

    It returns none if the loss cannot take the made-up labels, which need not suit every batch.
    """
    labels = torch.tensor(draws.uniform((len(logits), *network.label_shape), "labels")).round()
    wanted = {LOGITS: _as_it_lies(logits)} | weights
    try:
        with torch.enable_grad(), DrawsInAnyLayout("loss"):
            value = loss(wanted[LOGITS].clone(), labels)
            found = torch.autograd.grad(value, [*wanted.values()], None, True, allow_unused=True)
    except Exception as error:
        if is_passing(error):
            raise
        return {}
    return {name: each for name, each in zip(wanted, found, strict=True) if each is not None}


def _differing(found: Tensors, wanted: Tensors, nudged: Tensors | None = None) -> str | None:
    """Names a result that differs, and by far more than it does if the scans are `nudged`."""
    scale = max([0.0, *(float(wanted[name].norm()) for name in wanted.keys() - {LOGITS})])
    share, of_scale = (_ALLOWED_FOR_KERNELS, 1e-3) if nudged else (_ALLOWED, 1e-4)
    for name, each in wanted.items():
        own = found.get(name, each)  # no part holds it, and it has no gradient
        allowed = share * each.norm() + (10 * each.dist(nudged[name]) if nudged else 0)
        # Of a weight that has no effect, as a bias before a norm has none, it is all rounding.
        allowed += 0 if name == LOGITS else of_scale * scale
        if own.shape != each.shape or each.dist(own) > allowed:
            return name
        if each.isfinite().all() and not own.isfinite().all():
            return name
    return None


@contextlib.contextmanager
def _watching(name_of: Callable[[nn.Module], str | None]) -> Iterator[Tensors]:
    """Yields some values of each layer's first output, in the order in which the layers return."""
    seen: Tensors = {}

    def note(layer: nn.Module, _: object, output: Any) -> None:
        if (name := name_of(layer)) and name not in seen and (made := tensors_in(output)):
            values = made[0].detach().flatten().float()
            seen[name] = values[:: len(values) // _VALUES_WATCHED | 1].clone()

    with nn.modules.module.register_module_forward_hook(note):
        yield seen


def _as_it_lies(output: Tensor) -> Tensor:
    return output.detach().clone().requires_grad_()


def _or_zeros(gradient: Tensor) -> Tensor:
    return torch.zeros_like(gradient) if is_missing(gradient) else gradient


def _noise(like: Tensor) -> Tensor:
    return torch.tensor(draws.uniform(tuple(like.shape), "agreement") - 0.5)
