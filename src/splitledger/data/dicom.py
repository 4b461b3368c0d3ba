"""Reads DICOM as a viewer shows it: a picture, a cine loop in one file, or a series in a folder."""

import re
import warnings
from pathlib import Path
from typing import Any

import numpy as np
import pydicom
from numpy.typing import NDArray
from pydicom.pixels.utils import pixel_array

from splitledger.config.scans import Window
from splitledger.config.versions import NEWEST
from splitledger.data import dicom_shades
from splitledger.data.decoders import raise_if_passing, unreadable, why
from splitledger.data.pictures import Picture, evenly, placed
from splitledger.errors import BadInputError

_SAME_PLACE_MM = 0.01
_WIDEST_GAP = 1.5  # times the narrowest, between the slices of a series that lacks none
_PREAMBLE_BYTES = 128

_GROUPS = (  # in which an enhanced file keeps what any other has at its top level
    *("PixelValueTransformationSequence", "FrameVOILUTSequence", "PixelMeasuresSequence"),
    *("PlanePositionSequence", "PlaneOrientationSequence"),
)

# Real files break the standard in small ways, and each would be remarked on.
warnings.filterwarnings("ignore", module="pydicom")


def is_dicom(path: Path) -> bool:
    if not path.is_file() or _is_bookkeeping(path):
        return False
    with path.open("rb") as file:
        return (
            file.read(_PREAMBLE_BYTES + 4)[_PREAMBLE_BYTES:] == b"DICM"
            or path.suffix.lower() == ".dcm"
        )


def _is_bookkeeping(path: Path) -> bool:
    return path.name.startswith(".") or path.name == "DICOMDIR"


def files_in(folder: Path) -> list[Path]:
    return sorted(filter(is_dicom, folder.iterdir()))


def is_clip(path: Path) -> bool:
    return _frames(_header(path, "NumberOfFrames")) > 1


def patient_id(path: Path) -> str:
    """Of a file, or of the series in a folder. Empty unless it is DICOM and has one.

    Raises `ValueError`, with the fix, if the header cannot be read.
    """
    try:
        first = next(filter(is_dicom, sorted(path.iterdir()) if path.is_dir() else [path]), None)
        return str(_header(first, "PatientID").get("PatientID") or "").strip() if first else ""
    except Exception as error:
        raise_if_passing(error)
        raise ValueError(unreadable(why(error))) from None


def read_file(
    path: Path, frames: int, window: Window, arithmetic: int = NEWEST.arithmetic
) -> Picture:
    """Of a clip it takes so many frames, evenly. To average them would blur what moves."""
    study = _read(path, arithmetic)
    is_enhanced = "Enhanced" in pydicom.uid.UID(study.get("SOPClassUID") or "").name
    if _frames(study) > 1 and (is_enhanced or "PerFrameFunctionalGroupsSequence" in study):
        raise BadInputError(
            "it is an enhanced multi-frame file, whose geometry is not read. Convert it to NIfTI, "
            "for example with dcm2niix."
        )
    stored = study.pixel_array[None] if _frames(study) == 1 else _some_frames(study, frames)
    values = dicom_shades.shown([(stored, study)], window, arithmetic)
    plane = _affine(study, np.zeros(3)) if _frames(study) == 1 and _is_placed(study) else None
    return Picture(values, (_frames(study), *values.shape[2:]), plane=plane)


def read_series(
    folder: Path, frames: int, window: Window, arithmetic: int = NEWEST.arithmetic
) -> Picture:
    """Slices are ordered by their positions. If all have the same, they are a clip's frames."""
    paths = files_in(folder)
    if arithmetic >= 2:
        _require_none_broken(folder, paths)
    slices = [_read(path, arithmetic) for path in paths]
    _require_one_series(slices)
    affine = _sort_by_position(slices)
    size = (len(slices), slices[0].Rows, slices[0].Columns)
    if affine is None:
        _sort_by_number(slices)
        slices = [slices[frame] for frame in evenly(frames, len(slices))]
    stored = [(pixel_array(each)[None], each) for each in slices]
    picture = Picture(dicom_shades.shown(stored, window, arithmetic), size)
    return picture if affine is None else picture.upright(affine)


def _read(path: Path, arithmetic: int = NEWEST.arithmetic) -> pydicom.FileDataset:
    study = pydicom.dcmread(path, force=True)
    if "PixelData" not in study:
        raise ValueError(f"{path.name} contains no image")
    # Files from before the standard had a header are of this syntax.
    if "TransferSyntaxUID" not in study.file_meta:
        study.file_meta.TransferSyntaxUID = pydicom.uid.ImplicitVRLittleEndian
    if _frames(study) == 1:
        _lift_groups(study)
    if arithmetic >= 2:
        dicom_shades.mend(study, path.name)
    return study


def _lift_groups(study: pydicom.Dataset) -> None:
    for name in ("SharedFunctionalGroupsSequence", "PerFrameFunctionalGroupsSequence"):
        for groups in study.get(name) or ():
            for group in filter(None, map(groups.get, _GROUPS)):
                study.update(group[0])


def _header(path: Path, tag: str) -> pydicom.Dataset:
    return pydicom.dcmread(path, force=True, stop_before_pixels=True, specific_tags=[tag])


def _frames(study: pydicom.Dataset) -> int:
    return int(study.get("NumberOfFrames") or 1)


