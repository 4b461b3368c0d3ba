"""What a hospital shares of its evaluation if its policy allows, and the table of all who do.

For each finding that is the task's metric with its interval, and its counts rounded down to tens.
A finding that rests on few patients of any kind is *suppressed*: nothing of it leaves. The numbers
carry no names. A reader gets those from the task, in whose order they stand.
"""

import math
import statistics
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import torch

from splitledger.learning.intervals import Estimate, Result
from splitledger.learning.network.building import BuiltNetwork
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


def pooled(evaluations: list[Evaluation], key: str, outline: Outline) -> dict[str, Pooled]:
    hospitals = [named(each, key, outline) for each in evaluations]

    def of(finding: str) -> Pooled:
        results = [own[finding] for own in hospitals if finding in own]
        counts = {kind: sum(r.counts.get(kind, 0) for r in results) for kind in outline[finding]}
        mean = mean_of(result.figures[key] for result in results)
        return Pooled(mean, counts, results, len(hospitals) - len(results))

    return {finding: of(finding) for finding in outline}


def mean_of(estimates: Iterable[Estimate]) -> Estimate:
    """Of independent figures. The margins below add up in squares, and so do those above."""
    known = [each for each in estimates if each.value is not None]
    if not known:
        return Estimate(None)
    values, lows, highs = zip(*known, strict=True)
    mean, count = statistics.fmean(values), len(known)
    below, above = math.dist(values, lows), math.dist(values, highs)
    return Estimate(mean, mean - below / count, mean + above / count)
