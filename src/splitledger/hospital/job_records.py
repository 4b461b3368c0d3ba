"""*Job records*: all that a hospital keeps of a job beside its weights, and could not make again.

Some are files among the job's credentials: the starting weights, the records and the census of the
studies, the scores, and the evaluation that was shared. The others are rows on the state disk:
see `job_record_rows.py`. Both kinds are found by listing, and the mirror has them all.

The fingerprint is left out, as a checkpoint can stand in for it, and a stale one must stay deleted.
"""

import asyncio
import contextlib
import fnmatch
import logging
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from splitledger.config.folder import STARTING_WEIGHTS
from splitledger.data import drops, manifest, sides
from splitledger.errors import BadInputError
from splitledger.hospital.metrics import merged_spares
from splitledger.identity.credentials import Credentials, write_private
from splitledger.protocol.steps import digest
from splitledger.storage.files import files_in, read_from_disk, read_line, with_checksum

log = logging.getLogger(__name__)

RECORDS = (
    sides.inherited_path(Path()).name,
    sides.own_path(Path()).name,
    manifest.NAME,
    drops.REPLACED,
)
SCORES, CENSUS, _START_DIGEST = "scores.jsonl", "studies-census", "start-digest"
SHARED_EVALUATION = "shared-evaluation"  # begins the names of those that `serve` keeps, to repeat
# The starting weights are refused without their record, so they come last.
OF_THE_STUDIES = CENSUS, *RECORDS, _START_DIGEST, STARTING_WEIGHTS
OF_THE_MODEL = SCORES, f"{SHARED_EVALUATION}-*[0-9]"
_EMPTY = sides.Sides().encoded()


def key_records(credentials: Credentials) -> None:
    """Rewrites the records of studies in which release 0.2.0 left IDs that could be tested.

    A wrong key would spoil a record for good, so it waits until some log has taken the secret.
    """
    start = sides.inherited_path(credentials.folder)
    for path in sides.own_path(credentials.folder), start, credentials.spare(start):
        try:
            if (record := sides.read(path)) and record.is_guessable and credentials.has_joined():
                write_private(path, record.keyed(credentials.secret()).encoded())
        except (OSError, BadInputError) as error:  # whoever needs the record will refuse it
            log.warning("cannot key the digests in %s for now: %s", path, error)


def note_start(credentials: Credentials) -> None:
    """Before the first step. The starting weights have no checksum of their own."""
    if weights := credentials.starting_weights():
        noted = with_checksum(digest(weights).hex().encode())
        write_private(credentials.folder / _START_DIGEST, noted)


def has_begun_with(credentials: Credentials, weights: bytes | None) -> bool:
    """Whether these are the starting weights that `note_start` has noted."""
    noted = read_line(credentials.folder / _START_DIGEST)
    return weights is not None and noted == digest(weights).hex().encode()


def has_lost_its_start(credentials: Credentials) -> bool:
    is_noted = read_line(credentials.folder / _START_DIGEST)
    return bool(is_noted) and not has_begun_with(credentials, credentials.starting_weights())


def matching(patterns: Sequence[str], names: Sequence[str]) -> list[str]:
    return [name for pattern in patterns for name in fnmatch.filter(names, pattern)]


@dataclass
class JobRecordFiles:
    """Implements `JobRecords`."""

    _credentials: Path
    _doubts_start: bool = False  # as an earlier release noted no digest of the starting weights

    def stamps(self) -> dict[str, int]:
        found = {}
        for name in self.among([path.name for path in files_in(self._credentials, "*")]):
            with contextlib.suppress(OSError):
                found[name] = (self._credentials / name).stat().st_ctime_ns
        return found

    def among(self, names: Sequence[str]) -> list[str]:
        return matching([*OF_THE_MODEL, *OF_THE_STUDIES], names)

    def of_the_model(self, names: Sequence[str]) -> list[str]:
        return matching(OF_THE_MODEL, names)

    async def lacks(self, name: str) -> bool:
        """An empty record may have been made for want of the one that the mirror has."""
        is_doubted = self._doubts_start and name == STARTING_WEIGHTS
        return is_doubted or await self.read(name) in (None, b"", _EMPTY)

    async def read(self, name: str) -> bytes | None:
        return await asyncio.to_thread(self._whole, name)

    def _whole(self, name: str) -> bytes | None:
        with contextlib.suppress(OSError, BadInputError):
            data = read_from_disk(path := self._credentials / name)
            if name in RECORDS:
                sides.require_whole(path, data)
                return data
            if name == SCORES:
                return data if data == merged_spares(data) else None
            if name == STARTING_WEIGHTS:
                noted = read_line(self._credentials / _START_DIGEST)
                return data if noted in (None, digest(data).hex().encode()) else None
            return data if data == with_checksum(data.partition(b"\n")[0]) else None
        return None

    async def take_back(self, name: str, data: bytes) -> None:
        path = self._credentials / name
        if name == SCORES:  # without a wait, as the hospital may add a line at any time
            own = path.read_bytes() if path.exists() else b""
            if (both := merged_spares(data, own)) != own:
                write_private(path, both)
        elif name == drops.REPLACED and (own_record := await self.read(name)):
            ours, theirs = (manifest.decoded(path, e, drops.Replaced) for e in (own_record, data))
            if theirs.places >= ours.places and theirs.age > ours.age:  # ours is from a backup
                write_private(path, data)
        elif await self.lacks(name) and await self.read(name) != data:
            write_private(path, data)
