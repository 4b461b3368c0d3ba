"""What a cell of a table says, in whichever way a person, a database or a spreadsheet spells it.

A run with arithmetic 1 knew only three ways to say "no value", and took any other for a name or an
ID. It must go on doing so. Any other spelling that it did not know was refused, so no run has it.
"""

import enum
import functools
import re
import unicodedata
from collections.abc import Collection, Iterable

from splitledger.config.scans import Split

_FIRST_BLANKS = ("", "na", "nan")
# These are compared without their punctuation, which covers `#N/A`, `<NA>`, `n.a.` and `(null)`.
_UNKNOWN, _NOT_REPORTED = {"unknown", "unk", "notknown"}, {"unreported", "notreported"}
_NOT_READ = frozenset(
    {*_UNKNOWN, "unread", "notread", "notassessed", "notdone", "unlabelled"}
    | {"unlabeled", "pending", "tbd", "tbc", "noreport", "unreviewed", "notreviewed", "todo"}
    | {"notevaluated", "notinterpreted", "nondiagnostic", "uninterpretable", "unreadable"}
)
_STATUSES = (_NOT_READ - _UNKNOWN) | _NOT_REPORTED
_NO_VALUE = _NOT_READ.union(
    {"na", "nan", "nat", "null", "dbnull", "undefined", "missing", "blank", "empty", "nodata"},
    {"novalue", "notavailable", "unavailable", "notapplicable", *_NOT_REPORTED},
    {"notrecorded", "notspecified", "unspecified", "nacharacter"},
)
# Dashes and dots, MySQL's `\N`, and spreadsheets' errors in any language, such as `#DIV/0!`.
_SIGN_OF_NO_VALUE = re.compile(r"[-\u2010-\u2015\u2212?._/ ]*|\\n|#.*[!?]|#\D*|err:\d+")
_TRUTHS = {"true": 1.0, "yes": 1.0, "y": 1.0, "t": 1.0, "positive": 1.0, "present": 1.0}
_TRUTHS |= {"false": 0.0, "no": 0.0, "n": 0.0, "f": 0.0, "negative": 0.0, "absent": 0.0}
_TRUTHS |= {"uncertain": -1.0, "equivocal": -1.0, "indeterminate": -1.0}
_WORDS_OF_SPLITS: dict[Split, tuple[str, ...]] = {
    "train": ("train", "training"),
    "val": ("validate", "validation", "valid", "val", "dev", "heldout", "holdout"),
    "test": ("test", "testing"),
}
_SPLITS = {word: split for split, words in _WORDS_OF_SPLITS.items() for word in words}
_DECIMAL_COMMA = re.compile(r"[-+]?\d*,\d+(e[-+]?\d+)?")
_PLAIN_NUMBER = re.compile(r"([-+]?)(?=[.,]?\d)(\d*)(?:[.,](\d*))?")
_THOUSANDS = re.compile(r"[-+]?[1-9]\d{0,2}[,.]\d{3}")


def folded(cell: str) -> str:
    """Returns the text in small letters, with plain digits and without invisible characters."""
    if not cell.isascii():
        shown = "".join(each for each in cell if unicodedata.category(each) != "Cf")
        cell = unicodedata.normalize("NFKC", shown).replace("\u2212", "-")
    return cell.strip().casefold()


def bare(cell: str) -> str:
    """Returns only the letters and digits of the folded text."""
    return re.sub(r"[\W_]+", "", folded(cell))


def is_blank(cell: str, arithmetic: int) -> bool:
    """Returns whether the cell is empty, or says that it has no value."""
    if arithmetic < 2:
        return cell.lower() in _FIRST_BLANKS
    return bare(cell) in _NO_VALUE or bool(_SIGN_OF_NO_VALUE.fullmatch(folded(cell)))


def says_nothing(cell: str, arithmetic: int) -> bool:
    """Is `is_blank` for a column that chooses rows. There, a word such as `pending` is a value."""
    return is_blank(cell, 2) and not (arithmetic >= 3 and bare(cell) in _STATUSES)


