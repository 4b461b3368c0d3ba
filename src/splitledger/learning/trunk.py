"""The trunk: its passes, the sum of a round, and the rule that makes the next version.

A step's gradient is applied several rounds after it read the weights. So passes are not served the
weights as they are, but where they will be by then if they keep moving as in the last round. The
difference is the *lead*, and is kept with the optimiser's state.

What all the studies of a batch ask of the features alike only shifts the logits. Stale gradients
overshoot in that direction before any other, and a head's bias can do the same without delay. So a
pass takes most of the batch's mean out of the features' gradient, which is called *centring*.

Every version is finite, whatever the hospitals send. `advance` is the only place that makes one,
and it *skips* a round whose result is not finite: the weights and the optimiser stay as they were.
That depends on nothing but the round's inputs, so every server and every replay skips the same.
"""

import contextlib
import functools
import logging
import math
from collections.abc import Iterator

import torch
from blake3 import blake3

from splitledger.config.job import Job
from splitledger.learning import hyperparameters, optimisers
from splitledger.learning.adding import Adding, ahead
from splitledger.learning.network.building import BuiltNetwork, network_of
from splitledger.learning.tensors import (
    Tensors,
    decode,
    decode_unaligned,
    encode,
    first_non_finite,
    from_wire,
    require_finite,
    to_wire,
)
from splitledger.protocol.models import Buffer, ModelError, NonFiniteError, RoundFacts, TrunkPass

log = logging.getLogger(__name__)

_LEAST_WEIGHT = torch.finfo(torch.float32).tiny  # a round of less has lost its statistics' digits


@contextlib.contextmanager
def _users_code() -> Iterator[None]:
    """It may raise anything, `SystemExit` too, and none of that may end a server."""
    try:
        yield
    except (NonFiniteError, KeyboardInterrupt):
        raise
    except BaseException as error:
        raise ModelError(f"{type(error).__name__}: {str(error)[:200]}") from error


class Trunk(Adding):
    """Implements `TrunkModel`. Any number of threads may share it."""

    def __init__(self, job: Job, start: bytes | None = None, in_bfloat16: bool = False) -> None:
        """`start` is a part of another run's snapshot, to take the first weights from.

        It computes with this process's numerics. `trunk/forks.py` has one with the job's.
        """
        self._precision = functools.partial(torch.autocast, "cpu", torch.bfloat16, in_bfloat16)
        self._start = start
        self._job = job
        self._network = network_of(job)
        self._last_read: tuple[bytes, Tensors] = (b"", {})
        self._centring = 0 if self._network.optimisers else hyperparameters.centring(job)
        self.cut = self._network.cut

    def held_bytes(self, studies: int) -> int:
        return self._network.held_bytes(studies)

    def room(self, size_bytes: int) -> None:
        return None

    def initial_state(self) -> bytes:
        return optimisers.first_state(self._network.trunk.initial, self._start)

    @_users_code()
    def forward(self, served: bytes, activations: Buffer) -> TrunkPass:
        with self._precision():
            return _Pass(self._network, self._weights(served), activations, self._centring)

    @_users_code()
    def infer(self, served: bytes, activations: Buffer) -> bytes:
        received = self._network.wire.unpack(activations)
        with self._precision():
            features = self._network.trunk.infer(self._weights(served), received).float()
        require_finite("the activations or the trunk's features are", [features])
        return bytes(to_wire(features))

    @_users_code()
    def advance(self, state: bytes, total: bytes, facts: RoundFacts) -> bytes:
        tensors = decode(state)
        self._update(tensors, decode_unaligned(total), facts)
        if name := first_non_finite(tensors) or first_non_finite(_ahead(tensors)):
            log.warning("skips round %d, which would make `%s` not finite", facts.number, name)
            optimisers.skip(tensors := decode(state))
        return encode(tensors)

    def _update(self, tensors: Tensors, sums: Tensors, facts: RoundFacts) -> None:
        trunk = self._network.trunk
        before = {name: tensors[name].clone() for name in trunk.trained}
        gradients = {name: sums[name] / self._job.round_steps for name in trunk.trained}
        rules = {"trunk": hyperparameters.trunk_rule(self._job, facts, self._network.schedule)}
        optimisers.update(tensors, gradients, [trunk], rules, self._network.optimisers)
        if facts.weight > _LEAST_WEIGHT:
            measured = {name: sums[name] / facts.weight for name in trunk.momenta}
            trunk.blend_statistics(tensors, measured, facts.weight)
        rounds = hyperparameters.rounds_ahead(self._job, facts)
        for name, old in before.items():
            torch.sub(tensors[name], old, out=optimisers.kept(tensors, "lead", name)).mul_(rounds)

    def _weights(self, served: bytes) -> Tensors:
        """Decoded once a version, and shared by its passes, which only read them."""
        encoded, weights = self._last_read
        if encoded is not served:
            weights = decode(served)
            self._last_read = (served, weights)
        return weights


def _ahead(state: Tensors) -> Tensors:
    served = ahead({name: each.numpy() for name, each in state.items()})
    return {name: torch.from_numpy(each) for name, each in served.items()}


class _Pass:
    def __init__(
        self, network: BuiltNetwork, weights: Tensors, activations: Buffer, centring: float
    ) -> None:
        received = network.wire.unpack(activations).requires_grad_()
        # A hospital that rebuilds its weights names no step, but it does send the same activations.
        # They are hashed as unpacked, so that leaving out their zeros changes no draw.
        key = blake3(to_wire(received)).digest() if network.trunk.is_random else b""
        forward = network.trunk.train(weights, received, key)
        forward.output = forward.output.float()
        # Every activation reaches every feature of its study, so 16 MiB need not be searched.
        require_finite("the activations or the trunk's features are", [forward.output])
        self._held = [(received, forward, network.wire.bitmaps_in(activations))]
        self._network, self._centring = network, centring
        self.gradient_norm = self.activation_rms = 0.0
        if network.trunk.momenta:  # a norm layer hides large activations from the gradient's norm
            norm = require_finite("the activations are", [received])
            self.activation_rms = norm / math.sqrt(received.numel())
        self.features = bytes(to_wire(forward.output))

    @_users_code()
    def backward(self, feature_gradient: Buffer) -> tuple[memoryview, bytes]:
        received, forward, bitmaps = self._held.pop()
        pulled = from_wire(feature_gradient, self._network.feature_shape)
        if self._centring:
            pulled = pulled.sub(pulled.mean(0), alpha=self._centring)
        gradients = forward.gradients(forward.output, pulled, activations=received)
        activation_gradient = gradients.pop("activations")
        trunk = self._network.trunk
        require_finite("the trunk's statistics are", [gradients[name] for name in trunk.momenta])
        self.gradient_norm = require_finite(
            "the trunk's gradient is", [gradients[n] for n in trunk.trained]
        )
        return self._network.wire.pack_gradient(activation_gradient, bitmaps), encode(gradients)
