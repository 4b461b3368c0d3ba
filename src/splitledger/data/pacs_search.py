"""Asks a PACS which images the rows of a table stand for, in few requests and without a gap.

A PACS may cut a reply short, and say nothing of it. Orthanc with `LimitFindInstances` then even
gives an empty next page. So paging is not trusted. A row that a reply lacks is asked for again. A
study's images are counted against the number that the PACS gives for that study. If they fall
short, or lack an attribute, the study's whole headers are fetched, to which no limit applies.
Those are counted in the same way. A study is absent only if a search for it works and lacks it.
"""

import contextlib
import copy
import re
from collections import defaultdict, deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from pydicom.datadict import tag_for_keyword

from splitledger.config.scans import Choices
from splitledger.data import cells
from splitledger.data.dicomweb import Answer, Client, RefusedError
from splitledger.data.pacs_images import ACCESSION, INSTANCE, SERIES, STUDY, WITNESSES, Image
from splitledger.errors import SourceError, UnansweredError

_UIDS = STUDY, SERIES, INSTANCE
_FITS_A_PATH = re.compile(r"[\w-]+(\.[\w-]+)*", re.ASCII)
_ESCAPED = re.compile(r"[^\w.~/:@-]", re.ASCII)  # in a search
_FEWEST_SURE = 4  # characters beside a `*`, or it would match much of the archive

_Scope = tuple[str, ...]  # the UIDs of a study, and then perhaps of a series and an image
_Within = defaultdict[_Scope, dict[_Scope, Answer]]  # the objects of each scope, by their UIDs


class _Level(NamedTuple):
    name: str
    depth: int  # of its scopes
    counter: str | None  # the attribute that has the number of its images and other objects


_OF_STUDIES = _Level("studies", 1, "NumberOfStudyRelatedInstances")
_LEVELS = {
    ACCESSION: _OF_STUDIES,
    STUDY: _OF_STUDIES,
    SERIES: _Level("series", 2, "NumberOfSeriesRelatedInstances"),
    INSTANCE: _Level("instances", 3, None),
}


class _UnheededError(Exception):
    """The PACS has answered with something that was not asked for."""


