"""A flat scan that records its position is the same however it is stored, and so is its mask."""

import itertools
from collections.abc import Iterator
from pathlib import Path

import nibabel
import numpy as np
import pytest
from PIL import Image

from splitledger.config.versions import FIRST
from splitledger.data import images
from splitledger.errors import BadInputError
from tests.scans.test_images import write_dicom

DRAWN = np.arange(24, dtype=np.uint8).reshape(4, 6) * 10
SHAPE, SHOWN, LUNG = (1, 4, 6), DRAWN / 63.75 - 2, DRAWN % 70 == 0
VIEWS = {  # DICOM's directions of a row and of a column
    "axial": [1, 0, 0, 0, 1, 0],
    "coronal": [1, 0, 0, 0, 0, -1],
    "sagittal": [0, 1, 0, 0, 0, -1],
    "tilted": [1, 0, 0, 0, 0.6, -0.8],
}


def in_every_order(values: np.ndarray, view: str) -> Iterator[nibabel.Nifti1Image]:
    across, down = np.reshape(VIEWS[view], (2, 3)) * [-1, -1, 1]
    axes = np.stack([2 * across, 3 * down, np.cross(across, down)], 1)
    image = nibabel.Nifti1Image(values.T[..., None], nibabel.affines.from_matvec(axes, [5, 6, 7]))
    for order, *ways in itertools.product(itertools.permutations(range(3)), (1, -1), (1, -1)):
        yield image.as_reoriented(np.stack([order, [*ways, 1]], 1))


@pytest.mark.parametrize("view", VIEWS)
def test_a_nifti_file_gives_the_picture_of_its_dicom_file(tmp_path: Path, view: str) -> None:
    place = {"ImageOrientationPatient": VIEWS[view], "ImagePositionPatient": [-5, -6, 7]}
    dicom = write_dicom(tmp_path / "a.dcm", DRAWN, PixelSpacing=[3, 2], **place)
    masks = list(in_every_order(LUNG.astype(np.uint8), view))
    for image, mask in zip(in_every_order(DRAWN, view), masks[5:] + masks[:5], strict=True):
        nibabel.save(image, nifti := tmp_path / "a.nii"), nibabel.save(mask, tmp_path / "m.nii")
        for path in nifti, dicom:
            np.testing.assert_allclose(images.read_scan(path, SHAPE)[0], SHOWN, atol=1e-5)
            both = images.read_with_mask(path, tmp_path / "m.nii", SHAPE, None, lambda each: each)
            np.testing.assert_allclose(both, [SHOWN, LUNG], atol=1e-5)


def test_a_dicom_slice_of_a_patient_lying_face_down_is_turned(tmp_path: Path) -> None:
    place = {"ImageOrientationPatient": [-1, 0, 0, 0, -1, 0], "ImagePositionPatient": [0, 0, 0]}
    path = write_dicom(tmp_path / "a.dcm", DRAWN[::-1, ::-1].copy(), **place)
    np.testing.assert_allclose(images.read_scan(path, SHAPE)[0], SHOWN, atol=1e-5)
    as_stored = images.read_scan(path, SHAPE, None, FIRST.arithmetic)[0]
    np.testing.assert_allclose(as_stored, SHOWN[::-1, ::-1], atol=1e-5)


def test_a_png_mask_is_written_and_read_in_the_order_of_its_scans_file(tmp_path: Path) -> None:
    chances = np.stack([~LUNG, LUNG]).astype(np.float32)
    for image in in_every_order(DRAWN, "coronal"):
        nibabel.save(image, scan := tmp_path / "a.nii")
        made = images.write_mask(tmp_path / "made", chances, scan, SHAPE)
        np.testing.assert_array_equal(Image.open(made), image.get_fdata().squeeze().T % 70 == 0)
        both = images.read_with_mask(scan, made, SHAPE, None, lambda each: each)
        np.testing.assert_array_equal(both[1], LUNG)


@pytest.mark.parametrize("affine", [None, np.eye(4)])
def test_a_bare_array_is_taken_as_stored(tmp_path: Path, affine) -> None:
    nibabel.save(nibabel.Nifti1Image(DRAWN.T, affine), path := tmp_path / "a.nii")
    np.testing.assert_allclose(images.read_scan(path, SHAPE)[0], SHOWN, atol=1e-5)


def test_what_dcm2niix_makes_of_a_picture_without_a_position_is_refused(tmp_path: Path) -> None:
    image = nibabel.Nifti1Image(DRAWN[::-1].T[..., None], None)
    image.header["descrip"] = "Time=101500.000"
    nibabel.save(image, path := tmp_path / "a.nii")
    with pytest.raises(BadInputError, match=r"which way is up.* Use the DICOM file"):
        images.read_scan(path, SHAPE)
    as_stored = images.read_scan(path, SHAPE, None, FIRST.arithmetic)[0]
    np.testing.assert_allclose(as_stored, SHOWN[::-1], atol=1e-5)
