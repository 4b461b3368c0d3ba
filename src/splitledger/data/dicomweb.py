"""Speaks DICOMweb to one PACS, through `dicomweb-client`, which is an optional extra.

A request that fails says one of three things, and no failure ever means "there is no such study":

    UnansweredError   the PACS is down or busy. That passes, so a node waits.
    SourceError       the address or the login is wrong, for every study. A person must mend it.
    RefusedError      the PACS will not give this one thing.

A status does not tell these apart. A gateway answers 404 while the PACS restarts, and a PACS
answers 500 for one damaged file. So a failure is one study's only if the PACS gives another study
just then, and an address is wrong only if it has never worked.

No message repeats the words of the PACS or of a library, which could quote a login or a patient.
"""

import contextlib
import copy
import functools
import logging
import os
import re
import ssl
import time
from collections.abc import Callable, Sequence
from typing import Any, Self, TypeVar

import pydicom
import requests
from dicomweb_client import DICOMwebClient

from splitledger.config.pacs import UNSENT, Login, list_path, login_for
from splitledger.errors import BadInputError, SourceError, UnansweredError, is_passing

log = logging.getLogger(__name__)

T = TypeVar("T")
Answer = dict[str, dict[str, Any]]  # a study, a series or an image in DICOM's JSON, by tag

PAUSES_S = 0.5, 1, 2, 4, 8, 16  # between the tries of one request, which outlast a restart
_PAGE = 1000
_TIMEOUTS_S = 10, 120  # to connect, and for each next byte. An archive may have to load a tape.
_HURRIED_TIMEOUTS_S = 5, 20
_BUSY = 202, 408, 425, 429, 503, 504
_TOO_MUCH = 400, 413, 416, 422
_PIXELS = "PixelData", "FloatPixelData", "DoubleFloatPixelData"
_UNDEFINED_LENGTH = 0xFFFFFFFF
_NEEDLESSLY_ESCAPED = re.compile(r"%(2A|2F|3A|3F|40)")  # which Orthanc would take literally
_CUT = "its reply is incomplete"
_CHECK_ADDRESS = "Set `scans.dicomweb` to the address that comes before `/studies`."

logging.getLogger("dicomweb_client").setLevel(logging.ERROR)  # or it logs every study's UID


class RefusedError(BadInputError):
    def __init__(self, sign: str, status: int = 0) -> None:
        super().__init__(sign, status)
        self.sign, self.status = sign, status

    def __str__(self) -> str:
        verb = "refuses" if 400 <= self.status < 500 else "fails"
        return f"the PACS {verb} to send it ({self.sign}). {UNSENT}"


