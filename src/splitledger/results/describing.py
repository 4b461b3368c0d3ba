"""Counts a hospital's studies and labels for a job, which the hospital need not have approved.

So none of the job's code runs, and no scan is decoded: only that code knows the task and the size
of the network's input.
"""

import contextlib
from collections import Counter
from collections.abc import Iterator
from typing import Any

import numpy as np

from splitledger.config.job import Job
from splitledger.config.network import range_of
from splitledger.config.pacs import UNSENT
from splitledger.config.scans import SPLITS, Scans
from splitledger.data import answers, drops, patients, repeats, sources, variables
from splitledger.data.marked_splits import MarkedSplits
from splitledger.data.own_studies import require_understood, some_of
from splitledger.data.selection import mark_of_patient
from splitledger.data.study import Study
from splitledger.data.tables import YES_OR_NO
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError
from splitledger.identity.credentials import Credentials
from splitledger.learning.packing import Packing, packing_of
from splitledger.learning.studies import Floats
from splitledger.learning.tasks.findings import Findings, counted
from splitledger.learning.tasks.regression import Regression
from splitledger.learning.tasks.task import Task
from splitledger.results.evaluation import tables

_ANY_NUMBERS = Regression(-1e37, 1e37)
_ANY_SHAPE = (1, 1, 1)


def describe(
    job: Job, name: str, scans: Scans | None, are_numbers: bool, own: Credentials | None = None
) -> dict[str, Any]:
    """Returns the counts, as `describe --json` prints them, without the `own` dropped patients."""
    if not (job.data.findings and scans and scans.folder):
        raise BadInputError(
            f"The job does not read a table of labels at {name}. `describe` needs a job with "
            "`data.findings`, and a `[scans]` with a `folder`."
        )
    scans, task = scans.of(name), _ANY_NUMBERS if are_numbers else Findings()
    wanted = _wanted(job, task)
    listing = sources.list_folder(scans, wanted)
    listing = _without_dropped(listing, own) if own else listing
    origin, studies, problems, names, unchosen_rows, doubts, *_ = listing
    names.check(origin)
    problems, by_patient = [*problems, *doubts], Counter[bytes | None]()
    for study in studies:
        try:
            given = study.patient or study.in_path or study.read_patient()
            by_patient[patients.digest_in(wanted.arithmetic, given)] += 1
        except ValueError as error:
            problems.append(f"{study.name}: {error}")
    if problems:
        may_be_numbers = any(YES_OR_NO in each for each in problems)
        hint = " If the findings are numbers, add `--numbers`." if may_be_numbers else ""
        heading = f"{origin}: {len(problems):,} of {name}'s studies cannot be used.{hint}"
        raise BadInputError("\n  ".join([heading, *some_of(problems, scans)]))
    marks = Counter(study.split for study in (*studies, *listing.skipped))
    if is_marked := wanted.arithmetic >= 4 and None not in marks and bool(marks):
        MarkedSplits.of_undecoded(listing, wanted.arithmetic).require_apart()
    repeated_rows = sum(study.repeats for study in studies)
    labels = np.array([study.labels for study in studies]).reshape(-1, len(wanted.findings))
    summed_up = _of_numbers if are_numbers else _of_answers
    return {
        "studies": len(studies),
        **({"unchosen_rows": unchosen_rows} if scans.only else {}),
        **({"splits": {split: marks[split] for split in SPLITS}} if is_marked else {}),
        **({"repeated_rows": repeated_rows} if repeated_rows else {}),
        "planned_studies": job.planned_of(name),
        "patients": len(by_patient.keys() - {None}),
        "studies_without_patient": by_patient[None],
        "findings": dict(zip(wanted.findings, map(summed_up, labels.T), strict=True)),
        **_of_inputs(studies, wanted.packing),
    }


def _without_dropped(listing: sources.Listing, own: Credentials) -> sources.Listing:
    if not (dropped := drops.known_in(own.folder).marks()):
        return listing
    secret = own.secret()

    def stays(study: Study) -> bool:
        ids = [study.patient, study.in_path]
        with contextlib.suppress(ValueError):  # which is told among the problems
            ids.append(study.read_patient())
        return dropped.isdisjoint(mark_of_patient(secret, each) for each in ids)

    studies, skipped = ([*filter(stays, each)] for each in (listing.studies, listing.skipped))
    return listing._replace(studies=studies, skipped=skipped)


