"""Every kind of file gives the picture that a viewer would show."""

from importlib.resources import files
from pathlib import Path

import numpy as np
import pydicom
import pytest
from PIL import Image

from splitledger.data.images import read_scan

GREY = (1, 32, 32)
# Brighter to the right, and more so further down, so that no turn or flip looks the same.
PICTURE = np.add.outer(np.linspace(0, 0.7, 60), np.linspace(0, 0.3, 90))
BYTES = np.rint(255 * PICTURE).astype(np.uint8)


def assert_is_picture(path: Path) -> None:
    scan, rows = read_scan(path, GREY), (np.arange(32) + 0.5) / 32
    assert scan.dtype == np.float32
    np.testing.assert_allclose((scan[0] + 2) / 4, np.add.outer(0.7 * rows, 0.3 * rows), atol=0.025)


def test_the_real_radiograph_in_three_encodings() -> None:
    plain, lossless, lossy = (
        read_scan(Path(str(files("data_store") / "data" / f"RG1_{kind}.dcm")), (1, 128, 128))[0]
        for kind in ("UNCR", "J2KR", "J2KI")
    )
    assert plain.tobytes() == lossless.tobytes()
    assert 0 < np.abs(plain - lossy).max() < 0.05
    # It is stored as MONOCHROME1, in which the lungs would be the brighter.
    right_lung, left_lung, heart = plain[40:60, 30:45], plain[35:55, 85:100], plain[70:90, 60:75]
    assert max(right_lung.mean(), left_lung.mean()) < heart.mean() - 1


@pytest.mark.parametrize(
    "name", ["L.png", "P.png", "LA.png", "RGB.png", "RGBA.png", "L.jpg", "RGB.jpg", "CMYK.jpg"]
)
def test_every_mode(tmp_path: Path, name: str) -> None:
    Image.fromarray(BYTES).convert(name.partition(".")[0]).save(tmp_path / name)
    assert_is_picture(tmp_path / name)


def test_twelve_bits_in_a_png_of_sixteen(tmp_path: Path) -> None:
    Image.fromarray(np.rint(4095 * PICTURE).astype(np.uint16)).save(tmp_path / "scan.png")
    assert_is_picture(tmp_path / "scan.png")


def test_what_is_transparent_is_black(tmp_path: Path) -> None:
    white = np.full_like(BYTES, 255)
    Image.fromarray(np.stack([white, BYTES], axis=-1)).save(tmp_path / "scan.png")
    assert_is_picture(tmp_path / "scan.png")


def test_a_photograph_is_turned_upright(tmp_path: Path) -> None:
    exif = Image.Exif()
    exif[0x0112] = 6  # to be turned clockwise
    Image.fromarray(np.rot90(BYTES)).save(tmp_path / "scan.jpg", exif=exif)
    assert_is_picture(tmp_path / "scan.jpg")


def test_colour_is_kept_for_a_network_that_takes_it(tmp_path: Path) -> None:
    Image.new("RGB", (5, 5), "red").save(tmp_path / "scan.png")
    assert read_scan(tmp_path / "scan.png", (3, 2, 2))[:, 0, 0].tolist() == [2, -2, -2]


def table(values: np.ndarray) -> list[pydicom.Dataset]:
    item = pydicom.Dataset()
    item.add_new("LUTDescriptor", "US", [len(values), 0, 16])
    item.add_new("LUTData", "OW", values.astype("<u2").tobytes())
    return [item]


RESCALED = {"RescaleSlope": 2, "RescaleIntercept": -1000}
SIGMOID = {"WindowCenter": 2000, "WindowWidth": 400, "VOILUTFunction": "SIGMOID"}


@pytest.mark.parametrize(
    ("stored", "kind", "tags"),
    [
        (4000 * PICTURE, "MONOCHROME2", {}),
        (4000 * (1 - PICTURE), "MONOCHROME1", {}),
        (500 + 200 * PICTURE, "MONOCHROME2", RESCALED | {"WindowCenter": 200, "WindowWidth": 400}),
        (900 - 400 * PICTURE, "MONOCHROME1", {"WindowCenter": [700, 9], "WindowWidth": [400, 9]}),
        (2000 + 200 * np.arctanh(1.998 * PICTURE - 0.999), "MONOCHROME2", SIGMOID),
        (999 * PICTURE**2, "MONOCHROME2", {"VOILUTSequence": table(2072 * np.arange(1000) ** 0.5)}),
    ],
)
def test_dicom(tmp_path: Path, stored: np.ndarray, kind: str, tags: dict[str, object]) -> None:
    pixels, study = np.rint(stored).astype(np.uint16), pydicom.Dataset()
    if "WindowWidth" in tags:  # a white marker, beyond the window, which would spoil a stretch
        pixels[-1, -1] = 0 if kind == "MONOCHROME1" else 4095
    study.SOPClassUID = pydicom.uid.ComputedRadiographyImageStorage
    study.set_pixel_data(pixels, kind, 12)
    study.update(tags)
    study.save_as(tmp_path / "IM0001", enforce_file_format=True)
    assert_is_picture(tmp_path / "IM0001")
