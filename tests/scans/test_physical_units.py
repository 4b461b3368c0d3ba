"""Equal values in a physical unit give equal scans, and a job that cannot know the unit asks."""

from pathlib import Path

import nibabel
import numpy as np
import pydicom
import pytest
from PIL import Image

from splitledger import Findings
from splitledger.config.job import Job
from splitledger.config.scans import Scans
from splitledger.config.versions import NEWEST, THIRD
from splitledger.data.images import read_scan
from splitledger.data.own_studies import OwnStudies
from splitledger.data.sides import Past
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError
from tests.scans.test_images import write_dicom
from tests.scans.test_odd_files import table
from tests.scans.test_volumes import BODY, SHAPE

VALUES = BODY * 8 - 800  # which every rescale below can store exactly
KINDS = {"CT": pydicom.uid.CTImageStorage, "PT": pydicom.uid.PositronEmissionTomographyImageStorage}
ENHANCED = {"CT": pydicom.uid.EnhancedCTImageStorage, "PT": pydicom.uid.EnhancedPETImageStorage}
HEADERS = {  # of the slice with each number
    "none": lambda n: {},
    "one window": lambda n: {"WindowCenter": 40, "WindowWidth": 400},
    "a window for each": lambda n: {"WindowCenter": 100 * n, "WindowWidth": 200 + 300 * n},
    "a window that misses": lambda n: {"WindowCenter": 30000, "WindowWidth": 10},
    "a sigmoid": lambda n: {"WindowCenter": 0, "WindowWidth": 90, "VOILUTFunction": "SIGMOID"},
    "a table": lambda n: {"VOILUTSequence": table(np.arange(64) ** 2, 12)},
    "a rescale for each": lambda n: {"RescaleSlope": 2.0 ** (2 - n), "RescaleIntercept": -8 * n},
    "a negative": lambda n: {"PhotometricInterpretation": "MONOCHROME1"},
}


def dataset(**tags) -> pydicom.Dataset:
    (made := pydicom.Dataset()).update(tags)
    return made


def slices_of(values, header):
    for number, plane in enumerate(values):
        tags = {"RescaleSlope": 1, "RescaleIntercept": -1024} | header(number)
        tags |= {"ImagePositionPatient": [0, 0, 2 * number], "PixelSpacing": [1, 1]}
        tags |= {"ImageOrientationPatient": [1, 0, 0, 0, 1, 0]}
        yield np.int16((plane - tags["RescaleIntercept"]) / tags["RescaleSlope"]), tags


def one_file(path: Path, modality: str, header, values=VALUES):
    stored, tags = [*slices_of(values, header)][1]
    write_dicom(path, stored, SOPClassUID=KINDS[modality], **tags)
    return path, (1, *stored.shape), values[1]


def series(path: Path, modality: str, header, values=VALUES):
    path.mkdir()
    for number, (stored, tags) in enumerate(slices_of(values, header)):
        kind = {"SOPClassUID": KINDS.get(modality, pydicom.uid.MRImageStorage)}
        write_dicom(path / f"{number}.dcm", stored, Modality=modality, **kind, **tags)
    return path, SHAPE, values


def enhanced(path: Path, modality: str, header, values=VALUES):
    """Its frames are stored in no order."""
    frames, groups = [[*slices_of(values, header)][number] for number in (2, 0, 3, 1)], []
    for _, tags in frames:
        parts = {
            "PixelValueTransformationSequence": ("Rescale",),
            "FrameVOILUTSequence": ("Window", "VOI"),
            "PlanePositionSequence": ("ImagePosition",),
        }
        groups.append(own := pydicom.Dataset())
        for name, starts in parts.items():
            setattr(own, name, [dataset(**{k: v for k, v in tags.items() if k.startswith(starts)})])
    facing = dataset(ImageOrientationPatient=[1, 0, 0, 0, 1, 0])
    study = dataset(SOPClassUID=ENHANCED[modality], PerFrameFunctionalGroupsSequence=groups)
    study.SharedFunctionalGroupsSequence = [dataset(PlaneOrientationSequence=[facing])]
    kind = tags.get("PhotometricInterpretation", "MONOCHROME2")
    study.set_pixel_data(np.stack([stored for stored, _ in frames]), kind, 16)
    study.save_as(path, enforce_file_format=True)
    return path, SHAPE, values


@pytest.mark.parametrize("write", [one_file, series, enhanced])
@pytest.mark.parametrize("modality", KINDS)
@pytest.mark.parametrize("window", [None, "own", "stretch", (-600.0, 200.0)])
def test_the_values_alone_decide_the_shades(tmp_path, write, modality, window):
    scans = set()
    for name, header in HEADERS.items():
        path, shape, values = write(tmp_path / name, modality, header)
        scans.add((scan := read_scan(path, shape, window)).tobytes())
    ends = (-1000, 1000) if modality == "CT" and window != "stretch" else None
    ends = window if isinstance(window, tuple) else ends or (values.min(), values.max())
    np.testing.assert_allclose(scan[0], np.interp(values, ends, (-2, 2)), atol=1e-5)
    assert len(scans) == 1


