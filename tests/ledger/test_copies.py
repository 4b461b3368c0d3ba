"""What a member makes of its folders, whose logs the test writes in etcd's place.

test_disk.py shows that a real etcd writes the same.
"""

import os
import shutil
from pathlib import Path

import google_crc32c
import pytest

from splitledger.ledger import layout
from splitledger.ledger.layout import LOG_KEY, PROBE_KEY, Bootstrap
from splitledger.ledger.member.copies import read_copy
from splitledger.ledger.member.formats import read_raft_log
from splitledger.ledger.member.rules import Copy, Found
from splitledger.protocol.ports import DamagedError
from tests.contracts.unwritten import UnwrittenPages
from tests.ledger.test_rules import keep_as_0_2_0_did, member_disk


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number: int, *values: int | bytes) -> bytes:
    if isinstance(first := values[0], int):
        return varint(number << 3) + varint(first)
    return varint(number << 3 | 2) + varint(len(content := b"".join(values))) + content


def request(kind: int, *fields: bytes) -> bytes:
    """The numbers are those of etcd's `InternalRaftRequest`."""
    return field(100, b"") + field(kind, b"", *fields)


def put(entry: bytes, key: bytes = LOG_KEY) -> bytes:
    return request(4, field(1, key), field(2, layout.add_checksum(entry)))


def compaction(revision: int) -> bytes:
    return request(7, field(1, revision))


def transaction(values: dict[bytes, bytes]) -> bytes:
    return request(6, *(field(2, field(2, field(1, k), field(2, v))) for k, v in values.items()))


def bootstrap(epoch: int = 3) -> bytes:
    """It leaves ten entries behind, and carries one."""
    return transaction(layout.bootstrap_values(Bootstrap(0, epoch, 10, 11), [b"carried"]))


def write(folder: Path, *requests: bytes, rotten: bytes = b"") -> Path:
    """Each request is synced by itself, in term 2. Where the log says `rotten`, it is damaged."""
    content, checksum = b"", 0
    for index, each in enumerate(requests, 1):
        for kind, data in (2, field(2, 2) + field(3, index) + field(4, each)), (3, field(1, 2)):
            checksum = google_crc32c.extend(checksum, data)
            record = field(1, kind) + field(2, checksum) + field(3, data)
            content += len(record).to_bytes(8, "little") + record
    (wal := folder / "member" / "wal").mkdir(parents=True)
    (wal / "0.wal").write_bytes(content.replace(rotten, rotten.upper()))
    return folder


ABC = bootstrap(), put(b"a"), put(b"b"), put(b"c")
WHOLE = Copy(3, 2, 10, [b"carried", b"a", b"b", b"c"])


@pytest.mark.parametrize(
    ("requests", "copy"),
    [
        (ABC, WHOLE),
        ((b"", put(b"early"), *ABC), WHOLE),
        ((*ABC, bootstrap(epoch=4)), WHOLE),
        ((*ABC, request(5, field(1, PROBE_KEY))), WHOLE),
        ((*ABC, request(10, field(1, 2)), field(8, b"no header")), WHOLE),  # an alarm is cleared
        ((*ABC, compaction(3)), WHOLE),
        ((*ABC, compaction(4)), Copy(3, 2, 12, [b"b", b"c"])),
        ((*ABC, compaction(5), compaction(4)), Copy(3, 2, 13, [b"c"])),
        ((*ABC, compaction(6)), WHOLE),  # etcd refuses a revision that it has yet to reach
        ((b"", put(b"early")), None),
    ],
)
def test_a_copy_is_what_etcd_would_have_made_of_its_log(tmp_path, requests, copy) -> None:
    assert read_copy(write(tmp_path, *requests)) == copy


@pytest.mark.parametrize(
    "stray",
    [
        put(b"d", key=b"another"),
        request(5, field(1, LOG_KEY)),
        request(5, field(1, PROBE_KEY), field(2, b"z")),
        transaction({LOG_KEY: b""}),
        request(10, field(1, 1)),  # an alarm is raised
        *map(request, (8, 9, 1000)),
    ],
    ids=range(8),
)
def test_a_write_that_no_server_makes_spoils_the_copy(tmp_path: Path, stray: bytes) -> None:
    with pytest.raises(DamagedError):
        read_copy(write(tmp_path, *ABC, stray))


