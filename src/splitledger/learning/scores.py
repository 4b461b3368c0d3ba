"""How well a model ranks held-out studies, and how far that figure can be trusted.

A hospital's AUROC is the mean over the findings of which it holds out both answers. With few
studies that is a poor guide: some findings rest on a handful, and each site has other findings. So
a figure always comes with what it covers, and the alliance's with one that compares like with like.
"""

import statistics
from collections.abc import Iterable
from typing import Any

import numpy as np

from splitledger.learning.studies import Floats
from splitledger.protocol.models import Scores

# With fewer positives or negatives a finding is *thin*. Even with ten positives among many
# negatives, the 95% interval of an AUROC of 0.8 is about 0.16 either way.
LEAST_STUDIES = 10


def score(logits: Floats, labels: Floats, findings: tuple[str, ...], loss: float) -> Scores:
    columns = list(zip(findings, logits.T, labels.T, strict=True))
    by_finding = {finding: auroc(values, truth) for finding, values, truth in columns}
    counts = {finding: counted(truth) for finding, _, truth in columns}
    return Scores(loss, _mean(by_finding.values()), by_finding, counts)


def counted(labels: Floats) -> tuple[int, int]:
    """The positives and the negatives."""
    return int((labels > 0.5).sum()), int((labels <= 0.5).sum())


def auroc(values: Floats, labels: Floats) -> float | None:
    """The chance that a positive outranks a negative, ties counting half. None without both.

    A missing label (NaN) is neither.
    """
    positives, negatives = values[labels > 0.5], np.sort(values[labels <= 0.5])
    if not len(positives) or not len(negatives):
        return None
    below = np.searchsorted(negatives, positives, "left").sum()
    not_above = np.searchsorted(negatives, positives, "right").sum()
    return float((below + not_above) / (2 * len(positives) * len(negatives)))


def coverage(counts: dict[str, tuple[int, int]]) -> str:
    """What one hospital's figure covers, in words."""
    scored = {finding: count for finding, count in counts.items() if min(count)}
    words = f"over {len(scored)} of {len(counts)} findings"
    if thin := [f"{f} {p}+ {n}-" for f, (p, n) in scored.items() if min(p, n) < LEAST_STUDIES]:
        words += f", with too few studies to trust for {len(thin)} ({', '.join(thin)})"
    return words


def summarise(scores: dict[str, Scores]) -> dict[str, Any]:
    """The report's `auroc`, from each hospital's scores."""
    scored = {name: each for name, each in scores.items() if each.auroc is not None}
    areas = {name: each.auroc_by_finding for name, each in scored.items()}
    findings = list(dict.fromkeys(finding for own in areas.values() for finding in own))
    somewhere = [f for f in findings if any(own[f] is not None for own in areas.values())]
    sound = [f for f in findings if all(_least(s, f) >= LEAST_STUDIES for s in scored.values())]
    return {
        **_over(somewhere, areas),
        "findings": {f: _mean(own[f] for own in areas.values()) for f in somewhere},
        "hospitals_by_finding": {name: each.auroc_by_finding for name, each in scores.items()},
        "counts": {
            name: {f: {"positives": p, "negatives": n} for f, (p, n) in each.counts.items()}
            for name, each in scores.items()
        },
        "comparable": {**_over(sound, areas), "findings": sound},
        "warnings": _warnings(scores, findings),
    }


def describe(summary: dict[str, Any]) -> list[str]:
    """The headline, and whatever must be read with it."""
    lines = [f"Warning: {warning}" for warning in summary["warnings"]]
    if summary["mean"] is None:
        return lines
    covered, sound = len(summary["findings"]), summary["comparable"]
    counts = [own[f] for own in summary["counts"].values() for f in summary["findings"]]
    positives, negatives = (sum(c[side] for c in counts) for side in ("positives", "negatives"))
    lines.insert(
        0,
        f"Held-out AUROC: {summary['mean']:.3f}, and {summary['worst']:.3f} at the worst, over "
        f"{covered} finding(s) with {positives:,} positive and {negatives:,} negative labels.",
    )
    enough = f"{LEAST_STUDIES} positives and {LEAST_STUDIES} negatives at every hospital"
    if not sound["findings"]:
        lines.append(f"No finding has {enough}. Hold out more before you rely on that figure.")
    elif len(sound["findings"]) < covered:
        lines.append(
            f"Over those with {enough} ({', '.join(sound['findings'])}): "
            f"{sound['mean']:.3f}, and {sound['worst']:.3f} at the worst."
        )
    return lines


def _over(findings: list[str], areas: dict[str, dict[str, float | None]]) -> dict[str, Any]:
    means = {name: _mean(own[finding] for finding in findings) for name, own in areas.items()}
    known = {name: mean for name, mean in means.items() if mean is not None}
    worst = min(known.values(), default=None)
    return {"mean": _mean(known.values()), "worst": worst, "hospitals": known}


def _warnings(scores: dict[str, Scores], findings: list[str]) -> list[str]:
    warnings = []
    if unscored := [name for name, each in scores.items() if each.auroc is None]:
        warnings.append(f"no finding has both answers held out at {_some(unscored)}: left out.")
    scored = {name: each for name, each in scores.items() if name not in unscored}
    least = {f: [_least(each, f) for each in scored.values()] for f in findings}
    if nowhere := [f for f in findings if not any(least[f])]:
        warnings.append(f"no hospital holds out both answers for {_some(nowhere)}: left out.")
    if uneven := [f for f in findings if any(least[f]) and not all(least[f])]:
        warnings.append(
            f"the hospitals' means are over different findings, as only some hold out both "
            f"answers for {_some(uneven)}."
        )
    thin = sorted(
        (_least(each, finding), "{} at {} ({}+ {}-)".format(finding, name, *each.counts[finding]))
        for name, each in scored.items()
        for finding in findings
        if 0 < _least(each, finding) < LEAST_STUDIES
    )
    if thin:
        warnings.append(
            f"it includes scores with fewer than {LEAST_STUDIES} positives or negatives: "
            f"{_some([words for _, words in thin])}."
        )
    return warnings


def _least(scores: Scores, finding: str) -> int:
    return min(scores.counts.get(finding, (0, 0)))


def _mean(areas: Iterable[float | None]) -> float | None:
    known = [area for area in areas if area is not None]
    return statistics.fmean(known) if known else None


def _some(names: list[str]) -> str:
    return ", ".join(names[:3]) + (f" and {len(names) - 3} more" if len(names) > 3 else "")
