"""One hospital's held-out studies, predicted by a snapshot and measured with intervals.

Their activations meet the trunk as they do when the hospital scores itself, so the metric is the
one in its records. Nothing else leaves: the predictions and the labels are joined here.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from splitledger.audit.models import open_as_trained
from splitledger.config.scans import Split
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead, HeldOut
from splitledger.learning.intervals import Result, estimate
from splitledger.learning.studies import Floats, Identity, Indices
from splitledger.protocol.models import Measure, NonFiniteError
from splitledger.results.exported import ExportedModel
from splitledger.results.model import TrainedModel


@dataclass(frozen=True)
class Evaluated:
    """Has each study's predictions, labels and patient, in the same order for every model."""

    model: TrainedModel
    split: Split
    identities: list[Identity]
    held_out: HeldOut
    results: dict[str, Result]  # by finding

    @property
    def patients(self) -> int:
        return len({each.group for each in self.identities})

    @property
    def studies_in_words(self) -> str:
        return "test studies" if self.split == "test" else "held-out studies"

    def predictions(self) -> Iterator[dict[str, object]]:
        return rows_of(self.model, self.identities, *self.held_out[:2])


def rows_of(
    model: TrainedModel | ExportedModel,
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


async def evaluate(
    model: TrainedModel, specificities: Sequence[float], split: Split = "val"
) -> Evaluated:
    name, credentials = model.config.name, Credentials(Path(model.config.credentials))
    site = open_as_trained(
        BottomAndHead, model.job, name, credentials, Path(model.config.state), scored=split
    )
    if not site.held_out_batches:
        raise BadInputError(
            f"{name} has no held-out studies. For the next run, set `scans.held_out_share`."
        )
    held_out = site.held_out([await _results(model, site, n) for n in range(site.held_out_batches)])
    return _measured(model, split, site.held_out_identities(), held_out, specificities)


def for_own_eyes(evaluated: Evaluated, specificities: Sequence[float]) -> Evaluated:
    """Returns what the hospital itself is shown. It rests on true labels, and is never shared."""
    own = evaluated.model.for_own_eyes()
    if own.untrained.findings == evaluated.model.untrained.findings:
        return evaluated
    return _measured(own, evaluated.split, evaluated.identities, evaluated.held_out, specificities)


def _measured(
    model: TrainedModel,
    split: Split,
    identities: list[Identity],
    held_out: HeldOut,
    specificities: Sequence[float],
) -> Evaluated:
    task, (predictions, labels, _) = model.network.task, held_out

    def measuring(rows: Indices) -> dict[str, Measure]:
        figures = task.figures(predictions[rows], labels[rows], model.findings, specificities)
        return model.untrained.measured(figures)

    groups = np.array([each.group for each in identities])
    return Evaluated(model, split, identities, held_out, estimate(task, measuring, groups))


async def _results(model: TrainedModel, site: BottomAndHead, batch: int) -> bytes:
    try:
        activations = site.held_out_activations(model.own_part, batch)
        features = await model.trunk.features(model.chosen, activations)
        return site.held_out_results(model.own_part, batch, features)
    except NonFiniteError:
        raise FatalError(
            f"Snapshot {model.chosen.number} gives NaN or infinity for held-out studies of "
            f"{model.config.name}. Choose another with `--snapshot`."
        ) from None