class Search:
    """`keyword` is the attribute that the rows have, and `only` is `scans.dicomweb_only`.

    If a row fails, the `others` show whether the PACS is down.
    """

    def __init__(
        self,
        address: str,
        keyword: str,
        only: Mapping[str, Choices],
        others: Sequence[str],
        has_worked: bool,
        is_hurried: bool,
    ) -> None:
        if unknown := [each for each in only if tag_for_keyword(each) is None]:
            raise SourceError(
                f"`scans.dicomweb_only` has `{unknown[0]}`, which is no DICOM keyword. Spell it as "
                "the standard does, as in `ViewPosition`."
            )
        self._client = Client(address, has_worked, self._gives_others, is_hurried)
        self._keyword, self._level = keyword, _LEVELS[keyword]
        self._only = {k: v if isinstance(v, tuple) else (v,) for k, v in only.items()}
        self._needed = "Rows", "PatientID", *only
        self._takes_lists = False  # of UIDs, until it has been seen to
        self._others, self._last_found = others, deque[str](maxlen=WITNESSES)

    def images_of(self, names: Sequence[str]) -> dict[str, list[Image] | str]:
        """Returns each name's images, or else why the PACS does not give them."""
        found, named = dict[str, list[Image] | str](), self._named_in_lists(names)
        for name in names:
            try:
                named[name] = named[name] if name in named else self._named(name)
            except RefusedError as error:
                found[name] = str(error)
        within = self._within([record for each in named.values() for record in each])
        for name, records in named.items():
            try:
                found[name] = self._images(name, records, within)
            except RefusedError as error:
                found[name] = self._by_a_new_search(name, str(error))
        return found

    def _by_a_new_search(self, name: str, problem: str) -> list[Image] | str:
        """Returns what a search alone can tell, as the study may have just been deleted."""
        with contextlib.suppress(RefusedError):
            within = self._within(records := self._named(name))
            if all(self._is_whole(*each, within) for each in self._counts(records).items()):
                return self._images(name, records, within)
        return problem

    def _gives_others(self) -> bool:
        once, failures = copy.copy(self), list[bool]()
        once._client = self._client.without_patience()
        for name in dict.fromkeys([*self._last_found.copy(), *self._others]):
            try:
                if once._images(name, records := once._named(name), once._within(records)):
                    return True
            except (UnansweredError, SourceError) as error:
                failures.append(isinstance(error, SourceError))
            if len(failures) == WITNESSES or sum(failures) == 2:  # it may count wrong logins
                break
        return False

    def _named_in_lists(self, names: Sequence[str]) -> dict[str, list[Answer]]:
        """Returns what `_named` would, for the names that a search for several can settle."""
        named, left = dict[str, list[Answer]](), [*names]
        with contextlib.suppress(RefusedError, _UnheededError):  # so it takes no lists
            while self._keyword != ACCESSION and len(left) > 1:
                found = self._pages(self._level, self._keyword, left, len(left), is_optional=True)
                if not found:
                    return named | {name: [] for name in left if self._takes_lists}
                for record in found:
                    named.setdefault(_text(record, self._keyword), []).append(record)
                self._takes_lists = self._takes_lists or len(named) > 1
                left = [name for name in left if name not in named]
        return named

    def _named(self, name: str) -> list[Answer]:
        """Returns what the PACS has under a name, which is mostly one study, series or image."""
        # An accession number may have several studies, so it has no known most.
        asked, most = (self._level, self._keyword), None if self._keyword == ACCESSION else 1
        for value in (tries := [*dict.fromkeys([name, _as_pattern(name)])]):
            try:
                found = self._pages(*asked, [value], most)
            except _UnheededError:
                if value == tries[-1]:
                    sign = f"it ignores the {self._keyword} of a search"
                    raise self._client.not_dicomweb(sign) from None
            else:
                if own := [e for e in found if _text(e, self._keyword).lower() == name.lower()]:
                    return own
        return []

    def _counts(self, records: list[Answer]) -> dict[_Scope, int | None]:
        """Orthanc has a record of one study for each patient that the study's objects name."""
        counts: dict[_Scope, int | None] = {}
        for record in records:
            scope, attribute = self._uids(record, self._level.depth), self._level.counter
            own = cells.number(_text(record, attribute)) if attribute else None
            so_far = counts.get(scope, 0)
            counts[scope] = None if own is None or so_far is None else so_far + int(own)
        return counts if self._level.counter else dict.fromkeys(counts, 1)

    def _within(self, records: list[Answer]) -> _Within:
        """Returns the objects that a search lists in each of their scopes, which may not be all."""
        depth, counts, within = self._level.depth, self._counts(records), _Within(dict)
        most = None if None in counts.values() else sum(filter(None, counts.values()))
        objects = [] if self._level.counter else records
        with contextlib.suppress(RefusedError, _UnheededError):
            if self._level.counter and records:
                asked = _LEVELS[INSTANCE], _UIDS[depth - 1], [scope[-1] for scope in counts]
                objects = self._pages(*asked, most, is_optional=True)
        for answer in objects:
            within[(uids := self._uids(answer, 3))[:depth]][uids] = answer
        return within

    def _pages(
        self,
        level: _Level,
        keyword: str,
        values: list[str],
        most: int | None,
        is_optional: bool = False,
    ) -> list[Answer]:
        """Reads until it has the `most` that there can be, or until a page brings nothing new."""
        further = [level.counter, "PatientID"] if level.counter else self._needed
        fields = [*dict.fromkeys([keyword, *_UIDS[: level.depth], *further])]
        patterns = (re.escape(e).replace(r"\?", ".").replace(r"\*", ".*") for e in values)
        asked = re.compile("|".join(patterns), re.IGNORECASE)
        found, offset = dict[tuple[_Scope, str], Answer](), 0
        while most is None or len(found) < most:
            page = self._client.search(level.name, keyword, values, fields, offset, is_optional)
            if not all(asked.fullmatch(_text(answer, keyword)) for answer in page):
                raise _UnheededError
            new = {(self._uids(e, level.depth), _text(e, "PatientID")): e for e in page}
            if new.keys() <= found.keys():
                break
            found, offset = found | new, offset + len(page)
            if most is None and offset == 1:  # no PACS has pages of one, so that was all
                break
        return [*found.values()]

    def _images(self, name: str, records: list[Answer], within: _Within) -> list[Image]:
        depth, images = self._level.depth, list[Image]()
        exact = {self._uids(e, depth) for e in records if _text(e, self._keyword) == name}
        for scope, count in self._counts(records).items():
            is_whole = self._is_whole(scope, count, within)
            objects = within[scope] if is_whole else self._headers(scope, count, within[scope])
            images += [
                Image(uids, _text(e, "PatientID"), self._is_wanted(e), scope in exact)
                for uids, e in objects.items()
                if _is_image(e)
            ]
        if images and name not in self._last_found.copy():
            self._last_found.append(name)
        return sorted(images)

    def _is_whole(self, scope: _Scope, count: int | None, within: _Within) -> bool:
        """Returns whether a search has listed every object, and all that is needed of each."""
        series = {uids[:2] for uids, each in within[scope].items() if _is_image(each)}
        images = [each for uids, each in within[scope].items() if uids[:2] in series]
        are_told = all(_is_image(e) and all(_tag(k) in e for k in self._needed) for e in images)
        return len(within[scope]) == count and bool(images) and are_told

    def _headers(
        self, scope: _Scope, count: int | None, listed: dict[_Scope, Answer]
    ) -> dict[_Scope, Answer]:
        def by_uids(headers: list[Answer]) -> dict[_Scope, Answer]:
            every = {self._uids(each, 3): each for each in headers}
            return {uids: each for uids, each in every.items() if uids[: len(scope)] == scope}

        def are_all(headers: list[Answer]) -> bool:
            least = 1 if count is None else count
            return len(own := by_uids(headers)) >= least and own.keys() >= listed.keys()

        found = by_uids(self._client.headers(scope, are_all))
        return {uids: listed.get(uids, {}) | each for uids, each in found.items()}

    def _is_wanted(self, answer: Answer) -> bool:
        """An attribute with several values, such as `ImageType`, needs one that is listed."""
        return all(
            not {*map(_compared, _values(answer, keyword) or [""])}.isdisjoint(
                map(_compared, given)
            )
            for keyword, given in self._only.items()
        )

    def _uids(self, answer: Answer, depth: int) -> _Scope:
        uids = tuple(_text(answer, keyword) for keyword in _UIDS[:depth])
        if not all(map(_FITS_A_PATH.fullmatch, uids)):
            raise self._client.not_dicomweb("a reply lacks a UID, or has a malformed one")
        return uids


def _as_pattern(name: str) -> str:
    """Returns it with wildcards for what Orthanc does not decode, or leaves out of its index."""
    pattern = _ESCAPED.sub(lambda found: "?" if found[0].isascii() else "*", name)
    return name if "*" in pattern and sum(map(str.isalnum, pattern)) < _FEWEST_SURE else pattern


def _tag(keyword: str) -> str:
    return f"{tag_for_keyword(keyword):08X}"


def _values(answer: Answer, keyword: str) -> list[object]:
    given = answer.get(_tag(keyword), {}).get("Value") or []
    return [each for each in (given if isinstance(given, list) else [given]) if each is not None]


def _text(answer: Answer, keyword: str) -> str:
    return str(next(iter(_values(answer, keyword)), "")).strip(" \0")


def _is_image(answer: Answer) -> bool:
    """A report or an annotation has no rows."""
    return bool(_text(answer, "Rows"))


def _compared(value: object) -> float | str:
    return cells.folded(str(value)) if (number := cells.number(str(value))) is None else number
