"""Settles a hospital's bottom and head on one version of the trunk, without training them.

A few of the hospital's last batches go forward in `eval` mode. Each part's running statistics are
measured before that part is used: the bottom's first, then the trunk's (which the caller has a
server measure), and then the head's. Last, `drift.py` finds one offset for each output.

The result is a *settlement*: the bottom's and the head's statistics under their own names, and the
tensor `offsets`. Training never reads it. The batches are read just as they were trained, with
their labels protected, so the settlement tells nobody more about a label than training has.
"""

import math
from collections.abc import Callable, Sequence

import torch
from torch import Tensor

from splitledger.config.job import Job
from splitledger.config.versions import FOURTH, SECOND, THIRD
from splitledger.learning import draws, pooling, salts, untrained
from splitledger.learning.drift import FEWEST_STUDIES, Metric, checked_offsets
from splitledger.learning.measuring import add_batch
from splitledger.learning.network.building import BuiltNetwork, network_of
from splitledger.learning.network.joined import OFFSETS
from splitledger.learning.network.parts import Part, Skips
from splitledger.learning.offsets import Scored, fit_offsets, shifted
from splitledger.learning.optimisers import weights_of
from splitledger.learning.outputs import Outputs
from splitledger.learning.studies import Batch
from splitledger.learning.tensors import Tensors, decode, encode, from_wire, require_finite
from splitledger.learning.wire import has_zeros_sent
from splitledger.protocol.accounts import MEASURED_BATCHES

# Of features, logits and labels. Only a task with a label for each pixel has so much in 32 batches.
_MOST_HELD_BYTES = 64 << 20
# Such a task holds the features of more studies than that allows, to tell a drift from chance.
_WANTED_STUDIES, _MOST_FEATURE_BYTES = 32, 512 << 20
_MOST_FITTED_VALUES = 1 << 21  # of its logits. It keeps only a grid of each study's pixels.
_MEASURED_STUDIES, _FEWEST_MEASURED = 256, 8  # the latter are batches
_WIDEST_TRUSTED = 4.0  # difference between two of its offsets, if nothing has checked them


def is_done_in(job: Job) -> bool:
    """Returns whether the job settles its models. Release 0.2.0 scored with the bare weights."""
    return job.versions.arithmetic >= 2


def settled(state: bytes, settlement: bytes, network: BuiltNetwork, job: Job, name: str) -> bytes:
    """Returns the state of the hospital `name` as it scores, with the settlement in its place."""
    tensors = decode(state) | decode(settlement)
    if not _checks_offsets(job) and not _are_sound(tensors[OFFSETS], network, job, name):
        tensors[OFFSETS].zero_()
    return encode(tensors)


def _checks_offsets(job: Job) -> bool:
    """Release 0.3.0 took any outputs for logits, and each pixel for evidence of its own."""
    return job.versions.arithmetic > SECOND.arithmetic


def _are_sound(unchecked: Tensor, network: BuiltNetwork, job: Job, name: str) -> bool:
    """Judges stored offsets without their studies, which a hospital need not have kept."""
    if {network.ending.in_scoring, network.ending.in_training} != {Outputs()}:
        return False
    if network.task.label_kind != "mask":
        return True
    batches = min(MEASURED_BATCHES, _batches_held_whole(network, job))
    studies = min(batches * job.batch_size, job.studies_of(name))
    return studies >= _WANTED_STUDIES and bool(unchecked.max() - unchecked.min() <= _WIDEST_TRUSTED)


