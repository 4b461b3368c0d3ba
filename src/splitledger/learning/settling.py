"""Settles a hospital's bottom and head on one version of the trunk, without training them.

A few of the hospital's last batches go forward in `eval` mode. Each part's running statistics are
measured before that part is used: the bottom's first, then the trunk's (which the caller has a
server measure), and then the head's. Last, `offsets.py` fits one offset for each output.

The result is a *settlement*: the bottom's and the head's statistics under their own names, and the
tensor `offsets`. Training never reads it. The batches are read just as they were trained, with
their labels protected, so the settlement tells nobody more about a label than training has.
"""

import math
from collections.abc import Callable, Sequence

import torch
from torch import Tensor

from splitledger.config.job import Job
from splitledger.learning import draws, pooling, untrained
from splitledger.learning.measuring import add_batch
from splitledger.learning.network.building import BuiltNetwork
from splitledger.learning.network.definition import Loss
from splitledger.learning.network.joined import OFFSETS
from splitledger.learning.network.parts import Part, Skips
from splitledger.learning.offsets import Scored, fit_offsets, shifted
from splitledger.learning.optimisers import weights_of
from splitledger.learning.studies import Batch
from splitledger.learning.tensors import Tensors, decode, encode, from_wire, require_finite

# Of features, logits and labels. Only a task with a label for each pixel has so much in 32 batches.
_MOST_HELD_BYTES = 64 << 20


def is_done_in(job: Job) -> bool:
    """Returns whether the job settles its models. Release 0.2.0 scored with the bare weights."""
    return job.versions.arithmetic >= 2


def settled(state: bytes, settlement: bytes) -> bytes:
    """Returns a hospital's state as it scores, with the settlement in its place."""
    return encode(decode(state) | decode(settlement))


def logits_of(head: Part, weights: Tensors, features: Tensor, skips: Skips) -> Tensor:
    """Runs the head in `eval` mode, and adds the offsets if the weights are settled."""
    logits = head.infer(weights, features, skips)
    return shifted(logits, weights[OFFSETS]) if OFFSETS in weights else logits


class BatchesForward:
    """Implements `Settling`. Several threads may call `activations` at once."""

    def __init__(
        self,
        network: BuiltNetwork,
        bottom: Part,
        loss: Loss | None,
        read: Callable[[int], Batch],
        key_of: Callable[[int], tuple[draws.Key, ...]],
        state: bytes,
        batches: Sequence[int],
        job: Job,
    ) -> None:
        """Measures the bottom's statistics. Without a `loss`, the offsets will be zero."""
        self._network, self._bottom, self._loss = network, bottom, loss
        self._read, self._key_of = read, key_of
        is_protected = job.privacy.label_epsilon is not None
        self._are_flipped = is_protected and network.task.label_kind == "yes or no"
        self._weights = weights_of(decode(state))
        self._settlement = {OFFSETS: torch.zeros(network.logit_shape[0])}
        self._labels: dict[int, Tensor] = {}
        self._measure(bottom, batches, lambda batch: (self._images(batch), ()))
        shapes = network.feature_shape, network.logit_shape, network.label_shape
        most = max(1, _MOST_HELD_BYTES // (4 * job.batch_size * sum(map(math.prod, shapes))))
        self.batches = list(batches[-most:]) if loss or network.head.momenta else []
        if network.choice.one_model:  # one batch shows which outputs have been trained
            self.batches = self.batches or list(batches[-1:])

    def activations(self, batch: int) -> memoryview:
        scans, labels = self._read(batch)
        self._labels[batch] = torch.tensor(labels)
        output = self._bottom.infer(self._weights, self._network.images(scans))
        return self._network.wire.pack(output)

    def finish(self, features: list[bytes]) -> bytes:
        head, shape = self._network.head, self._network.feature_shape
        received = dict(zip(self.batches, features, strict=True))

        def inputs(batch: int) -> tuple[Tensor, Skips]:
            """Computing the skips again saves holding them."""
            images = self._images(batch) if self._bottom.has_skips else None
            skips = () if images is None else self._bottom.skips(self._weights, images)
            return from_wire(received[batch], shape), skips

        self._measure(head, self.batches, inputs)
        if self._network.choice.one_model and features:
            taught = pooling.taught_in(from_wire(features[0], shape))
            self._settlement |= untrained.as_taught(taught, self._network)
        if self._loss and self.batches:
            scored = [
                Scored(head.infer(self._weights, *inputs(batch)), self._labels[batch])
                for batch in self.batches
            ]
            require_finite("the logits are", [each.logits for each in scored])
            self._settlement[OFFSETS] = fit_offsets(self._loss, scored, self._are_flipped)
        return encode(self._settlement)

    def _measure(
        self, part: Part, batches: Sequence[int], inputs: Callable[[int], tuple[Tensor, Skips]]
    ) -> None:
        means: Tensors = {}
        for batch in batches if part.momenta else ():
            given, skips = inputs(batch)
            with torch.no_grad():
                found = part.train(self._weights, given, *self._key_of(batch), skips=skips)
            add_batch(means, part, self._weights, found.statistics, len(given))
        self._settlement |= weights_of(means)
        self._weights |= weights_of(means)

    def _images(self, batch: int) -> Tensor:
        return self._network.images(self._read(batch).scans)
