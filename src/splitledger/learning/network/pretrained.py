"""Starts a model from the file that `network.weights` names, and finds what is pretrained.

The bottom and the trunk must be in the file as they are in the model. The head is usually made for
other findings than the file was, so whatever does not fit there starts afresh.

A build function may also load weights by itself, in any way. However a matrix was loaded, it comes
out the same when the network is built with another seed, and a matrix that was drawn does not.
"""

import io
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
from torch import Tensor, nn

from splitledger.errors import BadInputError, is_passing
from splitledger.learning.tensors import Tensors

_WRAPPERS = ("state_dict", "model_state_dict", "model")  # keys under which a checkpoint has them


def load_weights(model: nn.Module, needed: list[nn.Module], path: Path) -> None:
    given, own = _named_as_in(model, path), model.state_dict(keep_vars=True)
    fitting = {name: given[name] for name in own if name in given}
    fitting = {name: each for name, each in fitting.items() if each.shape == own[name].shape}
    required = {id(each) for part in needed for each in (*part.parameters(), *part.buffers())}
    for name, each in fitting.items():
        if id(own[name]) not in required and each.isnan().any():  # an export's untrained finding
            fitting[name] = own[name].detach().where(each.isnan(), each)
    required -= {id(own[name]) for name in fitting}  # a tied weight needs only one of its names
    for name, tensor in own.items():
        if id(tensor) in required and not name.endswith("num_batches_tracked"):
            found = f"is {[*given[name].shape]} there" if name in given else "is not there"
            raise BadInputError(
                f"{path}, which `network.weights` names, does not fit the model: `{name}` is "
                f"{[*tensor.shape]} in the model, but {found}. Give a `state_dict` of this model."
            )
    model.load_state_dict(fitting, strict=False)


def require_every_layer(model: nn.Module, needed: list[nn.Module], path: Path) -> None:
    """Refuses a file with further layers or weights inside a module that has only `needed` weights.

    A backbone, which holds all of them, may do without a part such as its `pooler` or its `fc`,
    but not without a numbered layer.
    """
    required = {id(each) for part in needed for each in part.parameters()}
    inside = {id(each) for part in needed for each in part.modules()}
    modules = dict(model.named_modules(remove_duplicate=False))
    for name in _named_as_in(model, path):
        around = layer = name.rpartition(".")[0]
        while around not in modules:
            layer, around = around, around.rpartition(".")[0]
        weights = {id(each) for each in modules[around].parameters()}
        is_spare = weights == required and not layer[-1:].isdigit()
        if layer not in modules and weights and weights <= required and not is_spare:
            raise BadInputError(
                f"{path}, which `network.weights` names, does not fit the model: it has `{name}`, "
                f"but the model has no layer `{layer}`. Give a `state_dict` of this model. To "
                "drop layers on purpose, put `nn.Identity()` in their place, or delete them from "
                "the file."
            )
        holder, leaf = modules[around], name.rpartition(".")[2]
        is_turned_off = getattr(holder, leaf, True) is None and leaf not in holder._buffers
        if layer == around and is_turned_off and id(holder) in inside:
            raise BadInputError(
                f"{path}, which `network.weights` names, does not fit the model: it has `{name}`, "
                "but the model's layer was made without that, as with `bias=False`. Make the "
                "layer as it was trained, or delete that tensor from the file."
            )


def loaded_matrices(weights: Tensors, with_another_seed: Tensors) -> frozenset[str]:
    """Returns the names of the matrices that owe little or nothing to the seed, and were learnt.

    Two independent draws are 1.4 times as far from each other as from zero. The margin is for a
    function that adds a little noise to what it has loaded. A matrix of only one or two values,
    such as a scale or an identity, has been filled in, and must be free to grow.
    """
    return frozenset(
        name
        for name, weight in weights.items()
        if weight.dim() > 1
        and (other := with_another_seed.get(name)) is not None
        and other.shape == weight.shape
        and weight.dist(other) < weight.norm() / 2
        and ((weight > weight.min()) & (weight < weight.max())).any()
    )


def _named_as_in(model: nn.Module, path: Path) -> dict[str, Tensor]:
    """The file may be of a wrapper around the model, as the export of a job with views is."""
    given, own = _read(path), model.state_dict().keys()
    inner = {n.removeprefix("model."): each for n, each in given.items() if n.startswith("model.")}
    return max(given, inner, key=lambda each: len(own & each.keys()))


def _read(path: Path) -> dict[str, Tensor]:
    try:
        content = path.read_bytes()
        if path.suffix == ".safetensors":
            found: Any = safetensors.torch.load(content)
        else:
            found = torch.load(io.BytesIO(content), map_location="cpu", weights_only=True)
        inner = (found[key] for key in _WRAPPERS if isinstance(found.get(key), Mapping))
        # `DataParallel` puts that before every name.
        return {name.removeprefix("module."): each for name, each in next(inner, found).items()}
    except Exception as error:
        cause = error.strerror if isinstance(error, OSError) else type(error).__name__
        if is_passing(error):
            raise
        raise BadInputError(
            f"{path}, which `network.weights` names, cannot be read ({cause}). Put a file there "
            "that `torch.save(model.state_dict(), FILE)` or safetensors has written."
        ) from None
