"""A scan lies where its header says, and a written mask lies on it for every program."""

from pathlib import Path

import nibabel
import numpy as np
import pydicom
import pytest
from PIL import Image

from splitledger.config.versions import THIRD
from splitledger.data import images
from splitledger.data.pictures import Turn
from splitledger.errors import BadInputError
from tests.scans.test_flat_views import DRAWN, LUNG, SHOWN
from tests.scans.test_images import write_dicom
from tests.scans.test_volumes import BODY, SHAPE, WINDOW, write_series

LIVER = BODY % 5 == 0
CHANCES = np.float32([~LIVER, LIVER])
FLAT = (1, *DRAWN.shape)


def at_heights(folder: Path, heights_mm) -> Path:
    body = np.resize(BODY, (len(heights_mm), *BODY.shape[1:]))
    return write_series(folder, body, place=lambda number: [0, 0, heights_mm[number]])


@pytest.mark.parametrize(
    "gaps_mm", [[5] * 4 + [7] * 4, [2.5] * 4 + [5] * 4, [5, 5, 5, 5, 5, 5, 7.4], [2, 2, 9, 2]]
)
def test_uneven_slices_are_refused_for_their_spacing(tmp_path, gaps_mm):
    folder = at_heights(tmp_path, np.cumsum([0, *gaps_mm]).tolist())
    for rules in (), (THIRD.arithmetic, True):  # also as a new scan for a stored model
        with pytest.raises(BadInputError, match=r"uneven spacing.* resample") as refusal:
            images.read_scan(folder, SHAPE, WINDOW, *rules)
        assert "missing" not in str(refusal.value)


def test_a_stored_job_still_trains_on_uneven_slices(tmp_path):
    folder = at_heights(tmp_path, [0, 5, 10, 15, 22, 29, 36])
    assert images.read_scan(folder, SHAPE, WINDOW, THIRD.arithmetic).shape == SHAPE


def test_rounded_positions_are_even(tmp_path):
    folder = at_heights(tmp_path, [round(0.625 * number, 1) for number in range(9)])
    assert images.read_scan(folder, SHAPE, WINDOW).shape == SHAPE


@pytest.mark.parametrize(
    "tags", [{"ImagePositionPatient": [3, 0, 2]}, {"PixelSpacing": [1.2, 1.2]}], ids=str
)
def test_a_slice_that_lies_beside_the_others_is_refused(tmp_path, tags):
    folder = write_series(tmp_path, PixelSpacing=[1, 1])
    (study := pydicom.dcmread(folder / "0")).update(tags)
    study.save_as(folder / "0")
    with pytest.raises(BadInputError, match=r"^0 lies [\d.]+ mm off the grid"):
        images.read_scan(folder, SHAPE, WINDOW)


@pytest.mark.parametrize("down", [(0, 1, 0), (0, 0.96, -0.28)], ids=["upright", "tilted gantry"])
def test_the_mask_of_a_series_is_placed_in_the_scanners_millimetres(tmp_path, down):
    folder = write_series(tmp_path / "ct", facing=(1, 0, 0, *down), PixelSpacing=[3, 2])
    made = nibabel.load(images.write_mask(tmp_path / "made", CHANCES, folder, SHAPE))
    true = np.argwhere(LIVER) @ np.array([(0, 0, 2), np.multiply(down, 3), (2, 0, 0)]) * (-1, -1, 1)
    forms = made.get_sform(coded=True), made.get_qform(coded=True)
    assert [code for _, code in forms] == [1, down[2] == 0]
    for form in (form for form, code in forms if code):
        found = nibabel.affines.apply_affine(form, np.argwhere(made.get_fdata().T)[:, ::-1])
        np.testing.assert_allclose(found, true, atol=1e-4)
    assert made.header.get_xyzt_units()[0] == "mm"


@pytest.mark.parametrize("kind", [nibabel.Nifti1Image, nibabel.Nifti2Image])
@pytest.mark.parametrize("codes", [(1, 2), (1, 0), (0, 4), (3, 1), (0, 0)], ids=str)
def test_a_written_mask_has_its_scans_grid_and_nothing_else_of_it(tmp_path, kind, codes):
    turned = nibabel.eulerangles.euler2mat(0.3, 1.4, 0) * [-1.5, 2, 3.25]
    image = kind(np.float32(BODY.T), None, dtype=np.int16)
    image.set_qform(nibabel.affines.from_matvec(turned, [20, -10, 5]), codes[0])
    image.set_sform(nibabel.affines.from_matvec(turned[::-1], [32, -2, 5]), codes[1])
    image.header.set_xyzt_units("micron", "msec")
    image.header["descrip"], image.header["cal_max"] = "a name", 400
    nibabel.save(image, path := tmp_path / "scan.nii")
    chances = np.float32([np.zeros_like(BODY), np.ones_like(BODY)])
    scan = nibabel.load(path)
    made = nibabel.load(images.write_mask(tmp_path / "m", chances, path, SHAPE))
    assert type(made) is kind and made.shape == scan.shape
    for read in "get_qform", "get_sform", "get_best_affine", "get_zooms", "get_xyzt_units":
        np.testing.assert_array_equal(getattr(made.header, read)(), getattr(scan.header, read)())
    assert (made.header["qform_code"], made.header["sform_code"]) == codes
    assert not made.header["descrip"].item() and not made.header["cal_max"]
    assert made.get_data_dtype() == np.uint8 and (made.get_fdata() == 1).all()


