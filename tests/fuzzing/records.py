"""Spoils what nodes read from the log and from their disks.

Each function tries `count` of one kind. A reader may say that the data is damaged, or do without
it. It may not fail in any other way, nor hand back what was never written.
"""

import contextlib
import random
import shutil
from pathlib import Path

import msgspec
from msgspec import inspect

from splitledger.hospital.egress import EgressFile, anchor_path, read_record
from splitledger.hospital.history_file import HistoryFile, progress_path
from splitledger.protocol.entries import Entry, Fact, Mark, Part, Retire, concerned, encode
from splitledger.protocol.ports import DamagedError, Departure
from splitledger.protocol.state import State
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.blobs import BlobFiles, BlobStore, blob_at, blob_path
from splitledger.storage.records import SqliteRecords, records_path, set_aside
from splitledger.system.concurrency import Waits
from tests.fuzzing.frames import JOB, RUN
from tests.fuzzing.mutation import Mutator

_ENTRY = inspect.type_info(Entry)
_read_facts = msgspec.msgpack.Decoder(list[Fact]).decode


def log_entries(log: list[bytes], chance: random.Random, count: int) -> None:
    """A real log, with a spoilt copy of each entry before it. All must fit a checkpoint."""
    mutator, rare = Mutator(chance), [Mark(0), Part(0, "trunk", 0, bytes(16)), Retire("hospital-1")]
    while count > 0:
        state = State.initial(JOB, RUN)
        for entry in log[: min(count, chance.randint(1, len(log)))]:
            original = encode(chance.choice(rare)) if chance.random() < 0.05 else entry
            facts = state.read(mutator.packed(original, _ENTRY)) + state.read(entry)
            for fact in _read_facts(encode(facts)):
                concerned(fact)
            count -= 1
        msgspec.msgpack.decode(encode(state), type=State)


async def databases(folder: Path, chance: random.Random, count: int) -> None:
    rows = {key: chance.randbytes(chance.choice([8, 200, 5000])) for key in range(12)}
    with contextlib.closing(SqliteRecords(folder, Waits())) as records:
        await records.write([("log", key, value) for key, value in rows.items()])
    mutator, whole = Mutator(chance), records_path(folder).read_bytes()
    for _ in range(count):
        shutil.rmtree(set_aside(folder))
        cut = chance.choice([len(whole), 100 + 4096 * chance.randrange(3)])  # pages' headers matter
        records_path(folder).write_bytes(mutator.raw(whole[:cut]) + whole[cut:])
        with (
            contextlib.suppress(DamagedError),
            contextlib.closing(SqliteRecords(folder, Waits())) as records,
        ):
            assert all(records.read("log", key) in (None, value) for key, value in rows.items())
            assert all(rows[key] == value for _, key, value in records.rows())
            records.check_pages()


async def blobs(folder: Path, chance: random.Random, count: int) -> None:
    mutator, content, files = Mutator(chance), chance.randbytes(5000), BlobStore(BlobFiles(folder))
    blob = Blob(*chance.choice([("sum", "7"), ("gradient", "hospital-0_1_2")]), digest(content))
    path = blob_path(folder, blob)
    for _ in range(count):
        blob_at(Path(mutator.raw(path.name.encode()).decode(errors="surrogateescape")))
        await files.write(blob, content)
        path.write_bytes(mutator.raw(path.read_bytes()))
        assert await files.read(blob) in (None, content)


async def progress_records(folder: Path, chance: random.Random, count: int) -> None:
    path, open_steps = folder / "history", chance.randbytes(100)
    with contextlib.closing(HistoryFile(path)) as history:
        history.resume()
        history.append(b"first\n", b"")
        history.append(b"second\n", open_steps)
    mutator, whole = Mutator(chance), progress_path(path).read_bytes()[:200].rstrip(b"\0")
    for _ in range(count):
        progress_path(path).write_bytes(mutator.raw(whole))
        with contextlib.closing(HistoryFile(path)) as history:
            assert history.resume() in (b"", open_steps)
        assert path.read_bytes() == b"first\nsecond\n"


async def egress_records(folder: Path, chance: random.Random, count: int) -> None:
    """No change to what is anchored may go unseen, not even once the hospital has started again."""
    path, mutator = folder / "egress.log", Mutator(chance)
    with contextlib.closing(EgressFile(path, b"secret", Waits())) as record:
        for size in range(6):
            await record.note(Departure("trunk-0", "Vote", "-", size, bytes(16)))
    whole = {each: each.read_bytes() for each in (path, anchor_path(path))}
    lines = list(read_record(path, b"secret"))
    for _ in range(count):
        spoilt = chance.choice([path, path, anchor_path(path)])
        for each, content in whole.items():
            each.write_bytes(mutator.raw(content) if each == spoilt else content)
        is_only_longer = spoilt == path and path.read_bytes().startswith(whole[path])
        if chance.random() < 0.2:
            EgressFile(path, b"secret", Waits()).close()
        with contextlib.suppress(DamagedError):
            assert list(read_record(path, b"secret")) == lines
            assert is_only_longer


ON_DISK = {
    "databases": databases,
    "blobs": blobs,
    "progress records": progress_records,
    "egress records": egress_records,
}
