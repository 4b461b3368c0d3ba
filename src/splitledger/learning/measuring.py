"""Measures a part's running statistics, as the mean of what its passes over some batches found."""

import torch
from torch import Tensor

from splitledger.learning import draws
from splitledger.learning.adding import KEPT
from splitledger.learning.network.parts import Part
from splitledger.learning.network.torch_draws import LateKey
from splitledger.learning.tensors import Tensors, require_finite

_STUDIES = f"{KEPT}studies"  # on how many each statistic has been measured
REDRAWS = 32  # a block that runs in a quarter of the passes is in all but 1 of 10,000 such series


def add_passes(
    means: Tensors, part: Part, weights: Tensors, inputs: Tensor, key: LateKey, redraws: int
) -> None:
    """Measures one batch. While a trained layer is left out, it goes again with other draws.

    Stochastic depth skips a block at random, but that block runs whenever the model scores.
    """
    asked: list[draws.Key] = []

    def late_key() -> draws.Key:
        asked.append(key() if callable(key) else key)
        return asked[-1]

    for again in range(1 + redraws):
        with torch.no_grad():
            found = part.train(weights, inputs, late_key, *[again] * bool(again)).statistics
        add_batch(means, part, weights, found, len(inputs))
        counts = zip(sorted(part.momenta), means[_STUDIES].tolist(), strict=True)
        blank = {name for name, studies in counts if not studies}
        if not (asked and redraws and unmeasured(blank, part, weights)):
            return


def unmeasured(blank: set[str], part: Part, weights: Tensors) -> list[str]:
    """Names the layers of these `blank` statistics that need them, as training has used them."""

    def was_idle(layer: str) -> bool:
        own = [name for name in part.trained if name.rpartition(".")[0] == layer]
        return bool(own) and all(weights[name].equal(part.initial[name]) for name in own)

    wanted = blank and blank - part.only_read - part.frozen_statistics()
    layers = {name.rpartition(".")[0] for name in wanted}
    return sorted(layer for layer in layers if not was_idle(layer))


def add_batch(means: Tensors, part: Part, weights: Tensors, found: Tensors, studies: int) -> None:
    """Adds the statistics that one pass over `weights` has `found` to `means`, in place.

    `means` is empty at first. A layer that no pass has run keeps the statistics in `weights`.
    """
    names = sorted(part.momenta)
    require_finite(f"the {part.name}'s statistics are", [found[name] for name in names])
    if not means:
        means |= {name: weights[name] for name in names}
    counts = means.setdefault(_STUDIES, torch.zeros(len(names), dtype=torch.int64))
    for place, name in enumerate(names):
        if not found[name].equal(weights[name]):  # or the pass has left that layer out
            counts[place] += studies
            means[name] = means[name].lerp(found[name], studies / int(counts[place]))
