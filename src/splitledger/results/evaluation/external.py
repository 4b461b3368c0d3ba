"""Measures an exported model on the studies of a labelled folder, on this machine alone.

Nothing is trained, chosen or sent, so this is an external test of a fixed model.
"""

import contextlib
import functools
import itertools
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace

from splitledger.config.scans import Scans, Split
from splitledger.config.versions import NEWEST
from splitledger.data import repeats, sources, split
from splitledger.data.cache import Known
from splitledger.data.decoders import from_decoders
from splitledger.data.marked_splits import MarkedSplits
from splitledger.data.own_studies import identities_of, scan_and_digests, some_of
from splitledger.data.sides import Past
from splitledger.data.study import Study
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError
from splitledger.learning.intervals import Result, estimate
from splitledger.learning.studies import Floats, Identity, Indices
from splitledger.learning.tasks import ranking
from splitledger.learning.tasks.findings import Findings
from splitledger.learning.untrained import is_grey
from splitledger.protocol.models import Measure
from splitledger.results.about import ONLY_GREY
from splitledger.results.evaluation import tables
from splitledger.results.evaluation.cohort import Cohort
from splitledger.results.evaluation.subgroups import Grouping
from splitledger.results.exported import EXTERNAL, NOT_FINITE, ExportedModel, finite_rows

Results = dict[str, Result]  # by finding


@dataclass(frozen=True)
class Tested:
    identities: list[Identity]
    predictions: Floats
    labels: Floats
    results: Results
    subgroups: dict[str, dict[str, Results]]  # by column, and then by subgroup
    warnings: list[str]

    def as_json(self) -> dict[str, Any]:
        figures = tables.as_json(self.results)
        for column, subgroups in self.subgroups.items():
            for name, results in subgroups.items():
                for finding, own in tables.as_json(results).items():
                    figures[finding].setdefault("by", {}).setdefault(column, {})[name] = own
        return figures

    def lines(self, model: ExportedModel) -> Iterator[str]:
        patients, task = len({each.group for each in self.identities}), model.network.task
        yield f"{model.path}: {len(self.identities):,} studies of {patients:,} patients."
        every = {"": self.results}
        for column, subgroups in self.subgroups.items():
            every |= {f"\n{column}: {name}": results for name, results in subgroups.items()}
        for heading, results in every.items():
            yield from [heading] if heading else []
            yield from tables.aligned(tables.at_a_glance(task, results, ranking.AT_A_THRESHOLD[:2]))
        if any(tables.is_thin(each) for results in every.values() for each in results.values()):
            yield tables.THIN_MEANS


def thresholds_in(given: Sequence[str], model: ExportedModel) -> dict[str, float]:
    if given and model.network.task.label_kind != "yes or no":
        raise BadInputError(f"{model.path} gives no probability for a study. Omit `--threshold`.")
    return model.probabilities_in(given, "--threshold")


def evaluate(
    model: ExportedModel,
    scans: Scans,
    groupings: Sequence[Grouping],
    thresholds: dict[str, float],
    specificities: Sequence[float],
    tell: Callable[[str], None],
    cohort: Cohort = Cohort(),  # noqa: B008
) -> Tested:
    task, findings = model.network.task, model.findings
    cohort.refuse_idle_keys(scans)
    columns = [grouping.column for grouping in groupings]
    if twice := [each for each in columns if columns.count(each) > 1]:
        raise BadInputError(f"`--by` names `{twice[0]}` twice. Give it once, with all its limits.")
    packing = model.network.packing
    wanted = Wanted(findings, task, packing.view_shape(model.network.input_shape))._replace(
        arithmetic=model.reading.version, is_for_a_test=True, by=columns, packing=packing
    )
    wanted = wanted._replace(skipped=cohort.skipped, needs_splits=not cohort.record)
    scans = replace(scans, window=scans.window or model.reading.window)
    try:
        listing = sources.list_studies(scans, EXTERNAL, wanted)
        listing.names.check(listing.origin)
    except BadInputError as error:
        if "under `[scans]`" not in str(error):
            raise
        raise BadInputError(
            "This table needs a setting. As SCANS, name a TOML file whose `[scans]` has the "
            f"`folder` and that setting. {error}"
        ) from None
    studies, known = listing.studies, dict[str, Known]()
    marks: Sequence[Split | None] = [study.split for study in studies]
    if not cohort.record:  # which can tell only once the scans are read
        cohort.places(listing.origin, marks, [study.split for study in listing.skipped])
    members = _members(groupings, listing, studies)  # as a mistake should cost no time
    predictions, labels = _scored(model, listing, scans, wanted, known, tell)
    if cohort.record:
        kept = cohort.places(listing.origin, marks := cohort.recorded(studies, known))
        studies, marks = [studies[place] for place in kept], [marks[place] for place in kept]
        predictions, labels = predictions[kept], labels[kept]
        members = _members(groupings, listing, studies)
    elif cohort.split not in ("train", "all") and any(marks):
        MarkedSplits(listing, known, NEWEST.arithmetic, Past(), reads_files=True).require_apart()
    related = split.Relations(studies, known, NEWEST.arithmetic, Past())
    identities = identities_of(studies, related, known)
    groups, numbers = np.array([each.group for each in identities]), np.nan_to_num(predictions)

    def results_of(chosen: Indices) -> Results:
        def measuring(rows: Indices) -> dict[str, Measure]:
            given = numbers[chosen[rows]], labels[chosen[rows]], findings
            measures = task.figures(given[0].copy(), given[1].copy(), findings, specificities)
            if thresholds:
                ranking.add_thresholds(measures, *given, thresholds)
            return model.untrained.measured(measures)

        return estimate(task, measuring, groups[chosen])

    tell("computing the intervals")
    subgroups = {
        column: {name: results_of(rows) for name, rows in own.items()}
        for column, own in members.items()
    }
    whole, warnings = results_of(np.arange(len(studies))), [*_warnings(listing, identities, scans)]
    warnings += filter(None, [repeats.warning(listing.origin, studies, scans)])
    if trained := marks.count("train"):
        warnings.append(
            f"{trained:,} of these studies are in the split `train`. If they trained this model, "
            "the figures are too good."
        )
    if isinstance(task, Findings) and np.isnan(labels).any():
        warnings.append(_about_unknown(dict(zip(findings, np.isnan(labels).sum(0), strict=True))))
    return Tested(identities, predictions, labels, whole, subgroups, warnings)