def _some_frames(study: pydicom.Dataset, count: int) -> NDArray[Any]:
    indices = evenly(count, _frames(study)).tolist()
    return np.stack([pixel_array(study, index=index) for index in indices])


# The order of a series.


def _require_none_broken(folder: Path, slices: list[Path]) -> None:
    """Refuses a folder in which a file seems to be a slice, but is not DICOM.

    A slice that is lost at either end of a series leaves no gap, so nothing else would notice.
    """
    patterns, suffixes = set(map(_pattern, slices)), set(map(_suffix, slices))
    for path in sorted({*folder.iterdir()} - {*slices}):
        if _is_bookkeeping(path) or path.is_dir() or _suffix(path) not in suffixes:
            continue
        if _pattern(path) in patterns or _is_blank(path):
            raise BadInputError(
                f"{path.name} lies among its slices, but is empty or is not DICOM. Export the "
                "whole series again. If that file is no slice, take it out of the folder."
            )


def _pattern(path: Path) -> str:
    return re.sub(r"\d+", "0", path.name)


def _suffix(path: Path) -> str:
    """Returns nothing for a number, as a slice is often named after its UID."""
    return "" if path.suffix[1:].isdigit() else path.suffix.lower()


def _is_blank(path: Path) -> bool:
    """Tells whether a file is a broken link, or begins with nothing but zeros, if anything."""
    if not path.is_file():
        return path.is_symlink()
    with path.open("rb") as file:
        return not any(file.read(_PREAMBLE_BYTES))


def _require_one_series(slices: list[pydicom.FileDataset]) -> None:
    fix = "Give each series a folder of its own, and name that folder."
    if len(slices) < 2:
        raise BadInputError(
            f"its folder has {len(slices)} DICOM files, which is too few for a series. {fix}"
        )
    if (count := len({each.get("SeriesInstanceUID") for each in slices})) > 1:
        raise BadInputError(f"its folder has {count} series. {fix}")
    for each in slices:
        if _frames(each) > 1:
            raise BadInputError(
                f"{_name(each)} is a clip by itself. Name that file, and not its folder."
            )
        facing = [own.get("ImageOrientationPatient") or [0] * 6 for own in (each, slices[0])]
        is_as_large = (each.Rows, each.Columns) == (slices[0].Rows, slices[0].Columns)
        if not (is_as_large and np.allclose(facing[0], facing[1], atol=0.01)):
            raise BadInputError(
                f"{_name(each)} and {_name(slices[0])} differ in size or direction. Take the file "
                "that does not belong, such as a localiser, out of the folder."
            )


def _sort_by_position(slices: list[pydicom.FileDataset]) -> NDArray[Any] | None:
    """Returns where the volume lies, or None if the files do not make one."""
    if not all(map(_is_placed, slices)):
        return None
    across, down = np.array(slices[0].ImageOrientationPatient, float).reshape(2, 3)
    normal = np.cross(across, down)
    slices.sort(key=lambda each: float(np.array(each.ImagePositionPatient, float) @ normal))
    corners = np.array([each.ImagePositionPatient for each in slices], float)
    gaps_mm = np.diff(corners @ normal)
    if gaps_mm.max() < _SAME_PLACE_MM:
        return None
    if gaps_mm.min() < _SAME_PLACE_MM:
        raise BadInputError(
            f"{_pair(slices, gaps_mm.argmin())} have the same position. Remove the copy, or keep "
            "one phase or echo in the folder."
        )
    if gaps_mm.max() > _WIDEST_GAP * gaps_mm.min():
        raise BadInputError(
            f"a slice is missing between {_pair(slices, gaps_mm.argmax())}, which are "
            f"{gaps_mm.max():.3g} mm apart where others are {gaps_mm.min():.3g} mm. Export the "
            "whole series again, or leave the study out."
        )
    return _affine(slices[0], (corners[-1] - corners[0]) / len(gaps_mm))


def _is_placed(study: pydicom.Dataset) -> bool:
    tags = {"ImagePositionPatient": 3, "ImageOrientationPatient": 6}
    return all(tag in study and count == study[tag].VM for tag, count in tags.items())


def _affine(first: pydicom.Dataset, step: NDArray[Any]) -> NDArray[Any]:
    across, down = np.array(first.ImageOrientationPatient, float).reshape(2, 3)
    row_mm, column_mm = np.broadcast_to(np.array(first.get("PixelSpacing") or 1, float), 2)
    corner = np.array(first.ImagePositionPatient, float)
    return placed(step, down * row_mm, across * column_mm, corner)


def _sort_by_number(slices: list[pydicom.FileDataset]) -> None:
    fix = "Export the whole series again, or leave the study out."
    if any(each.get("InstanceNumber") is None for each in slices):
        raise BadInputError(f"its files have neither positions nor numbers to order them. {fix}")
    slices.sort(key=lambda each: int(each.InstanceNumber))
    steps = np.diff([int(each.InstanceNumber) for each in slices])
    if (steps != 1).any():
        pair = _pair(slices, (steps != 1).argmax())
        raise BadInputError(f"a frame is missing or repeated between {pair}. {fix}")


def _pair(slices: list[pydicom.FileDataset], first: np.intp) -> str:
    return f"{_name(slices[first])} and {_name(slices[first + 1])}"


def _name(study: pydicom.FileDataset) -> str:
    return Path(str(study.filename)).name
