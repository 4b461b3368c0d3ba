"""Labels that name a study's findings, as NIH's `Effusion|Mass` does.

A finding that a label does not name is absent. But `Report pending` names no finding either, and
nothing tells it from a finding that the job lacks. So a label says "absent" only if all its names
are known: the job's own, `No Finding`, or those that the hospital has listed. A name that
resembles one of the job's findings may be a slip, and is refused as one.
"""

import difflib
import functools
import math
import re
import unicodedata
from collections.abc import Sequence

import numpy as np

from splitledger.config.names import plain
from splitledger.config.scans import Scans, line_for
from splitledger.data import cells
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError
from splitledger.learning.studies import Floats
from splitledger.learning.tasks.classes import Classes

MEANINGS = {"unknown": math.nan, "absent": 0.0, "present": 1.0}

_ALIKE = 0.75  # `Mess` is as like `Mass` as this. No two of NIH's or CheXpert's names reach 0.7.
_MOST_LISTED, _MOST_PASTED = 30, 300  # PadChest has under 200 names
_EITHER = "none", "nil"  # a person writes these for "no finding", and a program for "no value"


class Names:
    """Reads one hospital's labels, and remembers the names that it has met."""

    def __init__(self, scans: Scans, wanted: Wanted) -> None:
        findings, self._scans, self._arithmetic = (
            wanted.findings,
            scans,
            wanted.arithmetic_of_labels,
        )
        self._findings, self._is_protected = findings, wanted.is_protected
        # A task of classes itself refuses a label that names none of them.
        self._are_classes = isinstance(wanted.task, Classes)
        numbered = findings if self._arithmetic >= 3 else ()  # as pandas writes the class 1 as 1.0
        self._numbered = {f"{each}.0": each for each in numbered if f"{each}.0" not in findings}
        # macOS may write an accent as a character of its own.
        own = (*findings, *scans.other_findings) if self._arithmetic >= 3 else ()
        self._accented = {
            plain(unicodedata.normalize("NFC", each)): each for each in own if not each.isascii()
        }
        self._known = set(map(plain, (*findings, *scans.other_findings)))
        self._met: set[str] = set()
        self._not_understood: set[str] = set()
        self._read = functools.lru_cache(4096)(self._labels)

    def labels(self, cell: str) -> Floats:
        """Returns 1 for each of the job's findings that the cell names, and 0 for the others."""
        return np.array(self._read(cell), np.float32)

    def _labels(self, cell: str) -> list[float]:
        names = {self._numbered.get(name, name) for name in map(str.strip, cell.split("|"))} - {""}
        names = {self._accented.get(plain(unicodedata.normalize("NFC", n)), n) for n in names}
        others = {name for name in names if plain(name) not in self._known}
        unread = {n for n in others if cells.is_unread(n, self._scans.unread, self._arithmetic)}
        if self._arithmetic < 2:
            is_blank, is_uncertain = cells.is_blank(cell, self._arithmetic), False
        else:
            doubts = {name for name in others if cells.truth(name) == -1}
            names -= doubts | unread | {n for n in others if cells.is_blank(n, self._arithmetic)}
            is_blank, is_uncertain = not names, bool(doubts)
        if is_blank or (unread and self._are_classes):
            if is_uncertain:
                return [MEANINGS[self._scans.uncertain_of(each)] for each in self._findings]
            meanings = ("unknown" if unread else self._scans.blank_of(f) for f in self._findings)
            return [MEANINGS[each] for each in meanings]
        self._met |= names
        named = set(map(plain, names))
        otherwise = math.nan if unread and not self._is_read_anyway(names, unread) else 0.0
        if self._arithmetic >= 3 and (strange := self._strange(names)) and not self._are_classes:
            self._not_understood |= strange
            otherwise = math.nan
        return [1.0 if plain(finding) in named else otherwise for finding in self._findings]

    def _is_read_anyway(self, names: set[str], unread: set[str]) -> bool:
        """One reader's `not read` may stand beside another reader's findings."""
        own_words = set(map(cells.folded, self._scans.unread))
        if self._is_protected or own_words.intersection(map(cells.folded, unread)):
            return False
        return any(says_no_finding(n) or plain(n) in map(plain, self._findings) for n in names)

    def _strange(self, names: set[str]) -> set[str]:
        return {n for n in names if plain(n) not in self._known and not says_no_finding(n)}

    @property
    def unnamed(self) -> list[str]:
        """The findings that no label names, if the labels are names at all."""
        named = set(map(plain, self._met))
        return [finding for finding in self._findings if named and plain(finding) not in named]

    def require_same_numbers(
        self, origin: str, own: Sequence[tuple[object, Sequence[float]]]
    ) -> None:
        """Refuses a `Dataset` whose `own` label for a class of the job does not mean that class."""
        places = {plain(finding): place for place, finding in enumerate(self._findings)}
        for name, label in own:
            if (place := places.get(plain(str(name)))) is None:
                continue
            if self._are_classes and len(label) == 1:
                is_wrong, wanted = label[0] != place, f"numbers it {place}"
            else:
                is_wrong = len(label) == len(self._findings) and label[place] < max(0.5, *label)
                wanted = "takes that for a study without it"
            if is_wrong:
                numbers = ", ".join(f"{each:g}" for each in label)
                raise BadInputError(
                    f"{origin}: it numbers the class `{name}` {numbers}, and the job {wanted}. "
                    "Return each class's name instead, as by `dataset.target_transform = "
                    "dataset.classes.__getitem__`."
                )

    def check(self, origin: str) -> None:
        """Raises `BadInputError` if the names that were met could have been misunderstood."""
        for name in sorted(self._met) if self._arithmetic >= 2 else ():
            if plain(name) in _EITHER and plain(name) not in self._known:
                raise BadInputError(
                    f"{origin}: the labels have `{name}`, which may mean that a study has no "
                    "finding, or that nobody has read it. If it has no finding, list "
                    f'"{name}" in `scans.other_findings`. Otherwise leave those cells empty.'
                )
        slips = [
            f"`{name}` where the job has `{finding}`"
            for name in sorted(self._met)
            if plain(name) not in self._known
            for finding in self._findings
            if _resembles(name, finding) or (self._arithmetic >= 2 and _hides(name, finding))
        ]
        if slips:
            raise BadInputError(
                f"{origin}: the labels have {', and '.join(slips[:_MOST_LISTED])}. Those studies "
                "would be trained as not having the job's finding. Use the same spelling in the "
                "labels and in `data.findings`, with `|` between two findings. If the labels' name "
                "means something else, list it in `scans.other_findings`."
            )
        # Whether a hospital has any case of a finding is just what a protected job must not learn.
        if len(self.unnamed) == len(self._findings) and not self._is_protected:
            raise BadInputError(f"{origin}: {self.about(self.unnamed)}")
        if self._not_understood:
            strange = sorted(self._strange(self._met))
            listed = [*self._scans.other_findings, *strange[:_MOST_PASTED]]
            raise BadInputError(
                f"{origin}: a label such as `{min(self._not_understood)}` may mean that a study "
                "has none of the job's findings, or that nobody has read the study. Put this line "
                "under `[scans]`, but move each name that means the latter into a second list, "
                f"`unread = [...]`:\n  {line_for('other_findings', listed)}"
            )

    def about(self, unnamed: Sequence[str]) -> str:
        return (
            f"no study's label names {', '.join(unnamed)}. Check the spelling in the job's "
            f"`data.findings`. The labels have: {', '.join(sorted(self._met)[:_MOST_LISTED])}."
        )


def says_no_finding(name: str) -> bool:
    """Returns whether this is the name that the public sets give a healthy study."""
    return cells.bare(name).removesuffix("s") == "nofinding"


def _resembles(name: str, finding: str) -> bool:
    """It is spelt nearly alike, or has all of the other's words, as `Effusion, Mass` has."""
    name, finding = plain(name), plain(finding)
    fewer, more = sorted((set(re.findall(r"\w+", each)) for each in (name, finding)), key=len)
    return (bool(fewer) and fewer <= more) or _likeness(name, finding) >= _ALIKE


def _hides(name: str, finding: str) -> bool:
    """Returns whether it is the finding in other forms of its letters, or among control codes."""
    is_coded = not name.isprintable() and cells.folded(finding) in cells.folded(name)
    return is_coded or _resembles(cells.folded(name), cells.folded(finding))


def _likeness(name: str, finding: str) -> float:
    return difflib.SequenceMatcher(None, name, finding).ratio()
