"""What a hospital takes from its mirror's real folder, and what it leaves there."""

import asyncio
import contextlib
import os
import threading
from collections.abc import Awaitable, Callable
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.node import load_node
from splitledger.errors import StartAgainError
from splitledger.hospital import mirror
from splitledger.hospital.state import HospitalState
from splitledger.hospital.store import Store
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import encode
from splitledger.storage.mirror import MirrorDisk, MirrorFolder
from splitledger.storage.records import SqliteRecords
from splitledger.system.concurrency import Signal, Waits

SITE = "hospital-0"


def visit(root: Path, disk: str, heard: int = 0, run: str = "run", has_joined: bool = False) -> int:
    """A hospital that has heard so many facts uses the mirror. Returns how many it then has."""

    async def synchronise() -> int:
        (root / disk).mkdir()
        job, model = mock.Mock(steps_of=lambda _: 9), mock.Mock(initial_state=lambda: b"seed")
        with contextlib.closing(SqliteRecords(root / disk, Waits())) as records:
            store, files = Store(SITE, run, job, model, b"secret", records), files_in(root)
            store.state.heard = heard
            await store.checkpoint()
            own = mirror.Mirror(
                SITE, run, job, files, records, mock.Mock(), store, mock.Mock(), Signal(), Waits()
            )
            own.has_joined = has_joined
            with contextlib.suppress(StartAgainError):
                await own.finish()
            return Store(SITE, run, job, model, b"secret", records).state.heard

    return asyncio.run(synchronise())


def files_in(root: Path) -> MirrorFolder:
    return MirrorFolder(root, "run", SITE)


def test_a_process_that_is_behind_cannot_take_the_mirror_back(tmp_path: Path) -> None:
    visit(tmp_path, "present", heard=7)
    assert visit(tmp_path, "woken", heard=3, has_joined=True) == 3
    assert visit(tmp_path, "empty") == 7


def test_only_the_newest_checkpoint_stays(tmp_path: Path) -> None:
    visit(tmp_path, "earlier", heard=3)
    visit(tmp_path, "later", heard=7)
    assert asyncio.run(files_in(tmp_path).names()) == ["checkpoint-7"]


def test_a_checkpoint_of_another_run_with_the_same_secret_is_passed_over(tmp_path: Path) -> None:
    visit(tmp_path, "other", heard=7, run="another")
    assert visit(tmp_path, "empty") == 0


def test_a_share_that_hangs_does_not_keep_a_hospital_from_ending(tmp_path: Path) -> None:
    answers = threading.Event()
    hanging = mock.patch("splitledger.storage.mirror.sync_folder", lambda _: answers.wait())
    try:
        with hanging, mock.patch.object(mirror, "MIRROR_EVERY_S", 0.01):
            assert visit(tmp_path, "present", heard=7) == 7
    finally:
        answers.set()


def test_a_snapshot_that_rots_is_written_again_while_the_hospital_trains(tmp_path: Path) -> None:
    copy = tmp_path / f"run.{SITE}" / "snapshot-0"

    async def train() -> None:
        job, model = mock.Mock(steps_of=lambda _: 9), mock.Mock(initial_state=lambda: b"seed")
        with contextlib.closing(SqliteRecords(tmp_path, Waits())) as records:
            store, files = Store(SITE, "run", job, model, b"secret", records), files_in(tmp_path)
            own = mirror.Mirror(
                SITE, "run", job, files, records, mock.Mock(), store, mock.Mock(), Signal(), Waits()
            )
            store.state.parts[0] = b"digest"
            await store.checkpoint(0)
            await own.finish()
            whole = copy.read_bytes()
            copy.write_bytes(whole[:-1])
            store.state.heard += 1
            await store.checkpoint()
            await own.finish()
            assert copy.read_bytes() == whole

    asyncio.run(train())


def heard_after_a_restart(
    root: Path, meanwhile: Callable[[Store], Awaitable[None]], snapshot: bytes = b""
) -> int:
    """A hospital without a checkpoint reads its mirror, which has heard 7 facts and is slow."""
    visit(root, "lost", heard=7)

    async def restore() -> int:
        job, model = mock.Mock(steps_of=lambda _: 9), mock.Mock(initial_state=lambda: b"seed")
        with contextlib.closing(SqliteRecords(root, Waits())) as records:
            await records.write([("snapshots", 0, snapshot)] if snapshot else [])
            store, files = Store(SITE, "run", job, model, b"secret", records), files_in(root)

            async def read(name: str) -> bytes:
                await meanwhile(store)
                return await files.read(name)

            slow = mock.Mock(wraps=files, read=read)
            own = mirror.Mirror(
                SITE, "run", job, slow, records, mock.Mock(), store, mock.Mock(), Signal(), Waits()
            )
            with contextlib.suppress(StartAgainError):
                await own.finish()
            return Store(SITE, "run", job, model, b"secret", records).state.heard

    return asyncio.run(restore())


