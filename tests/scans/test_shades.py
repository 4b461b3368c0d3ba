"""A wrong header gives the picture that was meant, or a refusal that names the cause."""

import shutil
from pathlib import Path

import nibabel
import numpy as np
import pydicom
import pytest
from PIL import Image
from pydicom.data import get_testdata_file

from splitledger.config.job import Data, Job
from splitledger.config.scans import Scans
from splitledger.config.versions import FIRST, NEWEST, THIRD
from splitledger.data import sides
from splitledger.data.images import read_scan
from splitledger.data.opening import as_trained
from splitledger.data.own_studies import OwnStudies
from splitledger.data.sources import Wanted
from splitledger.errors import BadInputError
from splitledger.learning.tasks.findings import Findings
from tests.scans.test_odd_files import table
from tests.scans.test_volumes import BODY, SHAPE, write_nifti, write_series

DRAWN = np.linspace(0, 4095, 32 * 32).round().reshape(32, 32).astype(np.int16)
STEPS, WINDOW = np.arange(4096), {"WindowCenter": 2048, "WindowWidth": 4096}
GREY = (1, 32, 32)


def write(path: Path, stored: np.ndarray = DRAWN, kind: str = "MONOCHROME2", **tags) -> Path:
    study = pydicom.Dataset()
    study.SOPClassUID = pydicom.uid.ComputedRadiographyImageStorage
    study.set_pixel_data(stored, kind, 16)
    for tag, value in tags.items():
        if tag.startswith("PixelPadding"):
            study.add_new(tag, "SS" if (value or 0) < 0 else "US", value)
        else:
            setattr(study, tag, value)
    study.file_meta.TransferSyntaxUID = pydicom.uid.ExplicitVRLittleEndian
    study.save_as(path, enforce_file_format=True)
    return path


def shades_of(path: Path, *reading) -> np.ndarray:
    return (read_scan(path, GREY, *reading)[0] + 2) / 4


def empty_table() -> list[pydicom.Dataset]:
    item = pydicom.Dataset()
    item.add_new("LUTDescriptor", "US", None)
    item.add_new("LUTData", "OW", None)
    return [item]


