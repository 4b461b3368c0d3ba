"""Decides how often an epoch trains on each study.

A join of two tables repeats rows by accident, and a researcher repeats them to train more often on
a rare finding. To guess would either undo the one or bias the other, so `scans.repeated_rows` says.

`scans.oversample` does the same without editing the table. A study's number of places follows from
its own labels as the job began, and from no other study's. So it outlasts a drop or a correction.
`"balanced"` does count all the studies, but only once: the job's manifest then keeps its times.
"""

import math
from collections.abc import Callable, Mapping, Sequence

from splitledger.config.names import plain
from splitledger.config.scans import MOST_TIMES, Scans, line_for
from splitledger.data.study import Study
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError


def require_decided(origin: str, training: Sequence[Study], wanted: Wanted, scans: Scans) -> None:
    if wanted.arithmetic >= 4 and not scans.repeated_rows and (words := _about(training)):
        raise BadInputError(
            f"{origin}: {words} Put one of these lines under `[scans]`: the first to train on such "
            "a study once in an epoch, or the second to train on it once for each of its rows.\n"
            f"  {line_for('repeated_rows', 'once')}\n  {line_for('repeated_rows', 'each')}"
        )


def warning(origin: str, scored: Sequence[Study], scans: Scans) -> str | None:
    """A study that counted twice in a figure would make its interval too narrow."""
    if scans.repeated_rows != "once" and (words := _about(scored)):
        return f"{origin}: {words} In the scores each study counts once."
    return None


def _about(studies: Sequence[Study]) -> str | None:
    if not (repeated := [each for each in studies if each.repeats]):
        return None
    count = sum(each.repeats for each in repeated)
    return f"{count:,} rows repeat an earlier row of their file, such as {repeated[0].name}."


def balance_of(training: list[Study], scans: Scans, wanted: Wanted) -> dict[str, tuple[int, int]]:
    """Returns the times for absence and for presence, of each finding that is to be balanced."""
    balance, is_each = {}, scans.repeated_rows == "each"
    whole = [each for each in training if each.labels.shape == (len(wanted.findings),)]
    for at in (at for at, times in _asked(scans, wanted).items() if times == "balanced"):
        counts = [0, 0]
        for study in (each for each in whole if not math.isnan(each.labels[at])):
            counts[int(study.labels[at] > 0.5)] += 1 + study.repeats * is_each
        absent, present = (min(round(max(counts) / n), MOST_TIMES) if n else 1 for n in counts)
        balance[plain(wanted.findings[at])] = absent, present
    return balance


def as_trained(
    training: list[Study],
    scans: Scans,
    wanted: Wanted,
    balance: Mapping[str, tuple[int, int]],
    fixed: Callable[[Study], int | None],
) -> list[Study]:
    """Returns each study as often as an epoch trains on it, which the job may have `fixed`."""
    is_each, weights = scans.repeated_rows == "each", dict[int, tuple[int, ...]]()
    for at, given in _asked(scans, wanted).items():
        if isinstance(given, str):
            weights[at] = balance[plain(wanted.findings[at])]
        else:
            weights[at] = (1, given) if isinstance(given, int) else given
    if not (is_each or weights) or wanted.arithmetic < 4:
        return training
    if wanted.is_protected and is_each:
        raise BadInputError(
            'With `scans.repeated_rows = "each"`, a label would be given out once for each of its '
            'rows, which `privacy.label_epsilon` does not cover. Set that key to "once".'
        )
    if wanted.is_protected:
        raise BadInputError(
            "With `scans.oversample`, the servers could tell a study's label by how often it "
            "comes, which `privacy.label_epsilon` does not cover. Remove one of those keys."
        )
    if weights and any(each.labels.shape != (len(wanted.findings),) for each in training):
        raise BadInputError("`scans.oversample` needs one label for each finding. Remove the key.")

    def times(study: Study) -> int:
        known = ((study.labels[at], pair) for at, pair in weights.items())
        most = max((pair[int(x > 0.5)] for x, pair in known if not math.isnan(x)), default=1)
        return most * (1 + study.repeats * is_each)

    return [study for study in training for _ in range(fixed(study) or times(study))]


def _asked(scans: Scans, wanted: Wanted) -> dict[int, int | tuple[int, ...] | str]:
    """Returns `scans.oversample` by each finding's place."""
    given = {plain(name): times for name, times in (scans.oversample or {}).items()}
    findings = wanted.findings if wanted.task.label_kind == "yes or no" else ()
    return {at: times for at, name in enumerate(findings) if (times := given.get(plain(name)))}
