"""A hospital's own studies: all read and checked before training, and then served from the cache.

The digest of each decoded scan is held from then on. If the cache fails, the scan is decoded again
and must give the same digest. So nothing that happens to the files can change a batch.
"""

import contextlib
import functools
import logging
import time
from collections.abc import Iterator

import numpy as np

from splitledger.config.job import Job
from splitledger.config.scans import Scans
from splitledger.data import sources
from splitledger.data.cache import Cache, digest_of
from splitledger.data.decoders import decoded, why
from splitledger.data.images import Shape
from splitledger.data.sources import Study
from splitledger.errors import BadInputError, FatalError
from splitledger.learning import draws
from splitledger.learning.studies import Batch, Floats, Indices, Studies

log = logging.getLogger(__name__)

_SAY_EVERY_S = 10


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
        self.digests: dict[str, bytes] = {}  # of the decoded scans, by the study's name
        problems += self._decode_all(listed, in_parallel=scans.folder is not None)
        if problems:
            heading = f"{self.origin}: {len(problems):,} of {hospital}'s studies cannot be used."
            raise BadInputError("\n  ".join([heading, *problems]))
        self.training, self.held_out = _divide(listed, scans.held_out_share)

    def studies(self) -> Studies:
        self._check_count()
        return Studies(
            findings=self._job.data.findings,
            training=functools.partial(self._read, self.training),
            held_out=functools.partial(self._read, self.held_out),
            held_out_count=len(self.held_out),
        )

    def _decode_all(self, listed: list[Study], in_parallel: bool) -> Iterator[str]:
        """Those that the cache lacks. Yields what is wrong with any."""
        lacking = []
        for study in listed:
            stamp = study.stamp() if study.stamp else b""
            if digest := stamp and self._cache.known(self._key(study), stamp):
                self.digests[study.name] = digest
            else:
                lacking.append((study, stamp))
        scans = decoded([study.decode for study, _ in lacking], in_parallel)
        said_s = time.monotonic()
        for (study, stamp), scan in zip(lacking, scans, strict=True):
            if isinstance(scan, str):
                yield f"{study.name}: cannot be read ({scan}). Replace it, or leave it out."
            else:
                self.digests[study.name] = self._cache.write(self._key(study), stamp, scan)
            if time.monotonic() - said_s > _SAY_EVERY_S:
                said_s = time.monotonic()
                # A warning, so that `preflight` and `run`, which keep no log, show it too.
                log.warning("read %d of %d scans", len(self.digests), len(listed))

    def _check_count(self) -> None:
        wanted = self._job.studies_of(self._hospital)
        has, spare = len(self.training), len(self.held_out)
        is_by_share = any(study.is_held_out is None for study in self.training + self.held_out)
        if not spare:
            raise BadInputError(f"{self.origin}: no study is held out. Hold some out to score on.")
        if has != wanted:
            mend = f"add {wanted - has:,}" if has < wanted else f"hold out {has - wanted:,} more"
            if is_by_share and wanted < has + spare:
                mend = f"set `scans.held_out_share = {1 - wanted / (has + spare):.7g}`"
            raise BadInputError(
                f"{self.origin}: {self._hospital} has {has:,} studies to train on, beside "
                f"{spare:,} held out, but the job's `studies` says {wanted:,}. "
                f"Either {mend}, or have the job say {has}."
            )

    def _read(self, studies: list[Study], indices: Indices) -> Batch:
        chosen = [studies[index] for index in indices]
        scans = [self._scan(study).reshape(-1, *self._shape[1:]) for study in chosen]
        return Batch(
            np.stack([np.broadcast_to(scan, self._shape) for scan in scans]),
            np.stack([study.labels for study in chosen]),
        )

    def _scan(self, study: Study) -> Floats:
        key, digest = self._key(study), self.digests[study.name]
        if (scan := self._cache.read(key, digest)) is not None:
            return scan
        try:
            stamp, scan = study.stamp() if study.stamp else b"", study.decode()
        except Exception as error:
            problem = f"can no longer be read ({why(error)})"
        else:
            if digest_of(scan.tobytes()) == digest:
                with contextlib.suppress(BadInputError):  # a full disk must cost only time
                    self._cache.write(key, stamp, scan)
                return scan
            problem = "has changed since training began"
        raise FatalError(f"{self.origin}: {study.name} {problem}. Restore it, and start again.")

    def _key(self, study: Study) -> str:
        return f"{self._hospital}/{study.name}"


def _divide(studies: list[Study], share: float) -> tuple[list[Study], list[Study]]:
    """Those to train on, and those held out."""
    drawn = set(draws.permutation(len(studies), "held out")[: round(share * len(studies))].tolist())
    parts: tuple[list[Study], list[Study]] = ([], [])
    for index, study in enumerate(studies):
        parts[index in drawn if study.is_held_out is None else study.is_held_out].append(study)
    return parts
