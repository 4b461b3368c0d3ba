"""Names what a whole model, or its file of weights, has that training will not use.

A file that does not fit the bottom or the trunk is refused. All else may be what the user meant, as
a new decoder on a pretrained encoder is, or may be a mistake, as a renamed one is. Only the user
knows, so each such tensor is named before training.
"""

import logging
from collections.abc import Iterable

from msgspec.structs import replace
from torch import nn

from splitledger.config.job import Job
from splitledger.config.versions import THIRD
from splitledger.learning.network.building import BuiltNetwork, as_cut
from splitledger.learning.network.cutting import Piece
from splitledger.learning.network.pretrained import require_every_layer, unmatched
from splitledger.learning.network.user_code import folder_of

log = logging.getLogger(__name__)

_MOST_NAMED = 12


def check_left_out(job: Job, network: BuiltNetwork) -> None:
    built = as_cut(replace(network.choice, views=1, variables=None), network.setting)
    model, (*_, head) = built.model, (parts := [*built.parts.values()])
    assert model is not None and isinstance(head, Piece)
    if file := network.choice.weights:
        path = folder_of(network.choice) / file
        if job.versions.arithmetic > THIRD.arithmetic:  # a stored job must still resume
            require_every_layer(model, parts, path)
        fresh, left_over = unmatched(model, head, path)
        if fresh and not job.start:  # which has the head
            _tell_of_the_head(file, fresh)
        if left_over:
            log.warning(
                "Warning: the model has no place for these tensors of %s, so they are not "
                "loaded: %s.",
                file,
                _listed(left_over),
            )
    if further := max(each.further_outputs for each in head.recordings):
        _tell_of_outputs(further, model, parts)


def _tell_of_the_head(file: str, fresh: list[str]) -> None:
    if len({name.rpartition(".")[0] for name in fresh}) == 1:  # as for other findings
        log.warning(
            "One layer of the head starts afresh, and not from %s: %s.", file, _listed(fresh)
        )
        return
    log.warning(
        "Warning: %s lacks %d tensors of the head, or has them in other shapes, so they start from "
        "random values: %s. If they should be pretrained, give them the same names and shapes in "
        "the file and in the model.",
        file,
        len(fresh),
        _listed(fresh),
    )


def _tell_of_outputs(further: int, model: nn.Module, parts: list[nn.Module]) -> None:
    used = {id(each) for part in parts for each in part.parameters()}
    idle = [
        n for n, each in model.named_parameters() if each.requires_grad and id(each) not in used
    ]
    log.warning(
        "Warning: the model returns %d tensors, and only the first is trained and scored. The "
        "further outputs, such as those of deep supervision or an auxiliary classifier, are "
        "ignored.%s Return the logits alone if that is what you want.",
        further + 1,
        f" These weights are never trained: {_listed(idle)}." if idle else "",
    )


def _listed(names: Iterable[str]) -> str:
    """Too many to read stand as the modules that hold them."""
    paths = [name.split(".") for name in names]
    for depth in range(max(map(len, paths)), 0, -1):
        shown = dict.fromkeys(
            ".".join(each[:depth] + ["*"] * (len(each) > depth)) for each in paths
        )
        if len(shown) <= _MOST_NAMED:
            break
    return ", ".join(f"`{name}`" for name in shown)