def test_an_implant_changes_no_tissue(tmp_path):
    (with_metal := VALUES.copy())[0, 0, 0] = 3000
    plain, metal = (
        read_scan(*series(tmp_path / name, "CT", HEADERS["none"], values)[:2])
        for name, values in [("plain", VALUES), ("metal", with_metal)]
    )
    assert (plain != metal).sum() == 1


def in_a_unit(path: Path, write, unit: str, slope: float, stored):
    """An enhanced file names its unit in a mapping, and any other in `Units`."""
    tags = {"RescaleSlope": slope, "RescaleIntercept": 0}
    if write is not enhanced:
        return write(path, "PT", lambda n: tags | {"Units": unit}, stored * slope)
    written = enhanced(path, "PT", lambda n: tags, stored * slope)
    code = dataset(CodeValue={"BQML": "Bq/ml", "GML": "g/ml{SUVbw}"}[unit])
    mapping = dataset(RealWorldValueSlope=slope, RealWorldValueIntercept=0)
    mapping.MeasurementUnitsCodeSequence = [code]
    study = pydicom.dcmread(path)
    study.SharedFunctionalGroupsSequence[0].RealWorldValueMappingSequence = [mapping]
    study.save_as(path)
    return written


@pytest.mark.parametrize("write", [one_file, series, enhanced])
@pytest.mark.parametrize(("unit", "slope", "grey"), [("BQML", 16, 10_000), ("GML", 2**-8, 2.5)])
def test_a_full_bladder_changes_no_other_uptake(tmp_path, write, unit, slope, grey):
    (with_bladder := (usual := BODY * 8.0).copy())[1, 0, :2] = 15_000, 30_000
    for name, stored in ("usual", usual), ("bladder", with_bladder):
        path, shape, values = in_a_unit(tmp_path / name, write, unit, slope, stored)
        [scan] = read_scan(path, shape)
        np.testing.assert_allclose(scan, 4 * values / (values + grey) - 2, atol=1e-5)
    assert np.ptp(read_scan(path, shape, "stretch")) == 4


def test_counts_have_no_unit_and_are_stretched(tmp_path):
    path, shape, _ = in_a_unit(tmp_path / "a", series, "CNTS", 1, BODY)
    np.testing.assert_array_equal(read_scan(path, shape), read_scan(path, shape, "stretch"))


def test_no_slice_of_an_mri_lends_the_others_its_window(tmp_path):
    plain, each, one = (
        read_scan(*series(tmp_path / name, "MR", HEADERS[name])[:2])
        for name in ("none", "a window for each", "one window")
    )
    np.testing.assert_array_equal(each, plain)
    np.testing.assert_allclose(one[0], np.interp(VALUES, (-160, 239), (-2, 2)), atol=1e-5)


@pytest.mark.parametrize(
    ("tags", "values", "words"),
    [
        ({"RescaleType": "MGML"}, VALUES, "its unit as MGML"),
        ({"RescaleIntercept": 0}, VALUES + 1024, "seem to have an offset"),
    ],
)
def test_ct_that_is_not_in_hounsfield_units_needs_a_window(tmp_path, tags, values, words):
    path, _, _ = series(tmp_path / "ct", "CT", lambda n: HEADERS["one window"](n) | tags, values)
    with pytest.raises(BadInputError, match=rf"{words}.* `scans.window`"):
        read_scan(path, SHAPE)
    assert np.ptp(read_scan(path, SHAPE, "stretch")) == 4


def test_a_screenshot_of_a_ct_is_a_picture(tmp_path):
    path = write_dicom(tmp_path / "a.dcm", np.uint8(BODY[3]), Modality="CT")
    np.testing.assert_allclose(read_scan(path, (1, 6, 8))[0], BODY[3] / 63.75 - 2, atol=1e-5)


FLAT = (1, 16, 16)


