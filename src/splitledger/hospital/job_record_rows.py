"""Offers the rows of a hospital's database to its mirror, so that no table can be forgotten.

Left out are the gradients, which are computed again, the disk's own notes, and the checkpoints that
`mirror.py` copies itself. Every other record is written once. So if the state disk and the mirror
differ, the state disk had lost that record, and the mirror's copy is the one that stands.
"""

import contextlib
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from splitledger.hospital.starts import oldest_kept
from splitledger.hospital.store import DOUBTED, REWINDS, STARTS, WAIVERS
from splitledger.protocol.ports import DamagedError, Records

RECORD = re.compile(r"record-([a-z]+)-([0-9]{1,18})")
_LEFT_OUT = "owner", "gradients", "checkpoint", "snapshots", DOUBTED, WAIVERS


@dataclass(frozen=True)
class JobRecordRows:
    """Implements `JobRecords`."""

    _records: Records

    def stamps(self) -> dict[str, int]:
        listed = self._records.listed()
        return dict.fromkeys(self.among([f"record-{table}-{key}" for table, key in listed]), 0)

    def among(self, names: Sequence[str]) -> list[str]:
        return [name for name in filter(RECORD.fullmatch, names) if _key(name)[0] not in _LEFT_OUT]

    def of_the_model(self, names: Sequence[str]) -> list[str]:
        return self.among(names)

    async def lacks(self, name: str) -> bool:
        return await self.read(name) is None

    async def read(self, name: str) -> bytes | None:
        with contextlib.suppress(DamagedError):
            return self._records.read(*_key(name))
        return None

    async def take_back(self, name: str, data: bytes) -> None:
        if await self.read(name) != data:
            await self._records.write([(*_key(name), data)])

    async def dropped(self, names: Sequence[str]) -> list[str]:
        """Returns the names of the starts that the hospital has let go to make room."""
        own = [name for name in self.stamps() if _key(name)[0] == STARTS]
        gone = [name for name in self.among(names) if _key(name)[0] == STARTS and name not in own]
        if not (gone and own and (newest := await self.read(own[-1]))):
            return []
        return [name for name in gone if _key(name)[1] < oldest_kept(_key(own[-1])[1], newest)]


def rewinds_among(names: Iterable[str]) -> int:
    """Returns how often the job was rewound, as the records with these names know."""
    keys = map(_key, filter(RECORD.fullmatch, names))
    return max((key for table, key in keys if table == REWINDS), default=0)


def _key(name: str) -> tuple[str, int]:
    _, table, key = name.split("-")
    return table, int(key)
