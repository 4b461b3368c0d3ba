"""DICOM's tables give the shades that the standard says, however they are stored."""

from pathlib import Path

import numpy as np
import pydicom
import pytest

from splitledger.data import dicom

RAMP = np.linspace(0, 1, 256).reshape(16, 16)


def shown(path: Path, stored: np.ndarray, *elements: tuple, kind: str = "MONOCHROME2", vr: str):
    study = pydicom.Dataset()
    study.SOPClassUID = pydicom.uid.ComputedRadiographyImageStorage
    study.set_pixel_data(stored, kind, 8 * stored.itemsize)
    study.file_meta.TransferSyntaxUID = getattr(pydicom.uid, f"{vr}VRLittleEndian")
    for element in elements:
        study.add_new(*element)
    study.save_as(path / "a.dcm", enforce_file_format=True)
    return dicom.read_file(path / "a.dcm", 1, None, 3, True).values[0, 0]


def ramp_table(name: str, first: int, count: int) -> tuple:
    item = pydicom.Dataset()
    item.add_new("LUTDescriptor", "SS" if first < 0 else "US", [count % 2**16, first, 16])
    item.add_new("LUTData", "OW", np.linspace(0, 65535, count).round().astype("<u2").tobytes())
    return f"{name}LUTSequence", "SQ", [item]


each_vr = pytest.mark.parametrize("vr", ["Implicit", "Explicit"])


@each_vr
@pytest.mark.parametrize(
    ("count", "bits", "words"), [(256, 8, "u1"), (256, 8, "<u2"), (4096, 8, "u1"), (256, 16, "<u2")]
)
def test_a_palette(tmp_path: Path, vr: str, count: int, bits: int, words: str) -> None:
    entries, elements = np.linspace(0, 2**bits - 1, count).round().astype(words).tobytes(), []
    for colour in "Red", "Green", "Blue":
        name = f"{colour}PaletteColorLookupTable"
        elements += [(f"{name}Descriptor", "US", [count, 0, bits]), (f"{name}Data", "OW", entries)]
    stored = np.rint(RAMP * (count - 1)).astype(np.min_scalar_type(count - 1))
    found = shown(tmp_path, stored, *elements, kind="PALETTE COLOR", vr=vr)
    np.testing.assert_allclose(found, RAMP, atol=0.005)


@each_vr
@pytest.mark.parametrize(("kind", "intercept"), [("u2", -1024), ("i2", -1024), ("i2", 40000)])
def test_a_voi_table_begins_at_a_rescaled_value(tmp_path, vr: str, kind: str, intercept) -> None:
    rescale = ("RescaleSlope", "DS", 1), ("RescaleIntercept", "DS", intercept)
    stored, table = np.rint(RAMP * 2047).astype(kind), ramp_table("VOI", intercept, 2048)
    np.testing.assert_allclose(shown(tmp_path, stored, table, *rescale, vr=vr), RAMP, atol=0.005)


@each_vr
@pytest.mark.parametrize(("first", "count"), [(-32768, 65536), (-2048, 4096)])
def test_a_modality_table_of_signed_values(tmp_path, vr: str, first: int, count: int) -> None:
    stored = np.rint(first + RAMP * (count - 1)).astype("i2")
    stored[-1, -1] = 32767
    found = shown(tmp_path, stored, ramp_table("Modality", first, count), vr=vr)
    np.testing.assert_allclose(found, RAMP, atol=0.005)


@pytest.mark.filterwarnings("ignore:Invalid value")
def test_a_long_table_of_a_file_that_does_not_say_its_sign(tmp_path: Path) -> None:
    stored = np.rint(-20000 + RAMP * 39999).astype("i2")
    name, kind, [item] = ramp_table("VOI", 2**16 - 20000, 40000)
    found = shown(tmp_path, stored, (name, kind, [item]), vr="Implicit")
    np.testing.assert_allclose(found, RAMP, atol=0.005)


def test_a_voi_table_that_begins_high_although_values_can_be_negative(tmp_path: Path) -> None:
    rescale = ("RescaleSlope", "DS", 1), ("RescaleIntercept", "DS", -1000)
    stored, table = np.rint(34000 + RAMP * 2047).astype("u2"), ramp_table("VOI", 33000, 2048)
    found = shown(tmp_path, stored, table, *rescale, vr="Explicit")
    np.testing.assert_allclose(found, RAMP, atol=0.005)
