"""A failed call or a loss of power is mended by trying again."""

import asyncio
import contextlib
import errno
import os
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.folder import RunFolder
from splitledger.console.web.server import _token
from splitledger.identity.new_kits import require_as_provisioned
from splitledger.protocol.steps import Blob, digest
from splitledger.storage.blobs import BlobFiles, BlobStore
from tests.alliance.kits import Kits


def test_a_failed_rename_of_a_blob_is_an_error_of_the_disk(tmp_path: Path) -> None:
    blob = Blob("sum", "1", digest(b"sum"))

    async def play(store: BlobStore) -> None:
        failing = mock.patch.object(Path, "replace", side_effect=OSError(errno.EIO, "failing"))
        with failing, pytest.raises(OSError, match="failing"):
            await store.write(blob, b"sum")
        await store.write(blob, b"sum")
        assert store.holds(blob)

    with contextlib.closing(BlobFiles(tmp_path)) as files:
        asyncio.run(play(BlobStore(files)))
    assert not [*tmp_path.rglob("*.draft")]


def test_an_empty_token_is_replaced_by_one_that_is_synced_and_private(tmp_path: Path) -> None:
    (path := tmp_path / "token").touch()
    with mock.patch.object(os, "fsync", wraps=os.fsync) as syncing:
        token = _token(path)
    assert syncing.called and _token(path) == token and not path.stat().st_mode & 0o077


def test_provisioning_again_mends_what_a_kill_has_left(tmp_path: Path) -> None:
    kits = Kits(tmp_path, "studies = [32]", "trunk_servers = 2")
    kits.provision()
    kit = RunFolder(kits.root).kit("hospital-0")
    RunFolder(kits.root).job_file.unlink()
    for folder in kit.root, kit.root / "config", kit.credentials("hospital-0"):
        (folder / ".c73bda1d.draft").touch()
    kits.provision()
    require_as_provisioned(kit, "hospital-0")
