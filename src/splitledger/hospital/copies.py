"""The sealed files of a mirror, and how a hospital's job records go to them and come back."""

import itertools
import logging
from collections.abc import Callable
from dataclasses import dataclass, field

from splitledger.protocol.entries import encode
from splitledger.protocol.ports import JobRecords, MirrorFiles

log = logging.getLogger(__name__)

_SEAL_BYTES = 16


@dataclass
class Seals:
    """Tell one hospital's copies in one run from all else that a mirror may hold."""

    _run: str
    _hospital: str
    _digest: Callable[[bytes], bytes]  # keyed by its secret

    def on(self, name: str, data: bytes) -> bytes:
        return self._digest(encode(("mirror", self._run, self._hospital, name, data)))

    def opened(self, name: str, sealed: bytes) -> bytes | None:
        seal, data = sealed[:_SEAL_BYTES], sealed[_SEAL_BYTES:]
        return data if seal == self.on(name, data) else None

    async def read(self, files: MirrorFiles, name: str) -> bytes | None:
        if (data := self.opened(name, await files.read(name))) is not None:
            return data
        log.warning("skips %s in its mirror: that file is damaged, or is not this hospital's", name)
        return None


@dataclass
class SealedFiles:
    """Reads and writes a mirror's copies, and notes how the share has answered."""

    plain: MirrorFiles
    _seals: Seals
    answers: int = 0
    unreadable: set[str] = field(default_factory=set)

    async def write(self, name: str, data: bytes) -> None:
        await self.plain.write(name, self._seals.on(name, data) + data)
        self.answers += 1
        self.unreadable.discard(name)

    async def read(self, name: str) -> bytes | None:
        try:
            data = await self._seals.read(self.plain, name)
        except OSError:
            self.unreadable.add(name)
            raise
        self.answers += 1
        return data


class JobRecordCopies:
    """Keeps job records and their copies alike. Each visit calls `take_back`, and then `copy`."""

    def __init__(self, job_records: JobRecords) -> None:
        self._job_records = job_records
        self._agreed: dict[str, int] = {}  # the stamps with which the two were last the same
        self._due: dict[str, int] = {}
        self._turns = itertools.count()

    async def take_back(self, files: SealedFiles, names: list[str]) -> list[OSError]:
        """Looks at each record that has changed, and at one more in turn, as either copy may rot.

        Returns the errors that keep the hospital without a record. They hold up no other record.
        """
        job_records, errors, self._due = self._job_records, [], {}
        stamps = job_records.stamps()
        every = job_records.among(sorted({*names, *stamps}))
        in_turn = every[next(self._turns) % max(1, len(every)) :][:1]
        for name in every:
            stamp = stamps.get(name, 0)
            is_agreed = name in names and name in stamps and self._agreed.get(name) == stamp
            if is_agreed and name not in in_turn:
                continue
            self._agreed.pop(name, None)
            try:
                if theirs := await files.read(name) if name in names else None:
                    await job_records.take_back(name, theirs)
            except OSError as error:
                theirs = None
                if await job_records.lacks(name):
                    errors.append(error)
                    continue
            is_same = theirs and theirs == await job_records.read(name)
            (self._agreed if is_same else self._due)[name] = stamp
        return errors

    async def copy(self, files: SealedFiles) -> None:
        for name, stamp in self._due.items():
            if data := await self._job_records.read(name):
                await files.write(name, data)
                self._agreed[name] = stamp

    def doubt(self) -> None:
        """Makes the next visit look at every job record."""
        self._agreed.clear()
