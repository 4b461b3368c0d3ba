"""Reads DICOM: a picture, a cine loop, or a volume as a series in a folder or an enhanced file."""

import itertools
import re
import warnings
from collections.abc import Collection, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pydicom
from numpy.typing import NDArray
from pydicom.pixels.utils import pixel_array

from splitledger.config.scans import Window
from splitledger.data import dicom_places, dicom_shades
from splitledger.data.decoders import raise_if_passing, unreadable, why
from splitledger.data.dicom_places import DIRECTIONS, POSITION, is_placed, name_of
from splitledger.data.pictures import Picture, evenly
from splitledger.errors import BadInputError

Stored = Path | pydicom.Dataset  # a file, or the same as a PACS has sent it

_PREAMBLE_BYTES = 128
_OF_SLICES = "CT", "MR", "PT"  # modalities whose every picture has a place in the patient
_PLACES_OF_FRAMES = "SliceVector", "SliceLocationVector", "GridFrameOffsetVector"

_GROUPS = (  # in which an enhanced file keeps what any other has at its top level
    *("PixelValueTransformationSequence", "FrameVOILUTSequence", "PixelMeasuresSequence"),
    *("PlanePositionSequence", "PlaneOrientationSequence", "PatientOrientationInFrameSequence"),
    "RealWorldValueMappingSequence",
)
_SHARED, _PER_FRAME = "SharedFunctionalGroupsSequence", "PerFrameFunctionalGroupsSequence"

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


def may_be_dicom(path: Path) -> bool:
    """Also says so of a file without the preamble, which begins with a tag of group 2 or 8."""
    if (is_known := is_dicom(path)) or not path.is_file() or _is_bookkeeping(path):
        return is_known
    with path.open("rb") as file:
        return file.read(2) in (b"\x02\0", b"\x08\0", b"\0\x08")


def _is_bookkeeping(path: Path) -> bool:
    return path.name.startswith(".") or path.name == "DICOMDIR"


def files_in(folder: Path) -> list[Path]:
    paths = sorted(folder.iterdir())
    return [*filter(is_dicom, paths)] or [*filter(may_be_dicom, paths)]


def is_clip(path: Path) -> bool:
    return _frames(_header(path, "NumberOfFrames")) > 1


def patient_id(path: Path) -> str:
    """Of a file, or of the series in a folder. Empty unless it is DICOM and has one.

    Raises `ValueError`, with the fix, if the header cannot be read.
    """
    try:
        paths = sorted(path.iterdir()) if path.is_dir() else [path]
        first = next(itertools.chain(filter(is_dicom, paths), filter(may_be_dicom, paths)), None)
        return str(_header(first, "PatientID").get("PatientID") or "").strip() if first else ""
    except Exception as error:
        raise_if_passing(error)
        raise ValueError(unreadable(why(error))) from None


def read_file(path: Stored, frames: int, window: Window, arithmetic: int, mends: bool) -> Picture:
    """Of a clip it takes so many frames, evenly. To average them would blur what moves."""
    study = _read(path, mends)
    if arithmetic >= 4 and _frames(study) > 1:
        if volume := _volume_in(study, window, arithmetic):
            return volume
        _lift(study, study.get(_SHARED) or ())
    if arithmetic >= 2:
        dicom_shades.mend(study, name_of(study))
    if _frames(study) > 1:
        _require_clip(study, arithmetic)
    stored = _stored(study, frames, mends)
    picture = dicom_shades.shown([(stored, study)], window, arithmetic)
    if arithmetic >= 3 and not dicom_places.has(
        study, POSITION
    ):  # its directions alone say how to turn it
        study.ImagePositionPatient = [0, 0, 0]
    if _frames(study) == 1 and is_placed(study):
        picture = picture._replace(plane=dicom_places.affine_of(study, np.zeros(3)))
    turn = dicom_places.turn_of(study) if arithmetic >= 4 else None
    return picture._replace(size=(_frames(study), study.Rows, study.Columns), turn=turn)


