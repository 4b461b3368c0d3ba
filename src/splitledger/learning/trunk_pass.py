"""One batch's way through the trunk, forward and back. `trunk.py` says what centring is for.

If the trunk begins with a plain convolution, that layer goes forward while the activations arrive,
and backward while their gradient leaves: see `chains/tiles.py`.
"""

import contextlib
from collections.abc import Callable, Iterator

import torch
from blake3 import blake3

from splitledger.config.versions import SECOND, THIRD
from splitledger.learning import flows, pooling
from splitledger.learning.layout import Allocate, Arrays, private_memory
from splitledger.learning.network.building import BuiltNetwork
from splitledger.learning.network.torch_draws import LateKey
from splitledger.learning.tensors import (
    Tensors,
    finite_norm,
    from_wire,
    is_missing,
    pull_back,
    require_finite,
    to_wire,
)
from splitledger.protocol.models import (
    Buffer,
    Gradients,
    Leaving,
    ModelError,
    NonFiniteError,
)
from splitledger.protocol.steps import digest

Tell = Callable[[int, int], None]  # how many bytes of a payload are final, and how many it has


@contextlib.contextmanager
def users_code() -> Iterator[None]:
    """It may raise anything, `SystemExit` too, and none of that may end a server."""
    try:
        yield
    except (NonFiniteError, KeyboardInterrupt):
        raise
    except BaseException as error:
        raise ModelError(f"{type(error).__name__}: {str(error)[:200]}") from error


def key_of(network: BuiltNetwork, received: torch.Tensor) -> LateKey:
    """A hospital that rebuilds its weights names no step, but it does send the same activations.

    They are hashed as unpacked, so that leaving out their zeros changes no draw.
    """
    if not network.trunk.keys_draws:
        return b""
    values = to_wire(received)

    def hashing() -> bytes:
        return blake3(values).digest()

    return hashing if network.trunk.copies_input else hashing()  # before they can be written to


def _mean_pull(network: BuiltNetwork, features: torch.Tensor, pulled: torch.Tensor) -> torch.Tensor:
    """Returns what all studies ask of the features alike.

    Features that are the model's outputs may be probabilities. A study that is surely wrong pulls
    on those without bound, so the mean is taken of the pulls on the logits.
    """
    is_output = network.arithmetic > SECOND.arithmetic and network.features_are_outputs
    if not is_output or (given := network.ending.in_training).kind == "logits":
        return pulled.mean(0)
    with torch.enable_grad():
        logits = given.as_logits(outputs := features.detach().requires_grad_())
        on_logits = pull_back([(given.of_logits(logits), pulled)], {"": logits})[""]
        return pull_back([(logits, on_logits.mean(0).expand_as(logits))], {"": outputs})[""]


class Prepared:
    """A pass that has run none of the user's code. Its first layer may go ahead as bytes arrive."""

    def __init__(
        self, network: BuiltNetwork, weights: Tensors, activations: Buffer, expected: int = 0
    ) -> None:
        """If the activations are still arriving, they are `expected` to be of so many studies."""
        self.weights, self.activations, self._network = weights, activations, network
        wire, self._sparse = network.wire, None
        if expected and not wire.is_plain:
            shape = expected, *network.activation_shape
            self._sparse = flows.SparseActivations(wire, activations, shape)
            self.received, self.bitmaps = self._sparse.tensor, self._sparse.bitmaps
        else:
            self.bitmaps = wire.bitmaps_in(activations)
            self.received = wire.unpack_with(activations, self.bitmaps)
        self.received.requires_grad_(network.cut.has_gradient)
        self.first = network.trunk.first_layer(weights, self.received)
        self.can_flow = flows.can_flow(wire, activations)

    def arrived(self, size_bytes: int) -> None:
        if self.first and self._sparse:
            self.first.forward_until(self._sparse.unpack(size_bytes))
        elif self.first and self.can_flow:
            self.first.forward_until(size_bytes // self._network.cut.activation_bytes)

    def completed(self) -> "Prepared":
        if self._sparse and not self._sparse.finish():  # it is a short batch
            return Prepared(self._network, self.weights, self.activations)
        return self


class Pass:
    def __init__(
        self,
        network: BuiltNetwork,
        prepared: Prepared,
        centring: float,
        pack_gradient: Callable[[Arrays, Allocate], memoryview],
        may_overwrite: bool,
        as_logits: Callable[[torch.Tensor], torch.Tensor] | None,  # if `taught_by` needs them
    ) -> None:
        received, key = prepared.received, key_of(network, prepared.received)
        forward = network.trunk.train(prepared.weights, received, key, through=prepared.first)
        forward.output = forward.output.float()
        # Every activation reaches every feature of its study, so 16 MiB need not be searched.
        require_finite("the activations or the trunk's features are", [forward.output])
        first = prepared.first if may_overwrite and network.cut.has_gradient else None
        given = received, prepared.activations, prepared.bitmaps
        flow = flows.Flow(*given) if first and prepared.can_flow else None
        self._held = [(received, forward, prepared.weights, prepared.bitmaps, first, flow)]
        self._network, self._centring, self._pack = network, centring, pack_gradient
        self._as_logits, self.gradient_norm = as_logits, 0.0
        self.features = bytes(to_wire(forward.output))

    def backward(self, feature_gradient: Buffer) -> tuple[memoryview, bytes]:
        activation_gradient, gradient = self._backward(feature_gradient, private_memory)
        return activation_gradient, bytes(gradient)

    def finish(
        self,
        feature_gradient: Buffer,
        allocate: Allocate | None = None,
        leaving: Leaving | None = None,
        tell: Tell = lambda *_: None,
    ) -> Gradients:
        """`tell` may be told that the activations' first bytes have become their gradient."""
        found = self._backward(feature_gradient, allocate or private_memory, tell)
        return Gradients(*found, digest(found[1]))

    @users_code()
    def _backward(
        self,
        feature_gradient: Buffer,
        allocate: Allocate,
        tell: Tell = lambda *_: None,
    ) -> tuple[memoryview, Buffer]:
        received, forward, weights, bitmaps, first, flow = self._held.pop()
        network, reported = self._network, {}

        def pass_on(studies: int) -> None:
            if flow:
                flow.pack(studies)
                tell(flow.final_bytes, len(flow.payload))

        if first:
            first.give_up_inputs(pass_on)
        pulled = from_wire(feature_gradient, network.feature_shape)
        if network.choice.one_model:
            logits = self._as_logits(forward.output.detach()) if self._as_logits else None
            taught = pooling.taught_by(pulled, network.pools_classes, logits)
            reported = pooling.report(network.trunk, weights, forward.statistics, taught)
        if self._centring and not is_missing(pulled):
            pulled = pulled.sub(_mean_pull(network, forward.output, pulled), alpha=self._centring)
        wanted = {"activations": received} if network.cut.has_gradient else {}
        found = forward.gradients(forward.output, pulled, None, **wanted)
        gradients = {name: found[name] for name in network.trunk.trained}
        is_new = network.arithmetic > THIRD.arithmetic
        self.gradient_norm = finite_norm("the trunk's gradient is", gradients.values(), is_new)
        arrays = {name: each.detach().numpy() for name, each in (gradients | reported).items()}
        table = self._pack(arrays, allocate)
        if not wanted:
            return memoryview(b""), table
        if flow and flow.final_bytes == len(flow.payload):
            return flow.payload, table
        return network.wire.pack_gradient(found["activations"], bitmaps), table
