"""The layers with which `network.cut_kib` narrows a cut on one side, and widens it on the other.

A tensor is divided into *patches*: a square or a cube of neighbouring places with all their
channels, or one token. One matrix turns every patch into a shorter *code*, and the codes cross the
cut. A second matrix turns each code back into a patch. Both are ordinary weights of their parts, so
they are trained, saved and replayed as any others are, and a hospital's never leave it.
"""

import dataclasses
import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.nn import functional

from splitledger.learning.chains.sequences import BottomRun
from splitledger.learning.network.cutting import Crossing, InParts, Piece
from splitledger.learning.network.definition import SplitNetwork
from splitledger.learning.network.recording import tensors_in

Shape = tuple[int, ...]


class Patches(NamedTuple):
    """How one tensor is narrowed. It is *maps* if its places have two or more dimensions."""

    shape: Shape  # for one scan
    has_channels_first: bool
    side: int  # of a patch, in places
    kept: int  # the values in its code

    @property
    def places(self) -> Shape:
        """A vector is a row of places with one channel. Convolutions take three dimensions."""
        if len(self.shape) < 2:
            return (math.prod(self.shape),)
        places = self.shape[1:] if self.has_channels_first else self.shape[:-1]
        return places if len(places) < 4 else (math.prod(places[:-2]), *places[-2:])

    @property
    def are_maps(self) -> bool:
        return len(self.places) > 1

    @property
    def channels(self) -> int:
        return math.prod(self.shape) // math.prod(self.places)

    @property
    def sides(self) -> Shape:
        return tuple(min(self.side, length) for length in self.places)

    @property
    def counts(self) -> Shape:
        return tuple(-(-length // self.side) for length in self.places)

    @property
    def width(self) -> int:
        """The values in a patch."""
        return self.channels * math.prod(self.sides)

    @property
    def code_shape(self) -> Shape:
        return (self.kept, *self.counts)

    def as_maps(self, tensor: Tensor) -> Tensor:
        """Returns scans × channels × places, with zeros where a patch reaches over the edge."""
        if self.has_channels_first:
            maps = tensor.reshape(-1, self.channels, *self.places)
        else:
            maps = tensor.reshape(-1, *self.places, self.channels).movedim(-1, 1)
        lacking = [-length % side for length, side in zip(self.places, self.sides, strict=True)]
        padding = [n for each in lacking[::-1] for n in (0, each)]
        return functional.pad(maps, padding) if any(lacking) else maps

    def from_maps(self, maps: Tensor) -> Tensor:
        if maps.shape[2:] != self.places:
            maps = maps[tuple(map(slice, (None, None, *self.places)))].clone()
        maps = maps if self.has_channels_first else maps.movedim(1, -1)
        return maps if maps.shape[1:] == self.shape else maps.reshape(-1, *self.shape)

    def rows_of(self, tensor: Tensor) -> Tensor:
        """Returns scans × patches × `width`. The channels of a place lie side by side."""
        divided = (n for pair in zip(self.counts, self.sides, strict=True) for n in pair)
        maps = self.as_maps(tensor).movedim(1, -1).reshape(-1, *divided, self.channels)
        last = maps.dim() - 1
        rows = maps.permute(0, *range(1, last, 2), *range(2, last, 2), last)
        return rows.reshape(-1, math.prod(self.counts), self.width)


class Plan(NamedTuple):
    """The tensors that are narrowed. A cut that stays whole has none."""

    activations: tuple[Patches, ...] = ()
    skips: tuple[Patches, ...] = ()  # which cross only with `network.one_model`
    features: tuple[Patches, ...] = ()


class Basis(NamedTuple):
    """Where the two projections of a tensor start.

    Maps have a mean for each channel. Each token has one of its own, which holds its position.
    """

    narrowing: Tensor  # `kept` × `width`
    widening: Tensor  # likewise
    mean: Tensor
    mean_code: Tensor
    unit: float  # the usual size of a code's values


class _Projection(nn.Module):
    """Codes and means are in `unit`s, so that one rate and one scale of int8 suit any tensor.

    The mean is flat, or Muon would take it for a matrix.
    """

    def __init__(self, patches: Patches, means: int) -> None:
        super().__init__()
        self.patches = patches
        self.matrix = nn.Parameter(torch.zeros(patches.kept, patches.width))
        self.mean = nn.Parameter(torch.zeros(means))
        self.unit = nn.Parameter(torch.ones(1), requires_grad=False)

    def _start(self, matrix: Tensor, mean: Tensor, unit: float) -> None:
        self.matrix.detach().copy_(matrix)
        self.mean.detach().copy_(mean.flatten() / unit)
        self.unit.detach().fill_(unit)

    def _as_filters(self, matrix: Tensor) -> Tensor:
        return matrix.view(self.patches.kept, *self.patches.sides, -1).movedim(-1, 1)


class Narrowing(_Projection):
    def __init__(self, patches: Patches, basis: Basis | None) -> None:
        super().__init__(patches, patches.kept * (1 if patches.are_maps else patches.counts[0]))
        if basis:
            self._start(basis.narrowing, basis.mean_code, basis.unit)

    def forward(self, tensor: Tensor) -> Tensor:
        """Codes are channels last only if their maps are, which spares a copy in each direction."""
        patches, matrix = self.patches, self.matrix / self.unit
        if patches.are_maps:
            convolve = functional.conv2d if len(patches.places) == 2 else functional.conv3d
            maps = patches.as_maps(tensor.float())
            codes = convolve(maps, self._as_filters(matrix), -self.mean, patches.sides)
        else:
            rows = functional.linear(patches.rows_of(tensor.float()), matrix)
            codes = (rows - self.mean.view(-1, patches.kept)).transpose(1, 2)
        is_kept = patches.are_maps and not tensor.is_contiguous()
        return codes.float() if is_kept else codes.float().contiguous()


class Widening(_Projection):
    def __init__(self, patches: Patches, basis: Basis | None) -> None:
        means = patches.channels if patches.are_maps else patches.counts[0] * patches.width
        super().__init__(patches, means)
        if basis:
            self._start(basis.widening, basis.mean, basis.unit)

    def forward(self, codes: Tensor) -> Tensor:
        """Maps are channels last only if their codes are, as a part may be unable to take that."""
        patches, matrix, mean = self.patches, self.matrix * self.unit, self.mean * self.unit
        if patches.are_maps:
            is_flat = len(patches.places) == 2
            spread = functional.conv_transpose2d if is_flat else functional.conv_transpose3d
            maps = spread(codes, self._as_filters(matrix), mean, patches.sides)
        else:
            rows = codes.transpose(1, 2) @ matrix + mean.view(-1, patches.width)
            maps = rows.view(-1, patches.counts[0] * patches.sides[0], patches.channels).mT
        tensor = patches.from_maps(maps.float())  # which autocast may have made bfloat16
        return tensor if codes.dim() > 3 and not codes.is_contiguous() else tensor.contiguous()


class _Crossed(nn.Module):
    """Projects the tensors of one payload, each with a layer of its own."""

    def __init__(self, layers: Sequence[_Projection]) -> None:
        super().__init__()
        self.layers = nn.ModuleList(layers)
        wide = crossing_of([each.patches.shape for each in layers])
        self.codes = crossing_of([each.patches.code_shape for each in layers])
        is_narrowing = isinstance(layers[0], Narrowing)
        self._given, self._made = (wide, self.codes) if is_narrowing else (self.codes, wide)

    def forward(self, payload: Tensor) -> Tensor:
        pairs = zip(self.layers, self._given.unpack(payload), strict=True)
        return self._made.pack([layer(tensor) for layer, tensor in pairs])


class Narrowed(nn.Module):
    """A part between its projections. Skips follow its input or its output, as a `Piece`'s do."""

    def __init__(
        self,
        part: nn.Module,
        received: Sequence[Widening] = (),
        sent: Sequence[Narrowing] = (),
        skips: Sequence[_Projection] = (),
    ) -> None:
        super().__init__()
        self.wide, self.has_skips = part, isinstance(part, Piece) and part.has_skips
        self.cut_kib = nn.ModuleDict({"skips": nn.ModuleList(skips)})  # see `is_projection`
        for name, layers in {"received": received, "sent": sent}.items():
            if layers:
                self.cut_kib[name] = _Crossed(layers)

    @property
    def sent_shapes(self) -> Sequence[Shape]:
        sent = self.cut_kib["sent"]
        assert isinstance(sent, _Crossed)
        return sent.codes.shapes

    def tensors_in(self, payload: Tensor) -> list[Tensor]:
        """The codes of which a bottom has made this output."""
        return crossing_of(self.sent_shapes).unpack(payload)

    def forward(self, given: Tensor, *skips: Tensor) -> Any:
        if "received" in self.cut_kib:
            given = self.cut_kib["received"](given)
        if "received" in self.cut_kib or skips or "sent" not in self.cut_kib:
            output = self.wide(given, *self._projected(skips))
        else:  # which joins a first convolution and its ReLU, as if there were no projection
            output = BottomRun()(self.wide, given)
        output, *own_skips = tensors_in(output) if self.has_skips else [output]
        if "sent" in self.cut_kib:
            output = self.cut_kib["sent"](output)
        return (output, *self._projected(own_skips)) if self.has_skips else output

    def _projected(self, skips: Sequence[Tensor]) -> Sequence[Tensor]:
        if not (skips and (layers := [*self.cut_kib["skips"].children()])):
            return skips
        return [layer(skip) for layer, skip in zip(layers, skips, strict=True)]


def is_projection(weight: str) -> bool:
    return ".cut_kib." in weight


def crossing_of(shapes: Sequence[Shape]) -> Crossing:
    return Crossing(tuple(shapes), (0,) * len(shapes))


def narrowed(network: SplitNetwork, plan: Plan, bases: Sequence[Basis] = ()) -> SplitNetwork:
    """Takes a network that has been cut. Without `bases`, the caller must fill the projections in.

    The bases are in the order of the plan's tensors.
    """
    if not any(plan):
        return network
    left = iter(bases)
    up, skips, down = ([(each, next(left, None)) for each in group] for group in plan)

    def layers(kind: Any, pairs: list[tuple[Patches, Basis | None]]) -> list[Any]:
        return [kind(*pair) for pair in pairs]

    bottom, trunk, head = network.parts.values()
    if up:
        bottom = Narrowed(bottom, sent=layers(Narrowing, up), skips=layers(Narrowing, skips))
    trunk = Narrowed(trunk, layers(Widening, up), layers(Narrowing, down))
    if down or skips:
        head = Narrowed(head, layers(Widening, down), skips=layers(Widening, skips))
    whole = InParts(bottom, trunk, head)
    return dataclasses.replace(network, model=whole, bottom=bottom, trunk=trunk, head=head)
