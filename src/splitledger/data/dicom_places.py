"""Where a DICOM picture lies in the patient: the grid of a series, and which way up a flat one is.

A volume has one even grid, which a tilted gantry may shear. Slices that lie on no such grid are
refused and not resampled, as tools disagree on the grid of a mask that was drawn on them.
"""

from pathlib import Path
from typing import Any

import numpy as np
import pydicom
from numpy.typing import NDArray

from splitledger.data import dicom_shades
from splitledger.data.pictures import Turn, placed
from splitledger.errors import BadInputError

POSITION, DIRECTIONS, _SPACING = "ImagePositionPatient", "ImageOrientationPatient", "PixelSpacing"
_COUNTS = {POSITION: 3, DIRECTIONS: 6, _SPACING: 2}
_SAME_PLACE_MM = 0.01
_WIDEST_GAP = 1.5  # times the narrowest, between the slices of a series that lacks none
_OFF_THE_GRID = 0.25, 0.5, 0.5  # slices, rows and columns by which a rounded header may miss it
_RESAMPLE = "Export a whole series with one even grid, or resample it by position to a NIfTI file."

_TOWARDS = {  # the letters of PatientOrientation, in DICOM's coordinates
    **{"L": (1, 0, 0), "P": (0, 1, 0), "H": (0, 0, 1)},
    **{"R": (-1, 0, 0), "A": (0, -1, 0), "F": (0, 0, -1)},
}
# Down and across, as mammograms are hung: back to back, with the armpit at the top.
_RIGHT_BREAST, _LEFT_BREAST = ("LP", "FP"), ("RA", "FA")


def is_placed(study: pydicom.Dataset) -> bool:
    return has(study, POSITION) and has(study, DIRECTIONS)


def has(study: pydicom.Dataset, tag: str) -> bool:
    return tag in study and _COUNTS[tag] == study[tag].VM


def numbers(study: pydicom.Dataset, tag: str) -> NDArray[Any]:
    return dicom_shades.numbers(study, tag, _COUNTS[tag])


def affine_of(first: pydicom.Dataset, step: NDArray[Any]) -> NDArray[Any]:
    across, down = numbers(first, DIRECTIONS).reshape(2, 3)
    row_mm, column_mm = np.broadcast_to(numbers(first, _SPACING) if first.get(_SPACING) else 1, 2)
    return placed(step, down * row_mm, across * column_mm, numbers(first, POSITION))


def turn_of(study: pydicom.Dataset) -> Turn:
    """Returns the turn that shows a flat picture or a clip in its usual view, if it says how."""
    steps = numbers(study, DIRECTIONS).reshape(2, 3)[::-1] if has(study, DIRECTIONS) else None
    if steps is None or not np.cross(*steps).any():
        steps = _steps_by_letters(study)
    if steps is None:
        return Turn()
    if study.get("Modality") != "MG" and "Mammography" not in dicom_shades.kind_of(study):
        return Turn.nearest(steps)
    # A breast of no stated side is hung as a left one, so that its mirror image is still the same.
    is_right = (study.get("ImageLaterality") or study.get("Laterality")) == "R"
    views = _RIGHT_BREAST if is_right else _LEFT_BREAST
    return Turn.nearest(steps, np.array([[_TOWARDS[each] for each in view] for view in views]))


def _steps_by_letters(study: pydicom.Dataset) -> NDArray[Any] | None:
    """Down and across. Any further letters only refine the first, and decide no turn."""
    given = [str(each or "").strip().upper() for each in np.ravel(study.get("PatientOrientation"))]
    if not any(given) or study.get("AnatomicalOrientationType") == "QUADRUPED":  # of other letters
        return None
    if len(given) == 1 and _is_a_word(given[0]):
        return None
    if len(given) == 2 and all(each and set(each) <= _TOWARDS.keys() for each in given):
        steps = np.array([_TOWARDS[each[0]] for each in reversed(given)])
        if np.cross(*steps).any():
            return steps
    spelt = "\\".join(given)
    raise BadInputError(
        f"its PatientOrientation, {spelt}, does not name two directions such as L\\F, so the "
        "picture may be mirrored. Correct that tag, or empty it to take the picture as stored."
    )


def _is_a_word(value: str) -> bool:
    """Some archives put a view there, such as CC or MLO. But RF may be R\\F without its stroke."""
    return value in ("PA", "AP") or (value.isalpha() and not set(value) <= _TOWARDS.keys())


