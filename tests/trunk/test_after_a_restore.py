"""What a server finds when the others' disks are no longer those that it has known."""

import asyncio
from pathlib import Path

from splitledger.protocol.steps import Blob, digest
from splitledger.storage import stored_note
from tests.trunk.lone import JOB, Lone, alone


@alone
async def test_a_sum_is_fetched_from_a_spare_that_the_log_does_not_name(lone: Lone) -> None:
    lone.network.servers = [*JOB.servers, "trunk-9"]
    lone.others["trunk-9"].blobs[blob := Blob("sum", "1", digest(b"sum"))] = b"sum"
    assert bytes(await lone.replicas.fetch(blob) or b"") == b"sum"


@alone
async def test_only_a_working_ledger_overrules_a_note_of_a_longer_log(lone: Lone) -> None:
    lone.archive.note_stored(1000)
    lone.ledger.is_down = True
    await lone.follows_the_ledger()
    assert "1,000" in lone.reader.lacks
    lone.ledger.is_down = False
    await asyncio.sleep(5)
    assert lone.reader.ready and not lone.reader.lacks


def test_an_overruled_note_is_written_anew(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(stored_note, "NOTE_REACHED_EVERY_S", 0)
    positions = [7, 1000]

    async def note() -> None:
        noting = stored_note.StoredNote(tmp_path, "run", 0).keep_noting(positions.pop)
        await asyncio.gather(noting, return_exceptions=True)  # until none is left

    asyncio.run(note())
    assert stored_note.noted_in([tmp_path], "run") == 7
