"""Chooses the rows of a table that `scans.only` asks for, such as the frontal views."""

import functools
import logging
import operator
import re
from collections import defaultdict
from collections.abc import Mapping

from splitledger.config.scans import Choices
from splitledger.data import cells
from splitledger.data.sheets import Row, Sheet
from splitledger.errors import BadInputError

log = logging.getLogger(__name__)

_LIMIT = re.compile(r"\s*([<>]=?)\s*([-+]?\d+(?:\.\d+)?)\s*")
_COMPARISONS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}
_MOST_LISTED = 10


def chosen(
    sheet: Sheet, rows: list[tuple[int, Row]], only: Mapping[str, Choices], file_column: str
) -> list[tuple[int, Row]]:
    """Returns the rows, with their lines, that have one of the choices in each of these columns."""
    every = rows
    for name, given in only.items():
        if not (column := sheet.find([name])):
            raise sheet.lacks(f"`{name}`", "Change `scans.only`.")
        _fill_in([row for _, row in every], column, file_column)
        choices = [*map(str, given if isinstance(given, tuple) else [given])]
        rows = _chosen_by(sheet, rows, column, choices)
    return rows


def _fill_in(rows: list[Row], column: str, file_column: str) -> None:
    """Gives an empty cell the value of its file's other rows, so that no finding is lost."""
    is_blank = functools.cache(functools.partial(cells.is_blank, arithmetic=2))
    said = defaultdict[str, set[str]](set)
    for row in rows:
        if not is_blank(row[column]):
            said[row[file_column]].add(row[column])
    for row in rows:
        if len(values := said.get(row[file_column], set())) == 1:
            [row[column]] = values


def _chosen_by(
    sheet: Sheet, rows: list[tuple[int, Row]], column: str, choices: list[str]
) -> list[tuple[int, Row]]:
    has_commas = cells.has_decimal_commas(row[column] for _, row in rows)

    @functools.cache
    def met_by(cell: str) -> set[str]:
        return {choice for choice in choices if _meets(cell, choice, has_commas)}

    kept, unmet = [], set(choices)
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
        has = sorted({row[column] for _, row in rows} - {""})[:_MOST_LISTED]
        words = (
            f"{sheet.path}: `scans.only` finds no row whose `{column}` is "
            f"{' or '.join(map(repr, sorted(unmet)))}. Check the spelling. That column has: "
            f"{', '.join(has) or 'nothing'}."
        )
        if not kept:
            raise BadInputError(words)
        log.warning(words)  # no error, as a hospital may have no AP view, for example
    return kept


def _meets(cell: str, choice: str, has_commas: bool) -> bool:
    """Returns whether the cell says the choice, or lies within limits such as `>= 18, < 65`."""
    if cells.says(cell, choice):
        return True
    if cells.is_blank(cell, 2):
        return not choice
    limits = [found for each in choice.split(",") if (found := _LIMIT.fullmatch(each))]
    if len(limits) <= choice.count(","):
        return False
    if cells.is_ambiguous(cell, has_commas) or (number := cells.number(cell)) is None:
        raise ValueError(cell)
    return all(_COMPARISONS[limit[1]](number, float(limit[2])) for limit in limits)
