"""Update rules, as functions of a state that holds the weights and all that the optimiser keeps.

A state is one flat table: `trunk.conv1.weight` is a weight, and `optimiser.mean.trunk.conv1.weight`
the running mean of its gradient. SGD gives the same bits as `torch.optim`, and so does Adam but
for its square root. That is not used because its state is not a plain table and its imports would
slow every restart; but a network may bring optimisers of its own, whose state is put in the table.

Muon moves a matrix equally far along every direction in which its momentum points. The strongest
directions are the ones that stale gradients overshoot, and that pull a bottom's filters all the
same way; Muon gives them no more than the weak ones. *Damping* then gives them less: it shortens
the step along the directions in which the newest gradient is strong, which are also the noisiest.
"""

from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from splitledger.config.training import Optimiser
from splitledger.config.versions import FIRST, NEWEST
from splitledger.errors import BadInputError
from splitledger.learning import first_muon, muon
from splitledger.learning.adding import KEPT
from splitledger.learning.network.definition import OptimiserFactory, PartName
from splitledger.learning.network.parts import Part
from splitledger.learning.network.projections import is_projection
from splitledger.learning.tensors import Tensors, decode, encode, is_missing

_UPDATES = f"{KEPT}updates"
_SKIPPED = f"{KEPT}skipped"  # how many of the updates changed nothing
COUNTERS = frozenset({_UPDATES, _SKIPPED})
_PASSED_OVER = "passed_over"  # beside a weight: in how many updates it has had no gradient
_SQUARE_MOMENTUM = 0.999
_VECTOR_SHARE = 0.15  # of Muon's learning rate, for the biases and gains that it leaves to Adam


class Rule(NamedTuple):
    optimiser: Optimiser
    learning_rate: float
    momentum: float
    share: float  # of its peak, which the schedule allows now; `learning_rate` includes it
    weight_decay: float = 0.0  # of matrices, decoupled from the gradient as in AdamW
    damping: float = 0.0  # the share of Muon's step that is left out along the strong directions
    is_frozen: bool = False  # by a learning rate of 0 in the job, whatever the part's optimiser
    arithmetic: int = NEWEST.arithmetic  # the run's version of it


def update(
    state: Tensors,
    gradients: Tensors,
    parts: list[Part],
    rules: dict[str, Rule],
    factories: Mapping[PartName, OptimiserFactory],
    anchors: Tensors | None = None,
    apart: Collection[str] = (),
) -> None:
    """Takes one step in place. Each part or weight follows its rule, unless it has a factory.

    A matrix decays towards its anchor if it has one, and otherwise towards zero. The weights that
    are `apart` follow their rules even if their part has a factory, and so do a narrow cut's.
    """
    number = updates_in(state) + 1
    state[_UPDATES] = torch.tensor([number])
    for part in parts:
        given = filter(gradients.__contains__, part.trained)  # which may be one owner's share
        own = {name: None if is_missing(gradients[name]) else gradients[name] for name in given}
        rule = rules[part.name]
        ours = (n for n in own if part.name not in factories or n in apart or is_projection(n))
        for name in [*ours]:
            key, gradient = f"{KEPT}{_PASSED_OVER}.{name}", own.pop(name)
            if gradient is None:
                state[key] = torch.tensor([int(state.get(key, 0)) + 1])
            else:
                own_number = number - int(state.get(key, 0))
                _decay(state[name], (anchors or {}).get(name), rules.get(name, rule))
                _step(state, name, gradient, rules.get(name, rule), own_number)
        if own and not rule.is_frozen:
            step_with(factories[part.name], state, own, rule.share, part.attributes, part.name)


def skip(state: Tensors) -> None:
    """Counts an update, in place, and changes nothing else."""
    state[_UPDATES] = torch.tensor([updates_in(state) + 1])
    state[_SKIPPED] = torch.tensor([skipped_in(state) + 1])


def updates_in(state: Tensors) -> int:
    return int(state.get(_UPDATES, 0))


def skipped_in(state: Tensors) -> int:
    return int(state.get(_SKIPPED, 0))


def weights_of(state: Tensors) -> Tensors:
    return {name: tensor for name, tensor in state.items() if not name.startswith(KEPT)}


def first_state(drawn: Tensors, start: bytes | None) -> bytes:
    """The weights of a snapshot's part if there is one, else those drawn from the seed."""
    weights = weights_of(decode(start)) if start else drawn
    if {n: w.shape for n, w in weights.items()} != {n: w.shape for n, w in drawn.items()}:
        raise BadInputError(
            "`start` names a run with different findings or layers. Name a run that matches this "
            "job."
        )
    return encode(weights)


def kept(state: Tensors, what: str, name: str) -> Tensor:
    """What the optimiser keeps beside the weight `name`. It starts as zeros."""
    key = f"{KEPT}{what}.{name}"
    if key not in state:
        state[key] = torch.zeros_like(state[name])
    return state[key]


