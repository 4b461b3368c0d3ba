"""Reads DICOM as a viewer shows it: a picture, a cine loop in one file, or a series in a folder."""

import warnings
from pathlib import Path
from typing import Any

import numpy as np
import pydicom
from numpy.typing import NDArray
from pydicom.pixels import processing
from pydicom.pixels.utils import pixel_array

from splitledger.data.pictures import Picture, Window, evenly, placed, shades, windowed
from splitledger.errors import BadInputError

_SAME_PLACE_MM = 0.01
_WIDEST_GAP = 1.5  # times the narrowest, between the slices of a series that lacks none
_COLOURS = ("Red", "Green", "Blue")

_GROUPS = (  # in which an enhanced file keeps what any other has at its top level
    *("PixelValueTransformationSequence", "FrameVOILUTSequence", "PixelMeasuresSequence"),
    *("PlanePositionSequence", "PlaneOrientationSequence"),
)

# Real files break the standard in small ways, and each would be remarked on.
warnings.filterwarnings("ignore", module="pydicom")


def is_dicom(path: Path) -> bool:
    if not path.is_file() or path.name.startswith(".") or path.name == "DICOMDIR":
        return False
    with path.open("rb") as file:
        return file.read(132)[128:] == b"DICM" or path.suffix.lower() == ".dcm"


def files_in(folder: Path) -> list[Path]:
    return sorted(filter(is_dicom, folder.iterdir()))


def is_clip(path: Path) -> bool:
    return _frames(_header(path, "NumberOfFrames")) > 1


def patient_id(path: Path) -> str:
    """Of a file, or of the series in a folder. Empty unless it is DICOM and has one."""
    first = next(filter(is_dicom, sorted(path.iterdir()) if path.is_dir() else [path]), None)
    return str(_header(first, "PatientID").get("PatientID") or "").strip() if first else ""


def read_file(path: Path, frames: int, window: Window) -> Picture:
    """Of a clip it takes so many frames, evenly. To average them would blur what moves."""
    study = _read(path)
    is_enhanced = "Enhanced" in pydicom.uid.UID(study.get("SOPClassUID") or "").name
    if _frames(study) > 1 and (is_enhanced or "PerFrameFunctionalGroupsSequence" in study):
        raise BadInputError(
            "it is an enhanced multi-frame file, whose geometry is not read. Convert it to NIfTI, "
            "for example with dcm2niix."
        )
    stored = study.pixel_array[None] if _frames(study) == 1 else _some_frames(study, frames)
    values = _shown(_rescaled(stored, study), study, window)
    plane = _affine(study, np.zeros(3)) if _frames(study) == 1 and _is_placed(study) else None
    return Picture(values, (_frames(study), *values.shape[2:]), plane=plane)