def write_site(home: Path, brightest, suffixes=(".nii",)) -> Path:
    """Of CT that is nearly all noise, in a unit of its own."""
    rows = ["file,patient,held_out,mass"]
    for number, top in enumerate(brightest):
        values = np.random.default_rng(number).integers(100, 200, FLAT[1:]).astype(np.uint16)
        values[0] = np.linspace(0, top, 16)
        path = home / f"{number}{suffixes[number % len(suffixes)]}"
        if path.suffix == ".nii":
            nibabel.save(nibabel.Nifti1Image(values.T, np.eye(4)), path)
        else:
            Image.fromarray(np.uint8(values // 4) if path.suffix == ".jpg" else values).save(path)
        rows.append(f"{path.name},P{number},{int(number < 2)},{number % 2}")
    (home / "labels.csv").write_text("\n".join(rows))
    return home


def opened(home: Path, window=None, versions=NEWEST, past=None) -> OwnStudies:
    scans = Scans(folder=str(home), cache=str(home / "cache"), window=window)
    job = Job(studies=(4,)).with_versions(versions)
    return OwnStudies(job, "hospital-0", scans, Wanted(["mass"], Findings(), FLAT), past)


@pytest.mark.parametrize("suffixes", [[".nii"], [".tif"], [".png"], [".jpg", ".tif"]], ids=str)
def test_a_job_that_cannot_know_the_unit_asks_for_a_window(tmp_path, suffixes):
    write_site(tmp_path, [300, 310, 305, 700, 300, 300], suffixes)
    assert opened(tmp_path, versions=THIRD).training  # and leaves its scans in the cache
    with pytest.raises(BadInputError, match=r"in which unit\. Set `scans.window`.*\"stretch\""):
        opened(tmp_path)
    for window in "stretch", "own", (0.0, 400.0):
        assert opened(tmp_path, window).sides().window == window


def test_own_shades_are_those_that_a_stored_job_gave_a_mixed_site(tmp_path):
    write_site(tmp_path, [300, 310, 305, 700, 300, 300], [".jpg", ".tif", ".nii"])
    assert opened(tmp_path, "own").known == opened(tmp_path, versions=THIRD).known


def test_a_range_that_all_scans_share_is_kept_as_their_window(tmp_path):
    first = opened(write_site(tmp_path, [400, 390, 400, 395]))
    assert first.sides().window == (0, 400)
    assert first.known == opened(tmp_path, (0.0, 400.0)).known
    write_site(tmp_path, [900, 390, 400, 395])  # a held-out study is corrected
    assert opened(tmp_path, past=Past(first.sides())).sides().window == (0, 400)


def test_a_raw_scan_is_not_shown_through_the_window_of_normalised_ones(tmp_path):
    with pytest.raises(BadInputError, match="from 0 to 1, shows them only in black and white"):
        read_scan(write_site(tmp_path, [400]) / "0.nii", FLAT, (0.0, 1.0))


@pytest.mark.parametrize("modality", ["MR", "PT"])
def test_nor_is_a_raw_series(tmp_path, modality):
    path, shape, _ = series(tmp_path / "raw", modality, HEADERS["none"], BODY * 8)
    with pytest.raises(BadInputError, match="from 0 to 1, shows them only in black and white"):
        read_scan(path, shape, (0.0, 1.0))


@pytest.mark.parametrize("name", ["a.jpg", "a.png", "a.nii", "8.dcm", "12.dcm"])
def test_fewer_bits_are_not_shown_through_the_window_of_sixteen(tmp_path, name):
    path, values = tmp_path / name, np.uint8(BODY[3])
    if name == "a.nii":
        nibabel.save(nibabel.Nifti1Image(values, np.eye(4)), path)
    elif name == "12.dcm":
        write_dicom(path, np.uint16(values) * 16, BitsStored=12, HighBit=11)
    else:
        write_dicom(path, values) if name == "8.dcm" else Image.fromarray(values).save(path)
    with pytest.raises(BadInputError, match="from 0 to 65535, shows them in nearly one shade"):
        read_scan(path, FLAT, (0.0, 65535.0))


def test_a_normalised_volume_is_not_shown_through_the_window_of_raw_ones(tmp_path):
    nibabel.save(nibabel.Nifti1Image(np.float32(BODY.T / 255), np.eye(4)), tmp_path / "a.nii")
    with pytest.raises(BadInputError, match="from 0 to 255, shows them in nearly one shade"):
        read_scan(tmp_path / "a.nii", SHAPE, (0.0, 255.0))


def test_eight_bits_with_a_rescale_need_a_window_too(tmp_path):
    image = nibabel.Nifti1Image(np.float32(VALUES.T), np.eye(4), dtype=np.uint8)
    nibabel.save(image, tmp_path / "a.nii")
    with pytest.raises(BadInputError, match=r"rescales its values.* Set `scans.window`"):
        read_scan(tmp_path / "a.nii", SHAPE)


def test_a_site_without_studies_is_told_so(tmp_path):
    with pytest.raises(BadInputError, match="no study to train on"):
        opened(write_site(tmp_path, []))


def test_a_stored_jobs_cache_does_not_shade_a_new_jobs_ct(tmp_path):
    for name, values in ("a", VALUES), ("b", VALUES + 8):
        one_file(tmp_path / name, "CT", HEADERS["one window"], values)
    (tmp_path / "labels.csv").write_text("file,patient,held_out,mass\na,1,0,1\nb,2,1,0")
    for versions in THIRD, NEWEST, THIRD:
        [[scan]] = opened(tmp_path, versions=versions).studies().training(np.arange(1)).scans
        assert (scan.min() == -2) == (versions == THIRD)