def sort_by_position(slices: list[pydicom.Dataset], must_be_even: bool) -> NDArray[Any] | None:
    """Returns where the volume lies, or None if the slices do not make one."""
    if not all(map(is_placed, slices)):
        return None
    across, down = numbers(slices[0], DIRECTIONS).reshape(2, 3)
    normal = np.cross(across, down)
    slices.sort(key=lambda each: float(numbers(each, POSITION) @ normal))
    corners = np.array([numbers(each, POSITION) for each in slices])
    gaps_mm = np.diff(corners @ normal)
    if gaps_mm.max() < _SAME_PLACE_MM:
        return None
    if gaps_mm.min() < _SAME_PLACE_MM:
        raise BadInputError(
            f"{_pair(slices, gaps_mm.argmin())} have the same position. Remove the copy, or keep "
            "only one phase or echo."
        )
    if gaps_mm.max() > _WIDEST_GAP * gaps_mm.min():
        raise _uneven(slices, gaps_mm)
    affine = affine_of(slices[0], (corners[-1] - corners[0]) / len(gaps_mm))
    if must_be_even:
        _require_on_the_grid(slices, affine, gaps_mm)
    return affine


def _require_on_the_grid(
    slices: list[pydicom.Dataset], affine: NDArray[Any], gaps_mm: NDArray[Any]
) -> None:
    """Each slice's own header must put its four corners where the volume's affine does."""
    rows, columns = (0, slices[0].Rows - 1), (0, slices[0].Columns - 1)
    corners = np.array([[0, row, column, 1] for row in rows for column in columns]).T
    own = np.array([affine_of(each, np.zeros(3)) @ corners for each in slices])[:, :3]
    steps = np.arange(len(slices))[:, None, None] * affine[:3, :1]
    off_mm = own - (affine @ corners)[:3] - steps
    is_off = np.abs(np.linalg.pinv(affine[:3, :3]) @ off_mm).max(2) > _OFF_THE_GRID
    if is_off[:, 0].any() and np.ptp(gaps_mm) > _SAME_PLACE_MM:
        raise _uneven(slices, gaps_mm)
    if is_off.any():
        apart_mm = np.linalg.norm(off_mm, axis=1).max(1)
        raise BadInputError(
            f"{name_of(slices[apart_mm.argmax()])} lies {apart_mm.max():.3g} mm off the grid of "
            f"its slices, by its {POSITION}, {DIRECTIONS} or {_SPACING}. {_RESAMPLE}"
        )


def _uneven(slices: list[pydicom.Dataset], gaps_mm: NDArray[Any]) -> BadInputError:
    """Blames a lost slice only if the slices' numbers have a gap there too."""
    widest = gaps_mm.argmax()
    gap = (
        f"between {_pair(slices, widest)}, which are {gaps_mm.max():.3g} mm apart where others are "
        f"{gaps_mm.min():.3g} mm"
    )
    first, second = (each.get("InstanceNumber") for each in slices[widest : widest + 2])
    is_wide = gaps_mm.max() > _WIDEST_GAP * gaps_mm.min()
    if is_wide and first is not None and second is not None and abs(int(first) - int(second)) > 1:
        fix = "Export the whole series again, or leave the study out."
        return BadInputError(f"a slice is missing {gap}. {fix}")
    return BadInputError(f"its slices have an uneven spacing, as {gap}. {_RESAMPLE}")


def sort_by_number(slices: list[pydicom.Dataset]) -> None:
    fix = "Export the whole series again, or leave the study out."
    if any(each.get("InstanceNumber") is None for each in slices):
        raise BadInputError(f"its files have neither positions nor numbers to order them. {fix}")
    slices.sort(key=lambda each: int(each.InstanceNumber))
    steps = np.diff([int(each.InstanceNumber) for each in slices])
    if (steps != 1).any():
        pair = _pair(slices, (steps != 1).argmax())
        raise BadInputError(f"a frame is missing or repeated between {pair}. {fix}")


def _pair(slices: list[pydicom.Dataset], first: np.intp) -> str:
    return f"{name_of(slices[first])} and {name_of(slices[first + 1])}"


def name_of(study: pydicom.Dataset) -> str:
    return Path(str(study.filename)).name
