"""An egress record that is sealed in segments loses no line, and hides no change."""

import asyncio
import contextlib
import errno
import itertools
import os
import shutil
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from unittest import mock

import pytest

from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.egress import EgressFile, anchor_path, read_record
from splitledger.hospital.segments import Segment, index_path
from splitledger.hospital.traffic import SentBytes
from splitledger.protocol.ports import DamagedError, Departure
from splitledger.system.concurrency import Waits

SECRET, TWO_LINES = b"secret", 150  # bytes
CALLS = "fsync", "fdatasync", "link", "unlink", "replace", "pwrite", "fchmod", "mkdir"


@pytest.fixture
def path(tmp_path: Path) -> Path:
    return tmp_path / "egress" / "site.log"


def line(number: int) -> Departure:
    return Departure("trunk-0", "Vote", "-", number, bytes(16))


def opened(path: Path, secret: bytes = SECRET) -> contextlib.closing[EgressFile]:
    return contextlib.closing(EgressFile(path, secret, Waits(), TWO_LINES))


def write(path: Path, numbers: Iterable[int], noted: list[int] | None = None) -> None:
    async def note_all() -> None:
        for number in numbers:
            await record.note(line(number))
            if noted is not None:
                noted.append(number)

    with opened(path) as record:
        asyncio.run(note_all())


def read(path: Path, **options) -> list[int]:
    return [each.departure.size_bytes for each in read_record(path, SECRET, **options)]


def segments_of(path: Path) -> list[Path]:
    return sorted((path.parent / "sealed").iterdir())


@contextlib.contextmanager
def around_each_call(around: Callable[..., object]) -> Iterator[None]:
    with contextlib.ExitStack() as patches:
        for name in CALLS:

            def call(*given, _name=name, _true=getattr(os, name), **named):  # noqa: B008
                return around(_name, given, lambda: _true(*given, **named))

            patches.enter_context(mock.patch.object(os, name, call))
        yield


def test_the_segments_in_a_row_are_the_file_that_an_earlier_release_would_have(path) -> None:
    with contextlib.closing(EgressFile(path, SECRET, Waits())) as record:
        for number in range(5):
            asyncio.run(record.note(line(number)))
    assert sorted(each.name for each in path.parent.iterdir()) == ["site.log", "site.log.anchor"]
    unsealed = path.read_bytes()
    write(path, range(5, 10))
    assert len(segments_of(path)) == 3 and segments_of(path)[0].read_bytes() == unsealed
    assert read(path) == [*range(10)]
    path.write_bytes(b"".join(each.read_bytes() for each in (*segments_of(path), path)))
    index_path(path).unlink()
    assert read(path) == [*range(10)]


def test_a_crash_or_a_power_cut_at_any_call_loses_no_line(path, tmp_path) -> None:
    """A name that its folder has not synced may be as it is now, or as it was at that sync."""
    write(path, [0])
    first_anchor, noted, disks = anchor_path(path).read_bytes(), [0], set()
    contents: dict[int, bytes] = {}  # by inode, which an open descriptor keeps from being reused

    def names(folder: Path) -> dict[Path, int]:
        files = [each for each in folder.glob("*") if each.is_file()]
        for each in files:
            contents[held.enter_context(each.open("rb")) and each.stat().st_ino] = each.read_bytes()
        return {each: each.stat().st_ino for each in files}

    def around(name: str, given: tuple, call: Callable[[], object]) -> object:
        result = call()
        folders = path.parent, path.parent / "sealed"
        for folder in folders:
            if name == "fsync" and Path(f"/proc/self/fd/{given[0]}").resolve() == folder:
                synced[folder] = names(folder)
        now, then = names(folders[0]) | names(folders[1]), synced[folders[0]] | synced[folders[1]]
        choices = ({(at, now.get(at)), (at, then.get(at))} for at in sorted({*now, *then}))
        for chosen in itertools.product(*choices):
            files = tuple((at, inode, contents[inode]) for at, inode in chosen if inode)
            disks.add((files, len(noted)))
        return result

    with contextlib.ExitStack() as held:
        synced = {path.parent: names(path.parent), path.parent / "sealed": {}}
        with around_each_call(around):
            write(path, range(1, 6), noted)
    assert len(segments_of(path)) == 2 and len(disks) > 20
    for number, ((files, count), is_lagging) in enumerate(itertools.product(disks, (False, True))):
        (copy := tmp_path / str(number)).joinpath("sealed").mkdir(parents=True)
        made: dict[int, Path] = {}
        for at, inode, content in files:
            if inode in made:
                (copy / at.relative_to(path.parent)).hardlink_to(made[inode])
            else:
                made.setdefault(inode, copy / at.relative_to(path.parent)).write_bytes(content)
        if is_lagging:
            anchor_path(copy / path.name).write_bytes(first_anchor)
        found = read(copy / path.name)
        assert found in ([*range(count)], [*range(count + 1)])
        with mock.patch("os.fsync"), mock.patch("os.fdatasync"):
            write(copy / path.name, range(len(found), 9))
        assert read(copy / path.name) == [*range(9)]


@pytest.mark.parametrize("has_happened", [False, True])
def test_an_error_at_any_call_loses_and_repeats_no_line(tmp_path, has_happened) -> None:
    def around(name: str, given: tuple, call: Callable[[], object]) -> object:
        if threading.current_thread() is threading.main_thread() or next(calls) != failing:
            return call()
        if has_happened and name != "link":
            call()
        raise OSError(errno.EIO, "I/O error")

    for failing in itertools.count():
        path, calls = tmp_path / str(failing) / "site.log", itertools.count()
        with around_each_call(around), mock.patch("splitledger.storage.files.LOOK_S", 0):
            write(path, range(5))
        assert read(path) == [*range(5)] and segments_of(path)
        if next(calls) <= failing:
            break
    assert failing > 30


