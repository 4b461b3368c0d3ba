"""Labels that name a study's findings, as NIH's `Effusion|Mass` does.

A finding that a label does not name is absent, and a name that the job does not have is passed
over. So a slip in the job or in a label would silently teach that a finding is absent. A name that
resembles one of the job's findings is therefore refused, until the hospital says that it differs.
"""

import difflib
import math
import re
from collections.abc import Sequence

import numpy as np

from splitledger.config.names import plain
from splitledger.config.scans import Scans
from splitledger.errors import BadInputError
from splitledger.learning.studies import Floats

BLANK = ("", "na", "nan")
MEANINGS = {"unknown": math.nan, "absent": 0.0, "present": 1.0}

_ALIKE = 0.75  # `Mess` is as like `Mass` as this. No two of NIH's or CheXpert's names reach 0.7.
_MOST_LISTED = 30


class Names:
    """Reads one hospital's labels, and remembers the names that it has met."""

    def __init__(self, findings: Sequence[str], scans: Scans) -> None:
        self._findings, self._blank = findings, MEANINGS[scans.blank]
        self._known = set(map(plain, (*findings, *scans.other_findings)))
        self._met: set[str] = set()

    def labels(self, cell: str) -> Floats:
        if cell.lower() in BLANK:
            return np.full(len(self._findings), self._blank, np.float32)
        names = {name.strip() for name in cell.split("|")} - {""}
        self._met |= names
        named = set(map(plain, names))
        return np.array([plain(finding) in named for finding in self._findings], np.float32)

    @property
    def unnamed(self) -> list[str]:
        """The findings that no label names, if the labels are names at all."""
        named = set(map(plain, self._met))
        return [finding for finding in self._findings if named and plain(finding) not in named]

    def check(self, origin: str) -> None:
        slips = [
            f"`{name}` where the job has `{finding}`"
            for name in sorted(self._met)
            if plain(name) not in self._known
            for finding in self._findings
            if _resembles(name, finding)
        ]
        if slips:
            raise BadInputError(
                f"{origin}: the labels have {', and '.join(slips[:_MOST_LISTED])}. Those studies "
                "would be trained as not having the job's finding. Use the same spelling in the "
                "labels and in `data.findings`, with `|` between two findings. If the labels' name "
                "means something else, list it in `scans.other_findings`."
            )
        if len(self.unnamed) == len(self._findings):
            raise BadInputError(f"{origin}: {self.about(self.unnamed)}")

    def about(self, unnamed: Sequence[str]) -> str:
        return (
            f"no study's label names {', '.join(unnamed)}. Check the spelling in the job's "
            f"`data.findings`. The labels have: {', '.join(sorted(self._met)[:_MOST_LISTED])}."
        )


def require_no_identifier(origin: object, findings: Sequence[str], *identifiers: str) -> None:
    """A trunk server can solve the gradients for a label, so it could read an ID that was one."""
    for finding in findings:
        if plain(finding) in map(plain, identifiers):
            raise BadInputError(
                f"{origin}: the job's finding `{finding}` identifies a study or a patient, and "
                "must not leave the hospital. Ask for a job without it in `data.findings`."
            )


def _resembles(name: str, finding: str) -> bool:
    """It is spelt nearly alike, or has all of the other's words, as `Effusion, Mass` has."""
    name, finding = plain(name), plain(finding)
    fewer, more = sorted((set(re.findall(r"\w+", each)) for each in (name, finding)), key=len)
    return (bool(fewer) and fewer <= more) or _likeness(name, finding) >= _ALIKE


def _likeness(name: str, finding: str) -> float:
    return difflib.SequenceMatcher(None, name, finding).ratio()
