"""Trains again from the seed: one saved step after another, in one thread, in the log's order.

It borrows the layers and the optimisers from `learning/`. Which weights a step reads, and how
a group and a round are summed, are worked out here, from journal/step-in-detail.md. It always
computes with whole tensors, and works out for itself what a sparse cut should have sent of them.
"""

import math
import statistics
from collections import defaultdict

import numpy as np
import safetensors.numpy
from msgspec.structs import replace

from splitledger.config.numerics import PORTABLE
from splitledger.data.opening import open_hospital
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import RoundFacts
from splitledger.trunk.forks import ForkedTrunk
from tests.independent.evidence import Evidence, digest, keyed
from tests.independent.reading import Decided, Reading, Round

STUDY_VALUES = 32 * 64 * 64  # at the first cut


def _without_zeros(activations, gradient, full: int) -> tuple[bytes, bytes]:
    """Each study's bitmap and the values that it marks; and the gradient of just those values."""
    values, slopes = (np.frombuffer(each, np.uint32) for each in (activations, gradient))
    studies = values.reshape(-1, STUDY_VALUES)
    marks = (studies != 0) | (len(studies) < max(4, full))  # a short batch keeps its zeros
    marked = zip(studies, marks, strict=True)
    pieces = ((np.packbits(kept, bitorder="little"), each[kept]) for each, kept in marked)
    sent = b"".join(piece.tobytes() for pair in pieces for piece in pair)
    return sent, slopes[marks.ravel()].tobytes()


