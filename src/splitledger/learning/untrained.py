"""Keeps track of what a hospital's weights have never been trained on, so that none is guessed.

A head has an output for every finding, even if the hospital has never labelled that finding. Such
an output looks like a probability, and is luck. Likewise a bottom that has only ever had several
different channels will take one grey picture copied into all of them, and make nonsense of it.

The *record* is a few flags in the hospital's state, beside its weights. A step's gradient carries
the flags of its batch, and applying the step sets those that the batch has. So the record
is exact for each snapshot, is rebuilt and replayed with the weights, goes with them into a job that
has `[start]`, and never leaves the hospital. It is made from the labels as they are protected.

Under label protection, noise can set the flag of a finding that has no label. So a second set of
flags is made from the true labels. Nothing that is trained, scored or shared may depend on those.

With one model, any hospital's labels train a finding for all. So there the trunk has the flags for
the findings (`pooling.py`), and a settlement puts those in the place of the hospital's own.

A run with arithmetic 1 has no record, and all its outputs are shown, as they always were.
"""

import functools
import itertools
from collections.abc import Collection, Mapping, Sequence
from typing import Protocol

import numpy as np
import torch
from torch import Tensor

from splitledger.config.job import Job
from splitledger.config.scans import Scans
from splitledger.config.versions import THIRD
from splitledger.learning.adding import KEPT
from splitledger.learning.network.building import BuiltNetwork
from splitledger.learning.packing import Packing
from splitledger.learning.studies import Batch, Floats, Shape
from splitledger.learning.tasks.task import Task
from splitledger.learning.tensors import Tensors, decode_unaligned, encode
from splitledger.protocol.models import Inputs, Measure

# A flag is a float, since `baseline` averages gradients as one array of floats.
_FINDINGS = f"{KEPT}seen.findings"  # for each finding, that a label has trained it
_TRULY = f"{KEPT}seen.true_findings"  # likewise for a true label. It may be `UNKNOWN`.
_GREY = f"{KEPT}seen.grey"  # that a scan has had the same picture in all of several channels
RECORD = _FINDINGS, _TRULY, _GREY
UNKNOWN = -1.0  # as a release before 0.5.0 has set the finding's flag, and kept no second one


def record_in(tensors: Tensors) -> Tensors:
    return {name: tensors[name] for name in RECORD if name in tensors}


def with_first_record(state: bytes, job: Job, network: BuiltNetwork, start: bytes | None) -> bytes:
    """Adds the record to a first state. Starting weights without one count as untrained."""
    if job.versions.arithmetic < 2:
        return state
    record = {_FINDINGS: torch.zeros(network.findings)}
    if network.packing.view_shape(network.input_shape)[0] > 1:
        record[_GREY] = torch.zeros(1)
    inherited = record_in(decode_unaligned(start)) if start else {}
    if job.versions.arithmetic > THIRD.arithmetic:
        record[_TRULY] = torch.zeros(network.findings)
        if start:
            inherited[_TRULY] = true_flags(start, network.findings)
    record |= {
        name: each
        for name, each in inherited.items()
        if name in record and each.shape == record[name].shape
    }
    return encode(decode_unaligned(state) | record)


def of_batch(state: Tensors, network: BuiltNetwork, true: Batch, labels: Floats) -> Tensors:
    """Returns the record of one batch. It is not looked at for what the `state` has seen.

    The `labels` are as they are trained. Noise and augmentation would hide that a scan is grey.
    """
    record = record_in(state)
    if _FINDINGS in record and not record[_FINDINGS].all():
        record[_FINDINGS] = network.task.labelled(torch.tensor(labels), network.findings).float()
    if _TRULY in record and record[_TRULY].min() < 1:
        # Protection may drop a finding's few labels, which then train nothing.
        truth = torch.tensor(np.where(np.isnan(labels), labels, true.labels))
        record[_TRULY] = network.task.labelled(truth, network.findings).float()
    if _GREY in record and not record[_GREY]:
        # A blank placeholder is the same in every channel, and teaches nothing of grey pictures.
        has_grey = any(is_grey(scan, network) and np.ptp(scan) for scan in true.scans)
        record[_GREY] = torch.tensor([float(has_grey)])
    return record


def as_taught(outputs: Tensor, network: BuiltNetwork) -> Tensors:
    """Returns the record of the findings, given the one model's flag for each of its outputs."""
    is_one_each = len(outputs) == network.findings
    return {_FINDINGS: outputs if is_one_each else outputs.amax().repeat(network.findings)}


