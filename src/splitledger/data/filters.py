"""Chooses the rows of a table that `scans.only` asks for, such as the frontal views."""

import contextlib
import functools
import itertools
import logging
import operator
import re
from collections import defaultdict
from collections.abc import Callable, Mapping

from splitledger.config.scans import Choice, Choices
from splitledger.data import cells
from splitledger.data.sheets import Row, Sheet
from splitledger.errors import BadInputError

log = logging.getLogger(__name__)

_LIMIT = re.compile(r"\s*([<>]=?)\s*([-+]?\d+(?:\.\d+)?)\s*")
_COMPARISONS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}
_MOST_LISTED = 10


def chosen(
    sheet: Sheet,
    rows: list[tuple[int, Row]],
    only: Mapping[str, Choices],
    file_column: str,
    arithmetic: int,
) -> list[tuple[int, Row]]:
    """Returns the rows, with their lines, that have one of the choices in each of these columns."""
    every = rows
    for name, given in only.items():
        if not (column := sheet.find([name])):
            raise sheet.lacks(f"`{name}`", "Change `scans.only`.")
        table = [row for _, row in every]
        refused = _refused(sheet, table, {name: given}, arithmetic)[column]
        _fill_in(table, column, file_column, refused, arithmetic)
        rows = _chosen_by(sheet, rows, column, given, arithmetic)
    if arithmetic >= 3 and len(rows) < len(every):
        _require_none_undecided(sheet, every, only, file_column, arithmetic)
    return rows


def _require_none_undecided(
    sheet: Sheet,
    rows: list[tuple[int, Row]],
    only: Mapping[str, Choices],
    file_column: str,
    arithmetic: int,
) -> None:
    """Refuses a row without a value whose file has both a chosen value and another.

    To leave it out might make its finding absent, and to keep it might train on a draft.
    """
    refused = _refused(sheet, [row for _, row in rows], only, arithmetic)
    blank = {c: {each for each in refused[c] if cells.says_nothing(each, 3)} for c in refused}
    said = defaultdict[tuple[str, str], set[str]](set)
    for (_, row), column in itertools.product(rows, filter(blank.get, blank)):
        said[row[file_column], column].add(row[column])
    for line, row in rows:
        against = [
            (c, said.get((row[file_column], c), ())) for c in refused if row[c] in refused[c]
        ]
        if against and all(row[c] in blank[c] and {*own} - refused[c] for c, own in against):
            column, own = against[0]
            values = " and ".join(map(repr, sorted({*own} - blank[column])))
            raise BadInputError(
                f"{sheet.path}: line {line}: it has no `{column}`, and the other rows of "
                f"{row[file_column]} have {values}, so `scans.only` cannot tell whether it counts. "
                'Fill that cell in. To keep every row that has no value there, add "" to the list.'
            )


def _refused(
    sheet: Sheet, rows: list[Row], only: Mapping[str, Choices], arithmetic: int
) -> dict[str, set[str]]:
    """Returns, for each column of `only`, the cells that meet none of its choices."""
    refused: dict[str, set[str]] = {}
    for name, choices in only.items():
        column = sheet.find([name])
        refused[column] = given = {row[column] for row in rows}
        met_by = _choices_met(sheet, given, choices, arithmetic)
        for cell in [*given]:
            with contextlib.suppress(ValueError):  # another choice has left that row out
                if met_by(cell):
                    given.remove(cell)
    return refused


def views_left_out(
    sheet: Sheet, rows: list[Row], only: Mapping[str, Choices], file_column: str, arithmetic: int
) -> tuple[list[Row], list[Row]]:
    """Returns the rows that were left out for their file's sake, and not for being a draft.

    A column tells drafts from reports if it alone sets two rows of one file apart. But a slip
    may do that too. So the second list has the rows of files that seem to have only drafts.
    """
    refused = _refused(sheet, rows, only, arithmetic)
    reasons = [frozenset(c for c in refused if row[c] in refused[c]) for row in rows]
    by_file = defaultdict[str, set[frozenset[str]]](set)
    for row, own in zip(rows, reasons, strict=True):
        by_file[row[file_column]].add(own)
    apart = {one ^ other for each in by_file.values() for one in each for other in each}
    of_drafts = {column for each in apart if len(each) == 1 for column in each}
    sure, doubtful = [], []
    for row, own in zip(rows, reasons, strict=True):
        if all(of_file := by_file[row[file_column]]) and not own & of_drafts:
            sure.append(row)
        elif all(each & of_drafts for each in of_file):
            doubtful.append(row)
    return sure, doubtful