def is_unread(cell: str, unread: Iterable[str], arithmetic: int) -> bool:
    """Returns whether the cell says that nobody knows the label, whatever an empty cell means."""
    return arithmetic >= 3 and (bare(cell) in _NOT_READ or folded(cell) in map(folded, unread))


@functools.lru_cache(1024)
def truth(cell: str) -> float | None:
    """Returns 1 for yes, 0 for no and -1 for uncertain, or None if the cell says none of these."""
    text = folded(cell)
    try:
        value = float(re.sub(r",0*$", "", text))
    except ValueError:
        return _TRUTHS.get(text)
    return value if value in (-1, 0, 1) else None


@functools.lru_cache(1024)
def split(cell: str) -> Split | None:
    """Returns the split that a word such as `Validation` names, or None for another word."""
    return _SPLITS.get(bare(cell))


def side(cell: str) -> bool | None:
    """Returns whether a word such as `train` or `test` holds its study out, or None for another."""
    return None if (named := split(cell)) is None else named != "train"


class Match(enum.IntEnum):
    """How nearly a cell says what is wanted."""

    NONE, SYNONYM, NUMBER, TEXT = range(4)


def match(cell: str, wanted: str) -> Match:
    """Returns whether the cell is that text, that number, or another word for that yes or no."""
    if folded(cell).rstrip(".").split() == folded(wanted).rstrip(".").split():
        return Match.TEXT
    if number(wanted) is not None and number(cell) == number(wanted):
        return Match.NUMBER
    # A lone F is more often a sex or a frontal view than it is "false".
    is_truth = truth(wanted) is not None and "f" not in (folded(cell), folded(wanted))
    return Match.SYNONYM if is_truth and truth(cell) == truth(wanted) else Match.NONE


def as_a_code(cell: str) -> str:
    """Returns what all spellings of a code share.

    Programs pad whole numbers and write them as floats, so `3`, `03` and `3.0` are one code. But
    `3.10` may be the tenth of a list whose first is `3.1`.
    """
    if not (found := _PLAIN_NUMBER.fullmatch(text := folded(cell))):
        return text
    sign, whole, decimals = found.groups("")
    digits = whole.lstrip("0") + (f".{decimals}" if decimals.strip("0") else "")
    return sign.strip("+") + digits if digits else "0"


def has_decimal_commas(column: Iterable[str]) -> bool:
    """Returns whether some cell has a comma that cannot be a separator of thousands."""
    texts = (folded(cell) for cell in column if "," in cell)
    return any(_DECIMAL_COMMA.fullmatch(each) and not _THOUSANDS.fullmatch(each) for each in texts)


def doubtful_marks(column: Collection[str], may_group_by_points: bool) -> str:
    """Returns the marks that may separate thousands in a column, as it has no such decimals.

    A point may do so only beside decimal commas, in this column or elsewhere in its table.
    """
    if has_decimal_commas(column):
        return "."
    with_points = (cell.replace(".", ",") for cell in column if "," not in cell)
    return ",." if may_group_by_points and not has_decimal_commas(with_points) else ","


def is_ambiguous(cell: str, marks: str) -> bool:
    """Returns whether the cell, like `1,234`, has a mark that may only separate the thousands."""
    return any(mark in cell for mark in marks) and bool(_THOUSANDS.fullmatch(folded(cell)))


def require_unambiguous(column: str, cell: str, marks: str) -> None:
    if is_ambiguous(cell, marks):
        raise ValueError(
            f"`{column}` is {cell!r}, which may have decimals or thousands. Write the column's "
            "numbers with a decimal point, and with nothing between the thousands."
        )


def number(cell: str) -> float | None:
    """Returns the number, which may have a decimal comma, or None if the cell holds no number."""
    text = folded(cell)
    try:
        return float(text.replace(",", ".") if _DECIMAL_COMMA.fullmatch(text) else text)
    except ValueError:
        return None
