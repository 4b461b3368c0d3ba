"""A network's three parts as one module, and that module's weights as a file.

Like `definition.py`, this imports torch only when it is used.
"""

from __future__ import annotations

import dataclasses
import json
import os
import pkgutil
from collections import OrderedDict
from collections.abc import Callable, Collection, Mapping
from typing import TYPE_CHECKING, Any

import msgspec

from splitledger.learning.network.definition import Setting, SplitNetwork

if TYPE_CHECKING:
    from torch import Tensor, nn

    from splitledger.learning.outputs import Outputs

OFFSETS = "offsets"  # the tensor with one number for each output, which is added to the logits
EXPORTED_OFFSETS = "splitledger.offsets"  # its name among a model's own tensors
TASK = "task"  # the name of the last layer, which turns logits into predictions
GIVES_LOGITS, IN_TURN = "gives_logits", "group_norms_in_turn"  # keys of `about.json`
NARROWING, HOOKS = "narrowing", "has_weights_of_hooks"  # likewise


def load_model(path: str | os.PathLike[str], build: str | Callable[..., SplitNetwork]) -> nn.Module:
    """Loads a model that `splitledger export --out NAME.safetensors` wrote.

    Args:
        path: The exported file.
        build: The function that built the network for training, or its name as `module:function`.

    Returns:
        A module that takes a batch of scans and returns the task's predictions. A finding that no
        label at the hospital has trained gets NaN. If the file was written with `--logits`, the
        module returns logits.
    """
    from safetensors import safe_open
    from safetensors.torch import load_file

    with safe_open(path, "pt") as file:
        about = json.loads(file.metadata()["about.json"])
    function = pkgutil.resolve_name(build) if isinstance(build, str) else build
    return withholding(restored(function, about, load_file(path)), about)


def withholding(model: nn.Sequential, about: Mapping[str, Any]) -> nn.Sequential:
    """Makes a `joined` model give NaN for the findings that `about` calls untrained.

    It then ends with its logits, if `about` says so.
    """
    from splitledger.learning.tasks.task import Predicting

    predicting = model[-1]
    assert isinstance(predicting, Predicting)
    predicting.untrained = [each in about.get("untrained", ()) for each in about["findings"]]
    predicting.gives_logits = about.get(GIVES_LOGITS, False)
    return model


def restored(
    build: Callable[..., SplitNetwork], about: Mapping[str, Any], tensors: Mapping[str, Tensor]
) -> nn.Sequential:
    from torch import nn

    from splitledger.learning.network.torch_draws import KeyedDraws
    from splitledger.learning.network.views import LOGITS, OfAView, for_studies
    from splitledger.learning.outputs import Outputs
    from splitledger.learning.packing import Packing
    from splitledger.learning.tensors import tensors_of

    setting = Setting(len(about["findings"]), (about["seed"],))
    with KeyedDraws("initial weights", *setting.key):
        network = build(setting, **about["options"])
    if NARROWING in about:
        network = _narrowed_as_in(about, network)
    packing = msgspec.convert(about.get("packing", {}), Packing)
    of_a_view = msgspec.convert(about["view_gives"], OfAView) if "view_gives" in about else LOGITS
    start_in_training(network := for_studies(network, packing, setting.findings, of_a_view))
    tensors = dict(tensors)
    offsets = tensors.pop(EXPORTED_OFFSETS, None)
    outputs = msgspec.convert(about.get("head_gives", {}), Outputs)
    if network.model is not None and NARROWING not in about:
        network.model.load_state_dict(tensors)
        return joined(network, outputs, offsets, about.get(IN_TURN, ()))
    parts = nn.ModuleDict(network.parts)
    if differing := tensors_of(parts).keys() ^ tensors.keys():
        raise ValueError(
            f"Only one of them has {min(differing)}. Use the version of {about['build']} that was "
            "trained."
        )
    fill(parts, tensors)
    return joined(network, outputs, offsets, about.get(IN_TURN, ()))


def _narrowed_as_in(about: Mapping[str, Any], network: SplitNetwork) -> SplitNetwork:
    from splitledger.learning.network.cutting import cut
    from splitledger.learning.network.modes import Following
    from splitledger.learning.network.projections import Plan, narrowed

    if network.model is not None:
        start_in_training(network)
        shape, following = tuple(network.input_shape), Following(about.get(HOOKS, False), True)
        bottom, trunk, head = cut(network.model, shape, about["cut_after"], following)
        network = dataclasses.replace(network, bottom=bottom, trunk=trunk, head=head)
    return narrowed(network, msgspec.convert(about[NARROWING], Plan))


def start_in_training(network: SplitNetwork) -> None:
    """Weights are put in only then, as in `eval` a layer may keep what it made of the old ones."""
    for layer in layers_of(network).values():
        layer.train()


def as_one_module(network: SplitNetwork) -> nn.Module:
    """Returns a module that holds all its layers."""
    from torch import nn

    return nn.ModuleDict(network.parts) if network.model is None else network.model


def layers_of(network: SplitNetwork) -> OrderedDict[str, nn.Module]:
    """From scans to logits. A model that was given whole is run as it was written."""
    from splitledger.learning.network.cutting import Logits

    return OrderedDict(
        network.parts if network.model is None else {"logits": Logits(network.model)}
    )


def joined(
    network: SplitNetwork,
    outputs: Outputs,
    offsets: Tensor | None = None,
    in_turn: Collection[int] = (),  # see `old_sums.py`
) -> nn.Sequential:
    """From scans to predictions, with the weights that it has now, and with any `offsets`."""
    from torch import nn

    from splitledger.learning.network.cutting import put_in_eval
    from splitledger.learning.network.old_sums import AddingInTurn
    from splitledger.learning.offsets import Shifting
    from splitledger.learning.outputs import AsLogits
    from splitledger.learning.tasks.task import Predicting

    in_order = layers_of(network)
    put_in_eval(in_order.values())
    if in_turn:
        in_order = OrderedDict(as_trained=AddingInTurn(nn.Sequential(in_order), in_turn))
    if outputs.kind != "logits":
        in_order["as_logits"] = AsLogits(outputs)
    if offsets is not None:
        in_order[OFFSETS] = Shifting(offsets)
    in_order[TASK] = Predicting(network.task)
    return nn.Sequential(in_order).eval().requires_grad_(False)


def fill(model: nn.Module, tensors: Mapping[str, Tensor]) -> None:
    from splitledger.learning.tensors import tensors_of

    held = tensors_of(model)
    for name, tensor in tensors.items():
        if not held[name].equal(tensor):  # a constant may be a view that cannot be written to
            held[name].detach().copy_(tensor.view_as(held[name]))
