"""A file that lacks a tag, or has an unusual one, gives the right picture or is refused."""

import random
from pathlib import Path

import nibabel
import numpy as np
import pydicom
import pytest
from PIL import Image, ImageOps

from splitledger.config.job import Data, Job
from splitledger.config.scans import Scans
from splitledger.data import images
from splitledger.data.decoders import attempt
from splitledger.errors import BadInputError
from splitledger.results.describing import describe
from tests.scans.test_volumes import BODY, SHAPE, WINDOW, write_nifti, write_series

FLAT = (1, 32, 32)
STORED = np.random.default_rng(0).integers(600, 4096, FLAT[1:]).astype(np.uint16)


def x_ray(stored=STORED, **tags):
    study = pydicom.Dataset()
    study.SOPClassUID = pydicom.uid.SecondaryCaptureImageStorage
    study.set_pixel_data(stored, "MONOCHROME2", 12 if stored.max() < 4096 else 16)
    study.update(tags)
    return study


def saved(study, path: Path) -> Path:
    study.save_as(path, enforce_file_format=True)
    return path


def bare(study, path: Path, is_little: bool = True) -> Path:
    del study.file_meta
    pydicom.dcmwrite(path, study, implicit_vr=is_little, little_endian=is_little)
    return path


def drop(tag, paths):
    for path in paths:
        del (study := pydicom.dcmread(path))[tag]
        study.save_as(path)


@pytest.mark.parametrize("rules", [(3, False), (2, True)], ids=["training", "an earlier model"])
def test_old_forms_of_dicom_give_the_same_picture(tmp_path, rules):
    (compressed := x_ray(HighBit=15)).compress(pydicom.uid.RLELossless)
    paths = [
        saved(compressed, tmp_path / "compressed.dcm"),
        saved(x_ray(), tmp_path / "plain.dcm"),
        saved(x_ray(PixelData=(STORED << 4).tobytes(), HighBit=15), tmp_path / "high.dcm"),
        saved(x_ray(HighBit=15), tmp_path / "misstated.dcm"),
        bare(x_ray(PixelData=STORED.astype(">u2").tobytes()), tmp_path / "big.dcm", False),
        bare(x_ray(), tmp_path / "IM0001"),
    ]
    assert len({images.read_scan(path, FLAT, None, *rules).tobytes() for path in paths}) == 1


def test_a_dropped_tag_changes_no_volume_or_is_refused(tmp_path):
    """The scanner has numbered the slices from the head down."""

    def write(name):
        tags = {"Modality": "CT", "PixelSpacing": [1, 1]}
        return write_series(tmp_path / name, BODY[::-1], place=lambda n: [0, 0, -2 * n], **tags)

    expected, chance = images.read_scan(whole := write("whole"), SHAPE, WINDOW), random.Random(0)
    for tag in pydicom.dcmread(whole / "0").dir():
        # A series that has no rescale at all is a sound one in another unit.
        for count in (1, 2) if tag == "RescaleIntercept" else (1, 2, len(BODY)):
            folder = write(f"{tag}-{count}")
            drop(tag, chance.sample(sorted(folder.iterdir()), count))
            found = attempt(lambda folder=folder: images.read_scan(folder, SHAPE, WINDOW))
            assert isinstance(found, str) or np.array_equal(found, expected), folder.name
            if tag in ("ImagePositionPatient", "RescaleIntercept"):
                assert tag in found


def test_an_earlier_model_is_given_no_volume_that_may_be_upside_down(tmp_path):
    folder = write_series(tmp_path / "series", BODY, Modality="CT", PixelSpacing=[1, 1])
    drop("ImagePositionPatient", sorted(folder.iterdir()))
    assert images.read_scan(folder, SHAPE, WINDOW, 2).shape == SHAPE  # as its training needs
    with pytest.raises(BadInputError, match="lacks its ImagePositionPatient"):
        images.read_scan(folder, SHAPE, WINDOW, 2, is_new=True)


