"""A member's files when they rot. etcd's database has no checksums, so nothing may rest on it."""

import asyncio
import re
import struct
from pathlib import Path
from unittest import mock

from splitledger.ledger.member.copies import read_copy
from splitledger.ledger.member.disk import Disk
from splitledger.ledger.member.formats import RaftEntry, read_raft_log
from splitledger.protocol.generations import AWAITED_RECOVERY_WITHOUT
from tests.ledger.rig import MEMBERS, A, B, C, D, idle_rig, running_rig, until, waited
from tests.ledger.test_client import append, black_out, read, trim


@waited
async def test_a_copy_of_the_log_is_read_without_the_database(tmp_path: Path) -> None:
    entries = [b"%d" % number for number in range(40)]
    async with running_rig(tmp_path) as rig:
        await rig.commit(*entries)
        await trim(rig.client(), 12)
        await rig.until_repaired()
        rig.kill(*MEMBERS)
        [folder] = rig.state(A).glob("etcd-*")
        (folder / "member" / "snap" / "db").write_bytes(b"anything")
        copy, log = read_copy(folder), rig.servers[0].log
        assert copy and 0 < copy.trimmed <= 12
        assert copy.entries[: len(log) - copy.trimmed] == log[copy.trimmed :]


@waited
async def test_a_database_that_rots_under_the_leader_reaches_no_other_member(
    tmp_path: Path,
) -> None:
    """A copy of it once gave a member that was catching up another position for every entry."""
    async with running_rig(tmp_path) as rig:
        ledger = rig.client()

        async def fill() -> None:
            for _ in range(450):
                await append(ledger, b"filler")

        await asyncio.gather(*(fill() for _ in range(24)))  # more than etcd usually keeps
        await trim(ledger, 10_000)
        position = await append(ledger, b"sound" * 100)
        leader = await rig.leader()
        (database,) = rig.state(leader).glob("etcd-*/member/snap/db")
        await until(lambda: b"sound" in database.read_bytes())
        with database.open("r+b") as file:
            for found in re.finditer(b"finishedCompactRev|(sound){99}", file.read()):
                file.seek(found.end() + 4)
                file.write(b"\1")
        joiner = next(name for name in MEMBERS if name != leader)
        rig.kill(joiner)
        rig.start(joiner)
        await rig.until_voting(joiner)
        alone = rig.client(members=[joiner])
        assert await append(alone, b"next") > position
        assert await read(alone, position - 1, position) == [b"sound" * 100]
        rotten_first = rig.client(members=[leader, joiner])
        assert await read(rotten_first, position - 1, position) == [b"sound" * 100]


@waited
async def test_a_member_whose_log_rots_while_it_runs_makes_a_new_copy(tmp_path: Path) -> None:
    """Or its disk would be lost with nobody knowing, and the next loss would be the second."""
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"sound" * 100)
        await rig.until_repaired()
        with min(rig.state(A).glob("etcd-*/member/wal/*.wal")).open("r+b") as file:
            file.seek(file.read(1 << 20).index(b"sound"))
            file.write(b"rusty")
        await until(lambda: "its log is damaged" in rig.output(A))
        await until(lambda: rig.output(A).count("voting") > 1)
        [folder] = rig.state(A).glob("etcd-*")
        assert b"sound" * 100 in read_copy(folder).entries