def _each_of(given: Choices) -> tuple[Choice, ...]:
    return given if isinstance(given, tuple) else (given,)


def _choices_met(
    sheet: Sheet, given: set[str], listed: Choices, arithmetic: int
) -> Callable[[str], set[str]]:
    """Returns a function that gives the choices which one of a column's cells meets."""
    marks, choices = cells.doubtful_marks(given, sheet.may_group_by_points), _each_of(listed)
    spellings = {str(choice): _spellings(choice, given, arithmetic) for choice in choices}

    @functools.cache
    def met_by(cell: str) -> set[str]:
        met = {each for each in spellings if cell in spellings[each] or _meets(cell, each, marks)}
        return met | {""}.intersection(choices) if cells.says_nothing(cell, arithmetic) else met

    return met_by


def _fill_in(
    rows: list[Row], column: str, file_column: str, refused: set[str], arithmetic: int
) -> None:
    """Gives an empty cell the value of its file's other rows, so that no finding is lost."""
    is_blank = functools.cache(functools.partial(cells.says_nothing, arithmetic=arithmetic))
    said = defaultdict[str, set[str]](set)
    for row in rows:
        if not is_blank(row[column]):
            said[row[file_column]].add(row[column])
    for row in rows:
        if len(values := said.get(row[file_column], set())) == 1:
            [row[column]] = values
        elif arithmetic >= 3 and values and is_blank(row[column]) and refused.isdisjoint(values):
            row[column] = min(values)


def _chosen_by(
    sheet: Sheet, rows: list[tuple[int, Row]], column: str, choices: Choices, arithmetic: int
) -> list[tuple[int, Row]]:
    given = {row[column] for _, row in rows}
    met_by = _choices_met(sheet, given, choices, arithmetic)
    kept, unmet = [], set(map(str, _each_of(choices)))
    for line, row in rows:
        try:
            if met := met_by(row[column]):
                kept.append((line, row))
                unmet -= met
        except ValueError:
            raise BadInputError(
                f"{sheet.path}: line {line}: `scans.only` compares `{column}` with a number, but "
                f"it is {row[column]!r}. Write a number such as 52.5, or nothing."
            ) from None
    if rows and unmet:
        has = sorted(given - {""})[:_MOST_LISTED]
        words = (
            f"{sheet.path}: `scans.only` finds no row whose `{column}` is "
            f"{' or '.join(map(repr, sorted(unmet)))}. Check the spelling. That column has: "
            f"{', '.join(has) or 'nothing'}."
        )
        if not kept:
            raise BadInputError(words)
        log.warning(words)  # no error, as a hospital may have no AP view, for example
    return kept


def _spellings(listed: Choice, given: set[str], arithmetic: int) -> set[str]:
    """Returns those of a column's cells that say the choice. One in quotation marks is a code."""
    choice = str(listed)
    found = {cell: match for cell in given if (match := cells.match(cell, choice))}
    if arithmetic >= 3 and isinstance(listed, str):
        others = {cell for cell in given if cells.as_a_code(cell) != cells.as_a_code(choice)}
        found = {c: m for c, m in found.items() if m != cells.Match.NUMBER or c not in others}
    exact = {cell for cell in found if found[cell] > cells.Match.SYNONYM}
    if arithmetic < 3 or not exact or len(exact) == len(found):
        return set(found)
    if cells.truth(choice) == -1:  # a laboratory tells `equivocal` from `indeterminate`
        return exact
    if all(cells.truth(cell) is not None or cells.is_blank(cell, 2) for cell in given):
        return set(found)
    # Among other codes, a letter such as N or T is a code too.
    return exact | {cell for cell in found if not (_is_letter(cell) or _is_letter(choice))}


def _is_letter(cell: str) -> bool:
    return len(cell) == 1 and cell.isalpha()


def _meets(cell: str, choice: str, marks: str) -> bool:
    """Returns whether the cell is within limits like `>= 18, < 65`."""
    if cells.is_blank(cell, 2):
        return False
    limits = [found for each in choice.split(",") if (found := _LIMIT.fullmatch(each))]
    if len(limits) <= choice.count(","):
        return False
    if cells.is_ambiguous(cell, marks) or (number := cells.number(cell)) is None:
        raise ValueError(cell)
    return all(_COMPARISONS[limit[1]](number, float(limit[2])) for limit in limits)
