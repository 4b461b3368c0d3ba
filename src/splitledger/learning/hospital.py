"""A hospital's side of the network: its bottom, its head, and the order of its studies."""

import functools
import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import torch
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.versions import SECOND
from splitledger.errors import BadInputError
from splitledger.learning import draws, flows, optimisers, privacy, salts, settling, untrained
from splitledger.learning.adding import KEPT
from splitledger.learning.augmentation import augmented
from splitledger.learning.chains.sequences import BottomRun
from splitledger.learning.losses import Loss
from splitledger.learning.network.building import BuiltNetwork, network_of
from splitledger.learning.network.isolation import alone
from splitledger.learning.network.parts import Part, PartPass
from splitledger.learning.network.views import GAIN, REGRESSION, variable_gradients
from splitledger.learning.network.zeros import last_arithmetic, without_minus_zero
from splitledger.learning.optimisers import Rule
from splitledger.learning.orders import SampleOrder, to_score
from splitledger.learning.protection import Protection
from splitledger.learning.reading_ahead import ReadingAhead
from splitledger.learning.studies import Batch, Floats, Indices, Studies
from splitledger.learning.tasks.missed import missed, perfect
from splitledger.learning.tensors import (
    Tensors,
    copies_of,
    decode,
    encode,
    from_wire,
    require_finite,
    to_wire,
)
from splitledger.learning.update_rules import HospitalRules
from splitledger.learning.wire import Bitmaps, has_zeros_sent
from splitledger.protocol.accounts import Batches
from splitledger.protocol.models import (
    Arriving,
    Buffer,
    HospitalPass,
    Inputs,
    Making,
    Measure,
    NonFiniteError,
    Scores,
    Settling,
)

_AT_THE_START = "a scan or a weight of the bottom is"


class HeldOut(NamedTuple):
    """A row for each held-out study, as the task has condensed it, in `Studies`' order."""

    predictions: Floats
    labels: Floats
    loss: float


