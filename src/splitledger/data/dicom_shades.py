"""Turns a DICOM file's stored numbers into shades, as in part 3 of the standard, C.11.

The numbers are rescaled to the modality's unit, and then shown through a window or a table. Real
headers are often wrong. Where only one picture can have been meant, `mend` corrects the header.
Where viewers would disagree, or the header leaves next to nothing to see, the file is refused.

CT and scans of a tracer are measurements. Their window is only how somebody chose to look at them,
so their values alone decide their shades. See journal/physical-units.md.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
import pydicom
from numpy.typing import NDArray
from pydicom.pixels import processing

from splitledger.config.scans import Window
from splitledger.data import contrast
from splitledger.data.pictures import Picture, shades, windowed
from splitledger.errors import BadInputError

_COLOURS = ("Red", "Green", "Blue")
_OPTIONAL = (
    *("RescaleSlope", "RescaleIntercept", "WindowCenter", "WindowWidth", "PresentationLUTShape"),
    *("PixelPaddingValue", "PixelPaddingRangeLimit", "NumberOfFrames", "PixelSpacing"),
    *("ImagePositionPatient", "ImageOrientationPatient"),
)
_OF_TRACERS = "PT", "NM"
_KINDS_OF_TRACERS = "Positron Emission Tomography", "PET Image", "Nuclear Medicine"
_OF_A_WINDOW = "WindowCenter", "WindowWidth", "VOILUTFunction", "VOILUTSequence"
_AIR_TO_BONE_HU = -1000.0, 1000.0
_GREY_UPTAKE = {"BQML": 10_000.0, "GML": 2.5}  # in Bq/ml and in SUV, alike for a usual dose of FDG
_UNITS_OF_CODES = {"Bq/ml": "BQML", "g/ml{SUVbw}": "GML"}  # as an enhanced file names them
_MOST_ABOVE_BONE = 0.01  # of the pixels of a CT that may have lost its intercept
_SHAPE_OF = {"MONOCHROME1": "INVERSE", "MONOCHROME2": "IDENTITY"}


def mend(study: pydicom.Dataset, name: str) -> None:
    """Corrects the header in memory, or refuses it if it could mean two pictures."""
    for tag in _OPTIONAL:
        try:
            given = np.ravel(study.get(tag)).tolist()
        except ValueError:
            raise _no_numbers(tag) from None
        if tag in study and all(each in (None, "") for each in given):
            del study[tag]
    for tag in "ModalityLUTSequence", "VOILUTSequence":
        if tables := study.get(tag):
            study[tag].value = [each for each in tables if _is_filled(each)]
    _mend_rescale(study, name)
    kind, shape = study.get("PhotometricInterpretation"), study.get("PresentationLUTShape")
    if kind in _SHAPE_OF and shape in _SHAPE_OF.values() and shape != _SHAPE_OF[kind]:
        raise BadInputError(
            f"{name} has the PhotometricInterpretation {kind} and the PresentationLUTShape "
            f"{shape}, so some viewers show it as a negative and others do not. Correct the tag "
            "that is wrong: MONOCHROME1 goes with INVERSE, and MONOCHROME2 with IDENTITY."
        )


def numbers(study: pydicom.Dataset, tag: str, count: int) -> NDArray[Any]:
    """Returns the first so many numbers of a tag, or refuses the file with the tag's name."""
    try:
        return np.array([float(each) for each in np.ravel(study.get(tag))[:count]])
    except (TypeError, ValueError):
        raise _no_numbers(tag) from None


def _no_numbers(tag: str) -> BadInputError:
    return BadInputError(
        f"its {tag} has a part that is empty or is not a number with a decimal point. Correct "
        "that tag, or leave the study out."
    )


def _is_filled(table: pydicom.Dataset) -> bool:
    return all(tag in table and not table[tag].is_empty for tag in ("LUTDescriptor", "LUTData"))


def _mend_rescale(study: pydicom.Dataset, name: str) -> None:
    """Completes a rescale of which the header has only a half, or whose slope is 0."""
    slope, intercept = study.get("RescaleSlope"), study.get("RescaleIntercept")
    if slope == 0 and intercept and not study.get("ModalityLUTSequence"):
        raise BadInputError(
            f"{name} has a RescaleSlope of 0, and viewers disagree on whether its RescaleIntercept "
            f"of {float(intercept):g} then counts. Correct the slope, which is usually 1."
        )
    if slope is not None or intercept is not None:
        study.RescaleSlope, study.RescaleIntercept = slope or 1, intercept or 0


def rescaled(stored: NDArray[Any], study: pydicom.Dataset) -> NDArray[Any]:
    """Returns the pixels in the modality's own unit, such as Hounsfield's."""
    if stored.ndim == 4:
        return stored
    if tables := study.get("ModalityLUTSequence"):
        count, first, _ = tables[0].LUTDescriptor
        return _looked_up(stored, _entries(tables[0].LUTData, count, study), first)
    values = processing.apply_modality_lut(stored, study)
    return values.astype(np.float32) if values.dtype == np.float64 else values