def test_a_disk_without_hard_links_only_keeps_one_file(path, caplog) -> None:
    with mock.patch("os.link", side_effect=OSError(errno.EPERM, "not permitted")):
        write(path, range(5))
    assert read(path) == [*range(5)] and "cannot seal a segment" in caplog.text


def test_a_line_whose_sender_gave_up_is_not_written_into_the_next_segment(path) -> None:
    began, may_end, true_sync = threading.Event(), threading.Event(), os.fdatasync

    def slow_sync(descriptor: int) -> None:
        began.set()
        may_end.wait()
        true_sync(descriptor)

    async def give_up() -> None:
        await record.note(line(0))
        with mock.patch("os.fdatasync", slow_sync):
            noting = asyncio.create_task(record.note(line(1)))
            await asyncio.to_thread(began.wait)
            noting.cancel()
            await asyncio.sleep(0)
            may_end.set()
        await asyncio.wait_for(record.note(line(2)), 60)

    with opened(path) as record:
        asyncio.run(give_up())
    assert read(path) == [0, 1, 2] and len(segments_of(path)) == 1


def test_it_can_be_read_added_up_and_archived_while_it_is_written(path, tmp_path) -> None:
    write(path, [0])
    sent, writer = SentBytes(path), threading.Thread(target=write, args=(path, range(1, 150)))
    writer.start()
    while writer.is_alive():
        found = read(path)
        assert found == [*range(len(found))]
        assert sent.by_purpose()["control"] >= sum(found)
    assert sent.by_purpose()["control"] == sum(range(150))
    with opened(path) as record:
        for number in range(150, 155):
            (path.parent / "sealed").rename(tmp_path / f"archive-{number}")
            (path.parent / "sealed").mkdir()
            asyncio.run(record.note(line(number)))
        with pytest.raises(BadInputError, match="in use"):
            opened(path)
    assert read(path, archived=lambda name: [*tmp_path.glob(f"*/{name}")]) == [*range(155)]


def _changes(content: bytes) -> Iterator[bytes]:
    lines = content.splitlines(keepends=True)
    yield from (b"", content + lines[-1], b"".join(lines[1:]), b"".join(lines[:-1]), content[:-1])
    for at in range(0, len(content), 5):
        yield content[:at] + bytes([content[at] ^ 1]) + content[at + 1 :]


@pytest.mark.parametrize("others_are_absent", [False, True])
def test_any_change_shows_whichever_segments_are_absent(path, others_are_absent) -> None:
    write(path, range(8))
    first, middle, last = segments_of(path)
    options = {"on_absent": (absent := list[Segment]()).append}
    if others_are_absent:
        first.unlink()
        last.unlink()
        assert read(path, **options) == [2, 3, 6, 7]
        assert [each.path_beside(path) for each in absent] == [first, last]
    for harmed in middle, path, index_path(path):
        true = harmed.read_bytes()
        for content in _changes(true):
            harmed.write_bytes(content)
            with mock.patch("time.sleep"), pytest.raises(DamagedError):
                read(path, **options)
        harmed.unlink()
        if harmed != middle:
            with pytest.raises(DamagedError):
                read(path, **options)
        harmed.write_bytes(true)


def test_a_damaged_second_copy_and_a_segment_put_back_as_the_open_file_show(path, tmp_path) -> None:
    write(path, range(3))
    [segment] = segments_of(path)
    (copy := tmp_path / "copy").write_bytes(segment.read_bytes()[:-1])
    with pytest.raises(DamagedError, match="copy has been changed"):
        read(path, archived=lambda _: [copy])
    shutil.copy(segment, path)
    with pytest.raises(DamagedError, match="anchor file records"):
        read(path)


@pytest.mark.parametrize("harm", ["cut", "no index", "damaged index"])
def test_a_restart_goes_on_and_hides_no_harm(path, harm) -> None:
    write(path, range(4))
    if harm == "no index":
        index_path(path).unlink()
    else:
        (path if harm == "cut" else index_path(path)).write_bytes(b"")
    kept = {each: each.read_bytes() for each in segments_of(path)}
    write(path, range(4, 9))
    with pytest.raises(DamagedError):
        read(path)
    assert all(each.read_bytes() == content for each, content in kept.items())


def test_another_secret_is_refused_also_just_after_a_segment_was_sealed(path) -> None:
    write(path, range(2))
    with opened(path) as record:
        record._seal_if_due()
    assert not path.read_bytes()
    with pytest.raises(FatalError, match="different secret"):
        opened(path, b"another")
    assert read(path) == [0, 1]


def test_a_command_waits_its_turn_for_a_record_but_not_for_ever(path: Path) -> None:
    refused = pytest.raises(BadInputError, match="in use by another process")
    with opened(path), mock.patch("splitledger.hospital.egress._TURN_S", -1), refused:
        EgressFile.in_turn(path, SECRET)
    other = EgressFile(path, SECRET, Waits())
    with mock.patch("splitledger.hospital.egress.time", wraps=time) as clock:
        clock.sleep = mock.Mock(side_effect=lambda _: other.close())
        EgressFile.in_turn(path, SECRET).close()
    clock.sleep.assert_called_once()
