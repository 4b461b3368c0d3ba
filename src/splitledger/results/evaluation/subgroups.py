"""Divides studies into subgroups by a column of their table, as `evaluate --by` asks."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np

from splitledger.data import cells
from splitledger.errors import BadInputError
from splitledger.learning.studies import Indices

UNKNOWN = "unknown"
_MOST_SUBGROUPS = 50

_Key = tuple[float, str]
_EMPTY: _Key = math.inf, "\U0010ffff"  # which sorts last


class Grouping(NamedTuple):
    column: str
    cuts: tuple[float, ...] = ()  # at which a column of numbers is divided

    @classmethod
    def of(cls, option: str) -> Self:
        """Reads `sex`, or `age:40,65`. A colon that no numbers follow belongs to the heading."""
        column, _, rest = option.rpartition(":")
        cuts = [cells.number(each) for each in rest.split(",")]
        numbers = {each for each in cuts if each is not None and math.isfinite(each)}
        return cls(column, tuple(sorted(numbers))) if column and None not in cuts else cls(option)

    def members(self, given: Sequence[str], marks: str = ",") -> dict[str, Indices]:
        """Returns the numbers of each subgroup's studies, given every study's cell.

        `marks` are those that may separate thousands in this column.
        """
        found, names = defaultdict[_Key, list[int]](list), dict[_Key, str]()
        for number, cell in enumerate(given):
            key, name = self._subgroup_of(cell, marks)
            found[key].append(number)
            names.setdefault(key, name)
        if len(found) > _MOST_SUBGROUPS:
            raise BadInputError(
                f"`--by {self.column}` would make {len(found):,} subgroups, and the most is "
                f"{_MOST_SUBGROUPS}. Divide numbers into ranges, as in `--by {self.column}:40,65`."
            )
        if _EMPTY in names and [*names.values()].count(UNKNOWN) > 1:  # a cell has that very word
            names[_EMPTY] = f"{UNKNOWN} (empty)"
        return {names[key]: np.array(found[key]) for key in sorted(found)}

    def _subgroup_of(self, cell: str, marks: str) -> tuple[_Key, str]:
        """Returns a key, which all spellings of a value share and by which it sorts, and a name."""
        # Among categories, `-` or `NA` may be a result or a region. No range has such a number.
        if not cells.folded(cell) or (self.cuts and cells.is_blank(cell, 2)):
            return _EMPTY, UNKNOWN
        number = None if cells.is_ambiguous(cell, marks) else cells.number(cell)
        if number is None or not math.isfinite(number):
            if self.cuts:
                raise BadInputError(
                    f"`--by` divides `{self.column}` into ranges, but one of its cells is "
                    f"{cell!r}. Write a number there, with a decimal point and with nothing "
                    "between the thousands, or leave the cell empty."
                )
            return (math.inf, cells.folded(cell)), cell.strip()
        if not self.cuts:
            return (number, cells.as_a_code(cell)), cell.strip()
        cuts = [np.format_float_positional(each, trim="-") for each in self.cuts]
        between = (f"{low} to under {high}" for low, high in itertools.pairwise(cuts))
        names = [f"under {cuts[0]}", *between, f"{cuts[-1]} and over"]
        return (place := bisect.bisect_right(self.cuts, number), ""), names[place]
