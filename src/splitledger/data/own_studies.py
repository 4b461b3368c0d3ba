"""A hospital's own studies: all read and checked before training, and then served from the cache.

The digest of each decoded scan is held from then on. If the cache fails, the scan is decoded again
and must give the same digest. So nothing that happens to the files can change a batch.
"""

import contextlib
import functools
import logging
import time
from collections.abc import Callable, Iterator

import numpy as np

from splitledger.config.job import Job
from splitledger.config.scans import Scans
from splitledger.data import sources, split
from splitledger.data.cache import Cache, Known
from splitledger.data.decoders import decoded, why
from splitledger.data.sources import Study, Wanted
from splitledger.errors import BadInputError, FatalError, is_passing
from splitledger.learning import draws
from splitledger.learning.studies import Batch, Floats, Identity, Indices, Studies
from splitledger.protocol.steps import digest

log = logging.getLogger(__name__)

_SAY_EVERY_S = 10
_OVERRULE = "If headers or paths do not tell patients apart, add a column `patient` to the labels."
_MOST_PROBLEMS_LISTED = 100


class OwnStudies:
    """Raises `BadInputError` with all that is wrong with any of them."""

    def __init__(self, job: Job, hospital: str, scans: Scans, wanted: Wanted) -> None:
        self._job, self._hospital, self._wanted = job, hospital, wanted
        self._cache = Cache(scans.cache)
        self.origin, listed, problems, self.names = (
            sources.list_folder(scans, wanted)
            if scans.folder
            else sources.list_dataset(scans, hospital, wanted)
        )
        self.names.check(self.origin)
        self.known: dict[str, Known] = {}  # by the study's name
        problems += self._decode_all(listed, in_parallel=scans.folder is not None)
        if problems:
            heading = f"{self.origin}: {len(problems):,} of {hospital}'s studies cannot be used."
            raise BadInputError("\n  ".join([heading, *_some(problems, scans)]))
        self._listed = listed
        self.training, self.held_out = split.divide(listed, self.known, scans.held_out_share)
        self._check_overlap(is_folder=scans.folder is not None)
        self._check_sides()

    def studies(self) -> Studies:
        return Studies(
            findings=self._job.data.findings,
            training=functools.partial(self._read, self.training),
            held_out=functools.partial(self._read, self.held_out),
            held_out_count=len(self.held_out),
            training_count=len(self.training),
            identify_held_out=functools.partial(self.identify, self.held_out),
        )

    def identify(self, studies: list[Study]) -> list[Identity]:
        groups = split.groups_of(self._listed, self.known)
        numbers = {self._listed[at].name: n for n, group in enumerate(groups) for at in group}
        return [
            Identity(study.name, study.patient or study.read_patient(), numbers[study.name])
            for study in studies
        ]

    def patients_warning(self) -> str | None:
        nameless = [s for s in self._listed if not (s.patient or self.known[s.name].patient)]
        if not nameless:
            return None
        which = f"{self._hospital}'s studies"
        if len(nameless) < len(self._listed):
            which = f"{len(nameless):,} of {which}, such as {nameless[0].name},"
        return (
            f"{self.origin}: {which} have no patient ID. A patient may then be both trained on and "
            "held out, which makes the score too good. Give each study a `patient`, or name the "
            "column or key with the patient IDs in `scans.patient_column`."
        )

    def names_warning(self) -> str | None:
        """It is no error, since a hospital may have no case of a rare finding."""
        if not (unnamed := self.names.unnamed):
            return None
        return (
            f"{self.origin}: {self.names.about(unnamed)} Unless you change that, "
            f"{self._hospital} will train on every study as not having {' or '.join(unnamed)}."
        )

    def check_blank_labels(self, loss_takes: Callable[[Floats], bool]) -> None:
        """Tries the loss on the real labels, a batch at a time, wherever one is missing."""
        problems = []
        for studies in (self.training, self.held_out):
            # Shuffled as in training, or studies that lack a finding would fill a batch.
            mixed = [studies[place] for place in draws.permutation(len(studies), "blank labels")]
            size = self._job.batch_size if studies is self.training else max(len(studies), 1)
            for batch in (mixed[start : start + size] for start in range(0, len(mixed), size)):
                labels = np.stack([study.labels for study in batch])
                if np.isnan(labels).any() and not loss_takes(labels):
                    problems += [
                        f"{batch[row].name}: `{self._job.data.findings[column]}` is missing."
                        for row, column in np.argwhere(np.isnan(labels))
                    ]
        if problems:
            heading = (
                f"{self.origin}: the loss of {self._job.network.build} cannot take these missing "
                "labels, which it is given as NaN. Fill them in, or ask for a network with the "
                "default `loss`, which skips missing labels."
            )
            raise BadInputError("\n  ".join([heading, *sorted(problems)]))

    def _decode_all(self, listed: list[Study], in_parallel: bool) -> Iterator[str]:
        """Those that the cache lacks. Yields what is wrong with any."""
        lacking = []
        for study in listed:
            stamp = study.stamp() if study.stamp else b""
            if stamp and (known := self._cache.known(self._key(study), stamp)):
                self.known[study.name] = known
            else:
                lacking.append((study, stamp))
        scans = decoded([study.decode for study, _ in lacking], in_parallel)
        said_s = time.monotonic()
        for (study, stamp), scan in zip(lacking, scans, strict=True):
            if isinstance(scan, str):
                yield f"{study.name}: {scan}"
            else:
                self.known[study.name] = known = self._known(study, scan)
                self._cache.write(self._key(study), stamp, scan, known)
            if time.monotonic() - said_s > _SAY_EVERY_S:
                said_s = time.monotonic()
                # A warning, so that `preflight` and `run`, which keep no log, show it too.
                log.warning("read %d of %d scans", len(self.known), len(listed))

    def _known(self, study: Study, scan: Floats) -> Known:
        whole, patient = digest(scan.tobytes()), study.read_patient()
        pixels = digest(scan[:-1].tobytes()) if self._wanted.has_masks else whole
        return Known(whole, pixels, digest(patient.encode()) if patient else None)

    def _check_overlap(self, is_folder: bool) -> None:
        if overlaps := list(split.overlaps(self.training, self.held_out, self.known)):
            fix = (
                "Give all of a patient's studies, and all copies of a scan, the same `held_out`, "
                f"or remove that column to have them divided by patient. {_OVERRULE}"
                if is_folder
                else "Put all of a patient's studies, and all copies of a scan, in the same "
                "`Dataset`, or return one to be divided."
            )
            heading = (
                f"{self.origin}: {len(overlaps):,} of {self._hospital}'s held-out studies overlap "
                f"with those to train on, so its score would be too good. {fix}"
            )
            raise BadInputError("\n  ".join([heading, *overlaps]))

    def _check_sides(self) -> None:
        if not self.training:
            fix = "List some studies that are not held out, and check that their files are there."
            raise BadInputError(f"{self.origin}: {self._hospital} has no study to train on. {fix}")
        if not self.held_out:
            fix = "Hold out some studies for scoring."
            if any(study.is_held_out is None for study in self._listed):
                fix = f"Raise `scans.held_out_share` to take a whole patient. {_OVERRULE}"
            raise BadInputError(f"{self.origin}: no study is held out. {fix}")

    def _read(self, studies: list[Study], indices: Indices) -> Batch:
        chosen, shape = [studies[index] for index in indices], self._wanted.shape
        scans = [self._scan(study).reshape(-1, *shape[1:]) for study in chosen]
        labels = [study.labels for study in chosen]
        if self._wanted.has_masks:
            scans, labels = [scan[:-1] for scan in scans], [scan[-1:] for scan in scans]
        return Batch(np.stack([np.broadcast_to(scan, shape) for scan in scans]), np.stack(labels))

    def _scan(self, study: Study) -> Floats:
        key, known = self._key(study), self.known[study.name]
        if (scan := self._cache.read(key, known.digest)) is not None:
            return scan
        try:
            stamp, scan = study.stamp() if study.stamp else b"", study.decode()
        except Exception as error:
            if is_passing(error):
                raise
            problem = f"can no longer be read ({why(error)})"
        else:
            if digest(scan.tobytes()) == known.digest:
                with contextlib.suppress(BadInputError):  # a full disk must cost only time
                    self._cache.write(key, stamp, scan, known)
                return scan
            problem = "has changed since training began"
        raise FatalError(f"{self.origin}: {study.name} {problem}. Restore it, and start again.")

    def _key(self, study: Study) -> str:
        """Jobs share the cache, and one whose scans have another shape must not displace them."""
        return f"{self._hospital}/{self._wanted.shape}/{study.name}"


def _some(problems: list[str], scans: Scans) -> list[str]:
    """A public set's table has a hundred thousand rows, and a hospital may have a few of them."""
    if len(problems) <= _MOST_PROBLEMS_LISTED:
        return problems
    rest = f"{len(problems) - _MOST_PROBLEMS_LISTED:,} more are not shown."
    if scans.folder and not scans.skip_missing_files:
        rest += " To skip the rows whose files are missing, set `scans.skip_missing_files`."
    return [*problems[:_MOST_PROBLEMS_LISTED], rest]
