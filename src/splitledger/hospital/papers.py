"""A job's *papers*: what a hospital needs for it besides its state, its secret and its studies.

They are its starting weights and its records of studies, which lie with the job's credentials. Only
an earlier job, or studies that have changed since, could make them again. So its mirror has them.
It has the scores of the hospital's own epochs too, which nothing could make again.
"""

import contextlib
import logging
from dataclasses import dataclass
from pathlib import Path

from splitledger.config.folder import STARTING_WEIGHTS
from splitledger.data import sides
from splitledger.errors import BadInputError
from splitledger.identity.credentials import Credentials, write_private

log = logging.getLogger(__name__)

RECORDS = sides.inherited_path(Path()).name, sides.own_path(Path()).name
SCORES = "scores.jsonl"
NAMES = SCORES, *RECORDS, STARTING_WEIGHTS  # which are refused without their record, so come last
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


@dataclass(frozen=True)
class PaperFiles:
    """Implements `Papers`."""

    _credentials: Path
    _doubts_start: bool = False  # as starting weights have no checksum: only `serve` can check them

    def stamps(self) -> dict[str, int]:
        found = {}
        for name in NAMES:
            with contextlib.suppress(OSError):
                found[name] = (self._credentials / name).stat().st_ctime_ns
        return found

    def wanted(self) -> list[str]:
        """An empty record may have been made for want of the one that the mirror has."""
        doubted = STARTING_WEIGHTS if self._doubts_start else ""
        return [name for name in NAMES if name == doubted or self.read(name) in (None, b"", _EMPTY)]

    def read(self, name: str) -> bytes | None:
        with contextlib.suppress(OSError, BadInputError):
            data = (path := self._credentials / name).read_bytes()
            if name in RECORDS:
                sides.require_whole(path, data)
            return data
        return None

    def take_back(self, name: str, data: bytes) -> None:
        if name in self.wanted() and self.read(name) != data:
            write_private(self._credentials / name, data)
