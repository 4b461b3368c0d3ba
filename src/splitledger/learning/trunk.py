"""The trunk: its passes, the sum of a round, and the rule that makes the next version.

A step's gradient is applied several rounds after it read the weights. So passes are not served the
weights as they are, but where they will be by then if they keep moving as in the last round. The
difference is the *lead*, and is kept with the optimiser's state.

What all the studies of a batch ask of the features alike only shifts the logits. Stale gradients
overshoot in that direction before any other, and a head's bias can do the same without delay. So a
pass takes most of the batch's mean out of the features' gradient, which is called *centring*.

A pass normalises by its own batch, so each bottom and head learn around their own hospital's means.
No running statistics could suit them all, and any would go stale as the trunk moves on. So rounds
leave them alone, and `measure` finds one hospital's on the very version that is to score. Only a
job with one model pools them: see `pooling.py`.

Weight decay pulls a matrix that was drawn at random towards zero, so that the draw is forgotten. It
pulls one that was pretrained, or comes from an earlier run, towards its starting values instead.
Every party that makes versions has those *anchors* already, so they are no part of the state.

Frozen weights never change, and every party that computes the trunk has them from its initial
state. So a round leaves them out of the state that it makes, and they are neither sent nor stored
again. Only a snapshot's part is `whole`, so that it can be used without the run.

Every version is finite, whatever the hospitals send. `advance` is the only place that makes one,
and it *skips* a round whose result is not finite: the weights and the optimiser stay as they were.
That depends on nothing but the round's inputs, so every server and every replay skips the same.
The hospitals have applied that round's steps, so the trunk then takes no more, and the job stops.
"""

import functools
import logging
from collections.abc import Callable, Sequence

import torch

from splitledger.config.job import Job
from splitledger.config.versions import FIRST, FOURTH, SECOND
from splitledger.errors import BadInputError
from splitledger.learning import hyperparameters, optimisers, owners, pooling
from splitledger.learning.adding import HALTED, KEPT, add_up, is_halted, pack_narrowly, served_of
from splitledger.learning.layout import Allocate, header_of, pack, private_memory, views
from splitledger.learning.measuring import REDRAWS, add_passes
from splitledger.learning.network.building import network_of
from splitledger.learning.network.one_model import FIXED, TAUGHT
from splitledger.learning.tensors import (
    Tensors,
    decode,
    decode_unaligned,
    encode,
    in_place,
    require_finite,
    to_wire,
)
from splitledger.learning.trunk_pass import Pass, Prepared, key_of, users_code
from splitledger.learning.update_rules import RoundRules
from splitledger.protocol.budget import SMALL_BYTES, further_subtotals
from splitledger.protocol.chunks import chunks_bytes
from splitledger.protocol.models import (
    Arriving,
    Buffer,
    NonFiniteError,
    RoundFacts,
    TrunkSizes,
)

log = logging.getLogger(__name__)

# Of the weights. A user's optimiser works on a copy of a state as large as Adam's, and of the sum.
_OWN_OPTIMISER_COPIES = 6
_STALE = "stale"  # is kept beside each statistic of a state whose weights have moved on without it