def require_labels_understood(job: Job, name: str, scans: Scans | None) -> None:
    """Refuses a protected job, before it is approved, for what its node could not refuse later."""
    if job.privacy.label_epsilon is None or not (job.data.findings and scans and scans.folder):
        return
    refusals, failures = [], list[str]()
    for task in Findings(), _ANY_NUMBERS:
        try:
            listing = sources.list_folder(scans.of(name), wanted := _wanted(job, task))
        except BadInputError as error:
            failures.append(str(error))
            continue
        if unsent := [each for each in listing.problems if UNSENT in each]:
            failures.append(f"{listing.origin}: {unsent[0]}")
            break
        try:
            require_understood(listing, scans)
        except BadInputError as refusal:
            refusals.append(refusal)
        else:
            training = [study for study in listing.studies if not study.is_held_out]
            repeats.require_decided(listing.origin, training, wanted, scans)
            answers.require_both(listing.origin, training, wanted, scans)
            return
    if refusals:
        raise refusals[0]
    raise BadInputError(f"The job is not approved, as its labels cannot be checked. {failures[0]}")


def _wanted(job: Job, task: Task) -> Wanted:
    return Wanted(job.data.findings, task, _ANY_SHAPE, packing=packing_of(job.network)).of(job)


def lines(name: str, counts: dict[str, Any]) -> Iterator[str]:
    yield (
        f"{name} has {counts['studies']:,} studies, before any is held out. The job plans to train "
        f"on {counts['planned_studies']:,}."
    )
    yield (
        f"They name {counts['patients']:,} patients, and {counts['studies_without_patient']:,} "
        "studies have no patient ID."
    )
    if "unchosen_rows" in counts:
        yield f"`scans.only` leaves out {counts['unchosen_rows']:,} rows of the table."
    if splits := counts.get("splits"):
        marked = ", ".join(f"{count:,} {split}" for split, count in splits.items())
        yield f"The table marks {marked}. The other counts leave the test studies out."
    if "repeated_rows" in counts:
        yield f"{counts['repeated_rows']:,} rows only repeat an earlier row of their file."
    rows = [[finding, *map(_spelt, own.values())] for finding, own in counts["findings"].items()]
    headings = map(str.capitalize, next(iter(counts["findings"].values())))
    yield from tables.aligned([["Finding", *headings], *rows])
    for views, studies in counts.get("studies_by_views", {}).items():
        yield f"Studies with {views} view{'s' * (views != '1')}: {studies:,}."
    for variable, own in counts.get("variables", {}).items():
        yield f"{variable}: {', '.join(f'{key} {_spelt(each)}' for key, each in own.items())}."


def _of_inputs(studies: list[Study], packing: Packing) -> dict[str, Any]:
    """Counts the views and the variables, if the job has any."""
    found: dict[str, Any] = {}
    if packing.views > 1:
        counts = Counter(len(study.views) for study in studies)
        found["studies_by_views"] = {str(n): counts[n] for n in range(1, packing.views + 1)}
    read = [variables.meanings_of(packing, study.variables) for study in studies]
    for name, variable in packing.variables.items():
        given = [each[name] for each in read]
        if range_of(variable):
            summary = _of_numbers(np.array(given, float))
        else:
            summary = {str(each): given.count(each) for each in variable}
            summary["unknown"] = given.count(None) + given.count("unknown")
        found.setdefault("variables", {})[name] = summary
    return found


def _of_answers(labels: Floats) -> dict[str, float | None]:
    counts = counted(labels)
    known = sum(counts.values())
    prevalence = counts["positives"] / known if known else None
    return {**counts, "unknown": len(labels) - known, "prevalence": prevalence}


def _of_numbers(labels: Floats) -> dict[str, float | None]:
    known = labels[~np.isnan(labels)]
    figures = np.percentile(known, [0, 50, 100]).tolist() if len(known) else [None] * 3
    spread = dict(zip(("lowest", "median", "highest"), figures, strict=True))
    return {"known": len(known), "unknown": len(labels) - len(known), **spread}


def _spelt(figure: float | None) -> str:
    return "–" if figure is None else f"{figure:,}" if isinstance(figure, int) else f"{figure:,.3f}"
