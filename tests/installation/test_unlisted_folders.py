"""A folder that cannot be listed just now is not an empty one, on any version of Python."""

import contextlib
import errno
import os
import shutil
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.folder import RunFolder
from splitledger.config.network import NetworkChoice
from splitledger.jobs import code, keeping
from splitledger.learning.network.user_code import code_digest
from splitledger.operations.orders import is_at_rest
from tests.installation.test_consent import Site, alliance, site  # noqa: F401


@contextlib.contextmanager
def unlistable() -> Iterator[None]:
    """From Python 3.12 on, `glob` says nothing of the error."""
    failure = OSError(errno.EMFILE, "no descriptors")
    with (
        mock.patch.object(Path, "glob", return_value=[]),
        mock.patch.object(Path, "rglob", return_value=[]),
        mock.patch.object(Path, "iterdir", side_effect=failure),
        mock.patch("os.scandir", side_effect=failure),
    ):
        yield


LOOKS = {
    "a job's code is judged": code.listed,
    "a job's code is synced": lambda root: code.put_in_place(root / "ours", root / "network"),
    "a job is noted as whole": lambda root: keeping.note_whole(root, 0),
    "code is named": lambda root: code_digest(NetworkChoice(build="ours:build", path=str(root))),
    "policies are gathered": lambda root: RunFolder(root).node_files(),
    "kits hear of a revocation": lambda root: RunFolder(root).kits(),
    "a run is found at rest": lambda root: is_at_rest(RunFolder(root)),
}


@pytest.mark.parametrize("look", LOOKS)
def test_nothing_is_done_on_the_word_of_a_listing_that_failed(tmp_path: Path, look: str) -> None:
    (tmp_path / "ours").mkdir()
    (tmp_path / "ours" / "__init__.py").touch()
    with unlistable(), pytest.raises(OSError, match="no descriptors"):
        LOOKS[look](tmp_path)


def test_a_notice_is_taken_up_once_its_folder_can_be_listed(
    site: Site,  # noqa: F811
    alliance: RunFolder,  # noqa: F811
    tmp_path: Path,
) -> None:
    twin = Site(alliance, tmp_path / "twin")
    job = twin.is_offered(None)
    shutil.copytree(twin.copy.kit.queue, site.copy.kit.queue, dirs_exist_ok=True)
    os.utime(site.copy.kit.queue, (0, 0))
    with unlistable(), contextlib.suppress(OSError):
        site.copy.read_again()
    site.copy.read_again()
    assert job.run in site.copy.queue.by_run
