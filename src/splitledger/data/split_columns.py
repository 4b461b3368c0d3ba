"""Finds the columns of a table that put its rows in splits, and reads them.

`scans.split` names such a column. Without that key it is a column that says `train` and `test`,
under any heading, or `held_out` or `is_test` with 1 and 0. Other columns of 1 and 0, such as
`is_train` or `valid`, may mean other things. They are read only if the key names them, and are
asked about if they would hold out a study that could otherwise be trained on.

Before arithmetic 4 there were two splits, and a row marked `test` was a validation study.
"""

import re
from collections.abc import Callable, Sequence

from splitledger.config.scans import Scans, Split, line_for
from splitledger.data import cells
from splitledger.data.sheets import Row, Sheet
from splitledger.errors import BadInputError

_HELD_OUT = "held_out", "held-out", "heldout"
_ALSO_HELD_OUT, _IS_TEST = ("holdout", "hold out", "is held out", "is holdout"), "is test"
HEADINGS = *_HELD_OUT, *_ALSO_HELD_OUT, _IS_TEST
_AROUND_A_SPLIT = re.compile(r"(?:isin|is|in(?!valid)|used?for|for)?(.+?)(?:set|split|flag|data)?")
_MOST_OTHER_WORDS = 3  # in a column of splits, such as `tune` and `exclude`. Notes have many more.