def true_flags(state: bytes, findings: int) -> Tensor:
    """Returns for each finding whether a true label has trained it: 1, 0 or `UNKNOWN`."""
    record = record_in(decode_unaligned(state))
    flags = record.get(_TRULY, UNKNOWN * record.get(_FINDINGS, torch.zeros(0)))
    return flags if flags.shape == (findings,) else torch.zeros(findings)


def without_unlabelled(state: bytes, truly: Tensor) -> bytes:
    """Clears the flag of each finding that had no true label. The result may never leave."""
    tensors = decode_unaligned(state)
    if _FINDINGS not in tensors:
        return state
    return encode(tensors | {_FINDINGS: tensors[_FINDINGS] * (truly != 0)})


def inputs_of(state: bytes, scans: Scans | None) -> Inputs:
    grey = record_in(decode_unaligned(state)).get(_GREY, True)
    return Inputs(takes_grey=bool(grey), from_dataset=bool(scans and scans.dataset))


def of_one_model(outputs: Tensor, network: BuiltNetwork, takes_grey: bool | None) -> Tensors:
    """Returns a whole record. Its flag for grey scans is NaN if that is not known."""
    channels = network.packing.view_shape(network.input_shape)[0]
    unless_told = torch.nan if channels == 3 else float(channels == 1)
    grey = unless_told if takes_grey is None else float(takes_grey)
    return as_taught(outputs, network) | {_GREY: torch.tensor([grey])}


def note(state: Tensors, gradients: Tensors) -> None:
    """Updates the record in place, for a step that is being applied."""
    for name, seen in record_in(gradients).items():
        state[name].masked_fill_(seen > 0, 1)


class Ends(Protocol):
    """What goes into a network and what comes out, which an exported model knows too."""

    @property
    def task(self) -> Task: ...

    @property
    def input_shape(self) -> Shape: ...

    @property
    def packing(self) -> Packing: ...

    @property
    def logit_shape(self) -> Shape: ...


def is_grey(scan: Floats, network: Ends) -> bool:
    return scan.ndim < len(network.input_shape) or network.packing.has_grey_view(scan)


class Untrained:
    """What follows from the record in a hospital's state, for those who show its predictions."""

    def __init__(
        self, state: bytes, network: Ends, findings: Sequence[str], named: Sequence[str] = ()
    ) -> None:
        """An exported model has no state, but has `named` its untrained findings."""
        record = record_in(decode_unaligned(state)) if state else {}
        self._flags = record.get(_FINDINGS, torch.tensor([f not in named for f in findings])) == 0
        self.findings = list(itertools.compress(findings, self._flags.tolist()))
        grey = record.get(_GREY, torch.ones(1))
        self.takes_grey = None if grey.isnan() else bool(grey)  # None if it is not known
        self._network, self._every = network, findings
        self._withheld = self._probe().isnan() if self.findings else torch.tensor(False)
        self.is_wholly = bool(self._withheld.all())  # so that the model predicts nothing

    def _probe(self) -> Tensor:
        task, logits = self._network.task, torch.zeros(1, *self._network.logit_shape)
        return task.withhold(task.predict(logits), self._flags)

    @functools.cached_property
    def columns(self) -> set[str]:
        """The names of those cells of `Task.row` that must be left empty."""
        if not self.findings:
            return set()
        row = self._network.task.row(self._probe()[0].numpy(), self._every)
        return {
            name
            for name, cell in row.items()
            if self.is_wholly or name in self.findings or cell != cell
        }

    def withheld(self, measured: Collection[str]) -> Collection[str]:
        """Returns the findings that are not predicted, which may be all that are `measured`."""
        return measured if self.is_wholly else self.findings if self._withheld.any() else ()

    def measured(self, measures: Mapping[str, Measure]) -> dict[str, Measure]:
        """Takes the values out of the measures of whatever is not predicted."""
        withheld = self.withheld(measures)
        return {
            name: Measure(None, each.counts, dict.fromkeys(each.others))
            if name in withheld
            else each
            for name, each in measures.items()
        }

    def warning(self) -> str | None:
        if not self.findings:
            return None
        what = "anything" if self.is_wholly else "that" if len(self.findings) == 1 else "those"
        return (
            f"No label at this hospital has trained {', '.join(self.findings)}, so its model "
            f"cannot predict {what}."
        )
