"""Finds the file that a cell of the table names.

It knows two public sets' layouts, since a wider search could take another study's file, or a mask.
A name may lack its suffix, or come from Windows or macOS, which have other separators, ignore
capitals or spell accents differently. Such a name is taken only if exactly one file fits it.
"""

import functools
import os
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from splitledger.data.cells import folded
from splitledger.data.decoders import raise_if_passing
from splitledger.data.suffixes import without_suffix


class Found(NamedTuple):
    name: str  # as a clean table would have it, since names decide the order of the studies
    path: Path


class ScanFolder:
    def __init__(self, root: Path, arithmetic: int) -> None:
        self.root, self._arithmetic = root, arithmetic
        try:
            parts = sorted(each.name for each in root.iterdir() if each.name.startswith("images_"))
        except OSError as error:  # which `glob` would hide, even if it passes
            raise_if_passing(error)
            parts = []
        self._of_nih = ["images", *(f"{part}/images" for part in parts)]
        self._listings: dict[Path, dict[str, list[str]]] = {}
        self._resolved = functools.cache(os.path.realpath)

    @property
    def absence(self) -> str:
        """What is said of a row that has no file."""
        return (
            f"no such file in {self.root}. Put the file there, readable by this user, or remove "
            "the row."
        )

    def find(self, name: str) -> Found | None:
        """Returns the file, if it is there. Raises `ValueError` if that cannot be told."""
        found = self._as_spelt(name)
        # With `scans.skip_missing_files`, a run with arithmetic 1 has left any other such row out.
        if found or self._arithmetic < 2 or not name:
            return found
        return self.find(name.replace("\\", "/")) if "\\" in name else self._alike(name)

    def identity(self, found: Found) -> object:
        """Returns what all spellings of one file's path share. A link to a file is another file."""
        if self._arithmetic < 3:
            return found.name
        return self._resolved(found.path.parent), found.path.name

    def _places(self, name: str) -> list[str]:
        """CheXpert's paths begin with the set's own folder, and NIH's have no folder at all."""
        first, _, rest = name.partition("/")
        if rest:
            return [name, rest] if first.startswith("CheXpert") else [name]
        return [name, *(f"{folder}/{name}" for folder in self._of_nih)] if name else []

    def _as_spelt(self, name: str) -> Found | None:
        path = next(filter(_is_there, (self.root / each for each in self._places(name))), None)
        return Found(name, path) if path else None

    def _alike(self, name: str) -> Found | None:
        above, slash, last = name.rpartition("/")
        for folder in ((self.root / place).parent for place in self._places(name)):
            if len(fitting := self._listing(folder).get(folded(last), [])) > 1:
                raise ValueError(
                    f"it could be {' or '.join(sorted(fitting))}. Write the file's exact name, "
                    "with its suffix."
                )
            if fitting and _is_there(folder / fitting[0]):
                return Found(f"{above}{slash}{fitting[0]}", folder / fitting[0])
        return None

    def _listing(self, folder: Path) -> dict[str, list[str]]:
        """Returns the folder's files by their folded names, with and without their suffixes."""
        if folder not in self._listings:
            try:
                names = [each.name for each in folder.iterdir()]
            except (FileNotFoundError, NotADirectoryError, PermissionError):
                names = []  # so the name is missing, as it was already found to be as it is spelt
            listing = self._listings[folder] = defaultdict(list)
            for name in names:
                # With `scans.skip_missing_files`, arithmetic 2 has left such a row out.
                is_new = self._arithmetic < 3 and name.lower().endswith(".jp2")
                for key in {folded(name), folded(name) if is_new else without_suffix(folded(name))}:
                    listing[key].append(name)
        return self._listings[folder]


def _is_there(path: Path) -> bool:
    try:
        path.stat()
    except (FileNotFoundError, NotADirectoryError):
        return False
    except OSError as error:
        raise_if_passing(error)
        raise ValueError(f"{error.strerror}. Let this user read it, or remove the row.") from None
    return True