class SplitColumns:
    """Has no column until `find` is called."""

    def __init__(self, sheet: Sheet, scans: Scans, arithmetic: int) -> None:
        self._sheet, self._scans, self._arithmetic = sheet, scans, arithmetic
        self._of_words = self._held_out = self._is_test = ""

    @property
    def headings(self) -> list[str]:
        return [*filter(None, (self._held_out, self._of_words, self._is_test))]

    @property
    def meanings(self) -> dict[str, Callable[[str], object]]:
        """By column, what must be the same in all the rows of a study."""
        of_a_word = cells.split if self._arithmetic >= 4 else cells.side
        return {self._held_out: is_marked, self._is_test: is_marked, self._of_words: of_a_word}

    def find(self, spare: Sequence[str], chosen: Sequence[Row], every: Sequence[Row]) -> None:
        """Looks among the `spare` columns. `chosen` are the rows that `scans.only` has left."""
        if self._arithmetic >= 4 and (named := self._scans.split):
            if not (found := self._sheet.find([named])):
                raise self._sheet.lacks(f"`{named}`", "Change `scans.split`.")
            self._of_words = found
            if words := _words_for(found, every):
                for row in every:
                    row[found] = words.get(
                        0 if cells.is_blank(row[found], 2) else cells.truth(row[found]), row[found]
                    )
        else:
            self._find_by_heading(spare, chosen)
            spare = [column for column in spare if column not in self.headings]
            if self._arithmetic >= 2:  # before which the other columns were passed over
                self._of_words = self._column_of_words(spare, chosen)
            if self._arithmetic >= 4 and not self._of_words:
                self._of_words = self._column_of_one_word(spare, chosen, every)
            for column in spare if self._arithmetic >= 4 else ():
                self._require_no_unread_split(column, chosen, every)
        if self._arithmetic >= 4 and self._of_words:
            self._require_one_word_for_validation(chosen)

    def split(self, row: Row) -> Split | None:
        """Returns None if the table leaves the split to the draw. Raises `ValueError` if unsure."""
        is_held_out = self._is_held_out(row)
        if self._is_test:
            if (is_test := is_marked(cell := row[self._is_test])) is None:
                raise ValueError(f"`{self._is_test}` cannot be {cell!r}. Write 1, 0 or nothing.")
            if is_test and cells.split(row.get(self._of_words, "")) in ("train", "val"):
                raise ValueError(
                    f"`{self._of_words}` says {row[self._of_words]!r}, but `{self._is_test}` says "
                    f"{cell!r}. Make the two columns agree, or remove one."
                )
        elif is_held_out is None:
            return None
        return "test" if self._says_test(row) else "val" if is_held_out else "train"

    def as_far_as_said(self, row: Row, may_be_empty: bool) -> Split | None:
        """Is `split` for a row that is not trained on, so that another word is no error."""
        if not (may_be_empty or any(row[column] for column in self.headings)):
            return None  # the row of another view may have the study's split
        try:
            return self.split(row)
        except ValueError:
            return "test" if self._says_test(row) else cells.split(row.get(self._of_words, ""))

    def _says_test(self, row: Row) -> bool:
        if self._is_test and is_marked(row[self._is_test]):
            return True
        return self._arithmetic >= 4 and any(cells.split(row[c]) == "test" for c in self.headings)

    def _is_held_out(self, row: Row) -> bool | None:
        column, word = self._held_out, row[self._of_words] if self._of_words else ""
        if (side := cells.side(word)) is None and self._of_words:
            # Beside `held_out`, the column may number the folds of a cross-validation.
            is_harmless = cells.is_blank(word, 2) or cells.number(word) is not None
            if not (column or self._is_test) or (self._arithmetic >= 3 and not is_harmless):
                raise ValueError(self._not_a_split(word))
        if not column:
            return side
        if (is_held_out := is_marked(row[column])) is None:
            raise ValueError(f"`{column}` cannot be {row[column]!r}. Write 1, 0 or nothing.")
        if side and not is_held_out:
            raise ValueError(
                f"`{self._of_words}` says {row[self._of_words]!r}, but `{column}` would "
                "have it trained on. Make the two columns agree, or remove one."
            )
        return is_held_out

    def _not_a_split(self, word: str) -> str:
        others = line_for("other_columns", [*self._scans.other_columns, self._of_words])
        fix = "change `scans.split`" if self._scans.split else f"rename it, or set `{others}`"
        return (
            f"`{self._of_words}` cannot be {word!r}. Write train, val or test, or leave such rows "
            f"out with `scans.only`. If that column means something else, {fix}."
        )

    def _find_by_heading(self, spare: Sequence[str], rows: Sequence[Row]) -> None:
        self._held_out = self._sheet.find(_HELD_OUT)
        if self._arithmetic < 2:
            return
        also = _ALSO_HELD_OUT if self._arithmetic >= 4 else (*_ALSO_HELD_OUT, _IS_TEST)
        if self._arithmetic >= 4:
            of_tests = (column for column in spare if cells.bare(column) == cells.bare(_IS_TEST))
            self._is_test = self._sheet.find([*of_tests])
        if not self._held_out and self._sheet.find(also) in spare:
            self._held_out = self._sheet.find(also)
        usual = set(map(cells.bare, _HELD_OUT + also)) if self._arithmetic >= 3 else ()
        for rival in [column for column in spare if cells.bare(column) in usual]:
            first = self._held_out = self._held_out or rival
            if any(is_marked(row[rival]) and not is_marked(row[first]) for row in rows):
                raise BadInputError(
                    f"{self._sheet.path}: `{rival}` holds out studies that `{first}` would have "
                    "trained on. Make the two columns agree, or remove one."
                )

    def _column_of_words(self, spare: Sequence[str], rows: Sequence[Row]) -> str:
        """Returns the column `split`, or one of any name that says `train` and `test` as it does.

        A column that says only `train` holds nothing out, and so leaves that to the share.
        """
        named, found, halves = self._sheet.find(["split"]), [], []
        for column in spare:
            sides, others = set[bool | None](), set[str]()
            for row in rows:
                sides.add(side := cells.side(row[column]))
                if side is None and column != named and not cells.is_blank(row[column], 2):
                    others.add(row[column])
                    if len(others) > _MOST_OTHER_WORDS:
                        break
            else:
                if sides >= {True, False} or (column == named and sides - {False}):
                    found.append(column)
                elif self._arithmetic >= 3 and len(sides) > 1 and (others or True in sides):
                    halves.append(column)
        if not found:  # `train_val` and `test`, for example. But `valid` may go with `invalid`.
            found = [c for c in halves if all(cells.bare(row[c]) != "valid" for row in rows)]
        if len(found) > 1 and named not in found:
            fix = "Rename the one that counts to `split`."
            if self._arithmetic >= 4:
                lines = "".join(f"\n  {line_for('split', each)}" for each in found)
                fix = f"Put the line for the one that counts under `[scans]`:{lines}"
            raise BadInputError(
                f"{self._sheet.path}: `{found[0]}` and `{found[1]}` both say which studies to hold "
                f"out. {fix}"
            )
        return named if named in found else next(iter(found), "")

    def _column_of_one_word(
        self, spare: Sequence[str], chosen: Sequence[Row], every: Sequence[Row]
    ) -> str:
        """Returns a column whose rows, or those that `scans.only` has left, are all on one side."""
        worded = [c for c in spare if chosen and all(cells.split(row[c]) for row in chosen)]
        if found := self._column_of_words(worded, every):
            return found
        # A column that says only `valid` or `dev` may be about anything.
        sure = [c for c in worded if any(cells.split(row[c]) != "val" for row in chosen)]
        named = self._sheet.find(["split"])
        return named if named in sure else next(iter(sure), "")

    def _require_no_unread_split(
        self, column: str, chosen: Sequence[Row], every: Sequence[Row]
    ) -> None:
        is_chosen_by = column in (self._sheet.find([each]) for each in self._scans.only or ())
        if is_chosen_by or not (words := _words_for(column, every)):
            return
        said = [words.get(cells.truth(row[column]) or 0, "train") for row in chosen]
        held_out = (row for row, word in zip(chosen, said, strict=True) if word != "train")
        if "train" in said and any(
            self.as_far_as_said(row, True) in (None, "train") for row in held_out
        ):
            raise BadInputError(
                f"{self._sheet.path}: `{column}` may say which studies to hold out, and those "
                "would be trained on. Put one of these lines under `[scans]`: the first to read 1 "
                f"as {words[1]} and 0 as {words[0]}, or the second to ignore the column.\n"
                f"  {line_for('split', column)}\n"
                f"  {line_for('other_columns', [*self._scans.other_columns, column])}"
            )

    def _require_one_word_for_validation(self, rows: Sequence[Row]) -> None:
        """Beside `val`, the word `holdout` is more likely to mean the test split."""
        words = {row[self._of_words] for row in rows}
        of_validation = {word for word in words if cells.split(word) == "val"}
        vague = {word for word in of_validation if cells.bare(word) in map(cells.bare, HEADINGS)}
        if vague and vague != of_validation:
            raise BadInputError(
                f"{self._sheet.path}: `{self._of_words}` has both {min(of_validation - vague)!r} "
                f"and {min(vague)!r}. In place of the latter write val, if those studies may "
                "choose the best epoch, or else test."
            )


def _words_for(column: str, rows: Sequence[Row]) -> dict[float | None, Split]:
    """Returns the splits that 1 and 0 stand for, if the heading names one and the cells say so."""
    bare = cells.bare(column)
    inner = found[1] if (found := _AROUND_A_SPLIT.fullmatch(bare)) else bare
    if not (named := cells.split(bare) or cells.split(inner)):
        return {}
    said = {row[column] for row in rows}
    if not {cells.truth(cell) for cell in said if not cells.is_blank(cell, 2)} <= {0, 1}:
        return {}
    # What is not to be trained on is not to choose the best epoch either, unless it says so.
    return {1: named, 0: "test" if named == "train" else "train"}


def is_marked(cell: str) -> bool | None:
    """Returns whether a cell of a column such as `held_out` holds its study out."""
    if (truth := cells.truth(cell)) in (0, 1):
        return bool(truth)
    return False if cells.is_blank(cell, 2) else cells.side(cell)