class Client:
    """Raises `SourceError` unless the site lists the address.

    `gives_others` tells whether the PACS gives another study. A client `is_hurried` if its caller
    can do without the answer.
    """

    def __init__(
        self,
        address: str,
        has_worked: bool,
        gives_others: Callable[[], bool],
        is_hurried: bool = False,
    ) -> None:
        self.address, self._has_worked = address.rstrip("/"), has_worked
        self._gives_others = gives_others
        self._pauses_s: Sequence[float] = PAUSES_S[:2] if is_hurried else PAUSES_S
        self._timeouts_s = _HURRIED_TIMEOUTS_S if is_hurried else _TIMEOUTS_S
        self._page: int | None = _PAGE
        try:
            self._login = login_for(address)
        except SourceError:
            time.sleep(PAUSES_S[0])  # as the program that renews a token may be writing the list
            self._login = login_for(address)

    def without_patience(self) -> Self:
        """Returns a client that tries each request once."""
        other = copy.copy(self)
        other._pauses_s = ()
        return other

    def search(
        self,
        level: str,
        keyword: str,
        values: Sequence[str],
        fields: Sequence[str],
        offset: int = 0,
        is_optional: bool = False,
    ) -> list[Answer]:
        """Returns one page of the `studies`, `series` or `instances` with one of these values.

        If it `is_optional`, the caller has another way to ask, so a refusal is not looked into.
        """
        asked = {"search_filters": {keyword: ",".join(values)}, "fields": fields, "offset": offset}

        def request(library: DICOMwebClient) -> list[Answer]:
            search, page = getattr(library, f"search_for_{level}"), self._page
            try:
                return _answers(search(**asked, limit=page))
            except requests.HTTPError as error:
                if not page or _status_of(error) not in _TOO_MUCH:
                    raise
            found = _answers(search(**asked))
            self._page = None  # so the PACS chooses
            return found

        return self._tried(request, is_optional)

    def headers(self, uids: Sequence[str], are_all: Callable[[list[Answer]], bool]) -> list[Answer]:
        """Returns all the headers of a study, a series or an image, which no limit cuts short."""
        kind = ("study", "series", "instance")[len(uids) - 1]

        def request(library: DICOMwebClient) -> list[Answer]:
            found = getattr(library, f"retrieve_{kind}_metadata")(*uids)
            if not are_all(found := _answers([found] if kind == "instance" else found)):
                raise RefusedError("it has fewer headers than a search counts")
            return found

        return self._tried(request)

    def image(self, study: str, series: str, instance: str) -> pydicom.Dataset:
        """Asks for it as it is stored, as the PACS may decompress it to other bits than we do."""

        def request(library: DICOMwebClient) -> pydicom.Dataset:
            stored = (("application/dicom", "*"),)
            if not _has_its_pixels(
                found := library.retrieve_instance(study, series, instance, stored)
            ):
                raise RefusedError(_CUT)
            return found

        try:
            found = self._tried(request)
        except RefusedError as error:
            if error.status not in (404, 410) or self.lists(instance):
                raise
            words = "the PACS no longer has it. Store it there again, or remove the row."
            raise BadInputError(words) from None
        if found.get("SOPInstanceUID") != instance:
            raise BadInputError(
                f"the PACS sends something else than the image that it lists. {UNSENT}"
            )
        return found

    def lists(self, instance: str) -> bool:
        return bool(self.search("instances", "SOPInstanceUID", [instance], ["SOPInstanceUID"]))

    def not_dicomweb(self, sign: str) -> SourceError:
        return SourceError(f"{self.address} does not answer as a PACS: {sign}. {_CHECK_ADDRESS}")

    def _tried(self, request: Callable[[DICOMwebClient], T], is_optional: bool = False) -> T:
        pauses_s, gives_others = [*self._pauses_s], False
        give_up_s = time.monotonic() + sum(pauses_s) + 1.5 * self._timeouts_s[1]
        while True:
            login = self._login
            try:
                found = request(_library(self.address, login, self._timeouts_s, os.getpid()))
            except Exception as error:
                if is_passing(error) and not isinstance(error, requests.RequestException):
                    raise
                failure, status = self._meaning_of(error), _status_of(error)
            else:
                self._has_worked = True
                return found
            # Out here it has no context, by which `is_passing` would judge it.
            if status == 401:
                with contextlib.suppress(SourceError):
                    self._login = login_for(self.address)
                if self._login != login and time.monotonic() < give_up_s:
                    continue
                if not login.token:  # a wrong password that is repeated could lock us out
                    raise failure
            may_be_its_own = isinstance(failure, RefusedError)
            if may_be_its_own and (is_optional or gives_others):
                raise failure
            if isinstance(failure, RefusedError):
                failure = self._for_every_study(failure)
            if isinstance(failure, SourceError) and not self._has_worked:
                if not (pauses_s and may_be_its_own and self._gives_others()):
                    raise failure
                self._has_worked = True
            if not pauses_s or time.monotonic() > give_up_s:
                raise UnansweredError(str(failure))
            if len(pauses_s) == len(self._pauses_s) - 2:
                log.warning("%s Trying again.", failure)
            time.sleep(pauses_s.pop(0))
            is_time_to_tell = not pauses_s or 400 <= status < 500
            gives_others = may_be_its_own and is_time_to_tell and self._gives_others()

    def _for_every_study(self, refusal: RefusedError) -> Exception:
        if refusal.status == 403:
            return SourceError(
                f"The PACS at {self.address} forbids a search or an image (HTTP 403). Ask its "
                "administrator to let this login search and retrieve."
            )
        if 0 < refusal.status < 500 and not self._has_worked:
            return self.not_dicomweb(refusal.sign)
        return UnansweredError(f"The PACS at {self.address} does not answer ({refusal.sign}).")

    def _meaning_of(self, error: Exception) -> Exception:
        """Returns a `RefusedError` for whatever may be the fault of one study."""
        status, causes = _status_of(error), _causes(error)
        if isinstance(error, RefusedError):
            return RefusedError(error.sign, error.status)
        if status == 401:
            return SourceError(
                f"The PACS at {self.address} refuses the login (HTTP 401). Correct its `user` and "
                f"`password`, or its `token`, in {list_path()}."
            )
        if isinstance(error, requests.TooManyRedirects):
            return self.not_dicomweb("it redirects to another address, which is never followed")
        if any(isinstance(each, ssl.SSLCertVerificationError) for each in causes):
            return SourceError(
                f"The certificate of the PACS at {self.address} is not valid for that address, or "
                f"its authority is unknown. Name the root of its chain in `authority` in "
                f" {list_path()}."
            )
        if status not in (0, 206, *_BUSY):
            return RefusedError(f"HTTP {status}", status)
        if isinstance(error, requests.JSONDecodeError) and not error.doc.lstrip().startswith("["):
            return RefusedError("its reply is not DICOM's JSON", 200)
        if not (status in _BUSY or isinstance(error, requests.ConnectionError | requests.Timeout)):
            return RefusedError(_CUT)
        said = (each.strerror for each in reversed(causes) if isinstance(each, OSError))
        cause = f"HTTP {status}" if status else next(filter(None, said), type(error).__name__)
        return UnansweredError(f"The PACS at {self.address} does not answer ({cause}).")


