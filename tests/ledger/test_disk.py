"""Reading the log off the files of a real etcd, in which a bit has flipped."""

import asyncio
import contextlib
import shutil
import struct
from pathlib import Path

from splitledger.ledger.member.disk import read_copy
from splitledger.ledger.member.formats import read_buckets
from splitledger.protocol.ports import DamagedError
from tests.ledger.rig import MEMBERS, A, running_rig, waited

INDEX = b"consistent_index"


@waited
async def test_a_flipped_index_neither_skips_nor_repeats_an_entry(tmp_path: Path) -> None:
    entries = [b"%d" % number for number in range(40)]
    async with running_rig(tmp_path) as rig:
        await rig.commit(*entries[:20])
        await rig.until_repaired()
        await asyncio.sleep(0.5)
        rig.back_up(A)
        await rig.commit(*entries[20:])
        await rig.until_repaired()
        rig.kill(*MEMBERS)
        [folder] = rig.state(A).glob("etcd-*")
        database = folder / "member" / "snap" / "db"  # which may lag behind the write-ahead log
        shutil.copy(tmp_path / f"{A}.old" / database.relative_to(rig.state(A)), database)
        truth, content = read_copy(folder), database.read_bytes()
        assert truth and [e for e in dict.fromkeys(truth.entries) if e[:4] != b"seat"] == entries
        applied = dict(read_buckets(content, [b"meta"])[0])[INDEX]
        assert INDEX + applied in content
        for bit in (*range(8), 20, 63):
            flipped = (int.from_bytes(applied) ^ 1 << bit).to_bytes(8)
            database.write_bytes(content.replace(INDEX + applied, INDEX + flipped))
            with contextlib.suppress(DamagedError):
                assert read_copy(folder) == truth, bit


@waited
async def test_a_database_that_has_lost_its_first_entries_does_not_pass_for_trimmed(
    tmp_path: Path,
) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(*(b"%d" % number * 100 for number in range(30)))
        await rig.until_repaired()
        await asyncio.sleep(0.5)  # in which etcd writes its database
        rig.kill(*MEMBERS)
        [folder] = rig.state(A).glob("etcd-*")
        database = folder / "member" / "snap" / "db"
        content = database.read_bytes()
        counts_at = [at + 10 for at in range(0, min(len(content), 1 << 18), 4096)]
        for at in counts_at:  # of the elements in each page
            for count in range(struct.unpack_from("<H", content, at)[0] % 32):
                with database.open("r+b") as file:
                    file.seek(at)
                    file.write(struct.pack("<H", count))
                with contextlib.suppress(DamagedError):
                    assert (copy := read_copy(folder)) is None or copy.trimmed == 0
            database.write_bytes(content)
