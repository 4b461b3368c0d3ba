"""Keeps identifiers out of the labels, since a trunk server can solve the gradients for a label."""

from collections.abc import Iterable, Sequence

from splitledger.config.scans import Scans, line_for
from splitledger.data import cells
from splitledger.data.headings import USUAL
from splitledger.errors import BadInputError

_FEWEST_DIGITS, _FEWEST_NUMBERS = 5, 20


def require_none(origin: object, findings: Sequence[str], scans: Scans, *columns: str) -> None:
    """Refuses a finding that is one of these columns, or any other that is known to identify."""
    named = scans.file_column, scans.patient_column, scans.study_column, *columns
    known = *filter(None, named), *USUAL["patient_column"], *USUAL["study_column"]
    for finding in findings:
        if cells.bare(finding) in map(cells.bare, known):
            cause = "identifies a study or a patient"
        elif cells.bare(finding) in map(cells.bare, scans.other_columns):
            cause = "is among `scans.other_columns`"
        else:
            continue
        raise BadInputError(
            f"{origin}: the job's finding `{finding}` {cause}, and must not leave the hospital. "
            "Ask for a job without it in `data.findings`."
        )


def require_no_serial_numbers(
    origin: object, finding: str, said: Iterable[tuple[str, str]], scans: Scans
) -> None:
    """Refuses an identifier under any heading, given each row's label and its patient or file.

    Such numbers are long and equally long, and hardly any belongs to two patients. So are volumes
    in cubic millimetres. Identifiers may have any distribution, so only the hospital can tell.
    """
    if cells.bare(finding) in map(cells.bare, scans.measurements):
        return
    owned = {(cell, whose) for cell, whose in said if not cells.is_blank(cell, 2)}
    numbers = {cell.removesuffix(".0") for cell, _ in owned}
    if len(numbers) < max(_FEWEST_NUMBERS, 0.95 * len(owned)):
        return
    lengths = {len(each) if each.isdecimal() else 0 for each in numbers}
    if len(lengths) == 1 and min(lengths) >= _FEWEST_DIGITS:
        raise BadInputError(
            f"{origin}: the job's finding `{finding}` has another number of {min(lengths)} digits "
            "for each patient or study, as an identifier has, and so must not leave the hospital. "
            "Ask for a job without it in `data.findings`. If it is a measurement, put this line "
            f"under `[scans]`: {line_for('measurements', [*scans.measurements, finding])}"
        )
