"""Says which images of a PACS are a row's scan, and fetches them when that scan is decoded.

A scan is known by the UIDs of its images, under which DICOM lets no pixel change. So its stamp, its
patient and the digest of its "file" all follow from a search, and need no image.
"""

import itertools
from collections.abc import Iterable, Iterator, Set
from typing import NamedTuple

import pydicom

from splitledger.errors import BadInputError
from splitledger.protocol.steps import digest

INSTANCE, SERIES, STUDY = "SOPInstanceUID", "SeriesInstanceUID", "StudyInstanceUID"
ACCESSION = "AccessionNumber"


class Image(NamedTuple):
    uids: tuple[str, ...]  # of its study, its series and itself
    patient: str
    is_wanted: bool  # by `scans.dicomweb_only`


class Archived(NamedTuple):
    """Stands where the path of a file or of a series' folder would."""

    address: str
    images: tuple[Image, ...]

    @property
    def patient(self) -> str:
        return self.images[0].patient

    @property
    def digest(self) -> bytes:
        return digest_of(self.images)

    def fetch(self, is_flat: bool) -> list[pydicom.Dataset]:
        if is_flat and len(self.images) > 1:
            raise BadInputError(
                f"its series has {len(self.images)} images, and the network takes one 2D image. "
                + _choose(INSTANCE)
            )
        from splitledger.data.dicomweb import Client

        client = Client(self.address)
        fetched = [client.image(*each.uids) for each in self.images]
        for each in fetched:
            each.filename = each.SOPInstanceUID  # by which a message names a slice
        return fetched


def digest_of(images: Iterable[Image]) -> bytes:
    return digest(" ".join("/".join(each.uids) for each in images).encode())


def listed_among(images: list[Image], listed: Set[bytes]) -> tuple[Image, ...]:
    """Returns the scan that a job has listed, whatever its study has gained since."""
    alone = ((each,) for each in images)
    scans = itertools.chain(_series(e for e in images if e.is_wanted), _series(images), alone)
    return next((scan for scan in scans if digest_of(scan) in listed), ()) if listed else ()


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
