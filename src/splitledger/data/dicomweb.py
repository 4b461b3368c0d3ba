"""Speaks DICOMweb to one PACS, through `dicomweb-client`, which is an optional extra.

A request that fails says one of three things, and no failure ever means "there is no such study":

    UnansweredError   the PACS is down or busy. That passes, so a node waits.
    SourceError       the address or the login is wrong, for every study. A person must mend it.
    RefusedError      the PACS will not give this one thing.

No message repeats the words of the PACS or of a library, which could quote a login or a patient.
"""

import functools
import logging
import os
import ssl
import time
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import pydicom
import requests
from dicomweb_client import DICOMwebClient

from splitledger.config.pacs import Login, list_path, login_for
from splitledger.errors import BadInputError, SourceError, UnansweredError

log = logging.getLogger(__name__)

T = TypeVar("T")
Answer = dict[str, dict[str, Any]]  # a study, a series or an image in DICOM's JSON, by tag

PAUSES_S = 0.5, 1, 2, 4, 8, 16  # between the tries of one request, which outlast a restart
PAGE = 1000
_TIMEOUTS_S = 10, 120  # to connect, and for each next byte. An archive may have to load a tape.
_BUSY = 408, 425, 429
_CHECK_ADDRESS = "Set `scans.dicomweb` to the address that comes before `/studies`."

logging.getLogger("dicomweb_client").setLevel(logging.ERROR)  # or it logs every study's UID


class RefusedError(BadInputError):
    def __init__(self, status: int) -> None:
        super().__init__(status)
        self.status = status

    def __str__(self) -> str:
        if self.status in (404, 410):
            return "the PACS no longer has it. Store it there again, or remove the row."
        return (
            f"the PACS refuses to send it (HTTP {self.status}). Ask the PACS's administrator why, "
            "or remove the row."
        )


class Client:
    """Raises `SourceError` unless the site lists the address."""

    def __init__(self, address: str) -> None:
        self.address = address.rstrip("/")
        self._library = _library(self.address, login_for(address), os.getpid())

    def search(
        self, level: str, keyword: str, values: Sequence[str], fields: Sequence[str], offset: int
    ) -> list[Answer]:
        """Returns one page of the `studies`, `series` or `instances` with one of these values."""
        search = getattr(self._library, f"search_for_{level}")
        asked = {"search_filters": {keyword: ",".join(values)}, "fields": fields}
        return self._answers(lambda: search(**asked, limit=PAGE, offset=offset))

    def headers(self, uids: Sequence[str]) -> list[Answer]:
        """Returns all the headers of a study, a series or an image, which no limit cuts short."""
        kind = ("study", "series", "instance")[len(uids) - 1]
        retrieve = getattr(self._library, f"retrieve_{kind}_metadata")
        return self._answers(lambda: [retrieve(*uids)] if kind == "instance" else retrieve(*uids))

    def image(self, study: str, series: str, instance: str) -> pydicom.Dataset:
        """Asks for it as it is stored, as the PACS may decompress it to other bits than we do."""
        stored = (("application/dicom", "*"),)
        found = self._tried(
            lambda: self._library.retrieve_instance(study, series, instance, stored)
        )
        if found.get("SOPInstanceUID") != instance:
            raise BadInputError(
                "the PACS sends something else than the image that it lists. Ask the PACS's "
                "administrator why, or remove the row."
            )
        return found

    def not_dicomweb(self, sign: str) -> SourceError:
        return SourceError(f"{self.address} does not answer as a PACS: {sign}. {_CHECK_ADDRESS}")

    def _answers(self, request: Callable[[], Any]) -> list[Answer]:
        try:
            found = self._tried(request)
        except (requests.JSONDecodeError, IndexError):
            found = None
        if not isinstance(found, list) or not all(map(_is_answer, found)):
            raise self.not_dicomweb("its reply is not DICOM's JSON")
        return found

    def _tried(self, request: Callable[[], T]) -> T:
        for pause_s in *PAUSES_S, None:
            try:
                return request()
            except requests.JSONDecodeError:
                raise
            except requests.RequestException as error:
                failure = self._meaning_of(error)
            # Out here it has no context, by which `is_passing` would judge it.
            if pause_s is None or not isinstance(failure, UnansweredError):
                raise failure
            if pause_s == PAUSES_S[2]:
                log.warning("%s Trying again.", failure)
            time.sleep(pause_s)
        raise AssertionError("the last try raises")

    def _meaning_of(self, error: requests.RequestException) -> Exception:
        status = error.response.status_code if error.response is not None else 0
        causes = _causes(error)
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
                f"its authority is unknown. Name that authority in `authority` in {list_path()}."
            )
        if 400 <= status < 500 and status not in _BUSY:
            return RefusedError(status)
        said = (each.strerror for each in reversed(causes) if isinstance(each, OSError))
        cause = f"HTTP {status}" if status else next(filter(None, said), type(error).__name__)
        return UnansweredError(f"The PACS at {self.address} does not answer ({cause}).")


def _is_answer(found: object) -> bool:
    return isinstance(found, dict) and all(isinstance(each, dict) for each in found.values())


def _causes(error: BaseException | None) -> list[BaseException]:
    return [error, *_causes(error.__cause__ or error.__context__)] if error else []


@functools.lru_cache(8)
def _library(address: str, login: Login, pid: int) -> DICOMwebClient:
    """Keeps its connections open, which a forked decoder must not share."""
    library = DICOMwebClient(address, _Session(login), permissive_uid=True, force_read=True)
    library.set_http_retry_params(retry=False)  # or it would repeat a wrong certificate too
    return library


class _Session(requests.Session):
    """Reaches the site's address and no other: no redirect, and no proxy of the environment."""

    def __init__(self, login: Login) -> None:
        super().__init__()
        self.trust_env, self.max_redirects = False, 0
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
        return super().send(request, **options | {"timeout": _TIMEOUTS_S})
