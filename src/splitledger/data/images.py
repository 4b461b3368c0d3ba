"""Turns a DICOM, PNG or JPEG file into a scan: upright, as a viewer shows it, from -2 to 2.

Whatever has no scale of its own, as a 16-bit PNG or a DICOM file without a window, is stretched
from its darkest pixel to its brightest. The picture is then resized to the network's input, without
keeping its proportions. It is grey unless the network takes three channels and the file has colour.
"""

import os
import warnings
from pathlib import Path
from typing import Any

import numpy as np
import pydicom
from numpy.typing import NDArray
from PIL import Image, ImageOps, UnidentifiedImageError
from pydicom.pixels import processing

from splitledger.learning.studies import Floats, Shape

_SUFFIXES = (".png", ".jpg", ".jpeg", ".jp2", ".tif", ".tiff")
_LUMA = (0.299, 0.587, 0.114)

# Real files break the standard in small ways, and each would be remarked on.
warnings.filterwarnings("ignore", module="pydicom")


def is_scan(path: Path) -> bool:
    """Whether it is meant to be one, among the other things that lie in a folder."""
    if not path.is_file() or path.name.startswith(".") or path.name == "DICOMDIR":
        return False
    return path.suffix.lower() in _SUFFIXES or not os.access(path, os.R_OK) or _is_dicom(path)


def read_scan(path: Path, shape: Shape) -> Floats:
    """Has one channel or `shape`'s three. A bad file may raise anything."""
    picture = _from_dicom(path) if _is_dicom(path) else _from_picture(path)
    planes = [picture] if picture.ndim == 2 else list(np.moveaxis(picture, -1, 0))
    if len(planes) == 3 and shape[0] != 3:
        planes = [sum(share * plane for share, plane in zip(_LUMA, planes, strict=True))]
    return 4 * resized(planes, shape) - 2


def patient_id(path: Path) -> str:
    """Empty unless it is a DICOM file that has one."""
    if not _is_dicom(path):
        return ""
    header = pydicom.dcmread(path, force=True, stop_before_pixels=True, specific_tags=["PatientID"])
    return str(header.get("PatientID") or "").strip()


def resized(planes: list[Any], shape: Shape) -> Floats:
    """Averages over all the pixels that a new one covers."""
    pictures = (Image.fromarray(np.asarray(plane, np.float32)) for plane in planes)
    size = (shape[2], shape[1])
    return np.stack([np.asarray(each.resize(size, Image.Resampling.BILINEAR)) for each in pictures])


def _is_dicom(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(132)[128:] == b"DICM" or path.suffix.lower() == ".dcm"


def _from_picture(path: Path) -> NDArray[Any]:
    """From 0 to 1, with any colours last."""
    try:
        with Image.open(path, formats=("PNG", "JPEG", "JPEG2000", "TIFF")) as opened:
            picture = ImageOps.exif_transpose(opened)
    except UnidentifiedImageError:
        raise ValueError("it is no DICOM, PNG or JPEG file") from None
    if picture.mode.startswith(("I", "F")):
        return _stretched(np.asarray(picture))
    if picture.has_transparency_data:
        black = Image.new("RGBA", picture.size, "black")
        picture = Image.alpha_composite(black, picture.convert("RGBA"))
    return _shares(np.asarray(picture.convert("L" if picture.mode in ("1", "L") else "RGB")), 255)


def _from_dicom(path: Path) -> NDArray[Any]:
    study = pydicom.dcmread(path, force=True)
    if "PixelData" not in study:
        raise ValueError("it holds no picture")
    if (frames := int(study.get("NumberOfFrames") or 1)) > 1:
        raise ValueError(f"it holds {frames} frames, and a study is one")
    # Files from before the standard had a header are of this syntax.
    if "TransferSyntaxUID" not in study.file_meta:
        study.file_meta.TransferSyntaxUID = pydicom.uid.ImplicitVRLittleEndian
    stored, kind = study.pixel_array, study.PhotometricInterpretation
    if kind == "PALETTE COLOR":
        coloured = processing.apply_color_lut(stored, study)[..., :3]
        return _shares(coloured, np.iinfo(coloured.dtype).max)
    if stored.ndim == 3:
        return _shares(stored, 2**study.BitsStored - 1)
    shown = _windowed(processing.apply_modality_lut(stored, study), study)
    return 1 - shown if kind == "MONOCHROME1" else shown


def _windowed(values: NDArray[Any], study: pydicom.Dataset) -> NDArray[Any]:
    """By the first window or table in the file, as in part 3 of the standard, C.11.2."""
    centre, width = study.get("WindowCenter"), study.get("WindowWidth")
    shown: NDArray[Any]
    if centre is not None and width and (width := float(np.ravel(width)[0])) > 1:
        offsets = values - float(np.ravel(centre)[0])
        match study.get("VOILUTFunction"):
            case "SIGMOID":
                shown = 0.5 + 0.5 * np.tanh(2 * offsets / width)
            case "LINEAR_EXACT":
                shown = np.clip(offsets / width + 0.5, 0, 1)
            case _:
                shown = np.clip((offsets + 0.5) / (width - 1) + 0.5, 0, 1)
    elif tables := study.get("VOILUTSequence"):
        white = 2 ** tables[0].LUTDescriptor[2] - 1
        shown = processing.apply_voi(np.rint(values).astype(np.int64), study) / white
    else:
        shown = values / 255 if values.dtype == np.uint8 else _stretched(values)
    return shown


def _stretched(values: NDArray[Any]) -> NDArray[Any]:
    darkest, brightest = float(values.min()), float(values.max())
    return _shares(values - darkest, brightest - darkest or 1)


def _shares(values: NDArray[Any], white: float) -> NDArray[Any]:
    shares: NDArray[Any] = values / white
    return shares