def _volume_in(study: pydicom.Dataset, window: Window, arithmetic: int) -> Picture | None:
    """Reads an enhanced file as the series of its frames. Returns None unless they are slices."""
    if len(study.get(_PER_FRAME) or ()) != _frames(study):
        return None
    slices = []
    for number, groups in enumerate(study[_PER_FRAME].value, start=1):
        slices.append(each := pydicom.Dataset())
        each.update(study)
        each.set_original_encoding(*study.original_encoding)
        _lift(each, [*(study.get(_SHARED) or ()), groups])
        each.add_new("InstanceNumber", "IS", number)
        each.filename = f"frame {number}"
    _require_same_tags(slices)
    for each in slices:
        dicom_shades.mend(each, name_of(each))
    if (affine := dicom_places.sort_by_position(slices, must_be_even=True)) is None:
        return None
    every = _stored(study, _frames(study), mends=True)
    stored = [(every[each.InstanceNumber - 1][None], each) for each in slices]
    return dicom_shades.shown(stored, window, arithmetic).upright(affine)


def read_series(
    folder: Path, frames: int, window: Window, arithmetic: int, is_new: bool
) -> Picture:
    paths = files_in(folder)
    # A slice that is lost at either end of a series leaves no gap, so nothing else would notice.
    for path in broken_among(sorted(folder.iterdir()), paths) if arithmetic >= 2 else ():
        raise BadInputError(
            f"{path.name} lies among its slices, but is empty or is not DICOM. Export the "
            "whole series again. If that file is no slice, take it out of the folder."
        )
    return read_slices(paths, frames, window, arithmetic, is_new)


def read_slices(
    paths: Sequence[Stored], frames: int, window: Window, arithmetic: int, is_new: bool
) -> Picture:
    """Slices are ordered by their positions. If all have the same, they are a clip's frames."""
    mends = arithmetic >= 3 or is_new
    slices = [_read(path, mends) for path in paths]
    if mends:
        _require_same_tags(slices)
    for each in slices if arithmetic >= 2 else ():
        dicom_shades.mend(each, name_of(each))
    _require_one_series(slices)
    affine = dicom_places.sort_by_position(slices, must_be_even=arithmetic >= 4 or is_new)
    size = (len(slices), slices[0].Rows, slices[0].Columns)
    if affine is None:
        if mends:
            _require_one_place(slices)
        dicom_places.sort_by_number(slices)
        slices = [slices[frame] for frame in evenly(frames, len(slices))]
    stored = [(_stored(each, 1, mends), each) for each in slices]
    picture = dicom_shades.shown(stored, window, arithmetic)._replace(size=size)
    if affine is not None:
        return picture.upright(affine)
    return picture._replace(turn=dicom_places.turn_of(slices[0]) if arithmetic >= 4 else None)


def _read(path: Stored, mends: bool) -> pydicom.Dataset:
    study = pydicom.dcmread(path, force=True) if isinstance(path, Path) else path
    if "PixelData" not in study:
        raise ValueError(f"{name_of(study)} contains no image")
    if "TransferSyntaxUID" not in study.file_meta:  # as before the standard had a header
        if mends and study["PixelData"].is_undefined_length:
            raise ValueError(f"{name_of(study)} is compressed, and does not say how")
        is_big = (
            mends and study.original_encoding[1] is False
        )  # as pydicom has found its tags to be
        study.file_meta.TransferSyntaxUID = (
            pydicom.uid.ExplicitVRBigEndian if is_big else pydicom.uid.ImplicitVRLittleEndian
        )
    if _frames(study) == 1:
        _lift(study, [*(study.get(_SHARED) or ()), *(study.get(_PER_FRAME) or ())])
    return study


def _require_clip(study: pydicom.Dataset, arithmetic: int) -> None:
    """Refuses a file whose frames may lie side by side, and not follow each other in time."""
    is_enhanced = "Enhanced" in dicom_shades.kind_of(study)
    may_be_slices = (
        study.get("SpacingBetweenSlices") or dicom_shades.modality_of(study) in _OF_SLICES
    )
    is_timed = study.get("FrameTime") or study.get("FrameTimeVector")
    if is_enhanced or _PER_FRAME in study:
        kind = "an enhanced multi-frame file"
    elif arithmetic >= 3 and (
        (may_be_slices and not is_timed)
        or "RECON" in str(study.get("ImageType"))
        or any(len(set(np.ravel(study.get(tag) or 0))) > 1 for tag in _PLACES_OF_FRAMES)
    ):
        kind = "a volume in one file"
    else:
        return
    raise BadInputError(
        f"it is {kind}, whose geometry is not read. Convert it to NIfTI, for example with dcm2niix."
    )


def _lift(study: pydicom.Dataset, functional_groups: Iterable[pydicom.Dataset]) -> None:
    for groups in functional_groups:
        for group in filter(None, map(groups.get, _GROUPS)):
            study.update(group[0])


