"""One hospital's held-out studies, predicted by a model and measured with intervals.

Their activations meet the trunk as they do when the hospital scores itself, so the metric is the
one in its records. Nothing else leaves: the predictions and the labels are joined here.
"""

import dataclasses
import logging
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from splitledger.audit.models import held_out_results, open_as_trained
from splitledger.config.scans import Split
from splitledger.data.sides import Sides
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead, HeldOut
from splitledger.learning.intervals import Result, estimate
from splitledger.learning.studies import Floats, Identity, Indices
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import Measure, NonFiniteError
from splitledger.results.baselines import KeptBaseline
from splitledger.results.exported import ExportedModel
from splitledger.results.model import OwnModel, TrainedModel


@dataclass(frozen=True)
class Predicted:
    """Has each study's predictions, labels and patient, by a run's snapshot or by a baseline."""

    hospital: str
    model: OwnModel
    made_by: str  # such as "snapshot 2, after 48 steps"
    best_epoch: int | None  # if the validation studies have chosen it
    split: Split
    identities: list[Identity]
    held_out: HeldOut
    trained_on: Callable[[], frozenset[bytes]] = field(default=frozenset, kw_only=True)

    @property
    def patients(self) -> int:
        return len({each.group for each in self.identities})

    @property
    def studies_in_words(self) -> str:
        return "test studies" if self.split == "test" else "held-out studies"

    def predictions(self) -> Iterator[dict[str, object]]:
        return rows_of(self.model, self.identities, *self.held_out[:2])


@dataclass(frozen=True)
class Evaluated(Predicted):
    results: dict[str, Result]  # by finding


def rows_of(
    model: OwnModel | ExportedModel,
    identities: list[Identity],
    predictions: Floats,
    labels: Floats,
) -> Iterator[dict[str, object]]:
    """Yields a row for each study, from which every figure can be worked out again."""
    for who, prediction, label in zip(identities, predictions, labels, strict=True):
        cells = model.network.task.held_out_row(prediction, label, model.findings)
        cells |= dict.fromkeys(model.untrained.columns & cells.keys(), "")
        row: dict[str, object] = {"file": who.name, "patient": who.patient, "group": who.group}
        for name, cell in cells.items():
            row[f"predicted_{name}" if name in row else name] = "" if cell != cell else cell
        yield row


async def predicted(model: TrainedModel, split: Split) -> Predicted:
    name, credentials = model.config.name, Credentials(Path(model.config.credentials))
    site = open_as_trained(
        BottomAndHead, model.job, name, credentials, Path(model.config.state), scored=split
    )
    if not site.held_out_batches:
        raise BadInputError(
            f"{name} has no held-out studies. For the next run, set `scans.held_out_share`."
        )
    held_out = site.held_out([await _results(model, site, n) for n in range(site.held_out_batches)])
    number, snapshot = model.chosen
    made_by = f"snapshot {number}, after {snapshot.steps:,} steps"
    best_epoch = snapshot.epochs if snapshot.is_best else None
    found = made_by, best_epoch, split, site.held_out_identities(), held_out
    return Predicted(name, model, *found, trained_on=site.trained_on)


def of_a_baseline(baseline: KeptBaseline, hospital: str, split: Split) -> Predicted:
    kept, (model, trunk_part) = baseline.model_for(hospital), baseline.open(hospital)
    studies, trunk = baseline.held_out(hospital, split), Trunk(model.job)
    site = BottomAndHead(model.job, model.job.hospitals[0], model.secret, studies)
    try:
        results = held_out_results(site, model.own_part, trunk, trunk.served(trunk_part))
    except NonFiniteError:
        raise FatalError(
            f"{baseline.root} gives NaN or infinity for held-out studies of {hospital}. Check that "
            "they are scaled as in training."
        ) from None
    held_out = site.held_out(results)
    made_by = f"{baseline.kind} baseline, after epoch {kept.epoch}"
    best_epoch = kept.epoch if model.job.training.keeps_best else None
    found = made_by, best_epoch, split, studies.held_out_identities(), held_out
    return unseen(Predicted(hospital, model, *found, trained_on=site.trained_on), baseline.pictures)


def unseen(site: Predicted, behind: Sides) -> Predicted:
    """Refuses a test whose pictures have trained or validated the model at another hospital.

    The validation studies are the job's own, so for those it can only warn.
    """
    is_test = site.split == "test"
    known = behind.trained | behind.held_out if is_test else behind.trained
    if seen := [each.name for each in site.identities if not known.isdisjoint(each.pictures)]:
        words = (
            f"{len(seen):,} of {site.hospital}'s {site.studies_in_words}, such as {seen[0]}, have "
            f"pictures that another hospital has trained{' or validated' * is_test} this model on"
        )
        if is_test:
            raise BadInputError(f"{words}, so the scores would be too good. Remove their rows.")
        logging.getLogger(__name__).warning("Warning: %s, so the scores are too good.", words)
    return site


def for_own_eyes(site: Predicted) -> Predicted:
    """Returns what the hospital itself is shown. It rests on true labels, and is never shared."""
    if not isinstance(site.model, TrainedModel):
        return site
    own = site.model.for_own_eyes()
    is_same = own.untrained.findings == site.model.untrained.findings
    return site if is_same else dataclasses.replace(site, model=own)


def measured(site: Predicted, specificities: Sequence[float]) -> Evaluated:
    model, (predictions, labels, _) = site.model, site.held_out
    task = model.network.task

    def measuring(rows: Indices) -> dict[str, Measure]:
        figures = task.figures(predictions[rows], labels[rows], model.findings, specificities)
        return model.untrained.measured(figures)

    groups = np.array([each.group for each in site.identities])
    return Evaluated(**vars(site), results=estimate(task, measuring, groups))


async def _results(model: TrainedModel, site: BottomAndHead, batch: int) -> bytes:
    try:
        activations = site.held_out_activations(model.own_part, batch)
        features = await model.trunk.features(model.chosen, activations)
        return site.held_out_results(model.own_part, batch, features)
    except NonFiniteError:
        raise FatalError(
            f"Snapshot {model.chosen.number} gives NaN or infinity for held-out studies of "
            f"{model.config.name}. Run `splitledger predict` on its scans, which names each that "
            "fails, such as a blank one. If all fail, choose another with `--snapshot`."
        ) from None
