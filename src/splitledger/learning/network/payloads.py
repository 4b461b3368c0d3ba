"""Says how the tensors that a bottom sends lie in one study's payload.

`cutting.py` puts a cut's tensors end to end, `views.py` stacks the views, and `one_model.py` adds
the views' flags and any skips. A format with scales must know where each of those ends.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from torch import nn

from splitledger.config.network import NetworkChoice
from splitledger.learning.network.cutting import Piece
from splitledger.learning.network.one_model import WithSkips
from splitledger.learning.network.projections import Narrowed, Shape, crossing_of
from splitledger.learning.network.views import ViewsBottom
from splitledger.learning.packing import packing_of


class Payload(NamedTuple):
    """The arguments of `wire_of`."""

    study_shape: Shape
    lengths: tuple[int, ...] = ()  # of its tensors, if it has several


def payload_of(
    choice: NetworkChoice, activations: Sequence[Shape], skips: Sequence[Shape]
) -> Payload:
    """The shapes are those of one view. Skips cross only with `network.one_model`."""
    shape, views = crossing_of(activations).study_shape, choice.views
    lengths = [math.prod(each) for each in activations]
    if choice.one_model and (skips or views > 1):  # view after view, then the flags and the skips
        flags = [views] if views > 1 else []
        lengths = lengths * views + flags + [views * math.prod(each) for each in skips]
        return Payload((sum(lengths),), tuple(lengths))
    if not packing_of(choice).is_plain:  # the views are channels, which the wire has last
        shape, lengths = (views, *shape), [views * each for each in lengths]
    return Payload(shape, tuple(lengths) if len(lengths) > 1 else ())


def payload_from(choice: NetworkChoice, bottom: nn.Module, study_shape: Shape) -> Payload:
    """Returns that of a bottom as a hospital runs it, whose output has this shape."""
    skips: list[Shape] = []
    if isinstance(bottom, WithSkips):
        (study_shape, *skips), bottom = bottom.crossing.shapes, bottom.bottom
    if isinstance(bottom, ViewsBottom):  # whose first skip is the flags
        study_shape, skips, bottom = study_shape[1:], [each[1:] for each in skips[1:]], bottom.view
    shapes = bottom.sent_shapes if isinstance(bottom, Piece | Narrowed) else [study_shape]
    return payload_of(choice, shapes, skips)
