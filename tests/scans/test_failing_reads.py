"""An error that passes is never taken for a missing file, a bad file or an empty folder."""

import errno
import functools
import gzip
import os
import shutil
from pathlib import Path

import nibabel
import numpy as np
import pytest
from msgspec.structs import replace

from splitledger.config.scans import Scans
from splitledger.data import images
from splitledger.data.decoders import decoded
from splitledger.data.opening import open_studies
from splitledger.errors import BadInputError, is_passing
from tests.scans.sites import small_site

NAME = "hospital-0"


def fail(monkeypatch, module, function: str, name: str, number: int = errno.EIO) -> None:
    """Whenever it is called on a path with that last part."""
    real = getattr(module, function)

    def failing(path, *arguments, **options):
        if Path(str(path)).name != name:
            return real(path, *arguments, **options)
        if function == "access":
            return False
        raise OSError(number, os.strerror(number))

    monkeypatch.setattr(module, function, failing)


def assert_passes(call) -> None:
    with pytest.raises(Exception) as raised:
        call()
    assert is_passing(raised.value), raised.value


def test_a_file_that_cannot_be_looked_up_is_not_skipped(tmp_path: Path, monkeypatch) -> None:
    job = small_site(tmp_path, skip_missing_files=True)
    for function in ("access", "stat"):
        fail(monkeypatch, os, function, "3.png")
    assert_passes(lambda: open_studies(job, NAME))


def test_a_file_that_may_not_be_read_is_not_skipped(tmp_path: Path, monkeypatch) -> None:
    job = small_site(tmp_path, skip_missing_files=True)
    for function in ("access", "stat"):
        fail(monkeypatch, os, function, "3.png", errno.EACCES)
    with pytest.raises(BadInputError, match=r"3\.png: .*Permission denied"):
        open_studies(job, NAME)


@pytest.mark.parametrize("number", [errno.EIO, errno.ESTALE])
def test_a_scan_whose_read_fails_is_not_called_bad(tmp_path: Path, monkeypatch, number) -> None:
    job = small_site(tmp_path)
    running = open_studies(job, NAME)
    shutil.rmtree(tmp_path / "cache")
    for each in range(10):
        fail(monkeypatch, Path, "open", f"{each}.png", number)
    assert_passes(lambda: open_studies(job, NAME))
    assert_passes(lambda: running.training(np.arange(1)))


def test_nibabel_does_not_hide_a_passing_error(tmp_path: Path, monkeypatch) -> None:
    nibabel.save(nibabel.Nifti1Image(np.ones((4, 4), np.uint8), np.eye(4)), tmp_path / "a.nii")
    fail(monkeypatch, os, "stat", "a.nii")
    assert_passes(lambda: images.read_scan(tmp_path / "a.nii", (1, 4, 4)))


class OnAShare:
    def __init__(self, hospital: str) -> None:
        pass

    def __len__(self) -> int:
        return 10

    def __getitem__(self, index: int) -> None:
        raise RuntimeError("applying a transform") from OSError(errno.EIO, "Input/output error")


def test_an_item_whose_read_fails_is_not_called_bad(tmp_path: Path) -> None:
    job = replace(
        small_site(tmp_path),
        scans=Scans(dataset=f"{__name__}:OnAShare", one_study_per_patient=True),
    )
    assert_passes(lambda: open_studies(job, NAME))


def test_a_folder_that_cannot_be_listed_is_not_empty(tmp_path: Path, monkeypatch) -> None:
    """`Path.glob` hides any error from Python 3.12 on, and before that a lack of permission."""
    job = small_site(tmp_path, skip_missing_files=True)
    for function in ("scandir", "listdir"):
        fail(monkeypatch, os, function, "scans", errno.EACCES)
    assert list(images.scans_in(tmp_path, (1, 4, 4))) == [tmp_path / "scans"]

    for function in ("scandir", "listdir"):
        fail(monkeypatch, os, function, "scans")
    assert_passes(lambda: list(images.scans_in(tmp_path, (1, 4, 4))))
    assert_passes(lambda: open_studies(job, NAME))


@pytest.mark.parametrize("name", ["a.nii", "a.nii.gz"])
def test_a_header_that_claims_terabytes_is_not_a_shortage_of_memory(tmp_path, name: str) -> None:
    whole = bytearray(nibabel.Nifti1Image(np.ones((4, 4, 4), np.float32), np.eye(4)).to_bytes())
    whole[42:48] = (32_000).to_bytes(2, "little") * 3
    (tmp_path / name).write_bytes(gzip.compress(whole) if name.endswith("gz") else whole)
    reading = functools.partial(images.read_scan, tmp_path / name, (1, 4, 4, 4))
    [problem] = decoded([reading], in_parallel=False)
    assert "Replace it" in problem
