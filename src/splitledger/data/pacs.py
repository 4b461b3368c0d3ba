"""Finds the scan that a cell of the table names in a PACS, as `scan_folder.py` does in a folder.

What a search finds for a row is *noted* in the cache, beside the decoded scans. A job that has
fixed its list goes by those notes, so it starts and trains while the PACS is down. Anything else
searches again, so that a new job sees what has been deleted or merged. No original is ever kept.
"""

import contextlib
import functools
import logging
import re
import time
from collections.abc import Iterable, Iterator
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
    Archived,
    Image,
    digest_of,
    listed_among,
    wanted_among,
)
from splitledger.data.selection import Selection
from splitledger.data.sheets import Sheet
from splitledger.errors import BadInputError, SourceError

log = logging.getLogger(__name__)

_KEYWORDS = INSTANCE, SERIES, STUDY, ACCESSION  # from the most exact to the least
_BY_HEADING = {cells.bare(each): each for each in _KEYWORDS} | {"accession": ACCESSION}
_UID = re.compile(r"[0-9]+(\.[0-9]+)+")
_ACCESSION = re.compile(r"[^*?,\\\x00-\x1f]{1,64}")  # as those marks would widen a search
_TOGETHER = 25  # UIDs in one request, which then has under the 2,048 bytes that some servers take
_SEARCHES_AT_ONCE = 4
_SAY_EVERY_S = 10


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
            self.look_up([name])
        scan = self._scan_of(name)
        return Located(name, Archived(self._address, scan)) if scan else None

    def look_up(self, names: Iterable[str]) -> None:
        """Spares `find` a request for each of these."""
        lacking = []
        for name in dict.fromkeys(name for name in names if name not in self._images):
            with contextlib.suppress(ValueError):  # which `find` raises again
                self._require_well_formed(name)
                if (noted := self._noted(name)) is None and self._may_ask:
                    lacking.append(name)
                else:
                    self._images[name] = noted or []
        said_s = time.monotonic()
        for done, (name, images) in enumerate(self._searched(lacking) if lacking else ()):
            self._images[name] = images
            self._note(name)
            if time.monotonic() - said_s > _SAY_EVERY_S:
                said_s = time.monotonic()
                log.warning("looked up %d of %d rows in the PACS", done, len(lacking))

    def _scan_of(self, name: str) -> tuple[Image, ...]:
        images = self._images[name]
        return listed_among(images, self._selection.files_of_row(name)) or wanted_among(images)

    def _require_well_formed(self, name: str) -> None:
        patients.require_whole(name, "study")
        if not (_ACCESSION if self._keyword == ACCESSION else _UID).fullmatch(name):
            raise ValueError(f"that is no {self._keyword}. Write one, exactly as the PACS has it.")

    def _searched(self, names: list[str]) -> Iterator[tuple[str, list[Image]]]:
        if not find_spec("dicomweb_client"):
            raise SourceError(
                "`scans.dicomweb` needs dicomweb-client, which is not installed. Run `pip install "
                "'splitledger[dicomweb]'`."
            )
        from splitledger.data.pacs_search import Search

        search = Search(self._address, self._keyword, self._only)
        first, *rest = (names[at : at + _TOGETHER] for at in range(0, len(names), _TOGETHER))
        yield from search.images_of(first).items()  # alone, or a wrong password could lock us out
        with ThreadPoolExecutor(_SEARCHES_AT_ONCE) as pool:
            for found in pool.map(search.images_of, rest):
                yield from found.items()

    def _noted(self, name: str) -> list[Image] | None:
        """Returns the row's note, if that can take the place of a search."""
        selection = self._selection
        if not self._cache or (self._may_ask and not selection.is_fixed):
            return None
        if (note := self._cache.note(self._key(name))) is None:
            return None
        images = msgspec.msgpack.decode(note, type=list[Image])
        if listed := selection.files_of_row(name):
            return images if listed_among(images, listed) else None
        return None if selection.reads_the_test else images  # of a row that the job does not read

    def _note(self, name: str) -> None:
        """The note is marked as its decoded scan is, so a drop deletes the two together."""
        images, dropped = self._images[name], self._selection.patients
        whose = self._selection.marks_of({each.patient for each in images} if dropped else ())
        if not (self._cache and self._may_note and dropped.isdisjoint(whose)):
            return
        scan = tuple[Image, ...]()
        with contextlib.suppress(ValueError):
            scan = self._scan_of(name)
        patient = next((each.patient for each in scan or images), "")
        marks = patients.digest_in(NEWEST.arithmetic, patient), digest_of(scan) if scan else None
        with contextlib.suppress(BadInputError):  # a full disk must cost only time
            self._cache.write_note(self._key(name), msgspec.msgpack.encode(images), *marks)

    def _key(self, name: str) -> str:
        return f"{self._address} {self._keyword} {name}"
