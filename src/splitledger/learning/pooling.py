"""Pools, in the rounds of a job with `network.one_model`, what no optimiser learns.

One model needs one set of running statistics. While a pass normalises by its own batch, the trunk
never sees how the hospitals' scanners differ, and then fails when it is given pooled statistics. So
rounds pool the batches' statistics only until near the end of a job. Then they *fix* them, and from
there on every pass computes the very function that will be exported.

The trunk also keeps a flag for each output, which says that some hospital's label has trained it.

A pass reports both beside its gradient, under the names of the weights that they are for. So they
are stored, added up and replayed with it. journal/one-model.md has the measurements. Changing a
number here changes what a log replays to.
"""

import torch
from torch import Tensor

from splitledger.learning.adding import MISSING
from splitledger.learning.layout import views
from splitledger.learning.network.one_model import FIXED, TAUGHT
from splitledger.learning.network.parts import Part
from splitledger.learning.tensors import Tensors, is_missing, require_finite
from splitledger.protocol.models import Buffer, RoundFacts

_FIXED_FROM = 0.8  # the job's progress
_STEP_SHARE = 0.05  # of the running statistics, which each step replaces
_MOST_DEVIATIONS = 10  # by which one batch counts as differing, so that no one scan spoils the pool
_LEAST_VARIANCE = 1e-5
_ODD_ZERO = 2.0**-100 * (1 + 2.0**-23)
_NEARLY = 0.5  # a difference of probabilities. It suits label smoothing of up to one half.


def taught_by(logit_gradient: Tensor, are_exclusive: bool, logits: Tensor | None = None) -> Tensor:
    """Returns for each output whether a label is behind this gradient. A server sees no label.

    A softmax gives every class a gradient. The labelled class is the one that is pulled up most.
    Some losses break that rule, and for those the `logits` must be given. Label smoothing pulls up
    the other classes once the model is sure, so only a class that is nearly the likeliest counts. A
    Dice loss pulls in proportion to a class's probability, so the class must lead without that too.
    """
    by_output = logit_gradient.movedim(1, 0).flatten(1)
    if not are_exclusive:
        return by_output.any(1)
    is_labelled = (by_output == by_output.amin(0)) & (by_output < 0)
    if logits is not None:
        chances = logits.softmax(1).movedim(1, 0).flatten(1).clamp(min=1e-30)
        relative = by_output / chances
        is_labelled &= (relative == relative.amin(0)) & (chances > chances.amax(0) - _NEARLY)
    return is_labelled.any(1)


def report(trunk: Part, weights: Tensors, measured: Tensors, has_label: Tensor) -> Tensors:
    """Returns what a pass adds to its round, given the statistics that it has `measured`."""
    # The sum of these ones is the weight of the round's steps.
    found = {TAUGHT: has_label.float(), FIXED: torch.ones(1)}
    for layer in dict.fromkeys(name.rpartition(".")[0] for name in trunk.momenta):
        mean, variance = f"{layer}.running_mean", f"{layer}.running_var"
        most = _MOST_DEVIATIONS**2 * (weights[variance] + _LEAST_VARIANCE)
        shift = measured[mean] - weights[mean]
        # Measured from the pool's mean, the variance includes that between hospitals.
        spread = measured[variance] + shift.square()
        share = most / spread.maximum(most)
        found |= {mean: weights[mean] + share * shift, variance: share * spread}
    require_finite("the trunk's statistics are", found.values())
    return found


def is_fixed(state: Buffer) -> bool:
    """Returns whether the passes on this state of a trunk normalise by pooled statistics."""
    return bool(views(state).get(FIXED, False))


def weight_of(total: Buffer) -> float:
    """Returns the sum of the weights with which a round's steps were added up."""
    return float(views(total)[FIXED][0])


def pool(name: str, kept: Tensor, total: Tensor, weight: float, facts: RoundFacts) -> None:
    """Changes one of a state's tensors in place, given the sum of what passes reported for it."""
    if name == TAUGHT:
        kept.masked_fill_(total > 0, 1)
    elif name == FIXED:
        kept.clamp_(min=float(facts.progress >= _FIXED_FROM))
    elif weight:
        kept.lerp_(total / weight, min(1, _STEP_SHARE * weight))


def marking_untaught(logits: Tensor, weights: Tensors, are_exclusive: bool) -> Tensor:
    """Blanks the outputs that no label has trained. A hospital learns of them in no other way.

    A softmax needs the true logit of every class. So there the mark is an odd last bit.
    """
    is_taught = weights[TAUGHT].view(-1, *[1] * (logits.dim() - 2)) > 0
    if are_exclusive:
        is_marked = _is_odd(logits) != is_taught
        # Towards zero, which keeps a probability within its bounds. Zero itself cannot do that.
        neighbours = (
            (logits.view(torch.int32) - 1).view(torch.float32).where(logits != 0, _ODD_ZERO)
        )
        return logits.where(is_marked, neighbours)
    return (logits + 0.0).where(is_taught, MISSING)


def taught_in(logits: Tensor, are_exclusive: bool) -> Tensor:
    """Returns the flags with which `marking_untaught` has made these logits."""
    if are_exclusive:
        return (~_is_odd(logits.movedim(1, 0).flatten(1)[:, 0])).float()
    return torch.tensor([float(not is_missing(each)) for each in logits.unbind(1)])


def _is_odd(values: Tensor) -> Tensor:
    return (values.view(torch.int32) & 1).bool()
