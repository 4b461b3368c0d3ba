"""Sums up the hospitals' held-out scores, and says how far the result can be trusted.

A hospital's score is the mean of its task's metric over the findings that it can measure. With few
studies that is a poor guide: some findings rest on a handful, and each site has other findings. So
a figure always comes with what it covers, and the alliance's with one that compares like with like.
"""

import collections
import statistics
from collections.abc import Iterable, Mapping
from typing import Any

from splitledger.protocol.models import Measure, Scores

# With fewer studies of any kind that its measure counts, a finding is *thin*. Even with ten, the
# 95% interval of a share near 0.8 is about 0.2 either way.
LEAST_STUDIES = 10


def coverage(measures: Mapping[str, Measure]) -> str:
    """What one hospital's figure covers, in words."""
    scored = {finding: each for finding, each in measures.items() if each.value is not None}
    words = f"over {len(scored)} of {len(measures)} findings"
    if thin := [f"{f}: {_spelt(each.counts)}" for f, each in scored.items() if _is_thin(each)]:
        words += f", with too few studies to trust for {len(thin)} ({'; '.join(thin)})"
    return words


def summarise(scores: Mapping[str, Scores]) -> dict[str, Any]:
    """What the report holds under the metric's name, from each hospital's scores."""
    scored = {name: each for name, each in scores.items() if each.mean is not None}
    findings = list(dict.fromkeys(f for each in scored.values() for f in each.measures))
    measures = {f: [each.measures[f] for each in scored.values()] for f in findings}
    means = {f: _mean(each.value for each in measures[f]) for f in findings}
    somewhere = [f for f in findings if means[f] is not None]
    sound = [f for f in findings if not any(map(_is_thin, measures[f]))]

    def table(field: str) -> dict[str, dict[str, Any]]:
        return {
            name: {finding: getattr(each, field) for finding, each in own.measures.items()}
            for name, own in scores.items()
        }

    return {
        **_over(somewhere, scored),
        "findings": {finding: means[finding] for finding in somewhere},
        "hospitals_by_finding": table("value"),
        "counts": table("counts"),
        "others": table("others"),
        "comparable": {**_over(sound, scored), "findings": sound},
        "warnings": _warnings(scores, measures),
    }


def describe(metric: str, summary: dict[str, Any]) -> list[str]:
    """The headline, and whatever must be read with it."""
    lines = [f"Warning: {warning}" for warning in summary["warnings"]]
    if summary["mean"] is None:
        return lines
    covered, sound = len(summary["findings"]), summary["comparable"]
    totals: collections.Counter[str] = collections.Counter()
    for own in summary["counts"].values():
        for finding in summary["findings"]:
            totals.update(own[finding])
    lines.insert(
        0,
        f"Held-out {metric}: {summary['mean']:.3f}, and {summary['worst']:.3f} at the worst "
        f"hospital, over {covered} finding(s) with {_spelt(totals)}.",
    )
    enough = f"{_spelt(dict.fromkeys(totals, LEAST_STUDIES))} at every hospital"
    if not sound["findings"]:
        lines.append(
            f"No finding has {enough}. Hold out more studies before you rely on that figure."
        )
    elif len(sound["findings"]) < covered:
        lines.append(
            f"Over the findings with {enough} ({', '.join(sound['findings'])}): "
            f"{sound['mean']:.3f}, and {sound['worst']:.3f} at the worst hospital."
        )
    return lines


def _over(findings: list[str], scores: Mapping[str, Scores]) -> dict[str, Any]:
    means = {name: _mean(own.measures[f].value for f in findings) for name, own in scores.items()}
    known = {name: mean for name, mean in means.items() if mean is not None}
    worst_of = min if all(own.higher_is_better for own in scores.values()) else max
    worst = worst_of(known.values(), default=None)
    return {"mean": _mean(known.values()), "worst": worst, "hospitals": known}


def _warnings(scores: Mapping[str, Scores], measures: dict[str, list[Measure]]) -> list[str]:
    warnings = []
    if partial := [name for name, each in scores.items() if each.is_partial]:
        warnings.append(
            f"the predictions at {_some(partial)} leave a metric undefined: left out of the mean."
        )
    if unscored := [name for name, e in scores.items() if e.mean is None and not e.is_partial]:
        warnings.append(
            f"too few studies are held out to score at {_some(unscored)}: left out of the mean."
        )
    known = {f: [each.value is not None for each in own] for f, own in measures.items()}
    if nowhere := [finding for finding in known if not any(known[finding])]:
        warnings.append(
            f"no hospital holds out enough studies for {_some(nowhere)}: left out of the mean."
        )
    if uneven := [finding for finding in known if any(known[finding]) and not all(known[finding])]:
        warnings.append(
            "the hospitals' means are over different findings, as only some hold out enough "
            f"studies for {_some(uneven)}."
        )
    thin = sorted(
        (min(each.counts.values()), f"{finding} at {name} ({_spelt(each.counts)})")
        for name, own in scores.items()
        for finding, each in own.measures.items()
        if each.value is not None and _is_thin(each)
    )
    if thin:
        warnings.append(
            f"the mean includes scores that are based on fewer than {LEAST_STUDIES} studies of a "
            f"kind: {_some([words for _, words in thin])}."
        )
    return warnings


def _is_thin(measure: Measure) -> bool:
    return measure.value is None or any(n < LEAST_STUDIES for n in measure.counts.values())


def _spelt(counts: Mapping[str, int]) -> str:
    return " and ".join(f"{count:,} {kind}" for kind, count in counts.items())


def _mean(values: Iterable[float | None]) -> float | None:
    known = [value for value in values if value is not None]
    return statistics.fmean(known) if known else None


def _some(names: list[str]) -> str:
    return ", ".join(names[:3]) + (f" and {len(names) - 3} more" if len(names) > 3 else "")
