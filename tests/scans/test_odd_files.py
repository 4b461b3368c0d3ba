"""Scans and folders that are rare, but that the documentation promises to read."""

import shutil
import sys
from pathlib import Path
from unittest.mock import Mock

import nibabel
import numpy as np
import pydicom
import pytest
from PIL import Image

from splitledger.config.scans import Scans
from splitledger.data import sides
from splitledger.data.images import read_scan, scans_in
from splitledger.data.own_datasets import datasets
from splitledger.data.own_studies import OwnStudies
from splitledger.data.sources import Wanted
from splitledger.learning.network import user_code
from splitledger.learning.tasks.findings import Findings
from splitledger.results import predict
from tests.scans.sites import reader_of, small_site
from tests.scans.test_images import BYTES, GREY, PICTURE, assert_is_picture


def write(path: Path, stored: np.ndarray, **tags: object) -> Path:
    study = pydicom.Dataset()
    study.SOPClassUID = pydicom.uid.ComputedRadiographyImageStorage
    study.set_pixel_data(np.rint(stored).astype(np.uint16), "MONOCHROME2", 12)
    study.update(tags)
    study.save_as(path, enforce_file_format=True)
    return path


def table(entries: np.ndarray, bits: int) -> list[pydicom.Dataset]:
    item = pydicom.Dataset()
    item.add_new("LUTDescriptor", "US", [len(entries), 0, bits])
    item.add_new("LUTData", "OW", np.rint(entries).astype("<u2").tobytes())
    return [item]


def test_a_long_voi_table_of_eight_bits(tmp_path: Path) -> None:
    tables = table(np.linspace(0, 255, 4096), 8)
    assert_is_picture(write(tmp_path / "a.dcm", 4095 * PICTURE, VOILUTSequence=tables))


def test_a_value_far_beyond_a_voi_table_is_white(tmp_path: Path) -> None:
    tags = {"RescaleSlope": 32, "RescaleIntercept": 0, "VOILUTSequence": table(np.r_[0, 65535], 16)}
    assert read_scan(write(tmp_path / "a.dcm", np.full((4, 4), 2048), **tags), GREY).min() > 1.99


@pytest.mark.parametrize("function", ["LINEAR_EXACT", "SIGMOID"])
def test_a_window_that_is_narrower_than_one(tmp_path: Path, function: str) -> None:
    def read(unit: float) -> np.ndarray:
        window = {"WindowCenter": 250 * unit, "WindowWidth": 250 * unit, "VOILUTFunction": function}
        tags = {"RescaleSlope": unit, "RescaleIntercept": 0} | window
        return read_scan(write(tmp_path / "a.dcm", 500 * PICTURE, **tags), GREY)

    np.testing.assert_allclose(read(2**-9), read(1), atol=1e-4)


@pytest.mark.parametrize("slope", [1, -2])
def test_a_nifti_file_of_eight_bits_is_not_stretched(tmp_path: Path, slope: int) -> None:
    dull = 60 + BYTES // 2
    Image.fromarray(dull).save(tmp_path / "a.png")
    image = nibabel.Nifti1Image((dull if slope > 0 else 255 - dull).T, np.eye(4))
    image.header.set_slope_inter(slope, 7)
    nibabel.save(image, tmp_path / "a.nii")
    found, wanted = (read_scan(tmp_path / name, GREY, "own") for name in ("a.nii", "a.png"))
    np.testing.assert_allclose(found, wanted, atol=1e-5)


def test_a_linked_folder_is_searched_once_and_a_broken_link_is_named(tmp_path: Path) -> None:
    for folder in "new", "elsewhere":
        (tmp_path / folder).mkdir()
        Image.fromarray(BYTES).save(tmp_path / folder / "a.png")
    (tmp_path / "new/linked").symlink_to(tmp_path / "elsewhere")
    (tmp_path / "elsewhere/back").symlink_to(tmp_path / "new")
    (tmp_path / "new/gone.png").symlink_to(tmp_path / "nothing")
    (tmp_path / "new/unmounted").symlink_to(tmp_path / "nothing")
    found = [str(path.relative_to(tmp_path / "new")) for path in scans_in(tmp_path / "new", GREY)]
    assert found == ["a.png", "gone.png", "linked/a.png", "unmounted"]


@pytest.mark.parametrize("mode", ["RGB", "RGBA", "P"])
def test_a_grey_picture_and_its_copy_in_colour_are_the_same_picture(tmp_path, mode: str) -> None:
    job = small_site(tmp_path)
    Image.open(tmp_path / "scans/3.png").convert(mode).save(tmp_path / "scans/4.png")
    wanted = Wanted(job.data.findings, Findings(), (3, 8, 8))
    known = OwnStudies(job, "hospital-0", job.scans, wanted).known
    by_file = {name.rpartition(" ")[2]: each.pixels for name, each in known.items()}
    assert by_file["3.png"] == by_file["4.png"] != by_file["5.png"]


