"""Finds the scan that a cell of the table names in a PACS, as `scan_folder.py` does in a folder.

What a search finds for a row is *noted* in the cache, beside the decoded scans. A job goes by those
notes for the studies that it has trained on, which may not change. It searches again for the
others, which may have been corrected, and takes their notes only if the PACS is down or lacks them.
Anything else always searches, so that a new job sees what has been deleted or merged. No original
is ever kept.
"""

import contextlib
import functools
import itertools
import logging
import re
import time
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from importlib.util import find_spec
from pathlib import Path
from typing import NamedTuple

import msgspec

from splitledger.config.scans import Scans
from splitledger.config.versions import NEWEST
from splitledger.data import cells, drops, patients
from splitledger.data.cache import Cache
from splitledger.data.pacs_images import (
    ACCESSION,
    INSTANCE,
    SERIES,
    STUDY,
    WITNESSES,
    Archived,
    Image,
    digest_of,
    listed_among,
    of_one_patient,
    wanted_among,
)
from splitledger.data.selection import Selection
from splitledger.data.sheets import Sheet
from splitledger.errors import BadInputError, SourceError, UnansweredError
from splitledger.protocol.steps import digest

log = logging.getLogger(__name__)

_KEYWORDS = INSTANCE, SERIES, STUDY, ACCESSION  # from the most exact to the least
_BY_HEADING = {cells.bare(each): each for each in _KEYWORDS} | {"accession": ACCESSION}
_UID = re.compile(r"[0-9]+(\.[0-9]+)+")
_ACCESSION = re.compile(r"[^*?,\\\x00-\x1f]{1,64}")  # as those marks would widen a search
_TOGETHER = 25  # UIDs in one request, which then has under the 2,048 bytes that some servers take
_SEARCHES_AT_ONCE = 4
_SAY_EVERY_S = 10
_A_STRANGERS = "the job has listed another patient's picture for it. Remove the row."
_NO_CHANCE = 10  # patients with the same ID in the table and in the PACS, which no pseudonyms have


class Located(NamedTuple):
    name: str
    path: Archived


def column_in(sheet: Sheet, given: str | None = None) -> str:
    """Returns the column that names the scans, if any. Only its heading says what its cells are."""
    named = [each for each in sheet.columns if cells.bare(each) in _BY_HEADING]
    named = [each for each in named if not given or each == sheet.find([given])]
    return min(named, key=lambda each: _KEYWORDS.index(_BY_HEADING[cells.bare(each)]), default="")


