"""Decides what a row means that only repeats an earlier row of its file.

A join of two tables makes such rows by accident, and a researcher makes them to train more often on
a rare finding. To guess would either undo the one or bias the other, so `scans.repeated_rows` says.
"""

from collections.abc import Sequence

from splitledger.config.scans import Scans, line_for
from splitledger.data.sources import Study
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


def as_trained(training: list[Study], scans: Scans, wanted: Wanted) -> list[Study]:
    if scans.repeated_rows != "each" or wanted.arithmetic < 4:
        return training
    if wanted.is_protected:
        raise BadInputError(
            'With `scans.repeated_rows = "each"`, a label would be given out once for each of its '
            'rows, which `privacy.label_epsilon` does not cover. Set that key to "once".'
        )
    return [study for study in training for _ in range(1 + study.repeats)]
