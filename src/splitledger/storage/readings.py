"""Has a server read its files before it tells an operator that they are whole.

A bit that decays on the medium changes neither a file's size nor its time, and an operator may
wipe the only other copy on the server's word. So each such question causes a *reading*.

A large disk takes longer to read than a command should wait. The question is then answered with
"not yet", and the reading counts for the questions of the next few minutes.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec
from blake3 import blake3

from splitledger.config.timing import READING_COUNTS_S, READING_PATIENCE_S
from splitledger.protocol.entries import TRUNK, Part, decode_entry
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.steps import DIGEST_BYTES
from splitledger.storage.blobs import blob_at, blob_folder
from splitledger.storage.files import drop_from_cache, files_in, part_path
from splitledger.storage.records import RecordImage, RecordReader, record_files
from splitledger.system.concurrency import Signal, now_s

_COUNTS_PER_SECOND_S = 20  # of reading, so that a script's questions keep no large disk busy


class Readings:
    def __init__(self, read: Callable[[], Awaitable[None]]) -> None:
        self._read, self._changed = read, Signal()
        self._begun = self._ended = self._wanted = 0  # readings
        self._counts_until_s = -math.inf

    async def read(self) -> None:
        """Only one task may call this."""
        self._begun, began_s = self._begun + 1, now_s()
        await self._read()
        if (took_s := now_s() - began_s) > READING_PATIENCE_S / 2:  # a question may await two
            self._counts_until_s = now_s() + min(_COUNTS_PER_SECOND_S * took_s, READING_COUNTS_S)
            self._wanted = self._begun
        self._ended = self._begun
        self._changed.notify()

    async def until_wanted(self, timeout_s: float | None = None) -> None:
        await self._changed.until(lambda: self._wanted > self._ended, timeout_s)

    async def is_fresh(self, is_patient: bool = False) -> bool:
        """Asks for a reading, and returns whether that has ended in time."""
        if now_s() < self._counts_until_s:
            return True
        self._wanted = due = self._begun + 1
        self._changed.notify()
        return await self._changed.until(
            lambda: self._ended >= due or now_s() < self._counts_until_s,
            None if is_patient else READING_PATIENCE_S,
        )


async def has_decayed(state: Path) -> bool:
    """Reads a closed job's log, parts and replicas from the disk, even while its process runs."""
    try:
        await asyncio.to_thread(_read_all, state)
    except (DamagedError, OSError):  # the job's own process can tell the two apart
        return True
    return False


def _read_all(state: Path) -> None:
    for path in (paths := record_files(state)):
        drop_from_cache(path)
    # With a journal, the job's process may be writing. Without one, SQLite would leave one behind.
    with contextlib.closing((RecordReader if paths[1:] else RecordImage)(state)) as records:
        records.check()
        due = {part_path(state, part.snapshot): part.digest for part in _trunk_parts_in(records)}
    replicas = files_in(blob_folder(state), "*.safetensors")
    due |= {path: blob.digest for path in replicas if (blob := blob_at(path))}
    for path, digest in due.items():
        drop_from_cache(path)
        so_far = blake3()
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:  # if it is pruned
            while chunk := file.read(1 << 20):
                so_far.update(chunk)
            if so_far.digest(DIGEST_BYTES) != digest:
                raise DamagedError(f"{path} does not have its digest")


def _trunk_parts_in(records: RecordReader) -> list[Part]:
    rows = (value for _, _, value in records.rows("log") if b"Part" in value)
    entries = (decode_entry(msgspec.msgpack.decode(row)[-1]) for row in rows)
    return [entry for entry in entries if isinstance(entry, Part) and entry.party == TRUNK]