class Trunk:
    """Implements `TrunkModel`. Any number of threads may share it."""

    def __init__(self, job: Job, start: bytes | None = None, in_bfloat16: bool = False) -> None:
        """`start` is a part of another run's snapshot, to take the first weights from.

        It computes with this process's numerics. `trunk/forks.py` has one with the job's.
        """
        self._precision = functools.partial(torch.autocast, "cpu", torch.bfloat16, in_bfloat16)
        is_narrow = in_bfloat16 and job.versions.arithmetic != FIRST.arithmetic
        self._pack = pack_narrowly if is_narrow else pack
        self._start, self._in_bfloat16 = start, in_bfloat16
        self._job = job
        self._network = network_of(job)
        self._last_read: tuple[Buffer, Tensors] = (b"", {})
        self._centring = 0 if self._network.optimisers else hyperparameters.centring(job)
        self._frozen = self._network.trunk.frozen_statistics()
        self._anchored = self._matrices_to_anchor()
        self._rules = RoundRules(job, self._network, self._network.schedule)
        self.cut = self._network.cut
        self._left_out = _left_out_of_versions(job)

    def held_bytes(self, studies: int) -> int:
        return self._network.held_bytes(studies, may_be_tiled=not self._in_bfloat16)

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
        training, is_new = self._job.training, self._network.arithmetic > SECOND.arithmetic
        is_frozen = is_new and training.trunk_learning_rate == training.head_learning_rate == 0
        # Its statistics are pooled anew, unless no weight could adapt to new ones.
        if start and self._job.network.one_model and not is_frozen:
            start = encode(decode_unaligned(start) | {FIXED: torch.zeros(1)})
        return optimisers.first_state(self._network.trunk.initial, start)

    def arriving(self, room: memoryview, served: Callable[[], Buffer]) -> Arriving:
        return lambda _: None

    @functools.cached_property
    def can_start_early(self) -> bool:
        """Whether `prepare` may be given activations that are still arriving."""
        if not self._network.wire.is_exact:
            return False
        study = memoryview(bytes(self.cut.activation_bytes))
        with self._precision():
            return bool(Prepared(self._network, self._network.trunk.initial, study, 1).first)

    @users_code()
    def prepare(self, served: Buffer, activations: Buffer, is_early: bool = False) -> Prepared:
        if HALTED in (weights := self._weights(served)):
            raise NonFiniteError("the trunk has skipped a round, whose result was not finite")
        with self._precision():
            return Prepared(self._network, weights, activations, is_early * self._job.batch_size)

    def forward(self, served: Buffer, activations: Buffer, may_overwrite: bool = False) -> Pass:
        """Begins a pass. If it `may_overwrite` the activations, their gradient may replace them."""
        return self.go_on(self.prepare(served, activations), may_overwrite)

    @users_code()
    def go_on(self, prepared: Prepared, may_overwrite: bool) -> Pass:
        """As `forward`, once all the activations have arrived."""
        network, as_logits = self._network, None
        shapes = network.logit_shape, network.label_shape
        if network.choice.one_model and network.ending.pulls_other_classes(*shapes):
            as_logits = network.ending.in_training.as_logits
        with self._precision():
            prepared = prepared.completed()
            return Pass(network, prepared, self._centring, self._pack, may_overwrite, as_logits)

    @users_code()
    def measure(self, served: Buffer, activations: Buffer, so_far: bytes) -> bytes:
        network, received = self._network, self._network.wire.unpack(activations)
        weights, means = self._weights(served), decode(so_far) if so_far else {}
        redraws = REDRAWS if network.arithmetic > FOURTH.arithmetic and not so_far else 0
        with self._precision():
            add_passes(means, network.trunk, weights, received, key_of(network, received), redraws)
        return encode(means)

    @users_code()
    def infer(self, served: Buffer, activations: Buffer, statistics: bytes = b"") -> bytes:
        received = self._network.wire.unpack(activations)
        weights = self._weights(served) | (decode(statistics) if statistics else {})
        with self._precision():
            features = self._network.trunk.infer(weights, received).float()
        require_finite("the activations or the trunk's features are", [features])
        if self._job.network.one_model:
            features = pooling.marking_untaught(features, weights, self._network.pools_classes)
        return bytes(to_wire(features))

    def served(self, state: Buffer) -> bytes:
        return bytes(served_of(state))

    @property
    def served_bytes(self) -> int:
        weights = self._network.trunk.initial
        kept = {name: weights[name].numpy() for name in weights.keys() - self._left_out}
        return len(header_of(kept)[0]) + sum(each.nbytes for each in kept.values())

    @functools.cached_property
    def frozen_weights(self) -> Tensors:
        """Those that versions leave out, exactly as version 0 serves them."""
        first = views(served_of(self.initial_state())) if self._left_out else {}
        return {name: torch.tensor(first[name]) for name in self._left_out}

    def whole(self, state: Buffer) -> bytes:
        return bytes(self.whole_in(state, private_memory) if self._left_out else state)

    def whole_in(self, state: Buffer, allocate: Allocate) -> memoryview:
        frozen = {name: weight.numpy() for name, weight in self.frozen_weights.items()}
        return pack(frozen | views(state), allocate)

    def is_spoilt(self, state: Buffer) -> bool:
        return is_halted(state)

    def shared(self, served: Buffer) -> bytes:
        return bytes(served)

    def add(
        self,
        total: Buffer | None,
        gradients: Sequence[tuple[float, Buffer]],
        allocate: Allocate | None = None,
    ) -> bytes:
        return bytes(add_up(total, gradients))

    def advance(self, state: Buffer, total: Buffer, facts: RoundFacts) -> bytes:
        return bytes(self.next_state(state, total, facts, private_memory))

    def advance_in_place(self, state: Buffer, total: Buffer, facts: RoundFacts) -> bytes:
        return self.advance(state, total, facts)

    def set_aside(self, data: Buffer) -> bytes:
        return bytes(data)

    def next_state(
        self, state: Buffer, total: Buffer, facts: RoundFacts, allocate: Allocate
    ) -> Buffer:
        """As `advance`, into memory that `allocate` gives."""
        arrays = {name: each for name, each in views(state).items() if name not in self._left_out}
        try:
            return self.apply(pack(arrays, allocate), total, facts, allocate)
        except NonFiniteError as error:
            log.warning("skips round %d, which would make `%s` not finite", facts.number, error)
        counters = {key: torch.tensor(arrays[key]) for key in arrays.keys() & optimisers.COUNTERS}
        optimisers.skip(counters)
        if self._job.versions.arithmetic > SECOND.arithmetic:
            counters[HALTED] = torch.ones(1)
        return pack(arrays | {key: each.numpy() for key, each in counters.items()}, allocate)

    @users_code()
    def apply(
        self, state: memoryview, total: Buffer, facts: RoundFacts, allocate: Allocate
    ) -> memoryview:
        """Applies a round to a writable state, and returns that unless its layout must change."""
        is_fixed = self._network.trunk.momenta.keys() > self._frozen and pooling.is_fixed(state)
        rules = self._rules.at(facts, is_fixed)
        weight = pooling.weight_of(total) if self._job.network.one_model else 0.0
        update = functools.partial(self._update, facts, weight, rules, self._anchors)
        if self._left_out and not self._left_out.isdisjoint(arrays := views(state)):
            state = pack({name: arrays[name] for name in arrays.keys() - self._left_out}, allocate)
        return owners.update_in_place(state, total, update, self._owners, allocate)

    @functools.cached_property
    def _owners(self) -> int | None:
        if self._network.has_own_round_optimiser:
            return None
        sizes = [self._network.trunk.initial[name].nbytes for name in self._network.trunk.trained]
        return owners.owners_for(sizes)

    def _update(
        self,
        facts: RoundFacts,
        weight: float,
        rules: dict[str, optimisers.Rule],
        anchors: Tensors,
        tensors: Tensors,
        sums: Tensors,
    ) -> None:
        """Updates one owner's share of the state, in place."""
        network = self._network
        reported = {name: sums.pop(name) for name in sums.keys() - network.trunk.trained}
        for name in reported.keys() - self._frozen:
            pooling.pool(name, tensors[name], reported[name], weight, facts)
        # The old lead is not needed any more, so its room keeps the old weight meanwhile.
        leads = {name: optimisers.kept(tensors, "lead", name).copy_(tensors[name]) for name in sums}
        gradients = {name: total.div_(self._job.round_steps) for name, total in sums.items()}
        optimisers.update(tensors, gradients, network.in_rounds, rules, network.optimisers, anchors)
        if network.has_own_statistics:
            for name in (network.trunk.momenta.keys() - self._frozen) & tensors.keys():
                optimisers.kept(tensors, _STALE, name)
        rounds = hyperparameters.rounds_ahead(self._job, facts)
        for name, lead in leads.items():
            torch.sub(tensors[name], lead, out=lead).mul_(rounds)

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

    def _weights(self, served: Buffer) -> Tensors:
        """Shared memory is read where it lies. Bytes are decoded once for all their passes."""
        if isinstance(served, memoryview):
            return self.frozen_weights | in_place(served)
        encoded, weights = self._last_read
        if encoded is not served:
            weights = self.frozen_weights | decode(served)
            self._last_read = (served, weights)
        return weights


def sizes_of(job: Job) -> TrunkSizes:
    network = network_of(job)
    frozen_bytes = sum(network.trunk.initial[name].nbytes for name in _left_out_of_versions(job))
    weights_bytes = network.trunk.weights_bytes - frozen_bytes
    is_adam = job.training.optimiser == "adam"
    copies = _OWN_OPTIMISER_COPIES if network.has_own_round_optimiser else int(is_adam)
    pass_bytes = network.held_bytes(job.batch_size, job.numerics.trunk != "bfloat16")
    moving = chunks_bytes(weights_bytes, job.trunk_servers) if weights_bytes > SMALL_BYTES else 0
    moving += further_subtotals(job, weights_bytes) * weights_bytes
    return TrunkSizes(pass_bytes, weights_bytes, frozen_bytes, copies * weights_bytes, moving)


def _left_out_of_versions(job: Job) -> frozenset[str]:
    if job.versions.arithmetic == FIRST.arithmetic:
        return frozenset()
    trunk = network_of(job).trunk
    flags = (FIXED, TAUGHT) if job.network.one_model else ()
    return frozenset(trunk.initial.keys() - {*trunk.trained, *trunk.momenta, *flags})