@pytest.mark.parametrize("rebuilt", [3, 40])
def test_a_mirror_that_answers_late_never_takes_a_hospital_back(
    tmp_path: Path, rebuilt: int
) -> None:
    """The history between the two checkpoints may have been pruned by then."""

    async def rebuild(store: Store) -> None:
        store.state.heard = rebuilt
        await store.checkpoint()

    assert heard_after_a_restart(tmp_path, rebuild) == max(7, rebuilt)


def test_a_mirror_never_takes_a_hospital_back_from_a_later_snapshot(tmp_path: Path) -> None:
    at_snapshot = HospitalState(Batches(9), [b"weights"], b"", heard=40)
    assert heard_after_a_restart(tmp_path, mock.AsyncMock(), encode(at_snapshot)) == 40


def test_a_mirrors_folder_is_private_and_durable_and_its_root_is_never_made(tmp_path: Path) -> None:
    with mock.patch("splitledger.storage.mirror.sync_folder") as sync_folder:
        asyncio.run(files_in(tmp_path).names())
    sync_folder.assert_called_once_with(tmp_path)
    assert (tmp_path / f"run.{SITE}").stat().st_mode & 0o777 == 0o700
    asyncio.run(files_in(tmp_path).remove("what another process has removed"))
    with pytest.raises(FileNotFoundError):
        asyncio.run(files_in(tmp_path / "unmounted").names())


@pytest.mark.filterwarnings("error")
def test_a_call_that_is_given_up_on_ends_by_itself_and_holds_up_no_exit(tmp_path: Path) -> None:
    answers, before = threading.Event(), set(threading.enumerate())
    with mock.patch("splitledger.storage.mirror.sync_folder", lambda _: answers.wait()):
        with pytest.raises(TimeoutError):
            asyncio.run(asyncio.wait_for(files_in(tmp_path).names(), 0.01))
        [thread] = set(threading.enumerate()) - before
        answers.set()
        thread.join()
    assert thread.daemon


def test_the_bare_point_of_a_disk_that_is_not_mounted_is_no_mirror(tmp_path: Path) -> None:
    (point := tmp_path / "mnt").mkdir()
    mounted, is_mount = {point}, os.path.ismount

    def files(root: Path = point) -> MirrorFolder:
        return MirrorFolder(root, "run", SITE, MirrorDisk(tmp_path / "state", tmp_path / "note"))

    with mock.patch("os.path.ismount", lambda path: path in mounted or is_mount(path)):
        asyncio.run(files().names())
        mounted.clear()
        for call in files().names(), files().write("checkpoint-1", b""):
            with pytest.raises(OSError, match="is not mounted"):
                asyncio.run(call)
        mounted.add(point)
        asyncio.run(files().names())
        (other := tmp_path / "named-instead").mkdir()
        asyncio.run(files(other).names())


def test_a_mirror_is_read_but_not_written_once_the_state_folder_is_on_its_disk(tmp_path) -> None:
    """The state's own disk has died, and left its bare mount point on the mirror's."""
    (root := tmp_path / "mirror").mkdir()

    def files(state: Path) -> MirrorFolder:
        return MirrorFolder(root, "run", SITE, MirrorDisk(state, tmp_path / "note"))

    asyncio.run((apart := files(Path("/proc/state"))).names())
    asyncio.run(apart.write("checkpoint-1", b""))
    together = files(tmp_path / "state")
    assert asyncio.run(together.names()) == ["checkpoint-1"]
    with pytest.raises(OSError, match="is now on the disk of the state folder"):
        asyncio.run(together.write("checkpoint-2", b""))


def test_an_error_in_finding_the_mirrors_disk_may_pass(tmp_path: Path) -> None:
    with mock.patch("os.path.ismount", return_value=False), pytest.raises(OSError, match="which"):
        MirrorDisk(tmp_path / "state", tmp_path / "note").require_mounted(tmp_path)