def padding(stored: NDArray[Any], study: pydicom.Dataset) -> NDArray[np.bool_]:
    """Marks the pixels that the header says are no part of the picture."""
    if (value := study.get("PixelPaddingValue")) is None:
        return np.zeros(stored.shape, bool)
    ends = np.array([value, study.get("PixelPaddingRangeLimit", value)])
    # Files often give these two tags the wrong sign, such as 63536 for -2000.
    low, high = sorted(ends.astype(np.int16 if study.PixelRepresentation else np.uint16).tolist())
    is_padding: NDArray[np.bool_] = (low <= stored) & (stored <= high)
    return is_padding


def shown(
    frames: Sequence[tuple[NDArray[Any], pydicom.Dataset]], window: Window, arithmetic: int
) -> Picture:
    """Returns shades from 0 to 1, with the channels first, for each file's stored pixels.

    All have one window, or a tissue would change its shade from slice to slice. If the files'
    windows differ, none is used. Before arithmetic 4 the middle file's was.
    """
    values = np.concatenate([rescaled(*each) for each in frames])
    _, study = frames[len(frames) // 2]
    if arithmetic >= 4 and any(_is_measured(each) for _, each in frames):
        return _by_value(values.astype(np.float32, copy=False), frames, window)
    kind, bits = study.PhotometricInterpretation, study.BitsStored
    if kind == "PALETTE COLOR":
        values, bits = _coloured(values, study), 8
    if arithmetic >= 4 and isinstance(window, tuple) and bits < 16:
        contrast.require_storable(_whole_range(study) if values.ndim < 4 else (0, 2**bits), window)
    if values.ndim == 4:
        coloured = Picture.of(np.moveaxis(shades(values, bits, window), -1, 0))
        return coloured._replace(is_stretched=bits > 8 and not window)
    has_one_window = arithmetic < 4 or all(
        each.get(tag) == study.get(tag) for _, each in frames for tag in _OF_A_WINDOW
    )
    grey = _by_its_own_window(values, study, arithmetic) if has_one_window and not window else None
    if grey is None and bits <= 8:
        window = window or _whole_range(study)
    is_stretched = grey is None and not window and modality_of(study) not in _OF_TRACERS
    if arithmetic >= 2:
        is_real = ~np.concatenate([padding(*each) for each in frames])
        given, window = window, _checked(values, grey, is_real, study, window)
        if arithmetic >= 4 and isinstance(given, tuple):
            contrast.require_same_unit(values, given, is_flat=len(values) == 1)
    if grey is None:
        grey = windowed(values, window)
    picture = Picture.of((1 - grey if kind == "MONOCHROME1" else grey)[None])
    return picture._replace(
        is_stretched=is_stretched, is_tomogram=modality_of(study) in ("CT", "MR")
    )


def _is_measured(study: pydicom.Dataset) -> bool:
    """A screenshot of a CT is not: it is in colour, or has 8 bits and no rescale."""
    if study.PhotometricInterpretation not in _SHAPE_OF:
        return False
    if _is_ct(study):
        return study.BitsStored > 8 or _whole_range(study) != (0, 2**study.BitsStored - 1)
    is_of_a_tracer = any(kind in kind_of(study) for kind in _KINDS_OF_TRACERS)
    return is_of_a_tracer or modality_of(study) in _OF_TRACERS


def _is_ct(study: pydicom.Dataset) -> bool:
    return modality_of(study) == "CT" or _unit_of(study) == "HU"


def _unit_of(study: pydicom.Dataset) -> str:
    tables = study.get("ModalityLUTSequence")
    given = tables[0].get("ModalityLUTType") if tables else study.get("RescaleType")
    return str(given or "").strip().upper()


def _by_value(
    values: NDArray[Any], frames: Sequence[tuple[NDArray[Any], pydicom.Dataset]], window: Window
) -> Picture:
    """Uptake has no upper end, so it nears white and never reaches it. Counts are stretched."""
    greys = {_grey_uptake(study) for _, study in frames}
    if not window and len(greys) == 1 and (grey := greys.pop()):
        return Picture.of((1 - grey / (values.clip(0) + grey))[None])
    is_real = ~np.concatenate([padding(*each) for each in frames])
    real = values[is_real] if is_real.any() and not is_real.all() else values
    if not window and any(_is_ct(study) for _, study in frames):
        _require_hounsfield(real, [study for _, study in frames])
        window = _AIR_TO_BONE_HU
    if isinstance(window, tuple):
        contrast.require_within(real, window, is_flat=len(values) == 1)
        if len(values) > 1:  # as one slice may show only air and bone
            contrast.require_same_unit(real, window, is_flat=False)
    else:
        window = float(real.min()), float(real.max())
    return Picture.of(windowed(values, window)[None])


def _grey_uptake(study: pydicom.Dataset) -> float | None:
    """Returns None unless the header says that its rescaled values have a physical unit."""
    unit = str(study.get("Units") or "").strip().upper() or _unit_of(study)
    if codes := study.get("MeasurementUnitsCodeSequence"):  # of a mapping from the stored values
        mapped = [study.get(f"RealWorldValue{each}") or 0 for each in ("Slope", "Intercept")]
        rescale = study.get("RescaleSlope", 1), study.get("RescaleIntercept", 0)
        if np.allclose(mapped, rescale, rtol=1e-3):  # which is written with fewer digits
            unit = _UNITS_OF_CODES.get(str(codes[0].get("CodeValue")), unit)
    return _GREY_UPTAKE.get(unit)


def _require_hounsfield(values: NDArray[Any], studies: Sequence[pydicom.Dataset]) -> None:
    """By the standard, a CT that names no unit is in Hounsfield's."""
    if others := {_unit_of(each) for each in studies} - {"", "HU"}:
        cause = f"its header gives its unit as {min(others)}, and not as HU"
    elif values.min() >= 0 and np.mean(values > _AIR_TO_BONE_HU[1]) > _MOST_ABOVE_BONE:
        cause = f"its values, from {values.min():g} to {values.max():g}, seem to have an offset"
    else:
        return
    raise BadInputError(f"it is a CT scan, but {cause}. {contrast.NAME_A_WINDOW}")


def _checked(
    values: NDArray[Any],
    by_header: NDArray[Any] | None,
    is_real: NDArray[np.bool_],
    study: pydicom.Dataset,
    window: Window,
) -> Window:
    """Refuses shades that would hide the picture. Returns the window, if the header's is unused."""
    if not is_real.any():
        return window
    real, modality = values if is_real.all() else values[is_real], modality_of(study)
    is_x_ray = modality in ("CR", "DX", "MG")
    if by_header is not None:
        # A slice may lie beside the patient, and a scan of a tracer is dark but for a few spots.
        may_be_dark = modality in _OF_TRACERS or (modality in ("CT", "MR") and len(values) == 1)
        contrast.require_visible(real, by_header[is_real], may_be_dark, is_x_ray)
    elif isinstance(window, tuple):
        contrast.require_within(real, window, is_flat=len(values) == 1)
    elif window is None and modality == "CT":
        raise contrast.needs_window("it is a CT scan without a window")
    else:
        if window is None and is_x_ray:
            contrast.require_visible(real, windowed(real, None), is_x_ray=True)
        return float(real.min()), float(real.max())
    return window


def modality_of(study: pydicom.Dataset) -> str:
    return "CT" if "CT Image Storage" in kind_of(study) else str(study.get("Modality") or "")


def kind_of(study: pydicom.Dataset) -> str:
    return pydicom.uid.UID(study.get("SOPClassUID") or "").name


def _by_its_own_window(
    values: NDArray[Any], study: pydicom.Dataset, arithmetic: int
) -> NDArray[Any] | None:
    """Applies the first window or table in the file. Returns None if the file has neither."""
    centre, width = study.get("WindowCenter"), study.get("WindowWidth")
    function = study.get("VOILUTFunction")
    narrowest = 0 if function in ("SIGMOID", "LINEAR_EXACT") else 1
    width = centre is not None and width and float(numbers(study, "WindowWidth", 1)[0])
    if not (width and width > narrowest):
        return _by_its_own_table(values, study, arithmetic) if study.get("VOILUTSequence") else None
    offsets = values - float(numbers(study, "WindowCenter", 1)[0])
    match function:
        case "SIGMOID":
            grey: NDArray[Any] = 0.5 + 0.5 * np.tanh(2 * offsets.astype(np.float64) / width)
        case "LINEAR_EXACT":
            grey = np.clip(offsets / width + 0.5, 0, 1)
        case _:
            grey = np.clip((offsets + 0.5) / (width - 1) + 0.5, 0, 1)
    return grey


def _by_its_own_table(
    values: NDArray[Any], study: pydicom.Dataset, arithmetic: int
) -> NDArray[Any]:
    table = study.VOILUTSequence[0]
    count, first, bits = table.LUTDescriptor
    # `first` is signed if the rescaled values can be. pydicom guesses by the stored ones.
    lowest = _whole_range(study)[0]
    signed = (first + 2**15) % 2**16 - 2**15
    if lowest < 0 and signed + (count % 2**16 or 2**16) > lowest:  # or no value would reach it
        first = signed
    elif study.original_encoding[0]:  # implicit VR, in which the file does not say
        first %= 2**16
    entries = _entries(table.LUTData, count, study)
    if arithmetic >= 2:  # machines misstate the bits, and some tables end one above their white
        bits = max(int(entries.max()) - 1, 1).bit_length()
        entries = entries.clip(max=2**bits - 1)
    grey: NDArray[Any] = _looked_up(values, entries, first) / (2**bits - 1)
    return grey


def _whole_range(study: pydicom.Dataset) -> tuple[float, float]:
    """Of all that a file could store, in up to 16 bits."""
    count = 2 ** min(study.BitsStored, 16)
    stored = np.arange(count) - (count // 2 if study.PixelRepresentation else 0)
    values = rescaled(stored, study)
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