@pytest.mark.parametrize(
    "requests", [(put(b"carried"), put(b"a"), put(b"b")), (bootstrap(),)], ids=["hole", "torn"]
)
def test_a_log_that_may_have_had_a_bootstrap_is_not_taken_for_empty(tmp_path, requests) -> None:
    (disk := member_disk(tmp_path, 0)).note_epoch(1)
    assert disk.read() == Found(None, 1, remembers=True)
    write(disk.fresh_folder(), *requests, rotten=b"carried")
    assert disk.read() == Found(None, 1, remembers=False)


def test_a_disk_offers_its_most_recent_copy_and_says_if_any_has_a_hole(tmp_path: Path) -> None:
    disk = member_disk(tmp_path, 0)
    older, newer, unused, holed = (disk.fresh_folder() for _ in range(4))
    write(older, bootstrap(epoch=2), *ABC, put(b"d"))
    write(newer, *ABC)
    assert disk.read() == Found(WHOLE, epoch=3, remembers=True)
    write(holed, bootstrap(epoch=4), put(b"rotten"), *ABC, rotten=b"rotten")
    disk.note_epoch(5)
    assert disk.read() == Found(Copy(4, 2, 10, [b"carried"], True), epoch=5, remembers=False)

    current = disk.fresh_folder()
    assert set(tmp_path.glob("*etcd-*")) == {newer, holed, current} and not unused.exists()
    assert {each.stat().st_mode & 0o777 for each in (current, current / "member")} == {0o700}
    disk.clear_for(current)
    assert set(tmp_path.rglob("*etcd-*")) == {current, tmp_path / "set-aside" / holed.name}
    assert disk.read() == Found(None, epoch=5, remembers=True)
    assert disk.fresh_folder() and current.exists()


def test_no_copy_is_deleted_before_the_one_that_stays_is_synced(tmp_path, monkeypatch) -> None:
    def sync(descriptor: int) -> None:
        if (path := Path(f"/proc/self/fd/{descriptor}").readlink()).suffix == ".wal":
            synced[path.parents[2]] = set(tmp_path.glob("etcd-*"))

    disk, synced = member_disk(tmp_path, 0), {}
    # The more recent copy is neither the first nor the last by name.
    older, newer, last = sorted(disk.fresh_folder() for _ in range(3))
    write(older, *ABC[:2]), write(newer, *ABC), write(last, *ABC[:3])
    monkeypatch.setattr(os, "fsync", sync)
    disk.read()
    disk.clear_for(current := write(disk.fresh_folder(), *ABC))
    assert synced == {newer: {older, newer, last}, current: {newer, current}}
    disk.fresh_folder()  # for an etcd that never starts
    assert disk.read().copy == WHOLE


def test_a_whole_copy_is_remembered_beside_a_folder_that_cannot_be_read(tmp_path: Path) -> None:
    """That folder stays until its successor has caught up, so it is no sign of a lost disk."""
    disk = member_disk(tmp_path, 0)
    write(disk.fresh_folder(), *ABC), write(disk.fresh_folder(), request(8))
    assert disk.read() == Found(WHOLE, epoch=3, remembers=True)


def test_a_running_log_is_sound_if_it_reads_as_far_as_was_committed(tmp_path: Path) -> None:
    disk, folder = member_disk(tmp_path, 0), write(tmp_path / "sound", *ABC)
    assert disk.is_sound(folder, 4) and not disk.is_sound(folder, 5)
    assert not disk.is_sound(write(tmp_path / "spoilt", *ABC, request(8)), 4)


def test_a_running_log_is_decoded_once_and_its_older_part_is_still_checked(tmp_path: Path) -> None:
    def wal(name: str, *requests: bytes, rotten: bytes = b"") -> Path:
        return write(tmp_path / name, *requests, rotten=rotten) / "member" / "wal"

    place = read_raft_log(wal("before", *ABC)).end
    entries, end, _ = read_raft_log(wal("longer", *ABC, put(b"d")), place)
    assert ([each.request for each in entries], end.entries) == ([put(b"d")], 5)
    assert read_raft_log(wal("decayed", *ABC, put(b"d"), rotten=b"carried"), place).end.entries == 0
    assert read_raft_log(wal("shorter", *ABC[:2]), place).end.entries == 2


def test_the_note_of_how_far_the_log_came_only_grows(tmp_path: Path) -> None:
    disk = member_disk(tmp_path, 0)
    for position in 1, 9, 8:
        disk.note_reached(position)
    assert disk.read().reached == 9


def test_a_disk_that_takes_no_write_shows_it_but_a_note_may_fail(tmp_path: Path) -> None:
    member_disk(tmp_path, 0).try_a_write()
    (no_folder := tmp_path / "a file").touch()
    member_disk(no_folder, 0).note_reached(9)
    with pytest.raises(FileExistsError):
        member_disk(no_folder, 0).try_a_write()


