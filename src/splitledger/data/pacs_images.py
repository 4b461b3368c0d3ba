"""Says which images of a PACS are a row's scan, and fetches them when that scan is decoded.

A scan is known by the UIDs of its images, under which DICOM lets no pixel change. So its stamp, its
patient and the digest of its "file" all follow from a search, and need no image.
"""

import contextlib
import itertools
from collections.abc import Iterable, Iterator, Set
from typing import NamedTuple

import pydicom

from splitledger.data import patients
from splitledger.errors import BadInputError, UnansweredError
from splitledger.protocol.steps import digest

INSTANCE, SERIES, STUDY = "SOPInstanceUID", "SeriesInstanceUID", "StudyInstanceUID"
ACCESSION = "AccessionNumber"
WITNESSES = 5  # so many other studies must fail too, before the whole PACS counts as down
_MARK_BYTES = 4


class Image(NamedTuple):
    uids: tuple[str, ...]  # of its study, its series and itself
    patient: str
    is_wanted: bool  # by `scans.dicomweb_only`
    is_exact: bool = True  # or a PACS that ignores case has found it under another's name


class Archived(NamedTuple):
    """Stands where the path of a file or of a series' folder would."""

    address: str
    images: tuple[Image, ...]
    witnesses: tuple[Image, ...] = ()  # of other scans, which show whether the PACS is down
    doubt: str = ""  # why it may not be its row's, although a job has listed it

    @property
    def patient(self) -> str:
        return self.images[0].patient

    @property
    def digest(self) -> bytes:
        return digest_of(self.images)

    @property
    def marks(self) -> bytes:
        """By these a series is found again among any images that it has gained."""
        return b"".join(map(_mark, self.images)) if len(self.images) > 1 else b""

    def fetch(self, is_flat: bool) -> list[pydicom.Dataset]:
        if is_flat and len(self.images) > 1:
            raise BadInputError(
                f"its series has {len(self.images)} images, and the network takes one 2D image. "
                + _choose(INSTANCE)
            )
        from splitledger.data.dicomweb import Client

        def gives_others() -> bool:
            once, own = client.without_patience(), self.images[0]
            others = [each for each in self.witnesses if each.uids[0] != own.uids[0]]
            for each in others or [own]:
                with contextlib.suppress(UnansweredError, BadInputError):
                    _ = once.image(*each.uids) if others else once.lists(each.uids[2])
                    return True
            return False

        client = Client(self.address, has_worked=True, gives_others=gives_others)
        fetched = [client.image(*each.uids) for each in self.images]
        for each in fetched:
            each.filename = each.SOPInstanceUID  # by which a message names a slice
        return fetched


def digest_of(images: Iterable[Image]) -> bytes:
    return digest(" ".join("/".join(each.uids) for each in images).encode())


def _mark(image: Image) -> bytes:
    return digest_of([image])[:_MARK_BYTES]


def listed_among(images: list[Image], listed: Set[bytes], marks: bytes) -> tuple[Image, ...]:
    """Returns the scan that a job has listed, whatever its study has gained since."""
    known = {marks[at : at + _MARK_BYTES] for at in range(0, len(marks), _MARK_BYTES)}
    chosen = (e for e in images if e.is_wanted), images, (e for e in images if _mark(e) in known)
    scans = itertools.chain(*map(_series, chosen), ((each,) for each in images))
    return next((scan for scan in scans if digest_of(scan) in listed), ()) if listed else ()


def of_one_patient(images: list[Image], in_table: str) -> list[Image]:
    """Returns the images of the row's patient. Raises `ValueError` if it may mean several."""
    images = [each for each in images if each.is_exact] or images
    whose = {patients.digest_in(2, each) for each in {e.patient for e in images}}
    is_one_study = len({each.uids[0] for each in images}) == 1
    if len(whose - {None} if is_one_study else whose) < 2:
        return images
    named = [each for each in images if patients.may_be_one(each.patient, in_table)]
    if len({patients.digest_of(each.patient) for each in named}) != 1:
        raise ValueError(
            f"the PACS has images of {len(whose)} patients under that name. Give the row its "
            f"`PatientID` as the PACS has it, or give the table a column `{SERIES}`."
        )
    return named


def wanted_among(images: list[Image]) -> tuple[Image, ...]:
    """Returns the one series that is wanted, if any. Raises `ValueError` if there are several."""
    first, *others = [*_series(each for each in images if each.is_wanted)] or [()]
    if others:
        raise ValueError(f"it has {1 + len(others)} series of images. {_choose(SERIES)}")
    return first


def _series(images: Iterable[Image]) -> Iterator[tuple[Image, ...]]:
    return (tuple(own) for _, own in itertools.groupby(images, lambda each: each.uids[:2]))


def _choose(keyword: str) -> str:
    return f"Choose with `scans.dicomweb_only`, or give the table a column `{keyword}`."
