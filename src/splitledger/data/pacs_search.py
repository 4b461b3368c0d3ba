"""Asks a PACS which images the rows of a table stand for, in few requests and without a gap.

A PACS may cut a reply short, and say nothing of it. Orthanc with `LimitFindInstances` then even
gives an empty next page. So paging is not trusted. A row that a reply lacks is asked for again. A
study's images are counted against the number that the PACS gives for that study. If they fall
short, or lack an attribute, the study's whole headers are fetched, to which no limit applies.
"""

import contextlib
import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from pydicom.datadict import tag_for_keyword

from splitledger.config.scans import Choices
from splitledger.data import cells
from splitledger.data.dicomweb import Answer, Client, RefusedError
from splitledger.data.pacs_images import ACCESSION, INSTANCE, SERIES, STUDY, Image
from splitledger.errors import SourceError

_UIDS = STUDY, SERIES, INSTANCE
_FITS_A_PATH = re.compile(r"[\w-]+(\.[\w-]+)*", re.ASCII)

_Scope = tuple[str, ...]  # the UIDs of a study, and then perhaps of a series and an image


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
    """`keyword` is the attribute that the rows have, and `only` is `scans.dicomweb_only`."""

    def __init__(self, address: str, keyword: str, only: Mapping[str, Choices]) -> None:
        if unknown := [each for each in only if tag_for_keyword(each) is None]:
            raise SourceError(
                f"`scans.dicomweb_only` has `{unknown[0]}`, which is no DICOM keyword. Spell it as "
                "the standard does, as in `ViewPosition`."
            )
        self._client, self._keyword, self._level = Client(address), keyword, _LEVELS[keyword]
        self._only = {k: v if isinstance(v, tuple) else (v,) for k, v in only.items()}
        self._needed = "Rows", "PatientID", *only
        self._takes_lists = False  # of UIDs, until it has been seen to

    def images_of(self, names: Sequence[str]) -> dict[str, list[Image]]:
        try:
            named = self._named(names)
            found = {scope: answer for each in named.values() for scope, answer in each.items()}
            within = self._within(found)
            return {
                name: sorted(
                    i for scope in named.get(name, ()) for i in self._images(scope, within)
                )
                for name in names
            }
        except _UnheededError:
            raise self._client.not_dicomweb(f"it ignores the {self._keyword} of a search") from None
        except RefusedError as error:
            if error.status != 403:
                raise self._client.not_dicomweb(f"a search gets HTTP {error.status}") from None
            raise SourceError(
                f"The PACS at {self._client.address} forbids a search (HTTP 403). Ask its "
                "administrator to let this login search and retrieve."
            ) from None

    def _named(self, names: Sequence[str]) -> dict[str, dict[_Scope, Answer]]:
        """Returns what the PACS has under each name, which is mostly one study, series or image."""
        named, left = dict[str, dict[_Scope, Answer]](), [*names]

        def ask(values: list[str]) -> int:
            # An accession number may have several studies, so it has no known most.
            most = None if self._keyword == ACCESSION else len(values)
            found = self._pages(self._level, self._keyword, values, most)
            for scope, answer in found.items():
                name = values[0] if len(values) == 1 else _text(answer, self._keyword)
                named.setdefault(name, {})[scope] = answer
            return len(found)

        with contextlib.suppress(RefusedError, _UnheededError):  # so it takes no lists
            while self._keyword != ACCESSION and len(left) > 1 and (count := ask(left)):
                self._takes_lists = self._takes_lists or count > 1
                left = [name for name in left if name not in named]
            if self._takes_lists and len(left) > 1:  # and a list of those has found none
                return named
        for name in left:
            ask([name])
        return named

    def _within(self, found: dict[_Scope, Answer]) -> dict[_Scope, list[Answer]]:
        """Returns the objects of those scopes for which a search gives as many as they have."""
        if not (attribute := self._level.counter):
            return {scope: [answer] for scope, answer in found.items()}
        counts = {scope: cells.number(_text(answer, attribute)) for scope, answer in found.items()}
        known = {scope: int(count) for scope, count in counts.items() if count}
        depth, within = self._level.depth, defaultdict[_Scope, list[Answer]](list)
        with contextlib.suppress(RefusedError, _UnheededError):
            asked = _LEVELS[INSTANCE], _UIDS[depth - 1], [scope[-1] for scope in known]
            for uids, answer in self._pages(*asked, sum(known.values())).items() if known else ():
                within[uids[:depth]].append(answer)
        return {scope: own for scope, own in within.items() if len(own) == known.get(scope)}

    def _pages(
        self, level: _Level, keyword: str, values: list[str], most: int | None
    ) -> dict[_Scope, Answer]:
        """Reads until it has the `most` that there can be, or until a page brings nothing new."""
        further = [level.counter] if level.counter else self._needed
        fields = [*dict.fromkeys([keyword, *_UIDS[: level.depth], *further])]
        found, offset, asked = dict[_Scope, Answer](), 0, {each.casefold() for each in values}
        while most is None or len(found) < most:
            page = self._client.search(level.name, keyword, values, fields, offset)
            if any(_text(answer, keyword).casefold() not in asked for answer in page):
                raise _UnheededError
            new = {self._uids(each, level.depth): each for each in page}
            if new.keys() <= found.keys():
                break
            found, offset = found | new, offset + len(page)
            if most is None and offset == 1:  # no PACS has pages of one, so that was all
                break
        return found

    def _images(self, scope: _Scope, within: dict[_Scope, list[Answer]]) -> set[Image]:
        images = [*filter(_is_image, within.get(scope, ()))]
        if not images or any(_tag(key) not in each for each in images for key in self._needed):
            try:
                images = [*filter(_is_image, self._client.headers(scope))]
            except RefusedError as error:
                if error.status not in (404, 410):
                    raise
                return set()  # it has been deleted since the search
        return {
            Image(self._uids(each, 3), _text(each, "PatientID"), self._is_wanted(each))
            for each in images
        }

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