MEANT = {
    "16 bits said, 12 held": {"VOILUTSequence": table(STEPS, 16)},
    "16 bits said, 8 held": {"VOILUTSequence": table(STEPS // 16, 16)},
    "12 bits said, 16 held": {"VOILUTSequence": table(STEPS * 16, 12)},
    "8 bits said, in the high byte": {"VOILUTSequence": table(STEPS // 16 * 256, 8)},
    "one above white": {"VOILUTSequence": table(STEPS + 1, 12)},
    "slope of 0": {"RescaleSlope": 0, "RescaleIntercept": 0, **WINDOW},
    "slope alone": {"RescaleSlope": 2, "WindowCenter": 4096, "WindowWidth": 8192},
    "intercept alone": {"RescaleIntercept": -2048, "WindowCenter": 0, "WindowWidth": 4096},
    "empty slope": {"RescaleSlope": None, "RescaleIntercept": -2048, **WINDOW, "WindowCenter": 0},
    "empty intercept": {"RescaleSlope": 1, "RescaleIntercept": None, **WINDOW},
    "empty values": {"WindowCenter": ["", ""], "WindowWidth": ["", ""]},
    "empty VOI table": {"VOILUTSequence": empty_table()},
    "bare VOI table": {"VOILUTSequence": [pydicom.Dataset()]},
    "empty, then a VOI table": {"VOILUTSequence": empty_table() + table(STEPS, 12)},
    "empty modality table": {"ModalityLUTSequence": empty_table(), **WINDOW},
    "every other tag empty": dict.fromkeys(
        [
            "NumberOfFrames",
            "PixelSpacing",
            "ImagePositionPatient",
            "ImageOrientationPatient",
            "Modality",
            "WindowCenter",
            "WindowWidth",
            "VOILUTFunction",
            "PresentationLUTShape",
            "PixelPaddingValue",
            "PixelPaddingRangeLimit",
            "PlanarConfiguration",
            "SharedFunctionalGroupsSequence",
        ]
    ),
    "a shape that agrees": {"PresentationLUTShape": "IDENTITY"},
}


@pytest.mark.parametrize("case", MEANT)
def test_a_header_that_can_mean_only_one_picture_gives_it(tmp_path: Path, case: str) -> None:
    found = shades_of(write(tmp_path / "a.dcm", **MEANT[case]))
    np.testing.assert_allclose(found, DRAWN / 4095, atol=0.005)


def test_a_table_that_stops_short_of_white_is_believed(tmp_path: Path) -> None:
    found = shades_of(write(tmp_path / "a.dcm", VOILUTSequence=table(STEPS * 12, 16)))
    np.testing.assert_allclose(found, 0.75 * DRAWN / 4095, atol=0.001)


@pytest.mark.parametrize("window", [None, "stretch"])
@pytest.mark.parametrize(
    ("border", "tags"),
    [
        (-32768, {"PixelPaddingValue": -32768}),
        (-2000, {"PixelPaddingValue": 63536, "RescaleSlope": 2, "RescaleIntercept": 5}),
        (-2500, {"PixelPaddingValue": -3000, "PixelPaddingRangeLimit": -2000}),
    ],
)
def test_padding_takes_no_part_in_a_stretch(tmp_path: Path, border: int, tags, window) -> None:
    padded, wanted = DRAWN.copy(), DRAWN / 4095
    padded[1:-1, 0], wanted[1:-1, 0] = border, 0
    found = shades_of(write(tmp_path / "a.dcm", padded, **tags), window)
    np.testing.assert_allclose(found, wanted, atol=1e-5)


def test_monochrome1_with_its_usual_shape_is_inverted_once(tmp_path: Path) -> None:
    path = write(tmp_path / "a.dcm", 4095 - DRAWN, "MONOCHROME1", PresentationLUTShape="INVERSE")
    np.testing.assert_allclose(shades_of(path), DRAWN / 4095, atol=1e-5)


@pytest.mark.parametrize(
    ("tags", "words"),
    [
        ({"PresentationLUTShape": "INVERSE"}, "MONOCHROME2 and the PresentationLUTShape INVERSE"),
        ({"kind": "MONOCHROME1", "PresentationLUTShape": "IDENTITY"}, "show it as a negative"),
        ({"RescaleSlope": 0, "RescaleIntercept": -1024}, "RescaleSlope of 0, and viewers disagree"),
    ],
)
def test_where_viewers_disagree_the_cause_is_named(tmp_path: Path, tags, words: str) -> None:
    with pytest.raises(BadInputError, match=rf"a\.dcm has .*{words}"):
        shades_of(write(tmp_path / "a.dcm", **tags))


@pytest.mark.parametrize("has_border", [False, True])
@pytest.mark.parametrize(
    "tags",
    [
        {"WindowCenter": 128, "WindowWidth": 256},
        {"WindowCenter": 20000, "WindowWidth": 256},
        {"WindowCenter": 32768, "WindowWidth": 65536},
        {"WindowCenter": 128, "WindowWidth": 256, "Modality": "MR"},
        {"VOILUTSequence": table(np.arange(256), 8)},
        {"VOILUTSequence": table(np.zeros(4096), 12)},
    ],
)
def test_a_header_that_hides_the_picture_is_refused(tmp_path, tags, has_border: bool) -> None:
    stored = DRAWN + 1000
    if has_border:
        stored[:, :4] = 0
    path = write(tmp_path / "a.dcm", stored, **tags)
    with pytest.raises(BadInputError, match=r"in nearly one shade\. Correct the header"):
        shades_of(path)
    assert np.ptp(shades_of(path, "stretch")) == 1  # which is the way out that it names


@pytest.mark.parametrize(
    ("stored", "tags"),
    [
        (DRAWN // 100, {"Modality": "MR"}),  # a slice beside the patient
        (DRAWN * 0 + 7, {}),  # a placeholder
        (np.where(DRAWN > 3000, 4095, DRAWN % 20), {}),  # something white on faint noise
    ],
)
def test_a_picture_that_is_rightly_dark_is_read(tmp_path: Path, stored, tags) -> None:
    found = shades_of(write(tmp_path / "a.dcm", stored, **WINDOW, **tags))
    np.testing.assert_allclose(found, stored / 4095, atol=1e-5)


@pytest.mark.parametrize("tags", [{}, {"WindowCenter": 32768, "WindowWidth": 65536}])
def test_an_x_ray_that_a_white_marker_would_darken_is_refused(tmp_path: Path, tags) -> None:
    stored = DRAWN.astype(np.uint16)
    stored[:2, :2] = 65535
    path = write(tmp_path / "a.dcm", stored, Modality="DX", **tags)
    with pytest.raises(BadInputError, match=r"others from \d+ to 65535.* Set `scans.window`"):
        shades_of(path)
    np.testing.assert_allclose(shades_of(path, (0, 4095))[2:], DRAWN[2:] / 4095, atol=1e-5)
    assert shades_of(path, None, FIRST.arithmetic)[2:].max() < 0.07


@pytest.mark.parametrize("name", ["RG3_UNCR", "MR2_UNCR", "693_UNCR", "vlut_04", "mlut_18"])
def test_a_sound_real_file_is_read_as_it_always_was(name: str) -> None:
    path = Path(get_testdata_file(f"{name}.dcm"))
    first, third = (shades_of(path, None, each.arithmetic) for each in (FIRST, THIRD))
    assert first.tobytes() == third.tobytes()
    if name == "RG3_UNCR":  # whose PatientOrientation is R\F
        np.testing.assert_allclose(shades_of(path), first[:, ::-1], atol=1e-5)
    elif name != "693_UNCR":  # which is CT
        assert shades_of(path).tobytes() == first.tobytes()


def test_a_sites_window_that_misses_every_pixel_is_refused(tmp_path: Path) -> None:
    Image.fromarray((DRAWN + 1000).astype(np.uint16)).save(tmp_path / "a.png")
    for path in tmp_path / "a.png", write(tmp_path / "a.dcm", DRAWN + 1000):
        with pytest.raises(BadInputError, match="from -1000 to 400, shows them all in one shade"):
            shades_of(path, (-1000.0, 400.0))
    with pytest.raises(BadInputError, match="shows them all in one shade"):
        read_scan(write_nifti(tmp_path / "a.nii"), SHAPE, (500.0, 900.0))


CT = BODY * 10 - 1000


@pytest.mark.parametrize("make", [write_series, write_nifti])
def test_a_stored_job_needs_a_window_for_ct_or_a_stretch(tmp_path: Path, make) -> None:
    path = make(tmp_path / ("ct" if make is write_series else "ct.nii"), CT)
    with pytest.raises(BadInputError, match=r"CT scan.* such as \[-1000, 400\].*\"stretch\""):
        read_scan(path, SHAPE, None, THIRD.arithmetic)
    for reading in [("stretch",), (None, FIRST.arithmetic)]:
        scan = read_scan(path, SHAPE, *reading)[0]
        np.testing.assert_allclose(scan, 4 * BODY / BODY.max() - 2, atol=1e-5)


def test_a_stored_job_needs_a_window_for_one_slice_of_ct_too(tmp_path: Path) -> None:
    Image.fromarray(np.float32(DRAWN - 1024)).save(tmp_path / "a.tif")
    for path in tmp_path / "a.tif", Path(get_testdata_file("CT_small.dcm")):
        with pytest.raises(BadInputError, match="CT scan"):
            shades_of(path, None, THIRD.arithmetic)


def test_a_stored_job_reads_ct_by_its_header_and_stretches_mri(tmp_path: Path) -> None:
    ct = write_series(tmp_path / "ct", CT, WindowCenter=0.5, WindowWidth=2001)
    as_learned = None, THIRD.arithmetic, True
    np.testing.assert_allclose(read_scan(ct, SHAPE, *as_learned)[0], CT / 500, atol=1e-5)
    scores = np.float32((BODY - BODY.mean()) / BODY.std())
    nibabel.save(nibabel.Nifti1Image(scores.T, np.eye(4)), tmp_path / "mri.nii")
    assert np.ptp(read_scan(tmp_path / "mri.nii", SHAPE, *as_learned)) == 4


def dark_site(home: Path, **keys: object) -> Scans:
    write(home / "a.dcm", VOILUTSequence=table(STEPS, 16)), write(home / "b.dcm", DRAWN.T.copy())
    (home / "labels.csv").write_text("file,patient,held_out,mass\na.dcm,a,0,1\nb.dcm,b,1,0")
    return Scans(folder=str(home), cache=str(home / "cache"), one_study_per_patient=True, **keys)


def opened(scans: Scans, versions=NEWEST) -> OwnStudies:
    job = Job(studies=(1,)).with_versions(versions)
    return OwnStudies(job, "hospital-0", scans, Wanted(("mass",), Findings(), GREY))


def test_runs_of_two_versions_may_share_a_cache(tmp_path: Path) -> None:
    scans, brightest = dark_site(tmp_path), {FIRST: 4 * 4095 / 65535 - 2, NEWEST: 2}
    studies = [(each, opened(scans, each).studies()) for each in (FIRST, NEWEST, FIRST, NEWEST)]
    for versions, each in studies:
        assert each.training(np.arange(1)).scans.max() == pytest.approx(brightest[versions])


def test_a_run_remembers_that_it_was_stretched(tmp_path: Path) -> None:
    sides.note(tmp_path, opened(dark_site(tmp_path, window="stretch")).sides())
    later = Job(studies=(1,), data=Data(findings=("mass",)), scans=Scans(folder="a", window=(0, 1)))
    assert as_trained(later, tmp_path).scans.window == "stretch"


BREAKS = {
    "empty": lambda path: path.write_bytes(b""),
    "zeros": lambda path: path.write_bytes(bytes(5000)),
    "an error page": lambda path: path.write_text("<html>Not found</html>"),
    "a broken link": lambda path: (path.unlink(), path.symlink_to("nowhere")),
}


@pytest.mark.parametrize("how", BREAKS)
@pytest.mark.parametrize("names", ["IM000{}", "1.2.840.{}", "{}.IMA"])
def test_a_series_whose_end_slice_is_broken_is_refused(tmp_path, names: str, how: str) -> None:
    series = write_series(tmp_path / "ct")
    for path in list(series.iterdir()):
        path.rename(series / names.format(path.name))
    BREAKS[how](first := series / names.format(3))
    with pytest.raises(BadInputError, match=f"{first.name} lies among its slices, but is empty"):
        read_scan(series, SHAPE, (0.0, 400.0))
    assert read_scan(series, SHAPE, (0.0, 400.0), FIRST.arithmetic).shape == SHAPE


def test_other_files_may_lie_beside_a_series(tmp_path: Path) -> None:
    series = write_series(tmp_path / "ct")
    (series / "LICENSE").write_text("Free"), (series / "notes.txt").touch()
    (series / ".done").touch(), (series / "5").mkdir(), write_nifti(series / "mask.nii")
    shutil.copy(series / "3", series / "DICOMDIR")
    np.testing.assert_allclose(read_scan(series, SHAPE, (0.0, 400.0))[0], BODY / 100 - 2, atol=1e-5)
