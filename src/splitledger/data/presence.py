"""Refuses rows such as `1.png,mass,0`, where another column says whether the finding is there.

Such a column may have any heading and any words. So it is known by its form: it has few values, and
they differ among the rows of one finding. `sex` has that form too. A column passes if the table
shows that it is about something else, or if the hospital lists it in `scans.other_columns`.
"""

from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from splitledger.config.scans import line_for
from splitledger.data import cells
from splitledger.data.names import says_no_finding
from splitledger.data.sheets import Row
from splitledger.errors import BadInputError

_HEADINGS = "present", "presence", "value"
_MOST_VALUES = 8
_ENOUGH_FILES = 10  # whose rows all agree in a column, to show that it is about the file
_FIX = "Give each file one row, with a column for each finding."


class Mentions:
    """The rows of a table whose column `names` names findings, by file."""

    def __init__(self, path: Path, files: list[list[Row]], names: str) -> None:
        self._path, self._files, self._names = path, files, names
        self._rows = [row for rows in files for row in rows]
        self._several = [rows for rows in files if len(rows) > 1]
        self._every = {row[names] for row in self._rows}
        self._healthy = set(filter(says_no_finding, self._every))

    def plainly_says(self, column: str, arithmetic: int) -> bool:
        """Returns whether the column has only yes and no, by row. Every arithmetic refuses that."""
        is_so_named = arithmetic >= 2 and cells.bare(column) in _HEADINGS
        if not (self._is_of_rows(column) or is_so_named):
            return False
        said = [
            {cells.truth(cell) for cell in own if not cells.is_blank(cell, 2)}
            for own in self._by_name(column).values()
        ]
        return any(1 in each and len(each) > 1 for each in said) and None not in set().union(*said)

    def may_say(self, column: str, are_classes: bool) -> bool:
        """Returns whether the column has the form of one that says so, in whatever words."""
        said, is_of_rows = self._by_name(column), self._is_of_rows(column)
        of_the_healthy = set[str]().union(*(said.pop(name) for name in self._healthy))
        values = set[str]().union(*(own for name, own in said.items() if name))
        if not any(len(own) > 1 for name, own in said.items() if name):
            return False  # it only repeats the name, as VinDr's `class_id` does
        says_both = any({0, 1} <= set(map(cells.truth, own)) for own in said.values())
        if cells.bare(column) in _HEADINGS:
            return True
        if not self._are_answers(values, says_both):
            return False
        if says_both and is_of_rows:
            return True
        if len(of_the_healthy - {""}) > 1 and not self._may_deny_health():
            return False  # it differs even where there is no finding to affirm or deny
        if is_of_rows:
            return True
        heading = cells.bare(self._names)
        is_whole_label = are_classes or heading == "class" or (heading == "label" and not says_both)
        has_lists = any("|" in each for each in self._every)
        return not (is_whole_label or has_lists or len(self._several) >= _ENOUGH_FILES)

    def refusal(self, columns: Sequence[str], others: Sequence[str] | None) -> BadInputError:
        """`others` are the present `scans.other_columns`, or None for a job from before them."""
        way_out = f"Remove `{columns[0]}` if it means anything else."
        if others is not None:
            way_out = (
                "If every row names a finding that is present, put this line under `[scans]` "
                f"instead:\n  {line_for('other_columns', [*others, *columns])}"
            )
        return BadInputError(
            f"{self._path}: each row names a finding in `{self._names}`, and "
            f"`{'` or `'.join(columns)}` seems to say whether that is present. {_FIX} {way_out}"
        )

    def require_some_left_out(self) -> None:
        """Refuses a table in which most files have a row for every finding, present or not."""
        named = ({row[self._names] for row in rows} for rows in self._several)
        complete = sum(each == self._every for each in named)
        if len(self._every) > 1 and complete > max(len(self._files) / 2, 1):
            raise BadInputError(
                f"{self._path}: most files have a row for every `{self._names}`, so they would be "
                f"trained as having all of those. {_FIX}"
            )

    def _are_answers(self, values: set[str], says_both: bool) -> bool:
        """They are few, or small codes, or chances. Ages, sides and remarks are not."""
        numbers = [cells.number(each) for each in values if not cells.is_blank(each, 2)]
        most = min(_MOST_VALUES, (len(self._rows) + 1) // 2)
        if len(values) <= most and not any(map(cells.side, values)):
            return True
        if None in numbers:
            return says_both
        return all(not n or 0 <= n <= 1 or (n.is_integer() and abs(n) <= 9) for n in numbers)

    def _may_deny_health(self) -> bool:
        """Returns whether `No Finding` often stands beside a finding, as it would if denied."""
        named = ({row[self._names] for row in rows} for rows in self._files)
        mixed = [bool(each - self._healthy) for each in named if each & self._healthy]
        return sum(mixed) >= max(2, len(mixed) / 10)

    def _is_of_rows(self, column: str) -> bool:
        return any(len({row[column] for row in rows}) > 1 for rows in self._several)

    def _by_name(self, column: str) -> dict[str, set[str]]:
        said = defaultdict[str, set[str]](set)
        for row in self._rows:
            said[row[self._names]].add(row[column])
        return said
