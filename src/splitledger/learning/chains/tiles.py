"""Computes the convolution beside a cut a *tile* at a time: a few studies, which fit the cache.

So its arithmetic can hide behind the wire. Going forward, a study's results depend on that study
alone, and so does the gradient of its inputs. The weights' gradient is a sum over the batch, whose
chains the kernel takes up again where it left them. So no size of tile changes a bit.

A tensor is unfinished between two tiles, and no user's code may see it then. `sequences.py` finds
the layers for which that holds.
"""

from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor

from splitledger.learning.chains.layers import (
    Array,
    Layer,
    channels_last,
    dense,
    empty_maps,
    kernel,
    laid_out,
    unwatched,
)

TILE_BYTES = 512 << 10  # at the cut: half of the cache that a core has to itself

Found = tuple[Tensor | None, Tensor | None, Tensor | None]  # for the inputs, weight and bias


class _Tiles:
    """One batch's way through a convolution, and through a ReLU after it if it `rectifies`.

    It keeps no tensor that autograd knows, or the two would keep each other alive.
    """

    def __init__(
        self, layer: Layer, inputs: Tensor, weight: Tensor, bias: Tensor | None, rectifies: bool
    ) -> None:
        self.layer, self.studies, self.made_studies = layer, len(inputs), 0
        self.inputs, self._bias = channels_last(inputs), dense(bias)
        self.weight = weight.contiguous().numpy(force=True)
        self._untaken = [empty_maps(layer.output_shape)]
        self._outputs: Array = self._untaken[0].numpy()
        self.gates = self._outputs if rectifies else None
        self.threads = torch.get_num_threads()  # as another thread may go on with it
        self.wanted: tuple[bool, ...] = ()  # the gradients of the inputs, the weight and the bias

    def forward_until(self, studies: int) -> None:
        if studies > self.made_studies:
            tile = slice(self.made_studies, studies)
            made = self._outputs[tile]
            how = self.layer.settings, False, self.threads, None if self.gates is None else made
            kernel().convolve(self.inputs[tile], made, self.weight, self._bias, *how)
            self.made_studies = studies

    def __call__(self, inputs: Tensor, weight: Tensor, bias: Tensor | None) -> Tensor:
        """Returns the output, as a part of autograd's graph. The arguments have the same values."""
        function = TiledConvolution if self.gates is None else TiledConvolutionRelu
        with unwatched():
            output: Tensor = function.apply(self, inputs, weight, bias)  # type: ignore[no-untyped-call]
        return output

    def ends_of_tiles(self, study_bytes: int) -> list[int]:
        """Threads need more than a tile each, as the weights' gradient has few chains in one."""
        each = max(1, TILE_BYTES * self.threads**2 // study_bytes)
        return [*range(each, self.studies, each), self.studies]

    def output(self, inputs: Tensor, weight: Tensor) -> Tensor:
        return self._untaken.pop()

    def backward(self, node: Any, pulled: Array, inputs: Tensor, weight: Tensor) -> Found:
        raise NotImplementedError


class FirstLayer(_Tiles):
    """The trunk's. Its inputs lie as on the wire, and may still be arriving."""

    def __init__(self, layer: Layer, inputs: Tensor, weight: Tensor, bias: Tensor | None) -> None:
        super().__init__(layer, inputs, weight, bias, rectifies=False)
        self._tell: Callable[[int], None] | None = None

    def output(self, inputs: Tensor, weight: Tensor) -> Tensor:
        self.forward_until(self.studies)
        del self._outputs  # which the next layer may not need to keep
        return laid_out(self._untaken.pop(), inputs, weight)

    def give_up_inputs(self, tell: Callable[[int], None]) -> None:
        """Lets their gradient replace them, and has `tell` told how many studies' is final."""
        self._tell = tell

    def backward(self, node: Any, pulled: Array, inputs: Tensor, weight: Tensor) -> Found:
        tell = self._tell if self.wanted[0] and not _has_hooks(node) else None
        gradients = _Gradients(self, pulled, overwrites=bool(tell))
        if not tell:
            return gradients.of_all()
        torch.autograd.graph.increment_version(inputs)
        # A tile is read for the weights' gradient, and is still in the cache as it is replaced.
        for end in self.ends_of_tiles(self.inputs[0].nbytes):
            before = gradients.done_studies
            if gradients.until(end) > before:
                tell(gradients.done_studies)
        return gradients.of_all()


class LastLayer(_Tiles):
    """The bottom's. Its output is unfinished until `forward_until` has had all the studies."""

    _early: "_Gradients | None" = None

    def expect(self, gradient: Tensor) -> Callable[[int], object]:
        """Returns a function that works on so many of the first studies, which have arrived."""
        self.forward_until(self.studies)
        self._early = _Gradients(self, gradient.numpy())
        return self._early.until

    def backward(self, node: Any, pulled: Array, inputs: Tensor, weight: Tensor) -> Found:
        self.forward_until(self.studies)
        gradients, self._early = self._early, None
        if gradients is None or gradients.pulled.ctypes.data != pulled.ctypes.data:
            gradients = _Gradients(self, pulled)
        of_inputs, *of_weights = gradients.of_all()
        return None if of_inputs is None else laid_out(of_inputs, inputs, weight), *of_weights  # type: ignore[return-value]


class _Gradients:
    """Those of a convolution's inputs, weight and bias, given that of its output."""

    def __init__(self, tiles: _Tiles, pulled: Array, overwrites: bool = False) -> None:
        self.pulled, self.done_studies = pulled, 0
        self._inputs, self._weight, self._gates = tiles.inputs, tiles.weight, tiles.gates
        self._settings, self._threads, self._wanted = (
            tiles.layer.settings,
            tiles.threads,
            tiles.wanted,
        )
        self._of_inputs = self._of_weight = self._of_bias = None
        if tiles.wanted[0]:
            self._of_inputs = self._inputs if overwrites else empty_maps(self._inputs.shape).numpy()
        if tiles.wanted[1] or tiles.wanted[2]:
            self._of_weight, self._sums = _empty(self._weight.shape), kernel().new_sums()
        if tiles.wanted[2]:
            self._of_bias = _empty(pulled.shape[1:2])

    def until(self, studies: int) -> int:
        """Works on the first studies of the batch. Returns how many of them it has done with."""
        if self._of_weight is not None and studies > self.done_studies:
            arrays = self._inputs, self.pulled, self._of_weight, self._of_bias
            how = self._settings, False, self._threads, self._gates, (self._sums, studies)
            studies = kernel().correlate(*arrays, *how)
        if self._of_inputs is not None and studies > self.done_studies:
            tile = slice(self.done_studies, studies)
            passed = self.pulled[tile]
            if self._gates is not None:
                given = map(torch.from_numpy, (passed, self._gates[tile]))
                passed = channels_last(torch.ops.aten.threshold_backward(*given, 0))
            backwards = self._settings, True, self._threads
            kernel().convolve(passed, self._of_inputs[tile], self._weight, None, *backwards)
        self.done_studies = max(self.done_studies, studies)
        return self.done_studies

    def of_all(self) -> Found:
        self.until(len(self.pulled))
        arrays = self._of_inputs, self._of_weight if self._wanted[1] else None, self._of_bias
        inputs, weight, bias = (None if each is None else torch.from_numpy(each) for each in arrays)
        return inputs, weight, bias


class TiledConvolution(torch.autograd.Function):
    @staticmethod
    def forward(
        context: Any, tiles: _Tiles, inputs: Tensor, weight: Tensor, bias: Tensor | None
    ) -> Tensor:
        context.tiles, tiles.wanted = tiles, context.needs_input_grad[1:]
        context.save_for_backward(inputs, weight)
        context.set_materialize_grads(False)  # as no gradient is not the same as one of zero
        return tiles.output(inputs, weight)

    @staticmethod
    def backward(context: Any, *given: Tensor | None) -> tuple[Tensor | None, ...]:
        tiles, (inputs, weight), [gradient] = context.tiles, context.saved_tensors, given
        if gradient is None:
            return None, None, None, None
        is_plain = type(gradient) is Tensor and gradient.layout == torch.strided
        if is_plain and not (torch.is_grad_enabled() or gradient._is_zerotensor()):
            with unwatched():
                return None, *tiles.backward(context, channels_last(gradient), inputs, weight)
        assert tiles.gates is None  # only a user's code brings this about, so it is the trunk
        settings = [len(weight)], *tiles.layer.settings, False, [0], 1, tiles.wanted
        return None, *torch.ops.aten.convolution_backward(gradient, inputs, weight, *settings)


class TiledConvolutionRelu(TiledConvolution):
    """Its name in the graph tells `network/zeros.py` that a ReLU comes last."""


def _empty(shape: tuple[int, ...]) -> Array:
    """In PyTorch's memory, as a kernel that reads it may choose its path by the alignment."""
    return torch.empty(shape, dtype=torch.float32, device="cpu").numpy()


def _has_hooks(node: Any) -> bool:
    """The next layer's `register_backward_hook` may add one, to change what this one returns."""
    with node.register_hook(lambda *_: None) as handle:
        return len(handle.hooks_dict_ref()) > 1