def test_a_volume_in_one_file_is_no_clip(tmp_path):
    study = x_ray(BODY.astype(np.uint16), SpacingBetweenSlices=-5)
    with pytest.raises(BadInputError, match=r"a volume in one file.*Convert it to NIfTI"):
        images.read_scan(saved(study, tmp_path / "a.dcm"), SHAPE, WINDOW)
    cine = x_ray(BODY.astype(np.uint16), Modality="MR", FrameTime=40)
    assert images.read_scan(saved(cine, tmp_path / "a.dcm"), SHAPE, WINDOW).shape == SHAPE


def test_a_bare_volume_is_taken_as_stored_and_its_masks_fit(tmp_path):
    scan, liver = write_nifti(tmp_path / "a.nii", affine=np.eye(4)), BODY % 5 == 0
    chances = np.stack([~liver, liver]).astype(np.float32)
    made = images.write_mask(tmp_path / "made", chances, scan, SHAPE)
    np.testing.assert_array_equal(nibabel.load(made).get_fdata(), liver.T)
    both = images.read_with_mask(scan, made, SHAPE, WINDOW, lambda mask: mask)
    np.testing.assert_allclose(both, [BODY / 100 - 2, liver], atol=1e-5)
    np.testing.assert_array_equal(images.read_scan(scan, SHAPE, WINDOW, 2), both[:1, :, ::-1, ::-1])


@pytest.mark.parametrize("suffix", ["jpg", "png", "tif"])
@pytest.mark.parametrize("orientation", range(2, 9))
def test_a_mask_follows_its_scans_exif_turn(tmp_path, orientation, suffix):
    (tags := Image.Exif())[274], organ = orientation, np.zeros(FLAT[1:], np.uint8)
    organ[:8, 8:16] = 1
    Image.fromarray(255 * organ).save(scan := tmp_path / f"scan.{suffix}", exif=tags)
    Image.fromarray(organ).save(mask := tmp_path / "mask.png")
    with pytest.raises(BadInputError, match=f"EXIF orientation of {orientation}"):
        images.read_with_mask(scan, mask, FLAT, None, lambda mask: mask)
    [shown] = images.read_scan(scan, FLAT) > 0
    made = images.write_mask(tmp_path / "made", np.float32([~shown, shown]), scan, FLAT)
    np.testing.assert_array_equal(Image.open(made), organ)
    np.testing.assert_array_equal(ImageOps.exif_transpose(Image.open(made)), shown)
    _, read = images.read_with_mask(scan, made, FLAT, None, lambda mask: mask)
    np.testing.assert_array_equal(read, shown)


@pytest.mark.parametrize("name", ["a.png", "a.tif", "a.nii", "a.dcm", "volume.nii"])
def test_one_pixel_does_not_set_every_shade(tmp_path, name):
    shape = (1, 2, 16, 32) if name == "volume.nii" else FLAT

    def written(stored):
        if name.endswith("nii"):
            image = nibabel.Nifti1Image(stored.reshape(shape[1:]).T, np.eye(4))
            nibabel.save(image, tmp_path / name)
        elif name.endswith("dcm"):
            saved(x_ray(stored), tmp_path / name)
        else:
            Image.fromarray(stored).save(tmp_path / name)
        return tmp_path / name

    assert images.read_scan(written(STORED), shape, "own").std() > 1
    (marked := STORED.copy())[0, 0] = 65535
    with pytest.raises(BadInputError, match="a few extreme pixels"):
        images.read_scan(written(marked), shape, "own")
    assert images.read_scan(tmp_path / name, shape, (600.0, 4095.0)).std() > 1


