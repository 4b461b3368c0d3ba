"""What a hospital shares of its evaluation if its policy allows, and the table of all who do.

For each finding that is the task's metric with its interval, and its counts rounded down to tens.
A finding that rests on few patients of any kind is *suppressed*: nothing of it leaves. The numbers
carry no names. A reader gets those from the task, in whose order they stand.
"""

import functools
import itertools
import math
import statistics
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

import torch

from splitledger.learning.intervals import Estimate, Result
from splitledger.learning.network.building import BuiltNetwork
from splitledger.learning.studies import Identity
from splitledger.protocol.entries import (
    MOST_KINDS,
    ROUNDED_TO,
    Evaluation,
    SharedFinding,
    from_digits,
    to_digits,
)

_SHARED_DIGITS = 3  # that are significant

Outline = dict[str, list[str]]  # the findings that a task measures, with the kinds that it counts
Overlap = Callable[
    [str, str], float
]  # the share of their studies that two hospitals have in common


class Pooled(NamedTuple):
    """One finding's figures across the alliance. Each hospital has the same weight."""

    mean: Estimate
    counts: dict[str, int]  # at least
    hospitals: list[Result]  # that are in it
    suppressed: int  # how many others have shared an evaluation


def shareable(
    hospital: str, snapshot: int, results: Mapping[str, Result], fewest_patients: int
) -> Evaluation:
    def shared(result: Result) -> SharedFinding | None:
        value, low, high = next(iter(result.figures.values()))
        if value is None or low is None or high is None:
            return None
        if min(result.patients.values(), default=0) < fewest_patients:
            return None
        counts = tuple(count - count % ROUNDED_TO for count in result.counts.values())
        (value, low, high), exponent = to_digits([value, low, high], _SHARED_DIGITS)
        return SharedFinding(value, low, high, counts[:MOST_KINDS], exponent)

    return Evaluation(hospital, snapshot, tuple(map(shared, results.values())))


def outline_of(network: BuiltNetwork, findings: tuple[str, ...]) -> Outline:
    task, logits = network.task, torch.zeros(1, *network.logit_shape)
    kept = task.condense(task.predict(logits), torch.zeros(1, *network.label_shape))
    measures = task.measure(kept[0].numpy(), kept[1].numpy(), findings)
    return {finding: list(measure.counts) for finding, measure in measures.items()}


def named(evaluation: Evaluation, key: str, outline: Outline) -> dict[str, Result]:
    """The findings that are not suppressed. `key` is the metric's."""
    return {
        finding: Result(
            {key: _estimate(shared)},
            dict(zip(kinds, shared.counts, strict=False)),
            patients={},
        )
        for (finding, kinds), shared in zip(outline.items(), evaluation.findings, strict=False)
        if shared
    }


def _estimate(shared: SharedFinding) -> Estimate:
    figures = shared.value, shared.low, shared.high
    return Estimate(*(from_digits(each, shared.exponent) for each in figures))


def pooled(
    evaluations: list[Evaluation], key: str, outline: Outline, overlap: Overlap
) -> dict[str, Pooled]:
    hospitals = {each.hospital: named(each, key, outline) for each in evaluations}

    def of(finding: str) -> Pooled:
        results = {name: own[finding] for name, own in hospitals.items() if finding in own}
        counts, names = dict.fromkeys(outline[finding], 0), [*results]
        for place, (name, result) in enumerate(results.items()):
            new = max(0, 1 - sum(overlap(name, earlier) for earlier in names[:place]))
            for kind in counts:
                counts[kind] += int(new * result.counts.get(kind, 0)) // ROUNDED_TO * ROUNDED_TO
        estimates = (result.figures[key] for result in results.values())
        mean = mean_of(estimates, lambda one, other: overlap(names[one], names[other]))
        return Pooled(mean, counts, [*results.values()], len(hospitals) - len(results))

    return {finding: of(finding) for finding in outline}


def overlap_of(held_out: Mapping[str, list[Identity]]) -> Overlap:
    """Returns how far two hospitals hold out the same pictures, where both are known."""
    marks = {name: {m for who in own for m in who.pictures} for name, own in held_out.items()}

    @functools.cache
    def overlap(one: str, other: str) -> float:
        if not (marks.get(one) and marks.get(other)):
            return 0
        common = sum(not marks[other].isdisjoint(who.pictures) for who in held_out[one])
        return min(1, common / math.sqrt(len(held_out[one]) * len(held_out[other])))

    return overlap


def mean_of(
    estimates: Iterable[Estimate], alike: Callable[[int, int], float] = lambda *_: 0
) -> Estimate:
    """The margins on each side add up in squares, or more if two of the errors are `alike`."""
    known = {place: each for place, each in enumerate(estimates) if each.value is not None}
    if not known:
        return Estimate(None)
    values, lows, highs = zip(*known.values(), strict=True)

    def margin(ends: tuple[float, ...]) -> float:
        own = {at: abs(end - value) for at, end, value in zip(known, ends, values, strict=True)}
        both = sum(alike(a, b) * own[a] * own[b] for a, b in itertools.combinations(own, 2))
        return math.sqrt(math.dist(values, ends) ** 2 + 2 * both) / len(known)

    mean = statistics.fmean(values)
    return Estimate(mean, mean - margin(lows), mean + margin(highs))
