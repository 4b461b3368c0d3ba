"""Real scans from a file in MedMNIST's layout.

The training split is shuffled by the seed and dealt out by the job's `studies`. Every hospital is
scored on the whole test split. Scans of any size are resampled to 128×128 as they are read.
"""

import functools
import zipfile
import zlib
from collections.abc import Collection
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitledger.config.job import Job
from splitledger.errors import BadInputError
from splitledger.learning import draws
from splitledger.learning.studies import SIDE_PIXELS, Batch, Floats, Indices, Studies

_WHERE = "MedMNIST's files, pneumoniamnist.npz among them, are at https://medmnist.com."


class Split(NamedTuple):
    images: NDArray[np.uint8]
    labels: NDArray[Any]


def open_studies(job: Job, name: str) -> Studies:
    train, test = read_file(job)
    start = sum(map(job.planned_of, _before(job, name)))
    dealt = deal(job, len(train.labels))[start:][: job.studies_of(name)]
    classes = int(max(train.labels.max(), test.labels.max())) + 1
    train, test = _by_finding(train, classes), _by_finding(test, classes)
    return Studies(
        findings=tuple(f"finding-{index}" for index in range(train.labels.shape[1])),
        training=functools.partial(_read, Split(train.images[dealt], train.labels[dealt])),
        held_out=functools.partial(_read, test),
        held_out_count=len(test.labels),
    )


def _before(job: Job, name: str) -> list[str]:
    return job.hospitals[: job.hospitals.index(name)]


def check_turn(provisioned: Job, in_the_log: Collection[str], name: str) -> None:
    """A later hospital takes its share by its kit's `admitted`, and a replay by the log's order."""
    logged = list(in_the_log)
    if name not in logged and _before(provisioned, name) != logged:
        raise BadInputError(
            f"{name} is out of turn, and the studies of `data.npz` are dealt out in the order of "
            "admission. Admit the hospitals in the order of `admitted` in the alliance file. Or "
            f"move {name} in that list to just after the hospitals that are already admitted, and "
            "run `splitledger provision` again."
        )


def deal(job: Job, count: int) -> Indices:
    """The order in which the file's training studies are handed out to `job.hospitals`."""
    return draws.permutation(count, "deal", job.seed)


def read_file(job: Job) -> tuple[Split, Split]:
    """The training split and the one to score on, both checked."""
    train, test = _read_split(job, "train"), _read_split(job, "test")
    if train.labels.shape[1] != test.labels.shape[1]:
        raise _bad_file(job, "has splits that disagree on the number of findings")
    if (wanted := sum(job.planned.values())) > len(train.labels):
        raise BadInputError(
            f"{job.data.npz}: `studies` adds up to {wanted}, but the file has only "
            f"{len(train.labels)} training studies. Lower `studies`."
        )
    return train, test


def _read_split(job: Job, split: str) -> Split:
    try:
        with np.load(str(job.data.npz)) as arrays:
            images, labels = arrays[f"{split}_images"], arrays[f"{split}_labels"]
    except OSError as error:
        raise _bad_file(job, f"cannot be read ({error.strerror})") from None
    except KeyError:
        raise _bad_file(job, f"lacks `{split}_images` or `{split}_labels`") from None
    except (ValueError, TypeError, EOFError, zipfile.BadZipFile, zlib.error):
        raise _bad_file(job, "is not an npz file, or is damaged") from None
    if images.ndim != 3 or images.dtype != np.uint8 or not images.size:
        raise _bad_file(job, f"has `{split}_images` that are not 8-bit grey pictures")
    whole = labels.ndim == 2 and labels.dtype.kind in "uib" and labels.size and labels.min() >= 0
    if not whole or len(labels) != len(images) or (labels.shape[1] > 1 and labels.max() > 1):
        raise _bad_file(job, f"has `{split}_labels` without a class or 0/1 findings for each image")
    return Split(images, labels)


def _bad_file(job: Job, problem: str) -> BadInputError:
    return BadInputError(
        f"{job.data.npz}: `data.npz` {problem}. Put a file in MedMNIST's layout there. {_WHERE}"
    )


def _by_finding(split: Split, classes: int) -> Split:
    """A single column of more than two classes becomes one finding for each class."""
    return Split(split.images, split.labels == np.arange(classes)) if classes > 2 else split


def _read(split: Split, indices: Indices) -> Batch:
    scans = (split.images[indices].astype(np.float32) - 128) / 64
    return Batch(_resample(_resample(scans, 2), 1), split.labels[indices].astype(np.float32))


def _resample(scans: Floats, axis: int) -> Floats:
    """Linear interpolation along one axis, in arithmetic that every processor rounds alike."""
    last = scans.shape[axis] - 1
    places = np.linspace(0, last, SIDE_PIXELS)
    before = places.astype(np.intp)
    share = (places - before).astype(np.float32).reshape(-1, *[1] * (2 - axis))
    low, high = scans.take(before, axis), scans.take(np.minimum(before + 1, last), axis)
    resampled: Floats = low + (high - low) * share
    return resampled
