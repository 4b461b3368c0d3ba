"""Compares the parts, as the nodes run them, with the model as its user would run it.

The nodes lend weights to hollow copies, lay maps out channels last, replace some kernels, and keep
several steps in flight. None of that may change what is computed.
"""

import copy
import functools
import itertools
import random
from collections.abc import Callable, Sequence

import numpy as np
import torch
from torch import Tensor, nn

from splitledger.errors import is_passing
from splitledger.learning import draws
from splitledger.learning.network.agreement import DrawsInAnyLayout, move_weights
from splitledger.learning.network.building import (
    BuiltNetwork,
    as_cut,
    as_received,
    as_returned,
    blamed,
    build_network,
    fault,
)
from splitledger.learning.network.cutting import CutError, InParts, Piece
from splitledger.learning.network.joined import layers_of
from splitledger.learning.network.parts import Part
from splitledger.learning.tensors import Tensors, encode, is_missing, tensors_of

_MOST_WITH_GRADIENTS = 4  # studies. More could take more memory than any node has been promised.
_ALLOWED = 0.02  # share of a result by which it may differ, beside what rounding does to the model
_PULL = 2.0**16  # on the outputs. So large a gradient shows whether a hook that clips it is lost.
_NUDGE = 1e-4  # of the scans, to see what rounding may do
# In a long sum of equal gradients, as under the pooling of a large volume, PyTorch rounds every
# addition the same way. That error does not move with the scans, but with the size of the pull.
_HARDER = 1.01
_BY_HAND = "Move whatever `forward` does besides calling layers into a layer of its own."


def checks_as_run(network: BuiltNetwork, batch_size: int) -> list[Callable[[], None]]:
    checks = [_check_ties, _check_the_trace, _check_statistics_unread, _check_steps_apart]
    sizes = sorted({1, min(batch_size, _MOST_WITH_GRADIENTS), batch_size})
    return [
        *(functools.partial(check, network) for check in checks),
        *(functools.partial(_check_against_the_model, network, studies) for studies in sizes),
    ]


def _check_ties(network: BuiltNetwork) -> None:
    returned = as_returned(network.choice, network.setting)
    model = nn.ModuleDict(returned.parts) if returned.model is None else returned.model
    by_memory: dict[int, Tensors] = {}
    for name, each in tensors_of(model).items():
        if each.layout == torch.strided and each.numel():
            by_memory.setdefault(each.untyped_storage().data_ptr(), {})[name] = each
    for sharing in by_memory.values():
        for (name, one), (other_name, other) in itertools.combinations(sharing.items(), 2):
            is_trained = any(isinstance(e, nn.Parameter) and e.requires_grad for e in (one, other))
            if one is not other and is_trained and _overlap(one, other):
                raise fault(
                    network.choice,
                    f"`{name}` and `{other_name}` share their memory, but would be trained apart. "
                    "Keep one `Parameter`, and use it in both places: for example, "
                    "`functional.linear(x, self.encode.weight.t())`.",
                )