def test_each_dataset_imports_the_helper_in_its_own_folder(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(sys, "path", [*sys.path])
    code = """
import odd_settings

class Studies(list):
    def __getitem__(self, index):
        from odd_settings import WHOSE
        return odd_settings.WHOSE, WHOSE

def studies(hospital):
    return Studies([0])
"""
    for whose in "network", "north", "south":
        (tmp_path / whose).mkdir()
        (tmp_path / whose / "odd_settings.py").write_text(f"WHOSE = {whose!r}")
        (tmp_path / whose / f"odd_{'net' if whose == 'network' else 'data'}.py").write_text(code)
    network = user_code.imported("odd_net", str(tmp_path / "network")).studies("")
    found = {
        whose: datasets(Scans(dataset="odd_data:studies", path=str(tmp_path / whose)), "", "")[0][2]
        for whose in ("north", "south")
    }
    for whose, dataset in (found | {"network": network}).items():
        assert dataset[0] == (whose, whose)


@pytest.mark.parametrize("then", [None, (0, 100)])
def test_predict_uses_the_window_that_trained_the_model(tmp_path: Path, then) -> None:
    job, shape = small_site(tmp_path, window=then), (1, 8, 8)
    own = OwnStudies(job, "hospital-0", job.scans, Wanted(job.data.findings, Findings(), shape))
    sides.note(tmp_path, own.sides())
    config = Mock(credentials=str(tmp_path), scans=Scans(folder="next", window=(0, 50)))
    model = reader_of(config, job, shape)
    [read] = predict.in_files([path := tmp_path / "scans/3.png"], model).values()
    np.testing.assert_array_equal(read(), read_scan(path, shape, then))


def items(hospital: str) -> list[tuple[np.ndarray, list[int]]]:
    numbers = range(hospital == "before", 100)
    return [(np.random.default_rng(n).normal(size=(16, 16)), [0, n % 2]) for n in numbers]


def test_an_item_is_known_again_at_another_place_and_size(tmp_path: Path) -> None:
    job, scans = (
        small_site(tmp_path),
        Scans(dataset=f"{__name__}:items", held_out_share=0.3, one_study_per_patient=True),
    )
    small, large = (Wanted(job.data.findings, Findings(), (1, side, side)) for side in (8, 16))
    before = OwnStudies(job, "before", scans, small)
    after = OwnStudies(job, "after", scans, large, sides.Past(inherited=before.sides()))
    untrained = {int(study.name[5:]) + 1 for study in before.held_out}
    assert {int(study.name[5:]) for study in after.held_out} - {0} <= untrained


@pytest.mark.parametrize("has_patients", [False, True])
def test_copies_do_not_shrink_the_held_out_share(tmp_path: Path, has_patients: bool) -> None:
    rows = ["file,mass,patient"]
    for number in range(600):
        Image.new("L", (2, 2), number // 3).save(tmp_path / f"{number}.png")
        rows.append(f"{number}.png,1,{number if has_patients else ''}")
    (tmp_path / "labels.csv").write_text("\n".join(rows))
    scans, wanted = (
        Scans(
            folder=str(tmp_path),
            held_out_share=0.2,
            one_study_per_patient=True,
            one_answer=("mass",),
        ),
        Wanted(["mass"], Findings(), GREY),
    )
    own = OwnStudies(small_site(tmp_path), "hospital-0", scans, wanted)
    assert len(own.held_out) / 600 == pytest.approx(0.2, abs=3 * (0.2 * 0.8 / 200) ** 0.5)


def test_a_link_to_a_folder_above_is_followed_to_its_other_scans(tmp_path: Path) -> None:
    (new := tmp_path / "new").mkdir()
    for path in new / "a.png", tmp_path / "b.png":
        Image.fromarray(BYTES).save(path)
    (new / "all").symlink_to(tmp_path)
    assert list(scans_in(new, GREY)) == [new / "a.png", new / "all/b.png"]


@pytest.mark.parametrize(("slope", "intercept"), [(255, 0), (0.1, 0.3), (2000, -1000)])
def test_a_nifti_file_that_stores_only_0_and_1_is_black_and_white_at_any_scale(
    tmp_path: Path, slope: float, intercept: float
) -> None:
    bits = (BYTES > 127).astype(np.uint8)
    Image.fromarray(255 * bits).save(tmp_path / "a.png")
    image = nibabel.Nifti1Image(bits.T, np.eye(4))
    image.header.set_slope_inter(slope, intercept)
    nibabel.save(image, tmp_path / "a.nii")
    found, wanted = (read_scan(tmp_path / name, GREY) for name in ("a.nii", "a.png"))
    np.testing.assert_allclose(found, wanted, atol=1e-5)


def test_a_placeholder_that_links_most_patients_does_not_hold_them_all_out(tmp_path: Path) -> None:
    """Of 100 patients, 80 have it beside their own picture. Each site has other IDs, and lots."""
    for number in range(101):
        Image.new("L", (2, 2), number).save(tmp_path / f"{number}.png")
    for number in range(80):
        shutil.copy(tmp_path / "100.png", tmp_path / f"blank-{number}.png")
    job, scans = (
        small_site(tmp_path),
        Scans(
            folder=str(tmp_path),
            held_out_share=0.3,
            one_study_per_patient=True,
            one_answer=("mass",),
        ),
    )
    for site in range(10):
        rows = [f"{number}.png,1,{site}-{number}" for number in range(100)]
        rows += [f"blank-{number}.png,1,{site}-{number}" for number in range(80)]
        (tmp_path / "labels.csv").write_text("\n".join(["file,mass,patient", *rows]))
        own = OwnStudies(job, "hospital-0", scans, Wanted(["mass"], Findings(), GREY))
        assert 0 < len(own.held_out) < 20
    [warning] = own.warnings()
    assert "160 of" in warning and "blank-0.png" in warning