def _batches_held_whole(network: BuiltNetwork, job: Job) -> int:
    shapes = network.feature_shape, network.logit_shape, network.label_shape
    return max(1, _MOST_HELD_BYTES // (4 * job.batch_size * sum(map(math.prod, shapes))))


def _takes_offsets(network: BuiltNetwork, job: Job) -> bool:
    return not _checks_offsets(job) or network.ending.in_scoring.take_offsets


def _is_thinned(network: BuiltNetwork, job: Job) -> bool:
    return _checks_offsets(job) and network.task.label_kind == "mask"


def most_batches(network: BuiltNetwork, job: Job, fits_offsets: bool) -> int:
    """Returns how many of its batches a settlement sends through the trunk, if it has so many."""
    most = _batches_held_whole(network, job)
    if not (fits_offsets and _takes_offsets(network, job)):
        # With one model, one batch shows which outputs have been trained.
        return most if network.head.momenta else int(network.choice.one_model)
    if _is_thinned(network, job):
        studies = min(_WANTED_STUDIES, _MOST_FEATURE_BYTES // network.cut.feature_bytes)
        return max(most, math.ceil(max(studies, FEWEST_STUDIES) / job.batch_size))
    return most


def statistics_batches(job: Job, findings: int | None = None) -> int:
    """Returns on how many of the last batches the trunk's statistics are measured.

    More gain nothing, and each is uploaded for every score: see journal/counting-bytes.md. Only a
    trunk that skips some norm layers in a pass, as one with experts does, needs all.
    """
    if job.versions.arithmetic <= THIRD.arithmetic:
        return MEASURED_BATCHES
    if job.versions.arithmetic > FOURTH.arithmetic and network_of(job, findings).trunk.passed_over:
        return MEASURED_BATCHES
    return min(MEASURED_BATCHES, max(_FEWEST_MEASURED, -(-_MEASURED_STUDIES // job.batch_size)))


def logits_of(network: BuiltNetwork, weights: Tensors, features: Tensor, skips: Skips) -> Tensor:
    """Runs the head in `eval` mode, and adds the offsets if the weights are settled."""
    logits = network.ending.in_scoring.as_logits(network.head.infer(weights, features, skips))
    return shifted(logits, weights[OFFSETS]) if OFFSETS in weights else logits


class BatchesForward:
    """Implements `Settling`. Several threads may call `activations` at once."""

    def __init__(
        self,
        network: BuiltNetwork,
        bottom: Part,
        findings: Sequence[str],
        read: Callable[[int], Batch],
        key_of: Callable[[int], tuple[draws.Key, ...]],
        state: bytes,
        batches: Sequence[int],
        job: Job,
        hospital: str,
        fits_offsets: bool,
    ) -> None:
        """Measures the bottom's statistics."""
        self._network, self._bottom, self._job, self._hospital = network, bottom, job, hospital
        self._read, self._key_of, self._metric = read, key_of, Metric(network.task, findings)
        self._fits_offsets = fits_offsets and _takes_offsets(network, job)
        self._weights = weights_of(tensors := decode(state))
        if job.versions.arithmetic > FOURTH.arithmetic:  # as not every task computes logits here
            trained = (*bottom.trained, *network.head.trained)
            require_finite("the weights are", [self._weights[name] for name in trained])
        self._settlement = {OFFSETS: torch.zeros(network.logit_shape[0])}
        self._settlement |= salts.for_a_settlement(tensors)
        self._labels: dict[int, Tensor] = {}
        self._measure(bottom, batches, lambda batch: (self._images(batch), ()))
        most, self._grid = most_batches(network, job, fits_offsets), tuple[slice, ...]()
        self.batches = list(batches[-most:]) if most else []
        if self._fits_offsets and _is_thinned(network, job):
            self._grid = _grid(network, len(self.batches) * job.batch_size)

    def activations(self, batch: int) -> memoryview:
        scans, labels = self._read(batch)
        self._labels[batch] = self._thinned(torch.tensor(labels))
        output = self._bottom.infer(self._weights, self._network.images(scans))
        return self._network.wire.pack(
            output, has_zeros_sent(self._job, self._hospital, len(scans))
        )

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
            taught = pooling.taught_in(from_wire(features[0], shape), self._network.pools_classes)
            self._settlement |= untrained.as_taught(taught, self._network)
        if self._fits_offsets and self.batches:
            scored = [self._scored(batch, *inputs(batch)) for batch in self.batches]
            require_finite("the logits are", [each.logits for each in scored])
            self._settlement[OFFSETS] = self._offsets(scored)
        return encode(self._settlement)

    def _scored(self, batch: int, features: Tensor, skips: Skips) -> Scored:
        outputs = self._network.head.infer(self._weights, features, skips)
        if _checks_offsets(self._job):
            outputs = self._network.ending.in_scoring.as_logits(self._thinned(outputs))
        return Scored(outputs, self._labels[batch])

    def _thinned(self, maps: Tensor) -> Tensor:
        return maps[:, :, *self._grid].clone()

    def _offsets(self, scored: list[Scored]) -> Tensor:
        ending, epsilon = self._network.ending, self._job.privacy.label_epsilon
        is_protected = epsilon is not None
        if _checks_offsets(self._job):
            return checked_offsets(self._metric, ending.scoring_loss(epsilon), scored, is_protected)
        are_flipped = is_protected and self._network.task.label_kind == "yes or no"
        return fit_offsets(ending.training_loss(epsilon), scored, are_flipped)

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


def _grid(network: BuiltNetwork, studies: int) -> tuple[slice, ...]:
    """Returns the pixels to keep. Their distance is odd, as upsampling leaves an even pattern."""
    sides = network.logit_shape[1:]
    if not sides or sides != network.label_shape[1:]:
        return ()
    step = 1
    while studies * math.prod(network.logit_shape) > _MOST_FITTED_VALUES * step ** len(sides):
        step += 2
    return tuple(slice((side - 1) % step // 2, None, step) for side in sides)
