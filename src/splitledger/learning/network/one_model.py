"""Arranges a network for `network.one_model`, so that all that is learned lies in the trunk.

The bottom is frozen. The network's own head joins the trunk, whose features are therefore the
logits. A hospital keeps its labels and its loss, and learns only the offsets of its settlements.
Whatever the network's head takes from the bottom must now cross the cut too.

The new parts hold the network's own layers, so filling in their weights fills in the network's.
See journal/one-model.md.
"""

import dataclasses
from typing import Any, Self

import torch
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _NormBase

from splitledger.learning.network.cutting import Crossing, Piece
from splitledger.learning.network.definition import SplitNetwork
from splitledger.learning.network.projections import Narrowed
from splitledger.learning.network.torch_draws import KeyedDraws
from splitledger.learning.network.views import ViewsBottom

# Names among the trunk's weights.
OF_THE_HEAD = "trunk.head."  # begins the name of each weight of the network's own head
TAUGHT = "trunk.taught"  # a flag for each output, which is set once a label has trained it
FIXED = "trunk.fixed"  # a flag, which is set once passes normalise by the running statistics


def as_one_model(network: SplitNetwork, findings: int) -> SplitNetwork:
    """Returns the network with the parts that the parties run. It must have been cut already."""
    bottom, trunk, head = network.parts.values()
    bottom.requires_grad_(False)
    crossing = None
    if isinstance(bottom, Piece | Narrowed | ViewsBottom) and bottom.has_skips:
        bottom = WithSkips(bottom, network.input_shape)
        crossing = bottom.crossing
    outputs = network.task.logit_shape(findings, tuple(network.input_shape))[0]
    return dataclasses.replace(
        network,
        bottom=bottom,
        trunk=_TrunkAndHead(trunk, head, crossing, outputs),
        head=nn.Identity(),
    )


class WithSkips(nn.Module):
    """A bottom whose activations and skips make one payload."""

    def __init__(
        self, bottom: Piece | Narrowed | ViewsBottom, input_shape: tuple[int, ...]
    ) -> None:
        super().__init__()
        self.bottom = bottom
        with torch.no_grad(), KeyedDraws("skips"):
            shapes = tuple(each.shape[1:] for each in bottom.eval()(torch.zeros(2, *input_shape)))
        bottom.train()
        self.crossing = Crossing(tuple(map(tuple, shapes)), (0,) * len(shapes))

    def tensors_in(self, payload: Tensor) -> list[Tensor]:
        """Returns the tensors of which it has made this output."""
        assert not isinstance(self.bottom, ViewsBottom), "the attacks on scans refuse views"
        activations, *skips = self.crossing.unpack(payload)
        return [*self.bottom.tensors_in(activations), *skips]

    def forward(self, scans: Tensor) -> Tensor:
        return self.crossing.pack(list(self.bottom(scans)))


class _TrunkAndHead(nn.Module):
    def __init__(
        self, trunk: nn.Module, head: nn.Module, crossing: Crossing | None, outputs: int
    ) -> None:
        super().__init__()
        self.trunk, self.head, self._crossing = trunk, head, crossing
        # As parameters, the flags are in every version of the trunk. `pooling.py` sets them.
        self.taught = nn.Parameter(torch.zeros(outputs), requires_grad=False)
        self.fixed = nn.Parameter(torch.zeros(1), requires_grad=False)
        self._measuring: list[nn.Module] = []

    def train(self, mode: bool = True) -> Self:
        super().train(mode)
        norms = (each for each in self.modules() if isinstance(each, _NormBase))
        self._measuring = [each for each in norms if each.training and each.track_running_stats]
        return self

    def forward(self, received: Tensor) -> Any:
        activations, *skips = self._crossing.unpack(received) if self._crossing else [received]
        fixed = self._measuring if self._measuring and self.fixed else []
        try:
            for layer in fixed:  # of this thread's own copy
                layer.training = False
            # As at a hospital, the head computes in float32 and may write to its input.
            features = self.trunk(activations).to(torch.float32, copy=True)
            with torch.autocast("cpu", enabled=False):
                return self.head(features, *skips)
        finally:
            for layer in fixed:
                layer.training = True
