"""Turns a study's clinical variables, such as its age and sex, into the numbers that a head takes.

The job gives each number's range, so the scale is the same at every site and for every export, and
no statistic of a hospital's patients is needed.
"""

import itertools
from collections.abc import Callable, Iterable, Mapping

from splitledger.config.network import Variable, range_of
from splitledger.data import cells
from splitledger.data.doubts import Doubts
from splitledger.learning.packing import Packing

_HIGHEST = 2.0  # as of a scan's shades
_NO_NUMBER = [0, _HIGHEST]


def values_of(
    packing: Packing,
    given: Mapping[str, object],
    arithmetic: int,
    doubtful_marks: Callable[[str], str] = lambda _: ",",
    doubts: Doubts | None = None,
) -> tuple[float, ...]:
    """Returns the values of all variables. Raises `ValueError`, with the fix, for a bad cell."""
    found: list[float] = []
    for name, variable in packing.variables.items():
        if name not in given:
            raise ValueError(f"it lacks the variable `{name}`. Give None if that is unknown.")
        cell = "" if given[name] is None else str(given[name])
        try:
            if limits := range_of(variable):
                found += _of_number(name, cell, limits, doubtful_marks(name))
            else:
                found += _of_category(name, cell, variable, arithmetic)
        except ValueError as problem:
            (doubts or Doubts()).note(problem)
            found += _NO_NUMBER if range_of(variable) else [0] * len(variable)
    return tuple(found)


def meanings_of(packing: Packing, values: Iterable[float]) -> dict[str, float | str | None]:
    """Undoes `values_of`: returns each variable's number or category, or None if it is unknown."""
    found, left = dict[str, float | str | None](), iter(values)
    for name, variable in packing.variables.items():
        own = [*itertools.islice(left, packing.widths[name])]
        if limits := range_of(variable):
            number = limits[0] + (own[0] / _HIGHEST + 1) / 2 * (limits[1] - limits[0])
            found[name] = None if own[1] else number
        else:
            found[name] = next(itertools.compress(variable, own), None)
    return found


def _of_number(name: str, cell: str, limits: tuple[float, float], marks: str) -> list[float]:
    if cells.is_blank(cell, 2):
        return _NO_NUMBER
    cells.require_unambiguous(name, cell, marks)
    (lowest, highest), number = limits, cells.number(cell)
    if number is None or not lowest <= number <= highest:
        raise ValueError(
            f"`{name}` cannot be {cell!r}. The job's `network.variables` allows a number from "
            f"{lowest:g} to {highest:g}, or nothing. Write no unit, and nothing between the "
            "thousands."
        )
    return [_HIGHEST * (2 * (number - lowest) / (highest - lowest) - 1), 0]


def _of_category(name: str, cell: str, categories: Variable, arithmetic: int) -> list[float]:
    """Before arithmetic 3 a cell set every category that it resembled, and models learned that."""
    matches = [cells.match(cell, str(each)) for each in categories]
    least = max(cells.Match.SYNONYM, *matches) if arithmetic >= 3 else cells.Match.SYNONYM
    said = [_HIGHEST * (each >= least) for each in matches]
    is_ambiguous = arithmetic >= 3 and matches.count(least) > 1
    if is_ambiguous or not (any(said) or cells.is_blank(cell, 2)):
        raise ValueError(
            f"`{name}` cannot be {cell!r}. The job's `network.variables` allows "
            f"{', '.join(map(str, categories))} or nothing."
        )
    return said
