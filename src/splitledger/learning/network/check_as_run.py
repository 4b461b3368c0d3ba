"""Looks for what would spoil a run, but shows in no single step that `agreement.py` compares.

That is whatever happens only rarely, between steps in flight, or once the weights have moved.
"""

import functools
import itertools
from collections.abc import Callable

import torch
from torch import Tensor, nn

from splitledger.learning.network.agreement import LOGITS, loss_gradients, step_in_parts
from splitledger.learning.network.building import (
    BuiltNetwork,
    as_cut,
    as_received,
    as_returned,
    blamed,
    fault,
)
from splitledger.learning.network.cutting import CutError, Piece
from splitledger.learning.network.joined import as_one_module
from splitledger.learning.tensors import Tensors, encode, tensors_of


def checks_as_run(network: BuiltNetwork) -> list[Callable[[], None]]:
    checks = [_check_ties, _check_the_trace, _check_statistics_unread, _check_steps_apart]
    return [functools.partial(check, network) for check in checks]


def _check_ties(network: BuiltNetwork) -> None:
    model = as_one_module(as_returned(network.choice, network.setting))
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

    def after_another(parts: int, sent: Tensor) -> Tensor:
        other = scans**3
        for part in network.parts[:parts]:
            other = as_received(part.train(weights, other, "another").output)
        return as_received(sent)

    def step(others: int, has_gradients: bool) -> bytes:
        cross = functools.partial(after_another, others)
        found = step_in_parts(network.parts, weights, scans, cross)
        slopes = loss_gradients(network.ending.bare_loss, logits := found[LOGITS], network, {})
        return encode(found if has_gradients else {LOGITS: logits}) + encode(slopes)

    with blamed(network.choice, "the model fails in a step", "Fix its `forward`."):
        # A trunk's pass has a process to itself, and so may keep a tensor until it goes back.
        are_mixed = step(0, True) != step(1, True) or step(0, False) != step(2, False)
    if are_mixed:
        raise fault(
            network.choice,
            "the bottom or the trunk keeps a tensor in a global or a closure, for a later part, "
            "the loss or its own backward pass. Steps in flight would mix theirs up. Return the "
            "tensor from `forward`, or keep it with `save_for_backward`.",
        )