class Pacs:
    """Only a job's own listing `may_note`, as no other knows which patients have been dropped.

    Unless it `may_ask`, it knows only what has been noted.
    """

    def __init__(self, scans: Scans, selection: Selection, may_note: bool, may_ask: bool) -> None:
        self._address, self._only = str(scans.dicomweb).rstrip("/"), scans.dicomweb_only or {}
        self.root = f"the PACS at {self._address}"
        sheet = Sheet(Path(scans.table), NEWEST.arithmetic)
        self.column = column_in(sheet, scans.file_column)
        if not self.column:
            fix = "Give the column that names each scan in the PACS one of those headings."
            fix += " `scans.file_column` only chooses among them." * bool(scans.file_column)
            raise sheet.lacks(" or ".join(f"`{each}`" for each in reversed(_KEYWORDS)), fix)
        self._keyword = _BY_HEADING[cells.bare(self.column)]
        self._selection, self._may_note, self._may_ask = selection, may_note, may_ask
        require_wanted = functools.partial(drops.require_no_other, selection.fixed)
        self._cache = Cache(scans.cache, require_wanted) if scans.cache else None
        self._images: dict[str, list[Image]] = {"": []}  # to a PACS, an empty cell means any
        self._unsent: dict[str, str] = {}  # the problems of the rows that the PACS fails on
        self._in_table: dict[str, list[str]] = {}  # the patients of each name's rows
        self._has_the_same_ids = False  # as the table, which may have pseudonyms instead
        self._witnesses: tuple[Image, ...] = ()

    @property
    def absence(self) -> str:
        """What is said of a row that has no scan."""
        which = " that `scans.dicomweb_only` chooses" * bool(self._only)
        fix = "Correct the row" + ", with any leading zeros" * (self._keyword == ACCESSION)
        return f"{self.root} has no image{which} with this {self._keyword}. {fix}, or remove it."

    def find(self, name: str) -> Located | None:
        """Returns the scan, if it is there. Raises `ValueError` if that cannot be told."""
        if name not in self._images:
            self._require_well_formed(name)
            self._search_for([name])
        if name in self._unsent:
            raise ValueError(self._unsent[name])
        if not (scan := self._scan_of(name)):
            return None
        try:
            doubt = "" if scan[0] in self._of_its_patient(name) else _A_STRANGERS
        except ValueError as error:  # of a scan that a job has listed all the same
            doubt = str(error)
        return Located(name, Archived(self._address, scan, self._witnesses, doubt))

    def look_up(self, in_table: Mapping[str, list[str]]) -> None:
        """Spares `find` a request for each of these names, which come with their rows' patients."""
        self._in_table = {name: [*filter(None, ids)] for name, ids in in_table.items()}
        self._search_for([*in_table])
        rows = [(ids[0], self._images.get(name)) for name, ids in self._in_table.items() if ids]
        told = [(own, {e.patient for e in images}) for own, images in rows if images]
        agreed = [own for own, ids in told if any(patients.may_be_one(own, e) for e in ids)]
        self._has_the_same_ids = 2 * len(agreed) >= len(told) or len({*agreed}) >= _NO_CHANCE
        scans = (self._scan_if_sure(name) for name in _shuffled(self._images))
        firsts = (scan[0] for scan in scans if scan and not self._is_dropped(scan))
        self._witnesses = tuple(itertools.islice(firsts, WITNESSES))

    def _search_for(self, names: list[str]) -> None:
        lacking, noted = [], dict[str, list[Image]]()
        for name in (name for name in names if name not in self._images):
            with contextlib.suppress(ValueError):  # which `find` raises again
                self._require_well_formed(name)
                if (note := self._noted(name)) is None and self._may_ask:
                    lacking.append(name)
                elif note and self._may_ask and self._selection.may_be_corrected(name):
                    noted[name] = note
                else:
                    self._images[name] = note or []
        for name, found in self._searched(lacking, names):
            self._take(name, found)
        self._images |= noted
        for name, found in self._renewed([*noted], names).items():
            if found != noted[name] and not isinstance(found, str):
                self._take(name, found)

    def _renewed(self, names: list[str], others: list[str]) -> dict[str, list[Image] | str]:
        """Leaves out a study that is absent, which is no correction: it may be on its way back."""
        try:
            found = dict(self._searched(names, others, is_hurried=True))
        except (UnansweredError, SourceError) as error:
            found, cause = {}, str(error)
        else:
            found = {name: images for name, images in found.items() if images}
            if not (absent := len({*names} - found.keys())):
                return found
            cause = f"The PACS at {self._address} no longer lists {absent} of the studies."
        log.warning("Warning: %s So the studies are read as it had them before.", cause)
        return found

    def _take(self, name: str, found: list[Image] | str) -> None:
        if isinstance(found, str):
            self._images[name], self._unsent[name] = [], found
        else:
            self._images[name] = found
            self._note(name)

    def _scan_of(self, name: str) -> tuple[Image, ...]:
        """A job keeps the scan that it has listed, also if the PACS merges its patient's IDs."""
        images, listed = self._images[name], self._selection.files_of_row(name)
        return listed_among(images, *listed) or wanted_among(self._of_its_patient(name))

    def _of_its_patient(self, name: str) -> list[Image]:
        in_table = self._in_table.get(name, [])
        images = of_one_patient(self._images[name], next(iter(in_table), ""))
        ids = (each.patient for each in images if self._has_the_same_ids)
        theirs = next((each for each in ids if patients.digest_in(NEWEST.arithmetic, each)), "")
        for ours in in_table if theirs else ():
            if not patients.may_be_one(ours, theirs):
                raise ValueError(
                    f"its patient is {ours!r} in the table, and {theirs!r} in the PACS. Correct "
                    f"the row's patient or its {self._keyword}, or remove the row."
                )
        return images

    def _scan_if_sure(self, name: str) -> tuple[Image, ...]:
        with contextlib.suppress(ValueError):
            return self._scan_of(name)
        return ()

    def _is_dropped(self, images: Iterable[Image]) -> bool:
        dropped = self._selection.patients
        whose = self._selection.marks_of({each.patient for each in images} if dropped else ())
        return not dropped.isdisjoint(whose)

    def _require_well_formed(self, name: str) -> None:
        patients.require_whole(name, "study")
        if not (_ACCESSION if self._keyword == ACCESSION else _UID).fullmatch(name):
            raise ValueError(f"that is no {self._keyword}. Write one, exactly as the PACS has it.")

    def _searched(
        self, names: list[str], others: list[str], is_hurried: bool = False
    ) -> Iterator[tuple[str, list[Image] | str]]:
        if not names:
            return
        if not find_spec("dicomweb_client"):
            raise SourceError(
                "`scans.dicomweb` needs dicomweb-client, which is not installed. Run `pip install "
                "'splitledger[dicomweb]'`."
            )
        from splitledger.data.pacs_search import Search

        well_formed = filter((_ACCESSION if self._keyword == ACCESSION else _UID).fullmatch, others)
        some, has_worked = _shuffled(well_formed)[:_TOGETHER], self._selection.is_fixed
        search = Search(self._address, self._keyword, self._only, some, has_worked, is_hurried)
        first, *rest = (names[at : at + _TOGETHER] for at in range(0, len(names), _TOGETHER))
        yield from search.images_of(first).items()  # alone, or a wrong password could lock us out
        said_s = time.monotonic()
        with ThreadPoolExecutor(_SEARCHES_AT_ONCE) as pool:
            for done, found in enumerate(pool.map(search.images_of, rest), 1):
                yield from found.items()
                if time.monotonic() - said_s > _SAY_EVERY_S:
                    said_s = time.monotonic()
                    log.warning("looked up %d of %d rows in the PACS", done * _TOGETHER, len(names))

    def _noted(self, name: str) -> list[Image] | None:
        """Returns the row's note, if that can take the place of a search."""
        selection = self._selection
        if not self._cache or (self._may_ask and not selection.is_fixed):
            return None
        if (note := self._cache.note(self._key(name))) is None:
            return None
        images = msgspec.msgpack.decode(note, type=list[Image])
        files, marks = selection.files_of_row(name)
        if files:
            is_corrected = images and selection.may_be_corrected(name)
            return images if is_corrected or listed_among(images, files, marks) else None
        return None if selection.reads_the_test else images  # of a row that the job does not read

    def _note(self, name: str) -> None:
        """The note is marked as its decoded scan is, so a drop deletes the two together."""
        if not (self._cache and self._may_note) or self._is_dropped(images := self._images[name]):
            return
        scan = self._scan_if_sure(name)
        patient = next((each.patient for each in scan or images), "")
        marks = patients.digest_in(NEWEST.arithmetic, patient), digest_of(scan) if scan else None
        with contextlib.suppress(BadInputError):  # a full disk must cost only time
            self._cache.write_note(self._key(name), msgspec.msgpack.encode(images), *marks)

    def _key(self, name: str) -> str:
        return f"{self._address} {self._keyword} {name}"


def _shuffled(names: Iterable[str]) -> list[str]:
    """Neighbours in a table may lie on one damaged disk."""
    return sorted(names, key=lambda name: digest(name.encode()))