@pytest.mark.parametrize(
    ("table", "text"),
    [
        ("fstab", "# a share\nnas:/export {point} nfs noauto 0 0\n"),
        ("systemd/system/share.mount", "[Mount]\nWhat=nas:/export\nWhere={point}\n"),
    ],
)
def test_a_disk_that_was_never_mounted_is_no_mirror(tmp_path: Path, table: str, text: str) -> None:
    (root := tmp_path / "mnt/splitledger").mkdir(parents=True)
    (path := tmp_path / "etc" / table).parent.mkdir(parents=True)
    files = MirrorFolder(root, "run", SITE, MirrorDisk(tmp_path / "state", tmp_path / "note"))
    with mock.patch("splitledger.storage.mirror._ETC", tmp_path / "etc", create=True):
        path.write_text(text.format(point=tmp_path))  # the state folder's own disk, as in a trial
        asyncio.run(files.names())
        path.write_text(text.format(point=root.parent))
        with pytest.raises(OSError, match="is not mounted"):
            asyncio.run(files.names())


def test_a_disk_that_was_never_mounted_is_no_mirror_beside_a_state_disk(tmp_path: Path) -> None:
    (root := tmp_path / "mnt").mkdir()
    (tmp_path / "fstab").write_text(f"/dev/sdb1 / ext4\n/dev/sdc1 {root} ext4\n")
    on_another_device = Path("/proc/state")
    disk, is_mount = MirrorDisk(on_another_device, tmp_path / "note"), os.path.ismount
    with mock.patch("splitledger.storage.mirror._ETC", tmp_path):
        with pytest.raises(OSError, match="is not mounted"):
            disk.require_mounted(root)
        with mock.patch("os.path.ismount", lambda path: path == root or is_mount(path)):
            disk.require_mounted(root)


@pytest.mark.parametrize(
    ("table", "text"),
    [
        ("fstab", "{source} {point} none bind 0 0\n"),
        ("systemd/system/share.mount", "[Mount]\nWhere={point}\nWhat={source}\nOptions=bind\n"),
    ],
)
def test_a_bind_mount_is_a_mirror_while_it_is_bound(tmp_path: Path, table: str, text: str) -> None:
    (point := tmp_path / "mnt").mkdir()
    (source := tmp_path / "data/source").mkdir(parents=True)
    (path := tmp_path / "etc" / table).parent.mkdir(parents=True)
    path.write_text(text.format(source=source, point=point))
    disk = MirrorDisk(tmp_path / "state", tmp_path / "note")
    with mock.patch("splitledger.storage.mirror._ETC", tmp_path / "etc"):
        with pytest.raises(OSError, match="is not mounted"):
            disk.require_mounted(point)
        source.rmdir()
        source.symlink_to(point)  # one folder under two names, as only root could bind it
        disk.require_mounted(point)
        with (tmp_path / "etc/fstab").open("a") as fstab:
            fstab.write(f"/dev/sdc1 {source.parent} ext4\n")
        with pytest.raises(OSError, match=f"is not mounted at {source.parent}"):
            disk.require_mounted(point)


def test_a_point_that_is_named_through_a_link_must_be_mounted_too(tmp_path: Path) -> None:
    (tmp_path / "var/share").mkdir(parents=True)
    (tmp_path / "mnt").symlink_to(tmp_path / "var")
    (tmp_path / "fstab").write_text(f"nas:/export {tmp_path}/mnt/share nfs\n")
    disk = MirrorDisk(tmp_path / "state", tmp_path / "note")
    with (
        mock.patch("splitledger.storage.mirror._ETC", tmp_path),
        pytest.raises(OSError, match="is not mounted"),
    ):
        disk.require_mounted(tmp_path / "mnt/share")


def test_a_link_into_the_state_folder_is_no_mirror(tmp_path: Path) -> None:
    (state := tmp_path / "state").mkdir()
    (link := tmp_path / "link").symlink_to(state)
    with pytest.raises(OSError, match="into the state folder"):
        asyncio.run(MirrorFolder(link, "run", SITE, MirrorDisk(state, tmp_path / "note")).names())


def test_a_node_file_is_read_without_a_look_at_the_mirror(tmp_path: Path) -> None:
    """Its share may hang."""
    path = tmp_path / "node.toml"
    path.write_text(
        f'name="{SITE}"\nrun="r"\njob="job.toml"\ncredentials="keys"\nstate="state"\n'
        'mirror="config/../hung/mirror"\nservers={}\n'
    )
    with mock.patch("os.lstat", wraps=os.lstat) as lstat:
        assert load_node(path).mirror == str(tmp_path / "hung/mirror")
    assert lstat.called and not [call for call in lstat.call_args_list if "hung" in str(call)]