def test_a_disk_whose_folder_has_been_lost_takes_writes_again(tmp_path: Path) -> None:
    member_disk(tmp_path / "one", 0).try_a_write()
    (disk := member_disk(tmp_path / "another", 0)).note_epoch(3)
    assert disk.read().epoch == 3


def test_failed_starts_leave_no_folders_though_the_disk_is_never_read(tmp_path: Path) -> None:
    disk = member_disk(tmp_path, 0)
    whole = write(disk.fresh_folder(), *ABC)
    for caught_up in range(4):
        current = write(disk.fresh_folder(), *ABC[:caught_up])
        assert set(tmp_path.glob("*etcd-*")) == {whole, current}


def test_no_copy_is_deleted_for_one_that_has_been_lost_since_it_was_read(tmp_path: Path) -> None:
    disk = member_disk(tmp_path, 0)
    older, newer = disk.fresh_folder(), disk.fresh_folder()
    write(older, *ABC[:2]), write(newer, *ABC)
    disk.read()
    shutil.rmtree(newer / "member")
    disk.fresh_folder()
    assert disk.read().copy == Copy(3, 2, 10, [b"carried", b"a"])


def test_no_copy_is_deleted_for_one_whose_last_sync_failed(tmp_path: Path) -> None:
    disk = member_disk(tmp_path, 0)
    older, newer = disk.fresh_folder(), disk.fresh_folder()
    write(older, *ABC[:2]), write(newer, *ABC)
    unwritten = UnwrittenPages(newer / "member" / "wal" / "0.wal", start=0)
    disk.read()
    disk.fresh_folder()
    unwritten.cut_power()
    assert disk.read().copy == WHOLE


def test_a_damaged_length_does_not_make_one_record_of_two(tmp_path: Path) -> None:
    """The length of the second then reads as fields, and the entry's data run on into its own."""
    checksum, frames = 0, []
    for index in 1, 2:
        checksum = google_crc32c.extend(checksum, data := field(2, 2) + field(3, 1) * index)
        frames.append(field(1, 2) + field(2, checksum) + field(3, data))
    merged = frames[0] + (32).to_bytes(8, "little") + frames[1]
    (tmp_path / "0.wal").write_bytes(len(merged).to_bytes(8, "little") + merged)
    assert not read_raft_log(tmp_path).entries


SHORTER, LONGER = Copy(3, 2, 10, [b"carried"]), Copy(3, 2, 10, [*WHOLE.entries, b"d"])


@pytest.mark.parametrize(
    ("backup", "has_a_hole", "found"),
    [
        (Found(None, 4, True), False, Found(WHOLE, 4, True)),
        (Found(SHORTER, 3, True), False, Found(WHOLE, 3, True)),
        (Found(LONGER, 3, True), False, Found(LONGER, 3, True)),
        (Found(LONGER, 3, False), False, Found(LONGER, 3, False)),
        (Found(WHOLE, 3, True), True, Found(WHOLE, 3, True)),
        (Found(WHOLE, 2, True), True, Found(WHOLE, 3, False)),  # the disk has run a later etcd
    ],
)
def test_a_backup_stands_in_only_for_an_older_copy(tmp_path, backup, has_a_hole, found) -> None:
    disk, after = member_disk(tmp_path, 0), [put(b"rotten"), *ABC] * has_a_hole
    write(disk.fresh_folder(), *ABC, *after, rotten=b"rotten")
    keep_as_0_2_0_did(disk, backup)
    assert disk.read() == found


def test_a_running_log_is_read_back_from_the_disk_and_not_from_the_cache(tmp_path, monkeypatch):
    disk, folder = member_disk(tmp_path, 0), write(tmp_path / "sound", *ABC)
    (segment,) = folder.glob("member/wal/*.wal")
    on_the_medium = bytearray(segment.read_bytes())
    on_the_medium[len(on_the_medium.rstrip(b"\0")) // 2] ^= 1
    monkeypatch.setattr(os, "posix_fadvise", lambda *_: segment.write_bytes(on_the_medium))
    assert not disk.is_sound(folder, 4)


def test_a_member_that_has_lost_only_its_etcds_folder_has_forgotten(tmp_path: Path) -> None:
    (disk := member_disk(tmp_path, 0)).note_epoch(3)
    assert disk.read().remembers
    disk.note_reached(9)
    assert not disk.read().remembers