class Retraining:
    def __init__(self, evidence: Evidence, reading: Reading) -> None:
        job, self._is_sparse = evidence.job, evidence.is_sparse
        if self._is_sparse:
            job = replace(job, network=replace(job.network, cut="float32"))
        self.applied: dict[str, int] = {}  # a hospital's steps, by the digest of its weights
        self.sizes: dict[str, tuple[int, int]] = {}  # of the activations and their gradient
        self.differences: list[str] = []
        self.payloads: dict[str, dict[str, str]] = {}  # digests, by step and message
        self.gradients: dict[str, str] = {}  # of bottom and head, unkeyed, by step
        self.parts: dict[int, dict[str, bytes]] = defaultdict(dict)  # by saved steps and party
        self._job, self._secrets, self._reading = job, evidence.secrets, reading
        self._models = {
            name: open_hospital(job, name, secret, evidence.starts.get(name), evidence.run)
            for name, secret in self._secrets.items()
        }
        self._states = {name: {0: model.initial_state()} for name, model in self._models.items()}
        # One process has one kind of kernels, and this one has the hospitals'.
        kind = Trunk if job.numerics == PORTABLE else ForkedTrunk
        self._trunk = kind(job, evidence.starts.get("trunk-0"))
        self._trunk_state = self._trunk.initial_state()
        self._served = {0: self._trunk.served(self._trunk_state)}
        self._last_reader = {step.save.version: n for n, step in enumerate(reading.saved)}
        self._pending: list[tuple[Decided, bytes]] = []  # with their trunk gradients
        self._full = {name: evidence.place(name, 0)[2] for name in evidence.studies}
        self._batches = {
            name: job.epochs * math.ceil(studies / job.batch_size)
            for name, studies in evidence.studies.items()
        }
        self._train()

    def _train(self) -> None:
        rounds = {closing.steps: closing for closing in self._reading.rounds}
        self._keep_parts(0)
        for index, step in enumerate(self._reading.saved):
            save = step.save
            states = self._states[step.hospital]
            if save.version not in self._served or save.private_version not in states:
                self.differences.append(f"{step.step_id} read weights that it could not have")
                return
            self._step(step)
            if self._last_reader[save.version] == index:
                del self._served[save.version]
            if index + 1 in rounds:
                self._round(rounds[index + 1], step)
            self._keep_parts(index + 1)

    def _step(self, step: Decided) -> None:
        save, model, states = step.save, self._models[step.hospital], self._states[step.hospital]
        own = model.begin(states[save.private_version], step.batch)
        middle = self._trunk.forward(self._served[save.version], own.activations)
        feature_gradient = own.turn(middle.features)
        activation_gradient, trunk_gradient = middle.backward(feature_gradient)
        sent, returned = own.activations, activation_gradient
        self._compare_norms(step, trunk_gradient)
        if self._is_sparse:
            sent, returned = _without_zeros(sent, returned, self._full[step.hospital])
        self.sizes[step.step_id] = len(sent), len(returned)
        self.payloads[step.step_id] = {
            "Activations": digest(sent),
            "Features": digest(middle.features),
            "FeatureGradient": digest(feature_gradient),
            "ActivationGradient": digest(returned),
        }
        gradient = own.finish(activation_gradient)
        self.gradients[step.step_id] = digest(gradient)
        self._compare(step.step_id, digest(trunk_gradient), save.trunk_digest)
        digits = 24 if self._job.data.findings else 32  # as the rest is then of the step's inputs
        secret, name = self._secrets[step.hospital], f"vote {step.step_id} {step.batch}"
        own_digest = keyed(secret, name.encode() + bytes.fromhex(keyed(secret, gradient)))
        self._compare(step.step_id, own_digest[:digits], save.private_digest[:digits])
        applied = max(states)
        states[applied + 1] = model.apply(states[applied], gradient, step.progress)
        self.applied[digest(states[applied + 1])] = applied + 1
        states.pop(applied + 1 - self._job.in_flight, None)
        self._pending.append((step, trunk_gradient))

    def _compare_norms(self, step: Decided, gradient: bytes) -> None:
        """The log's number decides a step's weight, so it is computed here as well."""
        norm = math.hypot(*map(np.linalg.norm, safetensors.numpy.load(gradient).values()))
        if not math.isclose(logged := step.save.gradient_norm, norm, rel_tol=1e-3):
            self.differences.append(f"{step.step_id} has norm {norm}, but the log has {logged}")

    def _terms(self) -> list[tuple[Decided, dict[str, np.ndarray]]]:
        """Returns each pending group's first step with the group's sum."""
        terms = []
        for step, gradient in self._pending:
            if step.leads:
                terms.append((step, {}))
            for name, values in safetensors.numpy.load(gradient).items():
                terms[-1][1][name] = terms[-1][1].get(name, np.float32(0)) + values
        for step, total in terms:
            if step.group:
                content = digest(safetensors.numpy.save(total))
                self._compare(f"the group of {step.step_id}", content, step.group.sum_digest)
        return terms

    def _round(self, closing: Round, last: Decided) -> None:
        bound, terms, subtotals, sums = (
            self._job.staleness_steps,
            self._terms(),
            defaultdict(dict),
            {},
        )
        pending, self._pending = [step for step, _ in self._pending], []
        weights = [step.factor for step in pending]
        for step, term in terms:
            own = subtotals[step.save.shard[0]]
            for name, values in term.items():
                own[name] = own.get(name, np.float32(0)) + values * np.float32(step.factor)
        for subtotal in subtotals.values():
            for name, values in subtotal.items():
                sums[name] = sums.get(name, np.float32(0)) + values
        total = safetensors.numpy.save(sums)
        staleness = sum(min(step.late, bound) for step in pending) / len(pending)
        own = (each.batch / self._batches[each.hospital] for each in pending)
        shares = min(last.progress, statistics.fmean(own)), last.unfinished
        facts = RoundFacts(closing.version, len(pending), math.fsum(weights), staleness, *shares)
        self._trunk_state = self._trunk.advance(self._trunk_state, total, facts)
        served = self._trunk.served(self._trunk_state)
        if closing.version in self._last_reader:
            self._served[closing.version] = served
        what = f"round {closing.version}"
        self._compare(what, digest(total), closing.sum_digest)
        self._compare(what, digest(served), closing.served_digest)
        if closing.state_digest:
            self._compare(what, digest(self._trunk_state), closing.state_digest)

    def _keep_parts(self, steps: int) -> None:
        if any(snapshot.steps == steps for snapshot in self._reading.snapshots):
            self.parts[steps] = {name: states[max(states)] for name, states in self._states.items()}
            if not self._pending:
                self.parts[steps]["trunk"] = self._trunk_state
                self._compare_statistics(steps)

    def _compare_statistics(self, steps: int) -> None:
        """Settlements are of the last 32 batches or an epoch, and these of 8 or of 256 studies."""
        served, saved = self._trunk.served(self._trunk_state), self._reading.saved[:steps]
        for snapshot in (each for each in self._reading.snapshots if each.steps == steps):
            for name in snapshot.parts.keys() - {"trunk"}:
                model, so_far = self._models[name], b""
                trained = sorted(step.batch for step in saved if step.hospital == name)
                last = trained[-min(32, self._job.batches_of(name)) :]
                measured = last[-max(8, -(-256 // self._job.batch_size)) :]
                for batch in measured if model.has_trunk_statistics else ():
                    activations = model.begin(self.parts[steps][name], batch).activations
                    so_far = self._trunk.measure(served, activations, so_far)
                computed = digest(so_far) if so_far else "none"
                what = f"measuring {name} at step {steps}"
                self._compare(what, computed, snapshot.statistics.get(name, "none"))
                settling = model.begin_settling(self.parts[steps][name], last, True)
                sent = map(settling.activations, settling.batches)
                own = settling.finish([self._trunk.infer(served, each, so_far) for each in sent])
                what, filed = f"settling {name} at step {steps}", snapshot.settlements.get(name)
                self._compare(what, keyed(self._secrets[name], own), filed or "none")

    def _compare(self, what: str, computed: str, logged: str) -> None:
        if computed != logged:
            self.differences.append(f"{what} gives {computed}, but the log has {logged}")
