"""A mask lies on its scan and has its own values, as it is read, cached and written."""

import itertools
from pathlib import Path

import nibabel
import numpy as np
import pytest
from PIL import Image

from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.config.scans import Scans
from splitledger.data import images
from splitledger.data.opening import open_studies
from splitledger.errors import BadInputError
from tests.scans.test_images import write_deep_png, write_dicom

CLASSES = np.array([[0, 0, 0, 0], [2, 2, 1, 0], [2, 0, 0, 0], [0, 0, 0, 0]], np.uint8)
AXIAL = {"ImageOrientationPatient": [1, 0, 0, 0, 1, 0], "ImagePositionPatient": [10, 20, 5]}
IN_NIFTI = np.array([[-2.0, 0, 0, -10], [0, -3, 0, -20], [0, 0, 1, 5], [0, 0, 0, 1]])


def mask_of(scan: Path, mask: Path) -> list[list[int]]:
    return images.read_with_mask(scan, mask, (1, 4, 4), None, lambda given: given)[1].tolist()


def write_flat(path: Path, affine=IN_NIFTI, turn=((0, 1), (1, 1))) -> Path:
    image = nibabel.Nifti1Image(CLASSES.T[..., None], affine)
    nibabel.save(image.as_reoriented(np.array([*turn, (2, 1)])), path)
    return path


@pytest.fixture(params=["DICOM", "NIfTI"])
def scan(request: pytest.FixtureRequest, tmp_path: Path) -> Path:
    if request.param == "NIfTI":
        return write_flat(tmp_path / "scan.nii")
    return write_dicom(tmp_path / "scan.dcm", CLASSES, PixelSpacing=[3, 2], **AXIAL)


def test_a_flat_mask_is_turned_onto_its_scan(scan: Path) -> None:
    for axes, *ways in itertools.product([(0, 1), (1, 0)], (1, -1), (1, -1)):
        mask = write_flat(scan.with_name("mask.nii"), turn=zip(axes, ways, strict=True))
        assert mask_of(scan, mask) == CLASSES.tolist()


def test_a_flat_mask_that_lies_elsewhere_is_taken_as_stored_unless_it_is_turned(scan: Path) -> None:
    mask = scan.with_name("mask.nii")
    for affine in (np.eye(4), np.diag([-1.0, -1, 1, 1])):
        assert mask_of(scan, write_flat(mask, affine)) == CLASSES.tolist()
    with pytest.raises(BadInputError, match="runs in other directions"):
        mask_of(scan, write_flat(mask, np.diag([-2.0, 3, 1, 1])))


def test_a_grey_mask_is_read_by_its_greys_however_it_is_stored(tmp_path: Path) -> None:
    Image.fromarray(CLASSES).save(scan := tmp_path / "scan.png")
    indexed = Image.fromarray(2 - CLASSES)
    indexed.putpalette([2, 2, 2, 1, 1, 1, 0, 0, 0])
    indexed.save(mask := tmp_path / "mask.png")
    assert mask_of(scan, mask) == CLASSES.tolist()
    assert mask_of(scan, write_deep_png(mask, *[CLASSES] * 3)) == CLASSES.tolist()

    indexed = Image.fromarray(CLASSES)
    indexed.putpalette([0, 0, 0, 128, 0, 0, 0, 128, 0])  # which only shows the classes
    indexed.save(mask)
    assert mask_of(scan, mask) == CLASSES.tolist()


