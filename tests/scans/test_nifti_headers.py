"""A header that claims too much is damage, and must not pass for a shortage of memory."""

import gzip
from pathlib import Path
from unittest import mock

import nibabel
import numpy as np
import pytest

from splitledger.data import nifti

VALUES = np.random.default_rng(0).integers(0, 999, (16, 16, 8), dtype=np.int16)


@pytest.mark.parametrize("name", ["scan.nii", "scan.nii.gz"])
@pytest.mark.parametrize("slices", [9, 8 + 512])
def test_no_memory_is_taken_for_pixels_that_a_file_lacks(tmp_path, name: str, slices: int) -> None:
    data = bytearray(nibabel.Nifti1Image(VALUES, np.eye(4)).to_bytes())
    data[46:48] = np.int16(slices).tobytes()
    (path := tmp_path / name).write_bytes(gzip.compress(data) if name.endswith("gz") else data)
    short_of_memory = mock.patch.object(nibabel.Nifti1Image, "get_fdata", side_effect=MemoryError)
    with short_of_memory, pytest.raises(ValueError, match="claims more pixels"):
        nifti.read(path)


def test_a_file_that_was_packed_in_blocks_is_read(tmp_path: Path) -> None:
    data = nibabel.Nifti1Image(VALUES, np.eye(4)).to_bytes()
    (path := tmp_path / "scan.nii.gz").write_bytes(b"".join(map(gzip.compress, [data, b""])))
    assert sorted(nifti.read(path).size) == sorted(VALUES.shape)
