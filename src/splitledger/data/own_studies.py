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
from splitledger.data.sources import Study
from splitledger.errors import BadInputError, FatalError, is_passing
from splitledger.learning import draws
from splitledger.learning.studies import Batch, Floats, Indices, Shape, Studies
from splitledger.protocol.steps import digest

log = logging.getLogger(__name__)

_SAY_EVERY_S = 10
_OVERRULE = "If headers or paths do not tell patients apart, add a column `patient` to the labels."
_BY_HAND = "say which are held out, as no draw of whole patients gives that number"


class OwnStudies:
    """Raises `BadInputError` with all that is wrong with any of them."""

    def __init__(self, job: Job, hospital: str, scans: Scans, shape: Shape) -> None:
        self._job, self._hospital, self._shape = job, hospital, shape
        self._cache = Cache(scans.cache)
        self.origin, listed, problems = (
            sources.list_folder(scans, job.data.findings, shape)
            if scans.folder
            else sources.list_dataset(scans, hospital, job.data.findings, shape)
        )
        self.known: dict[str, Known] = {}  # by the study's name
        problems += self._decode_all(listed, in_parallel=scans.folder is not None)
        if problems:
            heading = f"{self.origin}: {len(problems):,} of {hospital}'s studies cannot be used."
            raise BadInputError("\n  ".join([heading, *problems]))
        self._listed = listed
        self.training, self.held_out = split.divide(listed, self.known, scans.held_out_share)
        self._check_overlap(is_folder=scans.folder is not None)

    def studies(self) -> Studies:
        self._check_count()
        return Studies(
            findings=self._job.data.findings,
            training=functools.partial(self._read, self.training),
            held_out=functools.partial(self._read, self.held_out),
            held_out_count=len(self.held_out),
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
                "labels, which it is given as NaN. Fill them in, or ask for a network that leaves "
                "`loss` out, as the default one skips them."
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
                yield f"{study.name}: cannot be read ({scan}). Replace it, or leave it out."
            else:
                patient = study.read_patient()
                self.known[study.name] = self._cache.write(self._key(study), stamp, scan, patient)
            if time.monotonic() - said_s > _SAY_EVERY_S:
                said_s = time.monotonic()
                # A warning, so that `preflight` and `run`, which keep no log, show it too.
                log.warning("read %d of %d scans", len(self.known), len(listed))

    def _check_overlap(self, is_folder: bool) -> None:
        if overlaps := list(split.overlaps(self.training, self.held_out, self.known)):
            fix = (
                "Give all of a patient's studies, and all copies of a scan, the same `held_out`, "
                f"or remove that column to have them divided by patient. {_OVERRULE}"
                if is_folder
                else "Put all copies of a scan in the same `Dataset`, or return one to be divided."
            )
            heading = (
                f"{self.origin}: {len(overlaps):,} of {self._hospital}'s held-out studies overlap "
                f"with those to train on, so its score would be too good. {fix}"
            )
            raise BadInputError("\n  ".join([heading, *overlaps]))

    def _check_count(self) -> None:
        wanted = self._job.studies_of(self._hospital)
        has, spare = len(self.training), len(self.held_out)
        is_by_share = any(study.is_held_out is None for study in self._listed)
        if not spare:
            fix = "Hold some out to score on."
            if is_by_share:
                fix = f"Raise `scans.held_out_share` to take a whole patient. {_OVERRULE}"
            raise BadInputError(f"{self.origin}: no study is held out. {fix}")
        if has != wanted:
            fix = f"add {wanted - has:,}" if has < wanted else f"hold out {has - wanted:,} more"
            if is_by_share and wanted < has + spare:
                share = 1 - wanted / (has + spare)
                fits = len(split.divide(self._listed, self.known, share)[0]) == wanted
                fix = f"set `scans.held_out_share = {share:.7g}`" if fits else _BY_HAND
            raise BadInputError(
                f"{self.origin}: {self._hospital} has {has:,} studies to train on, beside "
                f"{spare:,} held out, but the job's `studies` says {wanted:,}. "
                f"Either {fix}, or have the job say {has}."
            )

    def _read(self, studies: list[Study], indices: Indices) -> Batch:
        chosen = [studies[index] for index in indices]
        scans = [self._scan(study).reshape(-1, *self._shape[1:]) for study in chosen]
        return Batch(
            np.stack([np.broadcast_to(scan, self._shape) for scan in scans]),
            np.stack([study.labels for study in chosen]),
        )

    def _scan(self, study: Study) -> Floats:
        key, (expected, patient) = self._key(study), self.known[study.name]
        if (scan := self._cache.read(key, expected)) is not None:
            return scan
        try:
            stamp, scan = study.stamp() if study.stamp else b"", study.decode()
        except Exception as error:
            if is_passing(error):
                raise
            problem = f"can no longer be read ({why(error)})"
        else:
            if digest(scan.tobytes()) == expected:
                with contextlib.suppress(BadInputError):  # a full disk must cost only time
                    self._cache.write(key, stamp, scan, patient)
                return scan
            problem = "has changed since training began"
        raise FatalError(f"{self.origin}: {study.name} {problem}. Restore it, and start again.")

    def _key(self, study: Study) -> str:
        return f"{self._hospital}/{study.name}"