def stored_with(turn: Turn, across: str, down: str) -> list[str]:
    """Returns the PatientOrientation of a picture in that usual view once it has been turned."""
    back = str.maketrans("LRAPHF", "RLPAFH")
    down = down.translate(back) if turn.flips_rows else down
    across = across.translate(back) if turn.flips_columns else across
    return [down, across] if turn.is_swapped else [across, down]


USUAL = {
    "frontal": ("L", "F", {}),
    "lateral": ("P", "F", {}),
    "oblique": ("LP", "F", {}),
    "axial": ("L", "P", {}),
    "right CC": ("P", "L", {"Modality": "MG", "ImageLaterality": "R"}),
    "left CC": ("A", "R", {"Modality": "MG", "ImageLaterality": "L"}),
    "right MLO": ("P", "FL", {"Modality": "MG", "Laterality": "R"}),
    "left MLO": ("A", "FR", {"Modality": "MG", "ImageLaterality": "L"}),
    "shallow MLO": ("A", "RF", {"Modality": "MG"}),
}


@pytest.mark.parametrize("view", USUAL)
def test_a_picture_and_its_masks_follow_its_patient_orientation(tmp_path, view):
    across, down, tags = USUAL[view]
    for turn in Turn.every():
        letters, stored = stored_with(turn, across, down), turn.of(DRAWN).copy()
        scan = write_dicom(tmp_path / "a.dcm", stored, PatientOrientation=letters, **tags)
        Image.fromarray(np.uint8(turn.of(LUNG))).save(mask := tmp_path / "mask.png")
        both = images.read_with_mask(scan, mask, FLAT, None, lambda each: each)
        np.testing.assert_allclose(both, [SHOWN, LUNG], atol=1e-5)
        made = images.write_mask(tmp_path / "made", np.float32([~LUNG, LUNG]), scan, FLAT)
        np.testing.assert_array_equal(Image.open(made), turn.of(LUNG))
        as_learned = images.read_scan(scan, (1, *stored.shape), None, THIRD.arithmetic, True)
        np.testing.assert_allclose(as_learned[0], turn.of(SHOWN), atol=1e-5)


def test_a_clip_follows_it_too(tmp_path):
    frames, tags = np.uint8([DRAWN[:, ::-1]] * 2), {"PatientOrientation": ["R", "F"]}
    (study := pydicom.Dataset()).update({"SOPClassUID": pydicom.uid.XRayAngiographicImageStorage})
    study.update(tags), study.set_pixel_data(frames, "MONOCHROME2", 8)
    study.save_as(tmp_path / "clip.dcm", enforce_file_format=True)
    (tmp_path / "frames").mkdir()
    for number, frame in enumerate(frames):
        write_dicom(tmp_path / f"frames/{number}.dcm", frame, InstanceNumber=number, **tags)
    for name in "clip.dcm", "frames":
        scan = images.read_scan(tmp_path / name, (1, 2, *DRAWN.shape))
        np.testing.assert_allclose(scan[0], [SHOWN] * 2, atol=1e-5)


@pytest.mark.parametrize(
    "tags",
    [
        {"PatientOrientation": ""},
        {"PatientOrientation": ["", ""]},
        *({"PatientOrientation": word} for word in ("CC", "MLO", "PA", "UNKNOWN")),
        {"PatientOrientation": ["R", "D"], "AnatomicalOrientationType": "QUADRUPED"},
        {"PatientOrientation": ["R", "F"], "ImageOrientationPatient": [1, 0, 0, 0, 0, -1]},
    ],
    ids=str,
)
def test_letters_that_decide_nothing_turn_nothing(tmp_path, tags):
    scan = images.read_scan(write_dicom(tmp_path / "a.dcm", DRAWN, **tags), FLAT)
    np.testing.assert_allclose(scan[0], SHOWN, atol=1e-5)


@pytest.mark.parametrize("letters", ["RF", ["R", ""], ["R", "L"], ["X", "F"]], ids=str)
def test_letters_that_name_no_two_directions_are_refused(tmp_path, letters):
    with pytest.raises(BadInputError, match=r"its PatientOrientation, .* may be mirrored"):
        images.read_scan(write_dicom(tmp_path / "a.dcm", DRAWN, PatientOrientation=letters), FLAT)