@waited
async def test_a_log_with_a_hole_is_a_lost_disk_and_one_with_a_torn_end_is_not(
    tmp_path: Path,
) -> None:
    """Beside an empty disk and one that lags, the part before the hole once passed for the log."""
    entries = [b"entry %02d" % number * 100 for number in range(20)]
    async with running_rig(tmp_path) as rig:
        await rig.until_repaired()
        rig.kill(C)
        await rig.commit(*entries)
        rig.kill(A, B, D)
        (wal,) = rig.state(A).glob("etcd-*/member/wal/*.wal")
        content = wal.read_bytes().rstrip(b"\0") + bytes(16)

        def remembers(zeros_from: int, zeros_to: int) -> bool:
            wal.write_bytes(content[:zeros_from].ljust(zeros_to, b"\0") + content[zeros_to:])
            return Disk(rig.config(A), 0).read().remembers

        first, middle = content.index(entries[0]), content.index(entries[10])
        assert all(remembers(at, len(content)) for at in range(first, len(content), 101))
        assert remembers(len(content) - 32, len(content) - 24)  # a power cut kept what follows
        assert not any(remembers(at, at + 512) for at in range(first, middle, 101))

        rig.wipe(B)
        for name in MEMBERS:  # as if the entries were younger than the notes of how far it had come
            for note in rig.credentials(name).folder.glob("reached-*"):
                note.unlink()
        rig.start(A, B, C)
        await until(lambda: "operator" in rig.waiting(A) or "bootstrapping" in rig.output(A))
        assert AWAITED_RECOVERY_WITHOUT.format(D) in rig.waiting(A)
        rig.start(D)
        await rig.assert_log(*entries)


@waited
async def test_a_disk_from_an_earlier_run_gives_this_run_no_entry(tmp_path: Path) -> None:
    """Its cluster had a higher epoch, so its log once took the place of this run's."""
    async with idle_rig(tmp_path) as rig:
        rig.run = "earlier"
        rig.start(*MEMBERS)
        await append(rig.client(), b"foreign")
        await black_out(rig)
        await append(rig.client(), b"foreign")
        await rig.until_repaired()
        rig.kill(*MEMBERS)
        rig.back_up(A)
        for name in MEMBERS:
            rig.wipe(name)

        rig.run = "later"
        rig.start(*MEMBERS)
        position = await append(rig.client(), b"saved")
        await rig.until_repaired()
        rig.kill(*MEMBERS)
        rig.roll_back(A)
        rig.start(A, B, C)
        assert await read(rig.client(), position - 1, position) == [b"saved"]


@waited
async def test_a_flipped_bit_in_any_header_leaves_a_log_that_etcd_once_had(tmp_path: Path) -> None:
    """No checksum covers a record's kind, and one bit once made an entry of Raft's state."""
    async with running_rig(tmp_path) as rig:
        await rig.commit(*(b"entry" * number for number in range(1, 9)))
        await rig.until_repaired()
        rig.kill(*MEMBERS)
        (wal,) = rig.state(A).glob("etcd-*/member/wal/*.wal")
        content = wal.read_bytes().rstrip(b"\0") + bytes(32)

    def entries_in(damaged: bytes) -> list[RaftEntry]:
        (tmp_path / "0.wal").write_bytes(damaged)
        return read_raft_log(tmp_path).entries

    starts = [0]
    while word := struct.unpack_from("<Q", content, starts[-1])[0]:
        starts.append(starts[-1] + 8 + word % 2**56 + (word >> 56 & 7))
    once_had = [entries_in(content[:start]) for start in starts]
    assert len(once_had[-1]) > 8
    for number, start in enumerate(starts[:-1]):
        for bit in range(8 * 19):  # the length, the kind, the checksum and the data's length
            flipped = bytearray(content)
            flipped[start + bit // 8] ^= 1 << bit % 8
            assert entries_in(flipped) in once_had[number:], (number, bit)


@waited
async def test_a_member_whose_folder_is_lost_while_it_runs_helps_to_bootstrap(tmp_path) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"before")
        await rig.until_repaired()
        rig.state(B).rename(tmp_path / f"{B}.old")
        rig.kill(C, D)
        rig.start(C)
        await rig.assert_log(b"before")


@waited
async def test_a_member_on_a_full_disk_takes_the_room_that_its_last_etcd_left_unused(
    tmp_path: Path,
) -> None:
    async with running_rig(tmp_path) as rig:
        await rig.commit(b"entry")
        await rig.until_repaired()
        rig.kill(*MEMBERS)
        [folder] = rig.state(A).glob("etcd-*")
        before = read_copy(folder)
        with mock.patch("shutil.disk_usage", return_value=mock.Mock(free=7 << 20)):
            Disk(rig.config(A), 0).fresh_folder()
        assert sum(path.stat().st_size for path in folder.rglob("*")) < 8 << 20
        assert before and read_copy(folder) == before
