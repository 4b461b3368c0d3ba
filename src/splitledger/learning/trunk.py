"""The trunk: its passes, the sum of a round, and the rule that makes the next version.

A step's gradient is applied several rounds after it read the weights. So passes are not served the
weights as they are, but where they will be by then if they keep moving as in the last round. The
difference is the *lead*, and is kept with the optimiser's state.

What all the studies of a batch ask of the features alike only shifts the logits. Stale gradients
overshoot in that direction before any other, and a head's bias can do the same without delay. So a
pass takes most of the batch's mean out of the features' gradient, which is called *centring*.

A pass normalises by its own batch, so each bottom and head learn around their own hospital's means.
No running statistics could suit them all, and any would go stale as the trunk moves on. So rounds
leave them alone, and `measure` finds one hospital's on the very version that is to score.

Weight decay pulls a matrix that was drawn at random towards zero, so that the draw is forgotten. It
pulls one that was pretrained, or comes from an earlier run, towards its starting values instead.
Every party that makes versions has those *anchors* already, so they are no part of the state.

Every version is finite, whatever the hospitals send. `advance` is the only place that makes one,
and it *skips* a round whose result is not finite: the weights and the optimiser stay as they were.
That depends on nothing but the round's inputs, so every server and every replay skips the same.
"""

import contextlib
import functools
import logging
from collections.abc import Iterator

import torch
from blake3 import blake3

from splitledger.config.job import Job
from splitledger.config.versions import FIRST
from splitledger.errors import BadInputError
from splitledger.learning import hyperparameters, optimisers
from splitledger.learning.adding import KEPT, Adding, ahead
from splitledger.learning.fine_tuning import FineTuning
from splitledger.learning.measuring import add_batch
from splitledger.learning.network.building import BuiltNetwork, network_of
from splitledger.learning.tensors import (
    Tensors,
    decode,
    decode_unaligned,
    encode,
    first_non_finite,
    from_wire,
    is_missing,
    require_finite,
    to_wire,
)
from splitledger.protocol.models import Buffer, ModelError, NonFiniteError, RoundFacts, TrunkPass

log = logging.getLogger(__name__)

_STALE = "stale"  # is kept beside each statistic of a state whose weights have moved on without it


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
        self._frozen = self._network.trunk.frozen_statistics()
        self._anchored = self._matrices_to_anchor()
        self._fine_tuning = FineTuning(job, self._network, self._network.trunk)
        self.cut = self._network.cut
        self.weights_bytes = self._network.trunk.weights_bytes

    def held_bytes(self, studies: int) -> int:
        return self._network.held_bytes(studies)

    def room(self, size_bytes: int) -> None:
        return None

    def initial_state(self) -> bytes:
        earlier = decode_unaligned(self._start) if self._start and self._frozen else {}
        if stale := [name for name in self._frozen if f"{KEPT}{_STALE}.{name}" in earlier]:
            raise BadInputError(
                f"This job's network freezes `{min(stale).rpartition('.')[0]}`, but the run that "
                "`start` names has no common running statistics for that layer, as each hospital "
                "had its own. Let the layer run in training mode."
            )
        start = self._start and self.served(self._start)  # with its lead, as it was scored
        return optimisers.first_state(self._network.trunk.initial, start)

    @_users_code()
    def forward(self, served: bytes, activations: Buffer) -> TrunkPass:
        with self._precision():
            return _Pass(self._network, self._weights(served), activations, self._centring)

    @_users_code()
    def measure(self, served: bytes, activations: Buffer, so_far: bytes) -> bytes:
        network, received = self._network, self._network.wire.unpack(activations)
        weights, means = self._weights(served), decode(so_far) if so_far else {}
        with self._precision(), torch.no_grad():
            own = network.trunk.train(weights, received, _key(network, received)).statistics
        add_batch(means, network.trunk, weights, own, len(received))
        return encode(means)

    @_users_code()
    def infer(self, served: bytes, activations: Buffer, statistics: bytes = b"") -> bytes:
        received = self._network.wire.unpack(activations)
        weights = self._weights(served) | (decode(statistics) if statistics else {})
        with self._precision():
            features = self._network.trunk.infer(weights, received).float()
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
        rule = hyperparameters.trunk_rule(self._job, facts, self._network.schedule)
        rules = self._fine_tuning.rules(rule)
        optimisers.update(
            tensors, gradients, [trunk], rules, self._network.optimisers, self._anchors
        )
        for name in trunk.momenta.keys() - self._frozen:
            optimisers.kept(tensors, _STALE, name)
        rounds = hyperparameters.rounds_ahead(self._job, facts)
        for name, old in before.items():
            torch.sub(tensors[name], old, out=optimisers.kept(tensors, "lead", name)).mul_(rounds)

    def _matrices_to_anchor(self) -> list[str]:
        if self._job.versions.arithmetic == FIRST.arithmetic:
            return []
        trunk = self._network.trunk
        learnt = trunk.trained if self._start else self._network.pretrained
        return [name for name in trunk.trained if name in learnt and trunk.initial[name].dim() > 1]

    @functools.cached_property
    def _anchors(self) -> Tensors:
        """Only those of `start` take memory, and only in a process that makes versions."""
        is_own_copy = self._start and self._anchored
        first = decode(self.initial_state()) if is_own_copy else self._network.trunk.initial
        return {name: first[name] for name in self._anchored}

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


def _key(network: BuiltNetwork, received: torch.Tensor) -> bytes:
    """A hospital that rebuilds its weights names no step, but it does send the same activations.

    They are hashed as unpacked, so that leaving out their zeros changes no draw.
    """
    return blake3(to_wire(received)).digest() if network.trunk.is_random else b""


class _Pass:
    def __init__(
        self, network: BuiltNetwork, weights: Tensors, activations: Buffer, centring: float
    ) -> None:
        received = network.wire.unpack(activations).requires_grad_()
        forward = network.trunk.train(weights, received, _key(network, received))
        forward.output = forward.output.float()
        # Every activation reaches every feature of its study, so 16 MiB need not be searched.
        require_finite("the activations or the trunk's features are", [forward.output])
        self._held = [(received, forward, network.wire.bitmaps_in(activations))]
        self._network, self._centring = network, centring
        self.gradient_norm = 0.0
        self.features = bytes(to_wire(forward.output))

    @_users_code()
    def backward(self, feature_gradient: Buffer) -> tuple[memoryview, bytes]:
        received, forward, bitmaps = self._held.pop()
        pulled = from_wire(feature_gradient, self._network.feature_shape)
        if self._centring and not is_missing(pulled):
            pulled = pulled.sub(pulled.mean(0), alpha=self._centring)
        gradients = forward.gradients(forward.output, pulled, activations=received)
        activation_gradient = gradients.pop("activations")
        gradients = {name: gradients[name] for name in self._network.trunk.trained}
        self.gradient_norm = require_finite("the trunk's gradient is", gradients.values())
        return self._network.wire.pack_gradient(activation_gradient, bitmaps), encode(gradients)