@pytest.mark.parametrize(
    "marker", [[65535] * 12, range(40000, 64000, 2000), [65535] * 8 + [15000, 30000, 40000, 50000]]
)
def test_a_marker_is_told_from_a_tracer(tmp_path, marker):
    (marked := STORED.copy())[0, :12] = marker
    with pytest.raises(BadInputError, match="a few extreme pixels"):
        images.read_scan(saved(x_ray(marked), tmp_path / "a.dcm"), FLAT)
    spot = 30_000 * np.exp(-((np.indices((256, 256)) - 99) ** 2).sum(0) / 18)
    Image.fromarray(np.uint16(np.tile(STORED // 8, (8, 8)) + spot)).save(tmp_path / "pet.png")
    assert images.read_scan(tmp_path / "pet.png", FLAT, "own").shape == FLAT


def test_a_spare_frame_is_the_problem_of_its_own_file(tmp_path):
    path = saved(x_ray(PixelData=2 * STORED.tobytes()), tmp_path / "a.dcm")
    assert "holds 2 frames" in attempt(lambda: images.read_scan(path, FLAT))


def test_channels_may_lie_on_the_fifth_axis(tmp_path):
    values, read = np.float32([STORED, STORED.T]).T, []
    for axes in (1, 2), (1, 1, 2):
        image = nibabel.Nifti1Image(values.reshape(32, 32, *axes), np.eye(4))
        nibabel.save(image, tmp_path / "a.nii")
        read.append(images.read_scan(tmp_path / "a.nii", (2, 32, 32), "stretch"))
    np.testing.assert_array_equal(*read)


@pytest.mark.parametrize(
    ("tags", "words"), [({339: 2}, "signed bytes"), ({270: "ImageJ=1.54\nimages=9\n"}, "9 slices")]
)
def test_a_tiff_file_that_would_be_misread_is_refused(tmp_path, tags, words):
    Image.fromarray(STORED.astype(np.uint8)).save(tmp_path / "a.tif", tiffinfo=tags)
    with pytest.raises(BadInputError, match=words):
        images.read_scan(tmp_path / "a.tif", FLAT)


@pytest.mark.parametrize(
    ("tag", "sound", "spoilt"),
    [
        ("PixelSpacing", b"0.25\\0.25", b"0.250000\\"),
        ("WindowCenter", b"2048.5", b"\\2048 "),
        ("WindowCenter", b"2048.5", b"2048,5"),
    ],
)
def test_a_tag_that_is_no_number_is_named(tmp_path, tag, sound, spoilt):
    place = {"ImagePositionPatient": [0, 0, 0], "ImageOrientationPatient": [1, 0, 0, 0, 1, 0]}
    study = x_ray(PixelSpacing=[0.25, 0.25], WindowCenter=2048.5, WindowWidth=4096, **place)
    path = saved(study, tmp_path / "a.dcm")
    path.write_bytes(path.read_bytes().replace(sound, spoilt))
    assert f"its {tag} has a part" in attempt(lambda: images.read_scan(path, FLAT))


def test_every_file_of_a_folder_is_tried_or_named(tmp_path, caplog):
    saved(x_ray(), tmp_path / "IM0001"), bare(x_ray(), tmp_path / "bare")
    Image.new("L", (8, 8)).save(tmp_path / "g.jfif", "JPEG")
    for name in "d.dicom", "e.IMA", "IM0002", "notes.txt":
        (tmp_path / name).touch()
    assert {*tmp_path.iterdir()} - {*images.scans_in(tmp_path, FLAT)} == {tmp_path / "notes.txt"}
    assert "notes.txt" in caplog.text


def test_describe_names_a_file_that_ends_within_its_header(tmp_path):
    study = x_ray(ProcedureCodeSequence=[code := pydicom.Dataset()])
    code.CodeMeaning, study["ProcedureCodeSequence"].is_undefined_length = "Chest, two views", True
    content = (path := saved(study, tmp_path / "a.dcm")).read_bytes()
    path.write_bytes(content[: content.index(b"two views")])
    (tmp_path / "labels.csv").write_text("file,mass\na.dcm,1")
    job = Job(studies=(1,), data=Data(findings=("mass",)))
    with pytest.raises(BadInputError, match=r"a\.dcm: cannot be read"):
        describe(job, "hospital-0", Scans(folder=str(tmp_path)), False)
