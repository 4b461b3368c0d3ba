"""What a hospital may be called, and the two ways in which a file lists hospitals.

A name is part of file names, certificates, step IDs and the names of blobs. So it is a short DNS
label, with none of the `/`, `_` and `.` that separate the parts of those.
"""

import re
import unicodedata
from collections.abc import Iterable, Mapping
from typing import Annotated

from msgspec import Meta

MOST_NAME_CHARACTERS = 32
EVERY_HOSPITAL = "hospital-*"  # as the target of an event or a pace

MOST_STUDIES = 2**31 - 1  # of a hospital. The nodes' files must hold whatever the log can.
_Studies = Annotated[int, Meta(ge=1, le=MOST_STUDIES)]
# Each hospital's number of studies: by name, or as a list for hospital-0, hospital-1 and so on.
Sites = tuple[_Studies, ...] | dict[str, _Studies]

_LABEL = re.compile(r"[a-z]([a-z0-9-]*[a-z0-9])?")
_OTHER_ROLES = ("trunk", "ledger", "operator")
_RESERVED = {
    "leader": "the ledger's leader, as the target of an event",
    "alliance": "the whole alliance, in the files that `evaluate` writes",
    "relays": "the log of the relays that `run` starts",
    "someone": "any other hospital, in what a hospital is told of a snapshot",
}


def is_hospital(name: str) -> bool:
    return name_problem(name) is None


def name_problem(name: str) -> str | None:
    """Why a hospital cannot have this name, and the fix."""
    if len(name) > MOST_NAME_CHARACTERS:
        why = f"it has {len(name)} characters. Shorten it to {MOST_NAME_CHARACTERS} or fewer"
    elif not _LABEL.fullmatch(name):
        why = (
            "a name has only the letters a to z, digits and hyphens. Begin it with a letter and "
            "end it with a letter or a digit, as in st-marys"
        )
    elif name.startswith(_OTHER_ROLES):
        why = (
            "names that begin with trunk, ledger or operator are kept for those roles. "
            "Begin it with another word"
        )
    elif name in _RESERVED:
        why = f"that word is reserved for {_RESERVED[name]}. Choose another name"
    else:
        return None
    return f"{name!r} cannot be a hospital's name: {why}."


def check_names(key: str, sites: Sites) -> None:
    for name in sites if isinstance(sites, dict) else ():
        if problem := name_problem(name):
            raise ValueError(f"`{key}`: {problem}")


def by_name(sites: Mapping[str, int] | Iterable[int], first: int = 0) -> dict[str, int]:
    """A list's hospitals are numbered from `first`."""
    if isinstance(sites, Mapping):
        return dict(sites)
    return {f"hospital-{number}": studies for number, studies in enumerate(sites, first)}


def listed_if_numbered(sites: dict[str, int]) -> Sites:
    """The list that means the same as the table, if there is one."""
    counts = tuple(sites.values())
    return counts if list(by_name(counts)) == list(sites) else sites


def in_order(names: Iterable[str]) -> list[str]:
    """Alphabetical, except that numbers count as numbers: hospital-9 is before hospital-10."""

    def padded(name: str) -> str:
        return re.sub("[0-9]+", lambda digits: digits[0].zfill(MOST_NAME_CHARACTERS), name)

    return sorted(names, key=lambda name: (padded(name), name))


def as_choices(names: Iterable[str]) -> str:
    """For a message. Names with consecutive numbers are given as `trunk-0 to trunk-15`."""
    runs: list[list[str]] = []
    for name in names:
        stem, _, number = name.rpartition("-")
        if runs and number.isdecimal() and runs[-1][-1] == f"{stem}-{int(number) - 1}":
            runs[-1].append(name)
        else:
            runs.append([name])
    return ", ".join(run[0] if len(run) == 1 else f"{run[0]} to {run[-1]}" for run in runs)


def plain(finding: str) -> str:
    """Names that are the same in this form stand for one finding, or one column of a table."""
    return re.sub(r"[\s_-]+", " ", finding.strip()).lower()


def canonical(finding: str) -> str:
    """Returns the same text for all the names by which a job can read one label.

    A reader takes an accent in either of Unicode's forms, and `1.0` for the class `1`. The noise
    and the total of ε go by this name. Stored jobs keep the noise that `plain` gave them.
    """
    return re.sub(r"(\.0)+$", "", plain(unicodedata.normalize("NFC", finding)))


def spelt_twice(findings: Iterable[str]) -> str | None:
    """Returns the problem if two of these findings would give out one label."""
    names = [*map(canonical, findings)]
    twice = next((each for each in names if names.count(each) > 1), None)
    return twice and f"`data.findings` has two spellings of `{twice}`. Keep one."
