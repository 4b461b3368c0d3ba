"""What is kept for good is read from the disk, as a copy in the page cache would hide its decay."""

import asyncio
import contextlib
import os
from pathlib import Path

import pytest

from splitledger.jobs import keeping
from splitledger.protocol.entries import TRUNK, Part, encode
from splitledger.protocol.ports import DamagedError
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.blobs import BlobFiles, BlobStore
from splitledger.storage.files import PartFiles
from splitledger.storage.readings import has_decayed
from splitledger.storage.records import SqliteRecords
from splitledger.system.concurrency import Waits, race
from splitledger.trunk.log.archive import Archive, Logged
from tests.trunk.lone import JOB, OPENING, encoded

DATA, DECAYED = b"some numbers", b"some nunbers"


@pytest.fixture(autouse=True)
def disk_that_has_decayed(monkeypatch: pytest.MonkeyPatch) -> None:
    """A file keeps what was written until its pages are dropped from the cache."""

    def drop(descriptor: int, offset: int, size: int, advice: int) -> None:
        if (offset, size, advice) == (0, 0, os.POSIX_FADV_DONTNEED):
            path = Path(f"/proc/self/fd/{descriptor}").resolve()
            if path.suffix == ".safetensors":
                path.write_bytes(DECAYED)
            elif path.name.startswith("records.sqlite"):
                path.write_bytes(path.read_bytes().replace(DATA, DECAYED))

    monkeypatch.setattr(os, "posix_fadvise", drop)


def test_a_sum_that_has_decayed_under_the_cache_is_in_doubt(tmp_path: Path) -> None:
    async def is_doubted(blobs: BlobStore) -> bool:
        await blobs.write(blob := Blob("sum", "1", digest(DATA)), DATA)
        return await blobs.read(blob) is None and blobs.doubts(blob)

    with contextlib.closing(BlobFiles(tmp_path)) as files:
        assert asyncio.run(is_doubted(BlobStore(files)))


def test_a_part_is_read_as_it_is_on_the_disk(tmp_path: Path) -> None:
    async def read_back(parts: PartFiles) -> bytes | None:
        await parts.write(0, DATA)
        return await parts.read(0)

    assert asyncio.run(read_back(PartFiles(tmp_path, Waits()))) == DECAYED


def test_the_daily_check_of_a_closed_job_reads_the_disk(tmp_path: Path) -> None:
    keeping.note_whole(tmp_path, "stamp")
    assert keeping.is_whole(tmp_path, "stamp")
    (part := tmp_path / "0.safetensors").write_bytes(DATA)
    keeping.note_whole(tmp_path, "stamp")
    assert not keeping.is_whole(tmp_path, "stamp") and part.read_bytes() == DECAYED


def test_a_record_that_has_decayed_under_the_caches_is_found(tmp_path: Path) -> None:
    async def read_back(records: SqliteRecords) -> None:
        await records.write([("log", 1, DATA)])
        assert records.read("log", 1) == DATA
        await records.reread()
        with pytest.raises(DamagedError):
            records.read("log", 1)

    with contextlib.closing(SqliteRecords(tmp_path, Waits())) as records:
        asyncio.run(read_back(records))


def test_the_scrub_reads_the_entries_that_are_in_memory_too(tmp_path: Path) -> None:
    async def write_and_scrub(records: SqliteRecords) -> None:
        archive = Archive(JOB, "run", records)
        for entries in encoded(*OPENING), [DATA]:  # the latter comes after the checkpoint
            archive.extend(entries)
            await race(archive.keep_writing(), archive.until_durable(archive.state.position))
        await records.reread()
        await archive.scrub()

    records = SqliteRecords(tmp_path, Waits())
    with contextlib.closing(records), pytest.raises(DamagedError):
        asyncio.run(write_and_scrub(records))


@pytest.mark.parametrize("filed", [DATA, DECAYED])
def test_a_closed_jobs_part_is_held_to_the_digest_in_the_log(tmp_path: Path, filed: bytes) -> None:
    async def is_found() -> bool:
        row = encode(Logged(b"hash", encode(Part(0, TRUNK, 0, digest(filed)))))
        with contextlib.closing(SqliteRecords(tmp_path, Waits())) as records:
            await records.write([("log", 1, row)])
        await PartFiles(tmp_path, Waits()).write(0, filed)
        return await has_decayed(tmp_path)

    assert asyncio.run(is_found()) == (filed == DATA)