class BottomAndHead:
    """Implements `HospitalModel`. Any number of threads may share it."""

    def __init__(
        self,
        job: Job,
        name: str,
        secret: bytes,
        studies: Studies,
        start: bytes | None = None,
        run: str = "",
    ) -> None:
        """Whoever tells or checks the digests of its weights must name the `run`."""
        self._start, self._run = start, run
        self._job = job
        self._name = name
        self._secret = secret
        self._studies = studies
        self._network = network_of(job, len(studies.findings))
        self._bottom = self._network.bottom_of(job, secret)
        self._rules = HospitalRules(job, self._network, self._bottom, self._network.schedule)
        self.task = self._network.task
        if job.privacy.label_epsilon is not None:
            self.task.protection(job.privacy.label_epsilon)  # which may refuse
        loss = self._network.ending.training_loss(job.privacy.label_epsilon)
        is_protected = job.privacy.label_epsilon is not None
        self._protection = Protection(job, self.task, studies, secret) if is_protected else None
        self.loss = self._protection.weighing(loss) if self._protection else loss
        self.findings, self.held_out_identities = studies.findings, studies.held_out_identities
        self.trained_on = studies.trained_on
        self.cut, self.training_count = self._network.cut, job.studies_of(name)
        trunk = self._network.trunk
        self.trunk_gradient_bytes = sum(trunk.initial[name].nbytes for name in trunk.trained)
        self.has_trunk_statistics = self._network.has_own_statistics
        self.statistics_batches = settling.statistics_batches(job, len(studies.findings))
        self.settles = settling.is_done_in(job)
        self._order = SampleOrder(job, name, secret, studies.order)
        self._has_zeros_sent = functools.partial(has_zeros_sent, job, name)
        self._scored = [[place] for place in range(studies.held_out_count)]
        if studies.held_out_marks:
            self._scored = to_score(studies.held_out_marks(), secret, is_once=is_protected)
        self.held_out_batches = math.ceil(len(self._scored) / job.batch_size)
        self.reading = ReadingAhead(self._for_a_step, job.steps_of(name))

    def initial_state(self) -> bytes:
        drawn = self._bottom.initial | self._network.head.initial
        state = optimisers.first_state(drawn, self._start)
        if self._start and self._job.network.one_model:
            _require_public(self._bottom, decode(state))
        state = untrained.with_first_record(state, self._job, self._network, self._start)
        return salts.in_first_state(state, self._job, self._run)

    def read(self, batch: int) -> Batch:
        """A batch as it is trained: protected as the job says, and then augmented.

        The noise is keyed by the pixels, so in the other order each epoch would draw it anew.
        """
        return self._as_trained(self._true(batch), batch)

    def _true(self, batch: int) -> Batch:
        return self._studies.training(self._places_read(batch))

    def _places_read(self, batch: int) -> Indices:
        places, read = self._order.places_in(batch), self._studies.places_read
        return read(batch, places) if read else places

    def _as_trained(self, true: Batch, batch: int) -> Batch:
        labels = true.labels
        if self._protection:
            # By the first view alone, so that a job with other variables gets no new answers.
            keyed = true._replace(scans=self._network.packing.views_in(true.scans)[:, 0])
            labels = self._protection.answers(keyed, self._places_read(batch))
        scans = self._noisy(true.scans)
        if (augment := self._network.augment) is None:
            return Batch(scans, labels)
        images, key = self._network.images(scans), self.chance_key(batch)
        return augmented(augment, images, labels, *key, arithmetic=self._network.arithmetic)

    def _for_a_step(self, batch: int) -> tuple[Batch, Floats, torch.Tensor]:
        """Returns the true batch, and the labels and the images that are trained on."""
        read = self._as_trained(true := self._true(batch), batch)
        if not self._protection:  # an `augment` may make labels, and those are no noise
            true = true._replace(labels=read.labels)
        require_finite(_AT_THE_START, [images := self._network.images(read.scans)])
        return true, read.labels, images

    def begin(self, state: bytes, batch: int) -> HospitalPass:
        true, labels, images = self.reading.take(batch)
        weights, key = copies_of(state, _is_read_by_a_pass), self.chance_key(batch)
        record = untrained.of_batch(weights, self._network, true, labels)
        if self._protection and GAIN in weights and self._network.arithmetic > SECOND.arithmetic:
            # The network learns the noise in its labels by heart, which a gain would amplify.
            record[GAIN] = torch.zeros_like(weights[GAIN])
        given = weights, images, labels, key, record, self._has_zeros_sent(len(labels))
        return _Pass(self._network, self._bottom, self.loss, *given, self.reading.read_the_next)

    def is_finite_alone(self, batch: int) -> bool:
        """Tries a batch on the first weights and with no trunk, so only its studies can fail."""
        studies = self._job.batch_studies(self._name, batch)
        try:
            own = self.begin(self.initial_state(), batch)
            own.turn(np.ones(studies * self.cut.feature_bytes // 4, np.float32).tobytes())
            wire, sent = self._network.wire, own.activations
            own.finish(wire.pack_gradient(wire.unpack(sent), wire.bitmaps_in(sent)))
        except NonFiniteError:
            return False
        return True

    def last_batches(self) -> list[int]:
        """Returns the batches on which the model is settled once every batch has been trained."""
        steps = self._job.steps_of(self._name)
        return Batches(steps, below=steps).to_measure(self._job.batches_of(self._name))

    def chance_key(self, batch: int) -> tuple[draws.Key, ...]:
        """Of whatever bottom and head draw in a pass, as for dropout."""
        return self._job.seed, self._secret, batch

    def apply(self, state: bytes, gradient: bytes, progress: float) -> bytes:
        tensors, steps = copies_of(state), self._job.steps_of(self._name)
        # Learning rates fall with the site's own work, since a slow site trains on after the rest
        # are done.
        done = optimisers.updates_in(tensors) / steps
        self.update(tensors, copies_of(gradient), self.rules(steps, done, progress))
        return encode(tensors)

    def rules(self, updates: int, done: float, progress: float) -> dict[str, Rule]:
        return self._rules.at(updates, done, progress)

    def update(self, state: Tensors, gradients: Tensors, rules: dict[str, Rule]) -> None:
        parts = [self._bottom, self._network.head]
        # With one model, the head for which a network may bring an optimiser is at the servers.
        factories = {} if self._job.network.one_model else self._network.optimisers
        # An optimiser may mix its weights' gradients, as clipping does. If it had the regression's,
        # the head would come to depend on the variables, and so would all that it sends.
        is_new = self._job.versions.arithmetic > SECOND.arithmetic
        apart = [name for name in parts[1].trained if is_new and name.startswith(REGRESSION)]
        optimisers.update(state, gradients, parts, rules, factories, apart=apart)
        for part in parts:
            part.blend_statistics(state, gradients)
        untrained.note(state, gradients)

    def begin_settling(self, state: bytes, batches: list[int], fits_offsets: bool) -> Settling:
        own = self._network, self._bottom, self.findings, self.read, self.chance_key
        return settling.BatchesForward(*own, state, batches, self._job, self._name, fits_offsets)

    def settled(self, state: bytes, settlement: bytes) -> bytes:
        return settling.settled(state, settlement, self._network, self._job, self._name)

    def inputs_to_tell(self, state: bytes) -> Inputs | None:
        return untrained.inputs_of(state, self._job.scans) if self._job.network.one_model else None

    def held_out_activations(self, state: bytes, batch: int) -> memoryview:
        sent = np.array([places[0] for places in self._scored_in(batch)])
        images = self._images(self._studies.held_out(sent))
        return self._network.wire.pack(self._bottom.infer(decode(state), images), with_zeros=True)

    def held_out_results(self, state: bytes, batch: int, features: bytes) -> bytes:
        network, weights = self._network, decode(state)
        received = from_wire(features, network.feature_shape)

        def logits_of(studies: Batch, rows: Indices) -> torch.Tensor:
            bottom = self._bottom
            skips = bottom.skips(weights, self._images(studies)) if bottom.has_skips else ()
            return settling.logits_of(network, weights, received[rows], skips)

        return self._results_in(batch, logits_of)

    def _results_in(self, batch: int, logits_of: Callable[[Batch, Indices], torch.Tensor]) -> bytes:
        """Returns the results of all the studies that take an answer from a row of that batch."""
        pairs = [(row, at) for row, places in enumerate(self._scored_in(batch)) for at in places]
        results, size = [], self._job.batch_size
        for rows, places in (np.array(pairs[n : n + size]).T for n in range(0, len(pairs), size)):
            studies = self._studies.held_out(places)
            found = self._results(logits_of(studies, rows), torch.tensor(studies.labels))
            results.append(found | {"places": torch.tensor(places)})
        return encode(_joined(results))

    def _loss_takes(self, labels: torch.Tensor) -> bool:
        from splitledger.learning.network.check import loss_takes

        with torch.enable_grad():
            return loss_takes(self._network, labels.numpy())

    def _results(self, logits: torch.Tensor, labels: torch.Tensor) -> Tensors:
        # A user's loss may write to its arguments, so it gets copies.
        loss = self._network.ending.scoring_loss()
        is_known = (~labels.isnan()).reshape(len(labels), -1)
        known, counts = is_known.sum(1), torch.ones(len(labels), dtype=torch.bool)
        # A protected job must not fail for a missing label, even if its loss cannot take one.
        if self._protection and not (is_known.all() or self._loss_takes(labels)):
            counts = is_known.all(1)
            known = known * counts
        given = (logits, labels) if counts.all() else (logits[counts], labels[counts])
        one = loss(*(each.clone() for each in given)) if counts.any() else logits.new_zeros(())
        losses = one.expand(len(labels))
        # In double precision, or the probabilities of sure findings would all be 1.
        predictions, labels = self.task.condense(self.task.predict(logits.double()), labels)
        return {"predictions": predictions, "labels": labels, "losses": losses, "known": known}

    def held_out(self, results: list[bytes]) -> HeldOut:
        as_sent = _joined([decode(each) for each in results])
        as_listed = as_sent["places"].argsort()
        rows = {name: each[as_listed].numpy() for name, each in as_sent.items()}
        known = rows["known"]  # a batch's loss is a mean over its known labels
        loss = (rows["losses"][known > 0] * known[known > 0]).sum() / max(1, known.sum())
        return HeldOut(rows["predictions"], rows["labels"], float(loss))

    def score(self, state: bytes, results: list[bytes]) -> Scores:
        predictions, labels, loss = self.held_out(results)
        measures = self.task.measure(predictions.copy(), labels.copy(), self.findings)
        record = untrained.Untrained(state, self._network, self.findings)
        lacking = missed(self.task, measures, predictions, labels, self.findings)
        values = {name: 0.0 for name, takes_zero in lacking.items() if takes_zero}
        values |= perfect(self.task, measures, predictions, labels, self.findings)
        measures = measures | {n: replace(measures[n], value=each) for n, each in values.items()}
        is_partial = not all(lacking[name] for name in lacking.keys() - record.findings)
        shown = record.measured(measures)
        return Scores(loss, self.task.metric, shown, self.task.higher_is_better, is_partial)

    def unlearned(self) -> dict[str, Measure]:
        """What the held-out labels allow to be measured, whatever is predicted."""

        def zeros(_: Batch, rows: Indices) -> torch.Tensor:
            return torch.zeros(len(rows), *self._network.logit_shape)

        results = [self._results_in(batch, zeros) for batch in range(self.held_out_batches)]
        return self.score(b"", results).measures

    def _images(self, held_out: Batch) -> torch.Tensor:
        return self._network.images(self._noisy(held_out.scans))

    def _noisy(self, scans: Floats) -> Floats:
        return privacy.noisy_scans(scans, self._job.privacy, self._secret, self._network.packing)

    def _scored_in(self, batch: int) -> list[list[int]]:
        return self._scored[batch * self._job.batch_size : (batch + 1) * self._job.batch_size]


def _joined(results: list[Tensors]) -> Tensors:
    return {name: torch.cat([each[name] for each in results]) for name in results[0]}


def _is_read_by_a_pass(name: str) -> bool:
    return not name.startswith(KEPT) or name in untrained.RECORD


def _require_public(bottom: Part, state: Tensors) -> None:
    """Refuses starting weights with another bottom than the one model is exported with."""
    if not all(state[name].equal(weight) for name, weight in bottom.initial.items()):
        raise BadInputError(
            "The run that `start` names had another frozen bottom, so its trunk does not fit this "
            "job's. Keep that run's `seed`, and the layers and the weights of its bottom."
        )


class _Pass:
    def __init__(
        self,
        network: BuiltNetwork,
        bottom: Part,
        loss: Loss,
        weights: Tensors,
        images: torch.Tensor,
        labels: Floats,
        key: tuple[draws.Key, ...],
        record: Tensors,  # goes with the gradient, in place of any tensor of the same name
        with_zeros: bool,
        once_made: Callable[[], None],  # for work that would hold up the activations
    ) -> None:
        self._record, self._once_made = record, once_made
        self._network, self._loss, self._weights, self._key = network, loss, weights, key
        self._targets = torch.tensor(labels)
        require_finite(_AT_THE_START, [weights[name] for name in bottom.initial])
        run = BottomRun(is_tiled=network.wire.is_exact)
        self._bottom = bottom.train(weights, images, *key, through=run)
        self._last = run.last
        self._flow: flows.Flow | None = None
        self._head: PartPass | None = None
        self._head_gradients: Tensors = {}
        # The check has seen one pass. A `forward` that takes another way here still loses nothing.
        with_zeros |= bool(network.cut.bitmap_bits and last_arithmetic(self._bottom.output))
        self._sent, self._bitmaps = self._packed(with_zeros)
        if self._bitmaps and not any(map(np.any, self._bitmaps)):
            # No value would come back, to say whether the gradient is missing.
            self._sent, self._bitmaps = self._packed(with_zeros=True)
        self.loss = math.nan

    def _packed(self, with_zeros: bool) -> tuple[memoryview, Bitmaps]:
        wire, last = self._network.wire, self._last
        if last and not wire.is_plain:  # so its size must be known before it leaves
            if not with_zeros:
                return flows.without_zeros(wire, last, self._bottom.output)
            last.forward_until(last.studies)
        return (sent := wire.pack(self._bottom.output, with_zeros)), wire.bitmaps_in(sent)

    @property
    def activations(self) -> memoryview:
        if self._last:
            self._last.forward_until(self._last.studies)
        self._once_made()
        return self._sent

    def leaving(self) -> tuple[memoryview, Making]:
        return self._sent, self._make

    def _make(self, size_bytes: int) -> None:
        if self._last and self._network.wire.is_plain:
            self._last.forward_until(math.ceil(size_bytes / self._network.cut.activation_bytes))
        if size_bytes >= len(self._sent):
            self._once_made()

    def arriving(self, into: memoryview) -> Arriving:
        wire = self._network.wire
        if not (self._last and self._network.cut.has_gradient and flows.can_flow(wire, into)):
            return lambda _: None
        self._flow = flow = flows.arriving_in(into, wire, self._bottom.output, self._bitmaps)
        work_on = self._last.expect(flow.tensor)

        def arrived(size_bytes: int) -> None:
            work_on(flow.unpack(size_bytes))

        return arrived

    def turn(self, features: Buffer) -> bytes:
        with alone(self._network.head.is_users):  # a loss may read what the head has left somewhere
            return self._turn(features)

    def _turn(self, features: Buffer) -> bytes:
        network = self._network
        received = from_wire(features, network.feature_shape).requires_grad_()
        head = network.head.train(self._weights, received, *self._key, skips=self._bottom.skips)
        given = network.packing, self._weights, head.output, self._bottom.skips
        beside = variable_gradients(*given, lambda each: self._loss(each, self._targets.clone()))
        loss = self._loss(head.output, self._targets)
        gradients = head.gradients(loss, torch.ones(()), features=received) | beside
        require_finite("the loss or its gradient is", [loss, *gradients.values()])
        self.loss = loss.item()
        feature_gradient = gradients.pop("features")
        self._head, self._head_gradients = head, gradients
        return bytes(to_wire(feature_gradient))

    def finish(self, activation_gradient: Buffer) -> bytes:
        if not self._network.cut.has_gradient:
            return encode(self._head_gradients | self._record)
        flow, self._flow = self._flow, None
        if flow and flow.stands_for(activation_gradient):
            flow.unpack(len(activation_gradient))
            received = flow.tensor
        else:
            received = self._network.wire.unpack_gradient(activation_gradient, self._bitmaps)
        gradients = self._bottom.gradients(self._bottom.output, received, self._head)
        require_finite("the bottom's gradient is", gradients.values())
        return encode(without_minus_zero(gradients) | self._head_gradients | self._record)