def _status_of(error: Exception) -> int:
    reply = error.response if isinstance(error, requests.HTTPError) else None
    return 0 if reply is None else reply.status_code


def _answers(found: object) -> list[Answer]:
    if not isinstance(found, list) or not all(map(_is_answer, found)):
        raise RefusedError("its reply is not DICOM's JSON", 200)
    return found


def _has_its_pixels(image: pydicom.Dataset) -> bool:
    """pydicom reads a file that ends too early without a word."""
    raw = next((image.get_item(each) for each in _PIXELS if each in image), None)
    length = getattr(raw, "length", _UNDEFINED_LENGTH)
    return raw is not None and length in (_UNDEFINED_LENGTH, len(raw.value or b""))


def _is_answer(found: object) -> bool:
    return isinstance(found, dict) and all(isinstance(each, dict) for each in found.values())


def _causes(error: BaseException | None) -> list[BaseException]:
    return [error, *_causes(error.__cause__ or error.__context__)] if error else []


@functools.lru_cache(8)
def _library(address: str, login: Login, timeouts_s: tuple[int, int], pid: int) -> DICOMwebClient:
    """Keeps its connections open, which a forked decoder must not share."""
    library = DICOMwebClient(
        address, _Session(login, timeouts_s), permissive_uid=True, force_read=True
    )
    library.set_http_retry_params(retry=False)  # or it would repeat a wrong certificate too
    return library


class _Session(requests.Session):
    """Reaches the site's address and no other: no redirect, and no proxy of the environment."""

    def __init__(self, login: Login, timeouts_s: tuple[int, int]) -> None:
        super().__init__()
        self.trust_env, self.max_redirects, self._timeouts_s = False, 0, timeouts_s
        # Orthanc would gzip each image, which is slower than to send it. See journal/pacs.md.
        self.headers["Accept-Encoding"] = "identity"
        own = ssl.get_default_verify_paths()
        self.verify = login.authority or own.cafile or own.capath or True
        if login.token:
            self.headers["Authorization"] = f"Bearer {login.token}"
        elif login.user is not None and login.password is not None:
            self.auth = requests.auth.HTTPBasicAuth(login.user.encode(), login.password.encode())

    def send(self, request: requests.PreparedRequest, **options: Any) -> requests.Response:
        request.headers.pop("Host", None)  # which the library writes without the port
        path, mark, query = str(request.url).partition("?")
        request.url = path + mark + _NEEDLESSLY_ESCAPED.sub(lambda it: chr(int(it[1], 16)), query)
        reply = super().send(request, **options | {"timeout": self._timeouts_s})
        # The library would hand on a part as if it were the whole. A search is read in pages.
        if reply.status_code == 202 or (reply.status_code == 206 and not query):
            raise requests.HTTPError(response=reply)
        return reply
