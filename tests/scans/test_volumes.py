"""Series, clips, NIfTI and masks: how they are read, and the fix that each fault is given."""

import shutil
import sys
from pathlib import Path

import nibabel
import numpy as np
import pydicom
import pytest
from PIL import Image
from pydicom.data import get_testdata_file

from splitledger.config.scans import Scans
from splitledger.data import images
from splitledger.data.opening import open_held, open_studies
from splitledger.errors import BadInputError
from splitledger.protocol.accounts import Batches
from tests.tasks.tasked import NAME, job_of

# Upright: from feet to head, from front to back, and from the patient's right to left.
BODY = np.arange(4 * 6 * 8, dtype=np.int16).reshape(4, 6, 8)
SHAPE, WINDOW = (1, *BODY.shape), (0.0, 400.0)
IN_NIFTI = np.diag([-1.0, -1.0, 2.0, 1.0])  # of `BODY.T`


def write_series(folder: Path, body=BODY, facing=(1, 0, 0, 0, 1, 0), place=None, **tags) -> Path:
    folder.mkdir(exist_ok=True)
    for number, pixels in enumerate(body):
        study = pydicom.Dataset()
        study.SOPClassUID, study.SeriesInstanceUID = pydicom.uid.CTImageStorage, "1.2"
        study.InstanceNumber, study.ImageOrientationPatient = number + 1, list(facing)
        study.ImagePositionPatient = place(number) if place else [0, 0, 2 * number]
        study.RescaleSlope, study.RescaleIntercept = 1, -1000 - number  # each slice has its own
        study.update(tags)
        study.set_pixel_data((pixels + 1000 + number).astype(np.int16), "MONOCHROME2", 16)
        study.save_as(folder / f"{(7 * number + 3) % 10}", enforce_file_format=True)
    return folder


def write_nifti(path: Path, values=BODY, affine=IN_NIFTI, axes: str | None = None) -> Path:
    image = nibabel.Nifti1Image(values.T.astype(np.int16), affine)
    if axes:
        turns = nibabel.io_orientation(affine), nibabel.orientations.axcodes2ornt(axes)
        image = image.as_reoriented(nibabel.orientations.ornt_transform(*turns))
    nibabel.save(image, path)
    return path


@pytest.mark.parametrize(
    "write",
    [
        lambda at: write_series(at / "axial"),
        lambda at: write_series(
            at / "prone", BODY[:, ::-1, ::-1], (-1, 0, 0, 0, -1, 0), lambda n: [7, 5, 2 * n]
        ),
        lambda at: write_series(
            at / "sagittal",
            BODY.transpose(2, 0, 1)[:, ::-1],
            (0, 1, 0, 0, 0, -1),
            lambda n: [n, 0, 6],
        ),
        lambda at: write_nifti(at / "scan.nii", axes="RAS"),
        lambda at: write_nifti(at / "scan.nii.gz", axes="PIL"),
    ],
)
def test_a_volume_is_the_same_however_it_is_stored(tmp_path: Path, write) -> None:
    scan = images.read_scan(write(tmp_path), SHAPE, WINDOW)
    np.testing.assert_allclose(scan[0], BODY / 100 - 2, atol=1e-5)


def test_slices_are_averaged_and_frames_are_chosen(tmp_path: Path) -> None:
    flashing = np.broadcast_to(np.array([0, 400, 0, 400])[:, None, None], BODY.shape)
    volume = images.read_scan(write_series(tmp_path / "ct", flashing), (1, 2, 6, 8), WINDOW)
    frames = write_series(tmp_path / "cine", flashing, place=lambda _: [0, 0, 0])
    assert (
        np.abs(volume).max() < 0.5 and (images.read_scan(frames, (1, 2, 6, 8), WINDOW) == 2).all()
    )


def test_a_real_ultrasound_loop_is_read_in_colour_or_grey() -> None:
    path = Path(get_testdata_file("examples_ybr_color.dcm"))
    frames = pydicom.dcmread(path).pixel_array
    colour = images.read_scan(path, (3, 3, *frames.shape[1:3]))
    np.testing.assert_allclose(colour[:, 1], np.moveaxis(frames[15], -1, 0) / 63.75 - 2, atol=1e-5)
    assert images.read_scan(path, (1, 3, 16, 16)).shape == (1, 3, 16, 16)


def test_a_folder_of_new_scans_has_one_for_each_series(tmp_path: Path) -> None:
    expected = [write_series(tmp_path / "a"), write_nifti(tmp_path / "b.nii.gz")]
    expected += [shutil.copy(get_testdata_file("examples_ybr_color.dcm"), tmp_path / "c")]
    assert list(images.scans_in(tmp_path, SHAPE)) == expected


def test_a_clip_is_found_among_single_pictures(tmp_path: Path) -> None:
    clip = shutil.copy(get_testdata_file("examples_ybr_color.dcm"), write_series(tmp_path) / "z")
    assert clip in images.scans_in(tmp_path, SHAPE)


def site(home: Path, shape=SHAPE):
    """Study `a`, which is trained on, is a series with a NIfTI mask that is stored another way."""
    write_series(home / "a"), write_nifti(home / "a.nii", BODY % 3 == 0, axes="RAI")
    write_nifti(home / "b.nii", BODY + 1), write_nifti(home / "b-mask.nii", BODY % 2)
    (home / "labels.csv").write_text("file,mask,held_out\na,a.nii,0\nb.nii,b-mask.nii,1")
    scans = Scans(
        folder=str(home), window=WINDOW, cache=str(home / "cache"), one_study_per_patient=True
    )
    return job_of(("background", "liver"), scans, task="segmentation", shape=shape)


