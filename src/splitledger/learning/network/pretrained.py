"""Starts a model from the file that `network.weights` names, and finds what is pretrained.

The bottom and the trunk must be in the file as they are in the model. The head is usually made for
other findings than the file was, so whatever does not fit there starts afresh, and is named.

A build function may also load weights by itself, in any way. However a matrix was loaded, it comes
out the same when the network is built with another seed, and a matrix that was drawn does not.
"""

import io
from collections.abc import Mapping, Sequence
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
    fitting = _fitting(own, given)
    required = {id(each) for part in needed for each in (*part.parameters(), *part.buffers())}
    for name, each in fitting.items():
        if id(own[name]) not in required and each.isnan().any():  # an export's untrained finding
            fitting[name] = own[name].detach().where(each.isnan(), each)
    required -= {id(own[name]) for name in fitting}  # a tied weight needs only one of its names
    for name, tensor in own.items():
        if id(tensor) in required and not _is_a_counter(name):
            found = f"is {[*given[name].shape]} there" if name in given else "is not there"
            raise BadInputError(
                f"{path}, which `network.weights` names, does not fit the model: `{name}` is "
                f"{[*tensor.shape]} in the model, but {found}. Give a `state_dict` of this model."
            )
    model.load_state_dict(fitting, strict=False)


def require_every_layer(model: nn.Module, parts: Sequence[nn.Module], path: Path) -> None:
    """Refuses a file with a tensor that a layer of the bottom or the trunk has no place for.

    A backbone, which holds all their weights, may do without a part such as its `pooler` or its
    `fc`, but not without a numbered layer. `nn.Identity` stands for a layer dropped on purpose.
    """
    *needed, head = parts
    required, of_the_head = set().union(*map(_weights_in, needed)), _weights_in(head)
    inside = {id(each) for part in needed for each in part.modules()}
    modules = dict(model.named_modules(remove_duplicate=False))
    for name in _left_over(model, _named_as_in(model, path)):
        around = layer = name.rpartition(".")[0]
        while around not in modules:
            layer, around = around, around.rpartition(".")[0]
        holder = modules[around]
        weights = _weights_in(holder)
        is_needed = id(holder) in inside or (weights & required and not weights & of_the_head)
        if layer == around:  # the model itself may hold a token or a table of positions
            is_needed = is_needed or _weights_in(holder, recurse=False) & required
            problem = f"its `{type(holder).__name__}` there has no such tensor"
        else:
            is_needed = is_needed and not (weights >= required and not layer[-1].isdigit())
            problem = f"it has no layer `{layer}`"
        if is_needed and not isinstance(holder, nn.Identity):
            raise BadInputError(
                f"{path}, which `network.weights` names, has `{name}`, which does not fit the "
                f"model: {problem}. Make the model as it was trained, with the same depth and "
                "options. To drop tensors on purpose, delete them from the file, or put "
                "`nn.Identity()` in their layer's place."
            )


def unmatched(model: nn.Module, head: nn.Module, path: Path) -> tuple[list[str], list[str]]:
    """Names the head's tensors that the file does not fill, and the file's that go nowhere."""
    given, own = _named_as_in(model, path), model.state_dict(keep_vars=True)
    filled = {id(own[name]) for name in _fitting(own, given)}
    fresh = {id(each) for each in (*head.parameters(), *head.buffers())} - filled
    names = [name for name, each in own.items() if id(each) in fresh and not _is_a_counter(name)]
    return names, _left_over(model, given)


def _fitting(own: Tensors, given: Tensors) -> Tensors:
    return {n: given[n] for n, each in own.items() if n in given and given[n].shape == each.shape}


def _left_over(model: nn.Module, given: Tensors) -> list[str]:
    """A buffer that is not persistent is one that its layer works out for itself."""
    known = set(model.state_dict())
    for place, layer in model.named_modules(remove_duplicate=False):
        known |= {f"{place}.{name}".lstrip(".") for name in layer._non_persistent_buffers_set}
    tensors = (name for name, each in given.items() if isinstance(each, Tensor))
    return [name for name in tensors if name not in known and not _is_a_counter(name)]


def _is_a_counter(name: str) -> bool:
    return name.endswith("num_batches_tracked")


def _weights_in(module: nn.Module, recurse: bool = True) -> set[int]:
    return set(map(id, module.parameters(recurse)))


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
