"""Every kind of file gives the picture that a viewer would show."""

import struct
import zlib
from importlib.resources import files
from pathlib import Path

import numpy as np
import pydicom
import pytest
from PIL import Image

from splitledger.config.job import Data, Job
from splitledger.data.images import read_scan
from splitledger.data.opening import open_studies
from splitledger.errors import BadInputError
from splitledger.learning.network.building import network_of
from tests.tasks.tasked import NAME, job_of

GREY = (1, 32, 32)
# Brighter to the right, and more so further down, so that no turn or flip looks the same.
PICTURE = np.add.outer(np.linspace(0, 0.7, 60), np.linspace(0, 0.3, 90))
BYTES = np.rint(255 * PICTURE).astype(np.uint8)


def assert_is_picture(path: Path, window=None) -> None:
    scan, rows = read_scan(path, GREY, window), (np.arange(32) + 0.5) / 32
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
    assert_is_picture(tmp_path / "scan.png", "stretch")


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


def write_deep_png(path: Path, *planes: np.ndarray) -> Path:
    """Of 16 bits, and with more than the one channel that Pillow can write."""

    def chunk(content: bytes) -> bytes:
        return (len(content) - 4).to_bytes(4) + content + zlib.crc32(content).to_bytes(4)

    rows, kind = np.stack(planes, -1).astype(">u2"), {2: 4, 3: 2, 4: 6}[len(planes)]
    header = b"IHDR" + struct.pack(">IIBBBBB", rows.shape[1], len(rows), 16, kind, 0, 0, 0)
    data = b"IDAT" + zlib.compress(b"".join(b"\0" + row.tobytes() for row in rows))
    path.write_bytes(b"\x89PNG\r\n\x1a\n" + b"".join(map(chunk, (header, data, b"IEND"))))
    return path


@pytest.mark.parametrize(("colours", "alphas"), [(3, 0), (3, 1), (1, 1)])
def test_twelve_bits_in_a_png_with_several_channels(tmp_path, colours: int, alphas: int) -> None:
    planes = [4095 * PICTURE] * colours + [np.full(PICTURE.shape, 65535)] * alphas
    assert_is_picture(write_deep_png(tmp_path / "scan.png", *planes), "stretch")


def test_a_tiff_of_which_only_a_part_would_be_read_is_refused(tmp_path: Path) -> None:
    page = Image.fromarray(BYTES)
    page.save(tmp_path / "stack.tif", save_all=True, append_images=[page])
    with pytest.raises(BadInputError, match="it has 2 pages"):
        read_scan(tmp_path / "stack.tif", GREY)

    page.convert("RGB").save(path := tmp_path / "deep.tif")
    path.write_bytes(path.read_bytes().replace(b"\x08\0" * 3, b"\x10\0" * 3, 1) + bytes(20_000))
    with pytest.raises(BadInputError, match="more than 8 bits"):
        read_scan(path, GREY)


def test_a_deep_tiff_in_which_zero_is_white_is_refused(tmp_path: Path) -> None:
    Image.fromarray(BYTES.astype(np.uint16)).save(path := tmp_path / "negative.tif")
    shades = b"\x06\x01\x03\0\x01\0\0\0"
    path.write_bytes(path.read_bytes().replace(shades + b"\x01", shades + b"\0", 1))
    with pytest.raises(BadInputError, match="0 is white"):
        read_scan(path, GREY)


def write_dicom(path: Path, pixels: np.ndarray, **tags: object) -> Path:
    study = pydicom.Dataset()
    study.SOPClassUID = pydicom.uid.ComputedRadiographyImageStorage
    study.set_pixel_data(pixels, "RGB" if pixels.ndim == 3 else "MONOCHROME2", 8 * pixels.itemsize)
    study.update(tags)
    study.save_as(path, enforce_file_format=True)
    return path


DIM = 100 + BYTES // 5