def test_a_mask_lies_on_its_scan(tmp_path: Path) -> None:
    job = site(tmp_path)
    for _ in ("decoded", "from the cache"):
        scans, masks = open_studies(job, NAME).training(np.arange(1))
        np.testing.assert_array_equal(masks, np.rint((scans + 2) * 100) % 3 == 0)


@pytest.mark.parametrize("source", ["a", "turned.nii"])
def test_a_predicted_mask_lies_on_its_scan(tmp_path: Path, source: str) -> None:
    write_series(tmp_path / "a")
    scan, liver = nibabel.load(write_nifti(tmp_path / "turned.nii", axes="SAL")), BODY % 3 == 0
    chances = np.stack([~liver, liver]).astype(np.float32)
    made = images.write_mask(tmp_path / "made", chances, tmp_path / source, SHAPE)
    both = images.read_with_mask(tmp_path / source, made, SHAPE, WINDOW, lambda mask: mask)
    np.testing.assert_array_equal(both[1], liver)
    if source != "a":
        np.testing.assert_array_equal(nibabel.load(made).get_fdata(), scan.get_fdata() % 3 == 0)


def test_a_flat_mask_in_black_and_white_is_read_and_written(tmp_path: Path) -> None:
    Image.fromarray(BODY[0].astype(np.uint8)).save(scan := tmp_path / "scan.png")
    Image.fromarray(np.uint8(BODY[0] % 2 * 255)).save(mask := tmp_path / "mask.png")
    _, read = images.read_with_mask(scan, mask, (1, 12, 16), None, lambda mask: mask)
    made = images.write_mask(tmp_path / "made", np.stack([1 - read, read]), scan, (1, 12, 16))
    np.testing.assert_array_equal(Image.open(made), BODY[0] % 2)


def lacking_a_frame(home: Path) -> None:
    (write_series(home / "a", place=lambda _: [0, 0, 0]) / "0").unlink()


def flat(home: Path) -> None:
    shutil.move(home / "a/0", home / "slice"), shutil.rmtree(home / "a")
    shutil.move(home / "slice", home / "a")


FAULTS = {
    "a slice is missing between 3 and 7, which are 4 mm apart .* Export the whole series": (
        lambda at: (at / "a/0").unlink()
    ),
    "a frame is missing or repeated between 3 and 7. Export": lacking_a_frame,
    "0 and copy have the same position. Remove the copy": (
        lambda at: shutil.copy(at / "a/0", at / "a/copy")
    ),
    "2 series. Give each series a folder": (
        lambda at: write_series(at / "a", BODY[:1], SeriesInstanceUID="1.3")
    ),
    "3 and 0 differ in size or direction. Take": lambda at: write_series(at / "a", BODY[:1, 1:]),
    "a single 2D image, .* Name the folder of its series": flat,
    "mask a.nii is 4×5×8 pixels, and its scan is 4×6×8. Export the mask on the scan's own grid": (
        lambda at: write_nifti(at / "a.nii", BODY[:, 1:] % 2)
    ),
    "mask a.nii is 8.6 mm away from its scan. Export": (
        lambda at: write_nifti(at / "a.nii", BODY % 2, np.diag([1, 1, 2, 1]))
    ),
    "mask has the value 2. Write 0 for background, 1 for liver, or name more": (
        lambda at: write_nifti(at / "a.nii", BODY % 3)
    ),
    "mask 'a.nii' is not a file .* Put the file there": lambda at: (at / "a.nii").unlink(),
}


@pytest.mark.parametrize("words", FAULTS)
def test_a_fault_is_named_with_its_fix_even_after_a_sound_start(tmp_path: Path, words: str) -> None:
    open_studies(job := site(tmp_path), NAME)
    FAULTS[words](tmp_path)
    with pytest.raises(BadInputError, match=rf"1 of hospital-0's studies .*\n.*\ba: .*{words}"):
        open_studies(job, NAME)


def test_a_volume_is_refused_by_a_network_for_flat_pictures(tmp_path: Path) -> None:
    with pytest.raises(BadInputError, match=r"4 slices .* `input_shape` has four numbers"):
        open_studies(site(tmp_path, shape=(1, 6, 8)), NAME)


def test_an_enhanced_volume_is_not_taken_for_a_clip() -> None:
    with pytest.raises(BadInputError, match="Convert it to NIfTI"):
        images.read_scan(Path(get_testdata_file("emri_small.dcm")), SHAPE)


def test_without_nibabel_the_extra_is_named(tmp_path: Path, monkeypatch) -> None:
    job = site(tmp_path)
    monkeypatch.setitem(sys.modules, "nibabel", None)
    with pytest.raises(BadInputError, match=r"pip install 'splitledger\[nifti\]'"):
        open_studies(job, NAME)


def test_a_mask_that_a_saved_step_has_read_may_not_change(tmp_path: Path) -> None:
    job, kept = site(tmp_path), tmp_path / "fingerprint"
    open_held(job, NAME, b"secret", kept)[1].accept(Batches(1))
    write_nifti(tmp_path / "a.nii", BODY % 2)
    with pytest.raises(BadInputError, match=r"Put them back.*\n  a: has other labels"):
        open_held(job, NAME, b"secret", kept)[1].accept(Batches(1, below=1))


def test_a_copy_with_another_mask_is_not_held_out(tmp_path: Path) -> None:
    job = site(tmp_path)
    shutil.copy(tmp_path / "b.nii", tmp_path / "c.nii")
    (tmp_path / "labels.csv").write_text("file,mask,held_out\nb.nii,a.nii,0\nc.nii,b-mask.nii,1")
    with pytest.raises(BadInputError, match="has the same pixels"):
        open_studies(job, NAME)