def _overlap(one: Tensor, other: Tensor) -> bool:
    if one.dtype != other.dtype:
        return True
    marks = torch.zeros(one.untyped_storage().nbytes() // one.element_size(), dtype=torch.bool)
    marks.as_strided(one.shape, one.stride(), one.storage_offset()).fill_(True)
    return bool(marks.as_strided(other.shape, other.stride(), other.storage_offset()).any())


def _check_the_trace(network: BuiltNetwork) -> None:
    if not network.choice.cut_after:
        return
    modules = nn.ModuleDict(as_cut(network.choice, network.setting).parts).modules()
    pieces = [each for each in modules if isinstance(each, Piece)]
    for recording in pieces[0].recordings:
        if recording.counting:
            whose = f"`{layer}`" if (layer := min(recording.counting)) else "the model"
            raise CutError(
                f"the `forward` of {whose} reads a size that depends on a tensor's values, as "
                "after `nonzero`, `unique` or a mask. A trace would keep one size for all scans",
                "Move that code into a layer of its own, which then runs as it is.",
            )
        if recording.has_other_logits:
            raise fault(
                network.choice,
                "the model returns another tensor before its `logits`, and only the first tensor "
                "is trained. Return the logits first, or alone.",
            )
    _check_draws_apart(pieces)


def _check_draws_apart(pieces: list[Piece]) -> None:
    """Each part computes for itself whatever does not depend on the scans, with its own draws."""
    if rewinding := {layer for each in pieces for layer in each.rewinding}:
        whose = f"`{layer}`" if (layer := min(rewinding)) else "the model"
        raise CutError(
            f"the `forward` of {whose} seeds or rewinds torch's generator, which a trace loses",
            "Move that code, with the draws that depend on it, into a layer of its own.",
        )
    drawn = [node for each in pieces for node in each.draws]
    if len(set(drawn)) < len(drawn):
        raise CutError(
            "two parts use the same random number, which each would draw anew",
            "Move a cut so that one part has all its uses.",
        )


def _check_statistics_unread(network: BuiltNetwork) -> None:
    """Rounds leave the trunk's running statistics alone, so a step must not depend on them."""
    if not network.has_own_statistics:
        return
    trunk, bottom = network.trunk, network.bottom
    unfrozen = trunk.momenta.keys() - trunk.frozen_statistics()
    with blamed(network.choice, "the trunk fails in a step", "Fix its `forward`."), torch.no_grad():
        given = as_received(bottom.train(bottom.initial, network.made_up_scans(2)).output)
        usual, first = trunk.train(trunk.initial, given), trunk.initial
        # A layer that is frozen, in whichever way, reads statistics that never change.
        measured = (n for n in unfrozen if not usual.statistics[n].equal(first[n]))
        other = trunk.train(first | {name: 1.5 * first[name] + 0.5 for name in measured}, given)
    if not torch.allclose(usual.output, other.output, equal_nan=True):
        raise fault(
            network.choice,
            "a norm layer of the trunk reads its running statistics in training, as Batch "
            "Renormalisation does, but the trunk has none until each hospital measures its own. "
            "Use plain BatchNorm or GroupNorm in the trunk.",
        )


def _check_steps_apart(network: BuiltNetwork) -> None:
    scans, weights = network.made_up_scans(2), Tensors()
    for part in network.parts:
        weights |= part.initial

    def begin_another() -> None:
        network.bottom.train(weights, scans**3, "another")

    with blamed(network.choice, "the model fails in a step", "Fix its `forward`."):
        first = _in_parts(network.parts, weights, scans)
        second = _in_parts(network.parts, weights, scans, begin_another)
    if encode(first) != encode(second):
        raise fault(
            network.choice,
            "the bottom keeps a tensor in a global or a closure, for a later part or for its own "
            "backward pass. Steps in flight would mix theirs up. Return the tensor from "
            "`forward`, or keep it with `save_for_backward`.",
        )


def _check_against_the_model(network: BuiltNetwork, studies: int) -> None:
    built = build_network(network.choice, network.setting, of_a_view=network.of_a_view)
    move_weights(held := nn.ModuleDict(built.parts))
    model: nn.Module = nn.Sequential(layers_of(built)).train()
    # `forward` may have a branch for one study, which `agreement.py` tries if a batch can take it.
    if network.choice.one_model or studies == 1:
        model = InParts(**built.parts).train()
    tensors, scans = tensors_of(held), network.made_up_scans(studies)
    weights = {name: tensors[name].detach().clone() for p in network.parts for name in p.initial}
    trained = {name: tensors[name] for part in network.parts for name in part.trained}
    if network.choice.one_model:
        built.parts["bottom"].eval()
    parts = [copy.copy(part) for part in network.parts]
    for part in parts:
        part.keys_draws = False  # so that it gets those of the model

    generators = random.getstate(), repr(np.random.get_state())
    with torch.set_grad_enabled(studies <= _MOST_WITH_GRADIENTS):
        try:
            wanted = _as_written(model, trained, scans)
        except Exception as error:  # other checks say so, if the job has a batch of this size
            if is_passing(error):
                raise
            return
        problem = f"the parts fail on a batch of {studies}, which the whole model takes"
        with blamed(network.choice, problem, _BY_HAND), DrawsInAnyLayout("as run"):
            found = _in_parts(parts, weights, scans)
        if generators != (random.getstate(), repr(np.random.get_state())):
            problem = f"it draws from `random` or NumPy for a batch of {studies}."
            raise fault(network.choice, f"{problem} Use torch's random functions instead.")
        if not _differing(found, wanted, wanted):
            return
        nudged = _as_written(model, trained, scans * (1 + _NUDGE * _noise(scans)), _HARDER)
    if name := _differing(found, wanted, nudged):
        raise fault(
            network.choice,
            f"the parts give other {name} than plain PyTorch does, on a batch of {studies}. "
            f"{_BY_HAND} Call `contiguous()` before any code that depends on a tensor's strides.",
        )


def _differing(found: Tensors, wanted: Tensors, nudged: Tensors) -> str | None:
    """Names a result that differs by more than it does if the model's scans are `nudged`."""
    scale = max([0.0, *(float(wanted[name].norm()) for name in wanted.keys() - {"outputs"})])
    for name, each in wanted.items():
        allowed = _ALLOWED * each.norm() + 10 * each.dist(nudged[name])
        if name == "outputs":
            if found[name].shape != each.shape or each.dist(found[name]) > allowed:
                return name
        # Of a weight that has no effect, as a bias before a norm has none, it is all rounding.
        elif each.dist(found[name]) > allowed + 1e-3 * scale:
            return f"gradients of `{name}`"
    return None


def _as_written(model: nn.Module, trained: Tensors, scans: Tensor, harder: float = 1) -> Tensors:
    with DrawsInAnyLayout("as run"):
        outputs = model(scans.clone(memory_format=torch.contiguous_format))
    results = {"outputs": outputs.detach()}
    if outputs.requires_grad and trained:
        pull = (outputs * (_PULL * harder) * _noise(outputs)).sum()
        found = torch.autograd.grad(pull, [*trained.values()], materialize_grads=True)
        results |= {name: each / harder for name, each in zip(trained, found, strict=True)}
    return results


def _in_parts(
    parts: Sequence[Part],
    weights: Tensors,
    scans: Tensor,
    meanwhile: Callable[[], None] = lambda: None,
) -> Tensors:
    """Returns the outputs and the gradients of a step, with every cut as the wire lays it out."""
    bottom = parts[0].train(weights, scans)
    meanwhile()
    trunk = parts[1].train(weights, activations := as_received(bottom.output))
    head = parts[2].train(weights, features := as_received(trunk.output), skips=bottom.skips)
    results = {"outputs": head.output.detach()}
    if not torch.is_grad_enabled():
        return results
    found = head.gradients(head.output, _PULL * _noise(head.output), features=features)
    pulled = as_received(found.pop("features")).detach()
    found |= trunk.gradients(trunk.output, pulled, activations=activations)
    found |= bottom.gradients(bottom.output, as_received(found.pop("activations")).detach(), head)
    return results | {n: torch.zeros_like(g) if is_missing(g) else g for n, g in found.items()}


def _noise(like: Tensor) -> Tensor:
    return torch.tensor(draws.uniform(tuple(like.shape), "as run") - 0.5)
