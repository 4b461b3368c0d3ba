"""Predicts each hospital's held-out studies with two models, and lines the predictions up.

Each model is held to its own record, so no study is compared that either has been trained on. If
the two hold out different studies there is no result, since to leave some out could bias it. Nor
is there one for a run and a baseline that were trained on different studies.
"""

import contextlib
import logging
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np

from splitledger.config.folder import RunFolder
from splitledger.config.names import as_choices
from splitledger.config.scans import Split
from splitledger.errors import BadInputError
from splitledger.hospital.gate import has_declined
from splitledger.learning.studies import Indices
from splitledger.results import baselines, places
from splitledger.results.comparison.differences import Pair
from splitledger.results.evaluation import site
from splitledger.results.evaluation.command import (
    HAS_DECLINED,
    hospitals_in,
    models_in,
    pictures_of_all,
)
from splitledger.results.evaluation.site import Predicted
from splitledger.results.rechecking import rechecked

_SAME_SCANS = "Train both on the same `[scans]`. A baseline can take a run's folder as its job."


class Side(NamedTuple):
    """A run's folder, a hospital's kit or a baseline's folder."""

    root: Path
    baseline: baselines.KeptBaseline | None
    hospitals: list[str]

    @classmethod
    def at(cls, root: Path) -> "Side":
        if baselines.is_kept_in(root):
            (kept := baselines.KeptBaseline(root)).require_comparable()
            return cls(root, kept, kept.hospitals)
        if not (root.is_dir() and RunFolder(root).node_files()):
            raise BadInputError(
                f"{root} is not the folder of a run, a kit or a finished baseline. Name a folder "
                "that `run` or `baseline` has been given."
            )
        return cls(root, None, hospitals_in(RunFolder(root), None)[0])

    async def predicted(
        self, names: list[str], split: Split, tell: Callable[[str], None]
    ) -> dict[str, Predicted]:
        found, folder = {}, RunFolder(self.root)
        if self.baseline:
            for name in names:
                tell(f"{self.root} predicts the studies of {name}")
                found[name] = site.of_a_baseline(self.baseline, name, split)
            return found
        behind = pictures_of_all(folder, split)
        async with contextlib.aclosing(models_in(folder, names, None)) as models:
            async for model in models:
                tell(f"{self.root} predicts the studies of {(name := model.config.name)}")
                if not places.has_several_nodes(folder) and has_declined(model.config):
                    raise BadInputError(HAS_DECLINED)
                model.require_every_drop()
                own = site.unseen(await site.predicted(await rechecked(model), split), behind)
                found[name] = site.for_own_eyes(own)
        return found


def hospitals_of_both(first: Side, second: Side, name: str | None) -> list[str]:
    if not (both := [each for each in first.hospitals if each in second.hospitals]):
        raise BadInputError(
            f"{first.root} and {second.root} have no hospital in common, so they hold out no "
            f"patient in common. {_SAME_SCANS}"
        )
    if name and name not in both:
        raise BadInputError(f"`--hospital` cannot be {name!r}. Use one of: {as_choices(both)}.")
    return [name] if name else both


def pairs_of(
    first: Mapping[str, Predicted], second: Mapping[str, Predicted], models: str
) -> dict[str, Pair]:
    """Returns each hospital's pair. `models` names the two, for a message."""
    pairs = {name: _paired(own, second[name], models) for name, own in first.items()}
    return _in_cohorts(pairs, first)


def _in_cohorts(pairs: dict[str, Pair], sites: Mapping[str, Predicted]) -> dict[str, Pair]:
    """Gives hospitals that hold out the same pictures one cohort, and such a patient one number."""
    starts = np.cumsum([0, *(pair.groups.max() + 1 for pair in pairs.values())])
    groups = {
        name: pair.groups + at for (name, pair), at in zip(pairs.items(), starts, strict=False)
    }
    numbers: dict[object, int] = {}
    marked = [
        (place, group, numbers.setdefault(mark, len(numbers)))
        for place, name in enumerate(pairs)
        for group, who in zip(groups[name].tolist(), sites[name].identities, strict=True)
        for mark in who.pictures
    ]
    if not marked:
        return pairs
    owners, own, marks = np.array(marked).T
    patients, cohorts, names = np.arange(starts[-1]), np.arange(len(pairs)), [*pairs]
    patients[own], cohorts[owners] = _linked(own, marks), _linked(owners, marks)
    return {
        name: pair._replace(groups=patients[groups[name]], cohort=names[cohort])
        for (name, pair), cohort in zip(pairs.items(), cohorts, strict=True)
    }


def _paired(first: Predicted, second: Predicted, models: str) -> Pair:
    kinds = [(each.model.network.task.metric, each.model.findings) for each in (first, second)]
    if kinds[0] != kinds[1]:
        said = " against ".join(f"{metric} of {', '.join(names)}" for metric, names in kinds)
        raise BadInputError(
            f"{models} measure different things: {said}. Compare models with the same task, and "
            "with the same `data.findings` in the same order."
        )
    names = [each.name for each in first.identities]
    place_of = {each.name: place for place, each in enumerate(second.identities)}
    at = f"{models} cannot be compared at {first.hospital}"
    if lone := place_of.keys() ^ names:
        raise BadInputError(
            f"{at}: {len(lone):,} {first.studies_in_words}, such as {min(lone)}, are held out by "
            f"only one of them. {_SAME_SCANS}"
        )
    order = np.array([place_of[name] for name in names])
    labels, others = first.held_out.labels, second.held_out.labels[order]
    if not np.array_equal(labels, others, equal_nan=True):
        raise BadInputError(
            f"{at}: their {first.studies_in_words} have other labels. {_SAME_SCANS}"
        )
    if other_studies := len(first.trained_on() ^ second.trained_on()):
        words = f"{other_studies:,} training studies or their labels belong to only one of them"
        if ("baseline" in first.model.origin) != ("baseline" in second.model.origin):
            raise BadInputError(f"{at}: {words}. {_SAME_SCANS}")
        logging.getLogger(__name__).warning(
            "Warning: %s: at %s, %s.", models, first.hospital, words
        )
    own, other = (np.array([who.group for who in each.identities]) for each in (first, second))
    cohort = "data.npz" if first.model.job.data.npz else first.hospital
    withheld = _withheld(first) | _withheld(second)
    predictions = first.held_out.predictions, second.held_out.predictions[order]
    return Pair(*predictions, labels, _linked(own, other[order]), cohort, withheld)


def _withheld(site: Predicted) -> frozenset[str]:
    return frozenset(site.model.untrained.withheld(site.model.findings))


def _linked(groups: Indices, others: Indices) -> Indices:
    """Studies are of one patient if either model's reading of the scans has related them."""

    def least_in(members: Indices, values: Indices) -> Indices:
        least = np.full(members.max() + 1, values.max())
        np.minimum.at(least, members, values)
        return np.asarray(least[members])

    linked = groups
    while not np.array_equal(linked, wider := least_in(groups, least_in(others, linked))):
        linked = wider
    return linked
