"""Measures a part's running statistics, as the mean of what its passes over some batches found."""

import torch

from splitledger.learning.adding import KEPT
from splitledger.learning.network.parts import Part
from splitledger.learning.tensors import Tensors, require_finite

_STUDIES = f"{KEPT}studies"  # on how many each statistic has been measured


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