def _members(
    groupings: Sequence[Grouping], listing: sources.Listing, studies: list[Study]
) -> dict[str, dict[str, Indices]]:
    marks = listing.doubtful_marks or [","] * len(groupings)
    return {
        grouping.column: grouping.members([each.subgroups[place] for each in studies], marks[place])
        for place, grouping in enumerate(groupings)
    }


def _scored(
    model: ExportedModel,
    listing: sources.Listing,
    scans: Scans,
    wanted: Wanted,
    known: dict[str, Known],
    tell: Callable[[str], None],
) -> tuple[Floats, Floats]:
    """Returns every study's predictions and labels, and fills `known`.

    If any study cannot be used there is no result, since to leave some out could bias it.
    """
    problems = list(listing.problems)
    every = [view for study in listing.studies for view in study.views]
    reader = functools.partial(scan_and_digests, wanted.has_masks, NEWEST.arithmetic)
    read = from_decoders(reader, every, scans.folder is not None, wanted.shape)
    waiting, batches = iter(listing.studies), []
    with contextlib.closing(read):
        while some := list(itertools.islice(waiting, model.batch_size)):
            pairs = []
            for study in some:
                views = []
                for view in study.views:
                    if isinstance(found := next(read), str):
                        problems.append(f"{view.name}: {found}")
                    else:
                        scan, known[view.name] = found
                        views.append(scan)
                if not views:
                    continue
                pairs.append(pair := study.pair(wanted, views))
                if model.untrained.takes_grey is False and is_grey(pair[0], model.network):
                    problems.append(f"{study.name}: {ONLY_GREY}")
            if not problems:
                pictures, labels = map(np.stack, zip(*pairs, strict=True))
                rows = zip(some, finite_rows(scores := model.score(pictures)), strict=True)
                problems += (f"{each.name}: {NOT_FINITE}" for each, is_ok in rows if not is_ok)
                scored = torch.from_numpy(scores), torch.from_numpy(labels)
                batches.append(model.network.task.condense(*scored))
            tell(f"read {len(known):,} of {len(every):,} scans")
    if problems:
        heading = f"{listing.origin}: {len(problems):,} studies cannot be used."
        raise BadInputError("\n  ".join([heading, *some_of(problems, scans)]))
    if not batches:
        raise BadInputError(f"{listing.origin} lists no study. Add a row for each scan.")
    predictions, truth = (torch.cat(each).numpy() for each in zip(*batches, strict=True))
    return predictions, truth


def _about_unknown(counts: dict[str, int]) -> str:
    listed = ", ".join(f"{count:,} for {finding}" for finding, count in counts.items() if count)
    return (
        f"Studies whose label is unknown are left out: {listed}. If an empty cell means absent, "
        'name a TOML file whose `[scans]` has the `folder` and `blank = "absent"`.'
    )


def _warnings(listing: sources.Listing, identities: list[Identity], scans: Scans) -> Iterator[str]:
    if unnamed := listing.names.unnamed:
        yield f"{listing.origin}: {listing.names.about(unnamed)}"
    nameless = sum(not each.patient for each in identities)
    if nameless and not scans.one_study_per_patient:
        yield (
            f"{nameless:,} studies have no patient ID, and each counts as another patient. If a "
            "patient has several, add the column `patient`, or the intervals are too narrow."
        )