@pytest.mark.parametrize("mask", [np.zeros_like(CLASSES), CLASSES // 2 * 2])
def test_a_palette_of_colours_is_one_even_where_a_mask_uses_only_its_greys(
    tmp_path: Path, mask: np.ndarray
) -> None:
    Image.fromarray(CLASSES).save(scan := tmp_path / "scan.png")
    indexed = Image.fromarray(mask)
    indexed.putpalette([255, 255, 255, 255, 0, 0, 0, 0, 0])
    indexed.save(path := tmp_path / "mask.png")
    assert mask_of(scan, path) == mask.tolist()


def test_the_mask_of_an_oblique_volume_is_written_onto_it(tmp_path: Path) -> None:
    truth = np.random.default_rng(0).integers(0, 2, (4, 4, 4), np.uint8)
    for angles in itertools.product(np.radians([0, 30, 45, 90]), repeat=3):
        turn = nibabel.eulerangles.euler2mat(*angles) * [1.5, 1.5, 8]
        image = nibabel.Nifti1Image(truth, nibabel.affines.from_matvec(turn))
        nibabel.save(image, scan := tmp_path / "scan.nii")
        seen = images.read_scan(scan, (1, 4, 4, 4))[0] > 0
        chances = np.stack([~seen, seen]).astype(np.float32)
        written = nibabel.load(images.write_mask(tmp_path / "mask", chances, scan, (1, 4, 4, 4)))
        np.testing.assert_array_equal(written.dataobj, truth)


def test_a_mask_of_floats_may_be_saved_with_its_scans_header(tmp_path: Path) -> None:
    truth = np.random.default_rng(0).integers(0, 3, (4, 4, 4))
    nibabel.save(scan := nibabel.Nifti1Image(truth.astype(np.int16), np.eye(4)), tmp_path / "a.nii")
    mask = nibabel.Nifti1Image(truth.astype(float), scan.affine, scan.header)
    nibabel.save(mask, tmp_path / "mask.nii")
    paths = tmp_path / "a.nii", tmp_path / "mask.nii"
    both = images.read_with_mask(*paths, (1, 4, 4, 4), "stretch", lambda values: values)
    assert set(both[1].flat) == {0, 1, 2}


@pytest.mark.parametrize("stored_as", [np.float32, np.int16])
def test_a_map_of_small_values_is_not_rounded(tmp_path: Path, stored_as: type) -> None:
    density = np.random.default_rng(0).uniform(0, 0.007, (4, 4, 4))
    nibabel.save(
        nibabel.Nifti1Image(density, np.eye(4), dtype=stored_as), path := tmp_path / "a.nii"
    )
    both = images.read_with_mask(path, path, (1, 4, 4, 4), "stretch", lambda values: values)
    assert both[1].sum() == pytest.approx(density.sum(), rel=1e-3)


CONVERTING = """
from torch import nn
from splitledger import Segmentation, SplitNetwork

class Organ(Segmentation):
    def label(self, given, findings):
        return (given >= {least}).astype("float32")

def build(setting):
    bottom, trunk, head = nn.Conv2d(1, 2, 1), nn.Conv2d(2, 2, 1), nn.Conv2d(2, 2, 1)
    return SplitNetwork(bottom=bottom, trunk=trunk, head=head, input_shape=(1, 4, 4), task=Organ())
"""


def test_the_cache_gives_no_job_the_masks_as_another_task_converted_them(tmp_path: Path) -> None:
    Image.fromarray(CLASSES).save(tmp_path / "mask.png")
    for number in (0, 1):
        Image.new("L", (4, 4), number).save(tmp_path / f"{number}.png")
    (tmp_path / "labels.csv").write_text("file,mask,held_out\n0.png,mask.png,0\n1.png,mask.png,1")
    for least in (1, 2):
        (tmp_path / f"organ{least}.py").write_text(CONVERTING.format(least=least))
        job = Job(
            studies=(2,),
            network=NetworkChoice(build=f"organ{least}:build", path=str(tmp_path)),
            data=Data(findings=("background", "organ")),
            scans=Scans(
                folder=str(tmp_path), cache=str(tmp_path / "cache"), one_study_per_patient=True
            ),
        )
        labels = open_studies(job, "hospital-0").held_out(np.arange(1)).labels
        assert labels.sum() == (least <= CLASSES).sum()