@pytest.mark.parametrize("rescale", [{"RescaleSlope": 1, "RescaleIntercept": 0}, RESCALED])
def test_eight_bits_are_not_stretched_because_they_are_rescaled(tmp_path: Path, rescale) -> None:
    scan = read_scan(write_dicom(tmp_path / "scan.dcm", DIM, **rescale), (1, *DIM.shape))
    np.testing.assert_allclose(scan[0], DIM / 255 * 4 - 2, atol=1e-5)


@pytest.mark.parametrize("name", ["L.png", "RGB.png", "L.dcm", "RGB.dcm"])
def test_the_hospitals_window_applies_to_eight_bits_too(tmp_path: Path, name: str) -> None:
    picture = Image.fromarray(DIM).convert(name[:-4])
    if name.endswith("png"):
        picture.save(tmp_path / name)
    else:
        write_dicom(tmp_path / name, np.asarray(picture))
    scan = read_scan(tmp_path / name, (1, *DIM.shape), (100.0, 151.0))
    np.testing.assert_allclose(scan[0], (DIM - 100) / 51 * 4 - 2, atol=1e-5)


def test_twelve_bits_in_a_dicom_file_in_colour(tmp_path: Path) -> None:
    pixels = np.stack([4095 * PICTURE] * 3, -1).astype(np.uint16)
    assert_is_picture(write_dicom(tmp_path / "scan.dcm", pixels))


@pytest.mark.parametrize("group", ["Shared", "PerFrame"])
def test_an_enhanced_file_of_one_frame_has_its_rescale_and_window(tmp_path, group: str) -> None:
    rescale, window, groups = pydicom.Dataset(), pydicom.Dataset(), pydicom.Dataset()
    rescale.update(RESCALED)
    window.update({"WindowCenter": 200, "WindowWidth": 400})
    groups.PixelValueTransformationSequence, groups.FrameVOILUTSequence = [rescale], [window]
    pixels = np.rint(500 + 200 * PICTURE).astype(np.uint16)
    pixels[-1, -1] = 4095
    path = write_dicom(tmp_path / "a.dcm", pixels, **{f"{group}FunctionalGroupsSequence": [groups]})
    assert_is_picture(path)
    np.testing.assert_allclose(read_scan(path, GREY, (0, 400)), read_scan(path, GREY), atol=0.02)


@pytest.mark.parametrize("side", [8, 28])
def test_a_picture_in_an_npz_file_is_prepared_as_predict_prepares_it(tmp_path, side: int) -> None:
    pictures = np.random.default_rng(0).integers(0, 256, (2, side, side), np.uint8)
    arrays = {"images": pictures, "labels": np.array([[0], [1]])}
    splits = {f"{split}_{key}": arrays[key] for split in ("train", "test") for key in arrays}
    np.savez(tmp_path / "set.npz", **splits)
    Image.fromarray(pictures[1]).save(tmp_path / "1.png")
    job = Job(studies=(2,), data=Data(npz=str(tmp_path / "set.npz")), network=job_of().network)
    network = network_of(job, 1)
    given = network.images(open_studies(job, NAME).held_out(np.arange(2)).scans)
    np.testing.assert_array_equal(given[1], read_scan(tmp_path / "1.png", network.input_shape))


def test_a_jpeg_2000_file_with_deep_colours_is_refused(tmp_path: Path) -> None:
    Image.new("RGB", (8, 8), (255, 255, 255)).save(path := tmp_path / "scan.jp2")
    assert (read_scan(path, (3, 8, 8)) == 2).all()
    content = path.read_bytes()  # Pillow cannot write one, so each channel is said to have 16 bits
    path.write_bytes(content.replace(b"\x07\x01\x01" * 3, b"\x0f\x01\x01" * 3, 1))
    with pytest.raises(BadInputError, match="JPEG2000 file with several channels of more than 8"):
        read_scan(path, (3, 8, 8))
