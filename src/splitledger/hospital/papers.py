"""A job's *papers*: what a hospital needs for it besides its state, its secret and its studies.

They are its starting weights and its records of studies, which lie with the job's credentials. Only
an earlier job, or studies that have changed since, could make them again. So its mirror has them.
"""

import contextlib
from dataclasses import dataclass
from pathlib import Path

from splitledger.config.folder import STARTING_WEIGHTS
from splitledger.data import sides
from splitledger.errors import BadInputError
from splitledger.identity.credentials import write_private

RECORDS = sides.inherited_path(Path()).name, sides.own_path(Path()).name
NAMES = *RECORDS, STARTING_WEIGHTS  # which are refused without their record, so that comes first
_EMPTY = sides.Sides().encoded()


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
            if name != STARTING_WEIGHTS:
                sides.require_whole(path, data)
            return data
        return None

    def take_back(self, name: str, data: bytes) -> None:
        if name in self.wanted() and self.read(name) != data:
            write_private(self._credentials / name, data)