def _header(path: Path, tag: str) -> pydicom.Dataset:
    return pydicom.dcmread(path, force=True, stop_before_pixels=True, specific_tags=[tag])


def _frames(study: pydicom.Dataset) -> int:
    return int(study.get("NumberOfFrames") or 1)


def _stored(study: pydicom.Dataset, frames: int, mends: bool) -> NDArray[Any]:
    """Returns the stored numbers of a picture, or of so many frames of a clip."""
    bits, top = study.get("BitsStored") or 0, (study.get("HighBit") or 0) + 1
    if not (mends and 0 < bits < top <= (study.get("BitsAllocated") or 0)):
        return _decoded(study, frames)
    study.BitsStored = top  # or pydicom would keep the lowest bits, and not the highest
    wide, study.BitsStored = _decoded(study, frames), bits
    # Some machines state a HighBit of 15 for every picture, and fill the lowest bits all the same.
    if not (wide % 2 ** (top - bits)).any():
        return np.asarray(wide >> (top - bits))
    if -(2 ** (bits - 1)) <= int(wide.min()) and int(wide.max()) < 2**bits:
        return _decoded(study, frames)
    raise BadInputError(
        f"it has {bits} bits with the HighBit {top - 1}, but its pixels fill more bits, so nothing "
        "shows which are the picture. Correct the HighBit or the BitsStored."
    )


def _decoded(study: pydicom.Dataset, frames: int) -> NDArray[Any]:
    if _frames(study) > 1:
        indices = evenly(frames, _frames(study)).tolist()
        return np.stack([pixel_array(study, index=index) for index in indices])
    stored = pixel_array(study)
    if stored.ndim > 2 + (study.SamplesPerPixel > 1):
        raise ValueError(f"a file holds {len(stored)} frames, and its header speaks of one")
    return stored[None]


# What belongs to a series.


def broken_among(paths: Iterable[Path], scans: Collection[Path]) -> Iterator[Path]:
    """Yields the files that are not among the scans, but are named like those or are empty."""
    patterns, suffixes, known = set(map(_pattern, scans)), set(map(_suffix, scans)), set(scans)
    for path in paths:
        if path in known or _is_bookkeeping(path) or path.is_dir() or _suffix(path) not in suffixes:
            continue
        if _pattern(path) in patterns or _is_blank(path):
            yield path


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


def _require_one_series(slices: list[pydicom.Dataset]) -> None:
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
                f"{name_of(each)} is a clip by itself. Name that file, and not its folder."
            )
        facing = [
            dicom_places.numbers(own, DIRECTIONS) if own.get(DIRECTIONS) else np.zeros(6)
            for own in (each, slices[0])
        ]
        is_as_large = (each.Rows, each.Columns) == (slices[0].Rows, slices[0].Columns)
        if not (is_as_large and np.allclose(facing[0], facing[1], atol=0.01)):
            raise BadInputError(
                f"{name_of(each)} and {name_of(slices[0])} differ in size or direction. Take the "
                "file that does not belong, such as a localiser, out of the folder."
            )


def _require_same_tags(slices: list[pydicom.Dataset]) -> None:
    """Refuses a series in which a slice has lost its rescale, and so would be in another unit."""
    for tag, default in ("RescaleSlope", 1), ("RescaleIntercept", 0):
        lacking = [each for each in slices if each.get(tag) in (None, "")]
        if lacking and any(each.get(tag) not in (None, "", default) for each in slices):
            raise BadInputError(
                f"{name_of(lacking[0])} lacks the {tag} that other slices have. Export the whole "
                "series again, or take that file out of the folder if it does not belong."
            )


def _require_one_place(slices: list[pydicom.Dataset]) -> None:
    """Refuses to take a volume for a clip. Its numbers may run from the head or from the feet."""
    if not (lacking := [each for each in slices if not is_placed(each)]):
        return
    places = (
        {str(each.get(tag)) for each in slices if each.get(tag) is not None}
        for tag in (POSITION, "SliceLocation")
    )
    count = max(map(len, places))
    if count > 1 or (not count and dicom_shades.modality_of(slices[0]) in _OF_SLICES):
        tag = DIRECTIONS if dicom_places.has(lacking[0], POSITION) else POSITION
        raise BadInputError(
            f"{name_of(lacking[0])} lacks its {tag}, so the position of the slices in the patient "
            "is not known. Export the whole series again with that tag, or convert it to NIfTI."
        )