def square_root(tensor: Tensor) -> Tensor:
    """Correctly rounded. PyTorch's own starts from an estimate that differs between processors."""
    return torch.from_numpy(np.asarray(np.sqrt(tensor.detach().numpy())))


def _decay(weight: Tensor, anchor: Tensor | None, rule: Rule) -> None:
    if weight.dim() < 2 or not (share := rule.learning_rate * rule.weight_decay):
        return
    if anchor is None:
        weight.mul_(1 - share)
    else:
        weight.lerp_(anchor, share)


def _step(state: Tensors, name: str, gradient: Tensor, rule: Rule, number: int) -> None:
    if rule.optimiser == "sgd":
        _sgd(state, name, gradient, rule)
    elif rule.optimiser == "adam":
        _adam(state, name, gradient, rule, number)
    elif gradient.dim() > 1:
        _muon(state, name, gradient, rule)
    else:
        gentler = rule._replace(learning_rate=rule.learning_rate * _VECTOR_SHARE)
        _adam(state, name, gradient, gentler, number)


def step_with(
    factory: OptimiserFactory,
    state: Tensors,
    gradients: Mapping[str, Tensor | None],
    share: float,
    attributes: Mapping[str, Mapping[str, Any]] | None = None,
    part: PartName = "trunk",
) -> None:
    """Makes the user's optimiser afresh, hands it what it kept last time, and takes that back."""
    parameters = {name: nn.Parameter(state[name]) for name in gradients}  # of the same memory
    for name, parameter in parameters.items():
        vars(parameter).update(attributes[name] if attributes else {})
    optimiser = factory(list(parameters.values()))
    # Beside what it keeps for each weight, it may keep tensors for a group or for all weights.
    shared: dict[str, Any] = {f"{part}:all": optimiser.state}
    for number, group in enumerate(optimiser.param_groups):
        group["lr"] = group["lr"] * share
        shared[f"{part}:group-{number}"] = group
    for key, tensor in state.items():
        what, _, name = key.removeprefix(KEPT).partition(".")
        if name in parameters and what != "lead":
            optimiser.state[parameters[name]][what] = tensor
        elif name in shared:
            shared[name][what] = tensor
    step_once(optimiser, parameters, gradients)
    for name, place in shared.items():
        for what, value in place.items():
            if isinstance(what, str) and what != "lr" and isinstance(value, Tensor):
                state[f"{KEPT}{what}.{name}"] = value
    for name, parameter in parameters.items():
        if not parameter.is_set_to(state[name]):  # it has assigned to `data`
            state[name].copy_(parameter.detach())
        for what, value in optimiser.state[parameter].items():
            if not isinstance(value, Tensor):
                raise TypeError(f"it keeps `{what}`, which is not a tensor")
            state[f"{KEPT}{what}.{name}"] = value


def step_once(
    optimiser: torch.optim.Optimizer,
    parameters: Mapping[str, nn.Parameter],
    gradients: Mapping[str, Tensor | None],
) -> None:
    for name, parameter in parameters.items():
        parameter.grad = gradients[name]
    with _ExactRoots():
        optimiser.step()


class _ExactRoots(TorchFunctionMode):
    """Without this, `torch.optim.Adam` would keep Intel and AMD processors out of one alliance."""

    def __torch_function__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        if func in (torch.sqrt, Tensor.sqrt) and not kwargs:
            return square_root(args[0])
        if func is Tensor.sqrt_:
            return args[0].copy_(square_root(args[0]))
        return func(*args, **(kwargs or {}))


def _sgd(state: Tensors, name: str, gradient: Tensor, rule: Rule) -> None:
    velocity = kept(state, "velocity", name).mul_(rule.momentum).add_(gradient)
    state[name].add_(velocity, alpha=-rule.learning_rate)


def _adam(state: Tensors, name: str, gradient: Tensor, rule: Rule, number: int) -> None:
    mean = kept(state, "mean", name).lerp_(gradient, 1 - rule.momentum)
    square = kept(state, "square", name).mul_(_SQUARE_MOMENTUM)
    square.addcmul_(gradient, gradient, value=1 - _SQUARE_MOMENTUM)
    spread = (square_root(square) / (1 - _SQUARE_MOMENTUM**number) ** 0.5).add_(1e-8)
    state[name].addcdiv_(mean, spread, value=-rule.learning_rate / (1 - rule.momentum**number))


def _muon(state: Tensors, name: str, gradient: Tensor, rule: Rule) -> None:
    mean = kept(state, "mean", name).lerp_(gradient, 1 - rule.momentum)
    direction = gradient.lerp(mean, rule.momentum)  # Nesterov's: the mean as it will be next time
    step_of = first_muon.step if rule.arithmetic == FIRST.arithmetic else muon.step
    step = step_of(direction.flatten(1), gradient.flatten(1), rule.damping)
    state[name].add_(step.reshape(mean.shape), alpha=-rule.learning_rate)