def read_series(folder: Path, frames: int, window: Window) -> Picture:
    """Slices are ordered by their positions. If all have the same, they are a clip's frames."""
    slices = [_read(path) for path in files_in(folder)]
    _require_one_series(slices)
    affine = _sort_by_position(slices)
    size = (len(slices), slices[0].Rows, slices[0].Columns)
    if affine is None:
        _sort_by_number(slices)
        slices = [slices[frame] for frame in evenly(frames, len(slices))]
    planes = np.concatenate([_rescaled(pixel_array(each)[None], each) for each in slices])
    # One window for all, or a tissue would change its shade from slice to slice.
    picture = Picture(_shown(planes, slices[len(slices) // 2], window), size)
    return picture if affine is None else picture.upright(affine)


def _read(path: Path) -> pydicom.FileDataset:
    study = pydicom.dcmread(path, force=True)
    if "PixelData" not in study:
        raise ValueError(f"{path.name} contains no image")
    # Files from before the standard had a header are of this syntax.
    if "TransferSyntaxUID" not in study.file_meta:
        study.file_meta.TransferSyntaxUID = pydicom.uid.ImplicitVRLittleEndian
    if _frames(study) == 1:
        _lift_groups(study)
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


# The shades.


def _rescaled(stored: NDArray[Any], study: pydicom.Dataset) -> NDArray[Any]:
    """In the modality's own unit, such as Hounsfield's."""
    if stored.ndim == 4:
        return stored
    if tables := study.get("ModalityLUTSequence"):
        count, first, _ = tables[0].LUTDescriptor
        return _looked_up(stored, _entries(tables[0].LUTData, count, study), first)
    values = processing.apply_modality_lut(stored, study)
    return values.astype(np.float32) if values.dtype == np.float64 else values


def _shown(frames: NDArray[Any], study: pydicom.Dataset, window: Window) -> NDArray[Any]:
    """From 0 to 1, with the channels first."""
    kind, bits = study.PhotometricInterpretation, study.BitsStored
    if kind == "PALETTE COLOR":
        frames, bits = _coloured(frames, study), 8
    if frames.ndim == 4:
        return np.moveaxis(shades(frames, bits, window), -1, 0)
    shown = windowed(frames, window) if window else _by_its_own_window(frames, study)
    return (1 - shown if kind == "MONOCHROME1" else shown)[None]


def _by_its_own_window(values: NDArray[Any], study: pydicom.Dataset) -> NDArray[Any]:
    """By the first window or table in the file, as in part 3 of the standard, C.11.2."""
    centre, width = study.get("WindowCenter"), study.get("WindowWidth")
    function = study.get("VOILUTFunction")
    narrowest = 0 if function in ("SIGMOID", "LINEAR_EXACT") else 1
    shown: NDArray[Any]
    if centre is not None and width and (width := float(np.ravel(width)[0])) > narrowest:
        offsets = values - float(np.ravel(centre)[0])
        match function:
            case "SIGMOID":
                shown = 0.5 + 0.5 * np.tanh(2 * offsets.astype(np.float64) / width)
            case "LINEAR_EXACT":
                shown = np.clip(offsets / width + 0.5, 0, 1)
            case _:
                shown = np.clip((offsets + 0.5) / (width - 1) + 0.5, 0, 1)
    elif tables := study.get("VOILUTSequence"):
        count, first, bits = tables[0].LUTDescriptor
        # `first` is signed if the rescaled values can be. pydicom guesses by the stored ones.
        lowest = _whole_range(study)[0]
        signed = (first + 2**15) % 2**16 - 2**15
        if lowest < 0 and signed + (count % 2**16 or 2**16) > lowest:  # or no value would reach it
            first = signed
        elif study.original_encoding[0]:  # implicit VR, in which the file does not say
            first %= 2**16
        shown = _looked_up(values, _entries(tables[0].LUTData, count, study), first) / (2**bits - 1)
    else:
        shown = windowed(values, _whole_range(study) if study.BitsStored <= 8 else None)
    return shown


def _whole_range(study: pydicom.Dataset) -> tuple[float, float]:
    """Of all that a file could store, in up to 16 bits."""
    count = 2 ** min(study.BitsStored, 16)
    stored = np.arange(count) - (count // 2 if study.PixelRepresentation else 0)
    values = _rescaled(stored, study)
    return float(values.min()), float(values.max())


def _coloured(stored: NDArray[Any], study: pydicom.Dataset) -> NDArray[Any]:
    """From 0 to 255. Entries of 8 bits may lie in words of 16, whatever the descriptor says."""
    count, first, bits = study.RedPaletteColorLookupTableDescriptor
    if "RedPaletteColorLookupTableData" in study:
        tables = (study.get(f"{each}PaletteColorLookupTableData") for each in _COLOURS)
        palette = np.stack([_entries(table, count, study) for table in tables], -1)
    elif (count or 2**16) <= 2**bits:  # it is stored in segments
        palette = processing.apply_color_lut(first + np.arange(count or 2**16), study)[:, :3]
    else:
        raise BadInputError("its segmented palette is too long to be read. Convert it to RGB.")
    return _looked_up(stored, palette / (257 if palette.max() > 255 else 1), first)


def _entries(given: Any, count: int, study: pydicom.Dataset) -> NDArray[Any]:
    """Of a table, whose words hold one entry each, or two of 8 bits."""
    if isinstance(given, bytes):
        given = np.frombuffer(given, "<u2" if study.original_encoding[1] else ">u2")
    words, count = np.ravel(given).astype("<u2"), count % 2**16 or 2**16
    if len(words) < count and len(words) != (count + 1) // 2:
        raise ValueError("one of its lookup tables is cut short")
    return (words if len(words) >= count else words.view(np.uint8))[:count]


def _looked_up(values: NDArray[Any], entries: NDArray[Any], first: int) -> NDArray[Any]:
    """pydicom would hold the indices in 8 or 16 bits, where they wrap."""
    whole = np.rint(values) if values.dtype.kind == "f" else values
    found: NDArray[Any] = entries.take(whole.astype(np.int64) - first, axis=0, mode="clip")
    return found
