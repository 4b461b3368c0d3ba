"""Real scans from a file in MedMNIST's layout.

The training split is shuffled by the seed and dealt out by the job's `studies`. Every hospital is
scored on the whole test split, unless those scores choose the best epoch. Then it is scored on the
validation split. Each picture is prepared just as the same picture in a file would be, since
`predict` is given files.
"""

import functools
import zipfile
import zlib
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitledger.config.job import Job
from splitledger.data.sides import Mark, Past, Sides
from splitledger.errors import BadInputError
from splitledger.learning import draws
from splitledger.learning.studies import Batch, Indices, Shape, Studies, census_of
from splitledger.protocol.steps import digest

_WHERE = "MedMNIST's files, pneumoniamnist.npz among them, are at https://medmnist.com."


class Split(NamedTuple):
    images: NDArray[np.uint8]
    labels: NDArray[Any]


def open_studies(job: Job, name: str, is_for_the_test: bool = False) -> Studies:
    train, test = read_file(job, is_for_the_test)
    if is_for_the_test and job.training.keeps_best and not _chooses_by_validation(job):
        raise BadInputError(
            "An earlier release began this job, and chose its best epoch on the test split of "
            "`data.npz`. Leave `--split` out."
        )
    dealt = _dealt(job, name, train)
    size = functools.cache(functools.partial(_size_for, job, train, test))
    train, test = _by_finding(train, test)
    return Studies(
        findings=findings(train.labels.shape[1]),
        training=functools.partial(_read, size, Split(train.images[dealt], train.labels[dealt])),
        held_out=functools.partial(_read, size, test),
        held_out_count=len(test.labels),
        held_out_marks=lambda: [digest(each.tobytes()) for each in test.images],
        census=lambda: census_of(
            [digest(each.tobytes()) for each in train.images[dealt]], train.labels[dealt]
        ),
    )


def findings(count: int) -> tuple[str, ...]:
    return tuple(f"finding-{index}" for index in range(count))


def sides_of(job: Job, name: str, past: Past) -> Sides:
    whole, (train, test) = check_past(job, name, past), read_file(job)
    dealt, size = train.images[_dealt(job, name, train)], _size_for(job, train, test)
    return Sides(_marks(dealt) | {_as_a_file(image, size) for image in dealt}, npz=whole)


def check_past(job: Job, name: str, past: Past) -> bytes:
    """Returns the file's digest. It must be the run's, and not test on what trained its start."""
    train, test = read_file(job)
    arrays = (array for split in (train, test) for array in (split.images, split.labels))
    whole = digest(b"".join(repr(a.shape).encode() + _digest_of(a) for a in arrays))
    if past.own.npz not in (b"", whole):
        raise BadInputError(
            f"{job.data.npz}: `data.npz` has other studies or labels than it had when {name} "
            "joined the run. Put that file back, and use this one in a new run."
        )
    if past.own.npz and not _marks(train.images[_dealt(job, name, train)]) <= past.own.trained:
        raise BadInputError(
            f"{job.data.npz}: {name} would be dealt other studies of `data.npz` than it had when "
            "it joined the run. Put `admitted` in its node file back as it was, with every "
            "hospital that was admitted before it."
        )
    if _chooses_by_validation(job) and past.inherited.trained:
        _require_unseen(job, past, *read_file(job, is_for_the_test=True))
    _require_unseen(job, past, train, test)
    return whole


def _require_unseen(job: Job, past: Past, train: Split, test: Split) -> None:
    # Public sets have a few pictures in both splits, which is the same in every run on them.
    seen = _marks(_known_to(past.inherited, job, train, test))
    if seen and (seen := seen - _marks(train.images)):
        raise BadInputError(
            f"{job.data.npz}: the starting weights were trained on {len(seen):,} of the test "
            "pictures of `data.npz`, so the scores would be too good. Keep the earlier "
            "run's test split, or start from other weights."
        )


def _known_to(earlier: Sides, job: Job, train: Split, test: Split) -> Iterator[NDArray[np.uint8]]:
    """The test pictures that it has trained on, be it from such a file or from a folder."""
    if earlier.trained:
        size = _size_for(job, train, test)
        for image in test.images:
            if earlier.trained & {*_marks([image]), _as_a_file(image, size)}:
                yield image


def _as_a_file(image: NDArray[np.uint8], size: Shape) -> Mark:
    from splitledger.data.pictures import prepared

    return "pixels", digest(prepared(image[None, None] / 255, size).tobytes())


def _digest_of(array: NDArray[Any]) -> bytes:
    """Of its values, in whichever type they are stored."""
    return digest(array.astype(np.min_scalar_type(int(array.max())), copy=False).tobytes())


def _marks(images: Iterable[NDArray[np.uint8]]) -> frozenset[Mark]:
    return frozenset(("npz", digest(image.tobytes())) for image in images)


def _dealt(job: Job, name: str, train: Split) -> Indices:
    return deal(job, len(train.labels))[job.planned_before(name) :][: job.studies_of(name)]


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


def _chooses_by_validation(job: Job) -> bool:
    return job.training.keeps_best and job.versions.arithmetic >= 4


def read_file(job: Job, is_for_the_test: bool = False) -> tuple[Split, Split]:
    """The training split and the one to score on, both checked."""
    scored = "val" if _chooses_by_validation(job) and not is_for_the_test else "test"
    train, test = _read_split(job, "train"), _read_split(job, scored)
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
        why = ", on which the best epoch is chosen" if split == "val" else ""
        raise _bad_file(job, f"lacks `{split}_images` or `{split}_labels`{why}") from None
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


def _by_finding(*splits: Split) -> Sequence[Split]:
    """A single column of more than two classes becomes one finding for each class."""
    if (classes := max(int(split.labels.max()) for split in splits) + 1) <= 2:
        return splits
    return [Split(split.images, split.labels == np.arange(classes)) for split in splits]


def _size_for(job: Job, *splits: Split) -> Shape:
    """Not asked for until a study is read, as this runs the network's code."""
    from splitledger.learning.network.building import network_of

    return network_of(job, _by_finding(*splits)[0].labels.shape[1]).input_shape[-2:]


def _read(size: Callable[[], Shape], split: Split, indices: Indices) -> Batch:
    from splitledger.data.pictures import prepared

    scans = prepared(split.images[indices][:, None] / 255, size())
    return Batch(scans, split.labels[indices].astype(np.float32))
