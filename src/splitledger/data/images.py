"""Turns a study's files into a scan: upright, as a viewer shows it, from -2 to 2.

The hospital's window says which values are black and white. Without one, a DICOM file's header
decides, as `dicom_shades.py` says, and a file of 8 bits runs from 0 to 255. Any other file does not
say what it measures, and is refused. The picture is then resized to the network's input, without
keeping its proportions. It is grey unless the network takes three channels and the file has colour.

`arithmetic` is the run's version of it. A run must read its files in one way from start to end.
A *new* scan, which a finished model only scores, is turned and shaded as that model has learned.
But it is never misread as an earlier arithmetic misread such files.

A bad file may raise anything. A `BadInputError` names a fix that is better than replacing the file.
"""

import logging
import stat
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitledger.config.scans import Window
from splitledger.config.versions import NEWEST
from splitledger.data import channels, contrast, dicom, flat, nifti, suffixes
from splitledger.data.decoders import raise_if_passing
from splitledger.data.pacs_images import Archived
from splitledger.data.pictures import Picture, Turn, prepared, resized, sampled, spelt, windowed
from splitledger.errors import BadInputError
from splitledger.learning.studies import Floats, Shape

log = logging.getLogger(__name__)

Source = Path | Archived

_MOST_NAMED = 5
_LUMA = (0.299, 0.587, 0.114)


def scans_in(folder: Path, shape: Shape) -> Iterator[Path]:
    """What is meant to be a scan, in it or below it. For volumes, each series is its folder."""
    paths, scans = sorted(_files_below(folder)), dict[Path, Path]()
    for path in paths:
        if nifti.is_nifti(path) or not _may_be_read(path):
            scans[path] = path
        elif dicom.may_be_dicom(path):  # a clip may lie among single pictures
            scans[path] = path.parent if len(shape) == 4 and not _may_be_clip(path) else path
        elif suffixes.without_suffix(path.name) != path.name or flat.is_picture(path):
            scans[path] = path
    scans |= {path: path for path in dicom.broken_among(paths, scans)}
    if others := [path for path in paths if path not in scans and path.suffix != ".csv"]:
        names = ", ".join(str(path.relative_to(folder)) for path in others[:_MOST_NAMED])
        log.warning(
            "%s: passing over %d files that are no scans, such as %s.", folder, len(others), names
        )
    return iter(dict.fromkeys(scans[path] for path in paths if path in scans))


def _files_below(folder: Path, above: frozenset[Path] = frozenset()) -> Iterator[Path]:
    """And each broken link, and each folder that this user may not list. `rglob` would skip them.

    It follows links, but enters no folder `above` again, as that is being searched already.
    """
    try:
        paths = [(path, path.lstat().st_mode) for path in folder.iterdir()]
    except PermissionError:
        yield folder
        return
    above |= {folder.resolve()}
    for path, mode in paths:
        if stat.S_ISLNK(mode):
            try:
                mode = path.stat().st_mode
            except OSError as error:
                raise_if_passing(error)
        if stat.S_ISDIR(mode):
            if path.resolve() not in above:
                yield from _files_below(path, above)
        elif (stat.S_ISREG(mode) or stat.S_ISLNK(mode)) and not path.name.startswith("."):
            yield path


def _may_be_read(path: Path) -> bool:
    try:
        path.open("rb").close()
    except OSError as error:
        raise_if_passing(error)
        return False
    return True


def read_scan(
    path: Source,
    shape: Shape,
    window: Window = None,
    arithmetic: int = NEWEST.arithmetic,
    is_new: bool = False,
) -> Floats:
    """Returns the scan as a network takes it, with one channel or all of `shape`'s."""
    picture = _read(path, shape, window, arithmetic, is_new)
    return _scan_of(_upright(picture, arithmetic).of(picture.values), shape)


def read_with_mask(
    path: Source,
    mask_path: Path,
    shape: Shape,
    window: Window,
    label: Callable[[Floats], Floats],
    arithmetic: int = NEWEST.arithmetic,
    is_new: bool = False,
) -> Floats:
    """Returns the scan, and its mask as the last channel. `label` converts the full-size mask."""
    picture = _read(path, shape, window, arithmetic, is_new)
    if nifti.is_nifti(mask_path):
        mask = nifti.read_mask(mask_path, arithmetic, may_turn=picture.affine is not None)
    else:
        mask = flat.read_mask(mask_path)
    if arithmetic >= 3 or is_new:
        mask = _with_its_scans_tag(mask, picture, mask_path)
    mask = _turned_onto(mask, picture, mask_path)
    _require_fit(mask, picture, mask_path)
    turn = _upright(picture, arithmetic)
    classes = sampled(label(turn.of(mask.values).astype(np.float32)), shape[1:])
    return np.concatenate([_scan_of(turn.of(picture.values), shape), classes])


def write_mask(
    stem: Path,
    chances: Floats,
    source: Path | Floats,
    shape: Shape,
    arithmetic: int = NEWEST.arithmetic,
) -> Path:
    """Writes the likeliest class at each pixel of `source`, as PNG if flat and else as NIfTI.

    A PNG file has its rows and columns in the order in which its source stores them.
    """
    chances = chances.reshape(len(chances), *(1, *shape[1:])[-3:])
    if isinstance(source, Path):  # whose shades are not needed, and no check refuses a stretch
        picture = _read(source, shape, "stretch", arithmetic, is_new=True)
    else:
        picture = Picture.of(source)
    chances = _upright(picture, arithmetic).back().of(chances)
    best, mask = np.full(picture.size, -np.inf, np.float32), np.zeros(picture.size, np.uint16)
    for number, chance in enumerate(chances):  # one by one, as each may be the size of a whole CT
        [chance] = resized(chance[None], picture.size)
        mask[chance > best], best = number, np.maximum(best, chance)
    narrow = mask.astype(np.min_scalar_type(len(chances) - 1))
    path = stem.with_name(f"{stem.name}.{'png' if len(shape) == 3 else 'nii.gz'}")
    if len(shape) == 3:
        flat.write_mask(path, narrow[0], picture.exif)
    else:
        nifti.write(path, narrow, picture.affine, source if isinstance(source, Path) else stem)
    return path


def has_separate_channels(path: Source) -> bool:
    """Tells whether a file has several channels that are not a picture's colours."""
    return isinstance(path, Path) and nifti.is_nifti(path) and nifti.channels_in(path) > 1


def bare_range(path: Source) -> Floats:
    """Returns each channel's darkest and brightest value, or no row if the file has a scale."""
    if isinstance(path, Archived):
        bare = []
    elif nifti.is_nifti(path):
        picture = nifti.read(path)
        bare = [] if nifti.whole_range(path, picture) else [*picture.values]
    else:
        deep = None if _is_dicom(path) else flat.deep_values(path)
        bare = [] if deep is None else [deep]
    return np.array([(each.min(), each.max()) for each in bare], np.float32)


def _upright(picture: Picture, arithmetic: int) -> Turn:
    """Returns how a flat picture is turned for the network. A volume has been turned already."""
    if arithmetic >= 3 and picture.is_bare:  # back, as its affine served only to fit a mask to it
        return Turn(flips_rows=True, flips_columns=True)
    if picture.turn is None and arithmetic >= 2 and picture.plane is not None:
        return Turn.nearest(picture.plane[:3, 1:3].T)
    return picture.turn or Turn()


def _read(path: Source, shape: Shape, window: Window, arithmetic: int, is_new: bool) -> Picture:
    """From 0 to 1, with the channels and the kind of size that the network takes."""
    frames, mends = shape[1] if len(shape) == 4 else 1, arithmetic >= 3 or is_new
    is_nifti = isinstance(path, Path) and nifti.is_nifti(path)
    is_dicom = isinstance(path, Archived) or _is_dicom(path)
    given = None if window == "own" else window
    if isinstance(path, Archived):
        if len(fetched := path.fetch(is_flat=len(shape) == 3)) > 1:
            picture = dicom.read_slices(fetched, frames, given, arithmetic, is_new)
        else:
            picture = dicom.read_file(fetched[0], frames, given, arithmetic, mends)
    elif is_dicom and path.is_dir():
        picture = dicom.read_series(path, frames, given, arithmetic, is_new)
    elif is_dicom:
        picture = dicom.read_file(path, frames, given, arithmetic, mends)
    elif is_nifti:
        picture = _read_nifti(path, shape, given, arithmetic)
    else:
        picture = flat.read(path, given, arithmetic, mends)
    _require_shape(picture, shape, arithmetic)
    if arithmetic >= 4 and isinstance(path, Path) and not (is_dicom or window):
        _require_own_shades(picture, path)
    if mends and picture.is_stretched:
        # Only NIfTI's channels are stretched one by one.
        for values in picture.values if is_nifti else [picture.values]:
            contrast.require_fair_stretch(values, frames == 1 and not picture.is_tomogram)
    return picture


def _require_own_shades(picture: Picture, path: Path) -> None:
    """A rescale fits each file's 8 bits to its own values, and so is a stretch in disguise."""
    if picture.is_stretched:
        cause = "it has over 8 bits"
    elif nifti.is_nifti(path) and nifti.is_rescaled(path) and len(np.unique(picture.values)) > 2:
        cause = "its header rescales its values"
    else:
        return
    raise BadInputError(
        f"{cause}, and does not say in which unit. {contrast.NAME_A_WINDOW} To stretch only such "
        'files, among others, set it to "own".'
    )


def _is_dicom(path: Path) -> bool:
    return not nifti.is_nifti(path) and (path.is_dir() or dicom.may_be_dicom(path))


def _require_shape(picture: Picture, shape: Shape, arithmetic: int) -> None:
    """Checks what any decoder has made, against its file's header and against the network."""
    made = picture.values.shape
    if made[2:] != picture.size[1:] or made[0] not in (1, channels.COLOURS, shape[0]):
        raise ValueError(f"its pixels have the shape {made}, and its header says {picture.size}")
    if arithmetic >= 2:
        channels.require_enough(len(picture.values), shape)
    if len(shape) == 3 and picture.size[0] > 1:
        raise BadInputError(
            f"it has {picture.size[0]} slices or frames, and the network takes 2D images. Leave it "
            "out, or ask for a network whose `input_shape` has four numbers."
        )
    if len(shape) == 4 and picture.size[0] == 1:
        raise BadInputError(
            "it is a single 2D image, and the network takes volumes or clips. Name the folder of "
            "its series, a cine file or a NIfTI file."
        )


def _read_nifti(path: Path, shape: Shape, window: Window, arithmetic: int) -> Picture:
    picture = nifti.read(path, arithmetic)
    if len(picture.values) not in (1, shape[0]):
        raise BadInputError(
            f"its fourth axis has {len(picture.values)} channels, and the network takes "
            f"{shape[0]}. Remove the extra channels from the file, or ask for another "
            "`input_shape`."
        )
    whole, is_flat = nifti.whole_range(path, picture), picture.size[0] == 1
    # The range of a file that is blank or rescaled says nothing of its bits.
    if arithmetic >= 4 and isinstance(window, tuple) and whole == (0, 255):
        contrast.require_storable((0, 255), window)
    window = window or whole
    if arithmetic >= 2:
        if is_flat:
            nifti.require_known_top(path)
        for channel in picture.values:
            contrast.require_fitting(channel, window, is_flat, arithmetic)
    values = np.stack([windowed(each, window) for each in picture.values])
    return picture._replace(values=values, is_stretched=not window)


def _scan_of(values: NDArray[Any], shape: Shape) -> Floats:
    if len(values) == 3 and shape[0] != 3:
        values = np.array([sum(share * plane for share, plane in zip(_LUMA, values, strict=True))])
    return prepared(values, shape[1:])


def _may_be_clip(path: Path) -> bool:
    """A file whose header cannot be read is tried alone, so that it is named."""
    try:
        return dicom.is_clip(path)
    except Exception as error:
        raise_if_passing(error)
        return True


def _with_its_scans_tag(mask: Picture, scan: Picture, path: Path) -> Picture:
    """Some tools draw a mask on the picture as it is stored, and others as EXIF turns it."""
    if scan.exif == 1 or mask.exif != 1:
        return mask
    turned = Picture.of(Turn.of_exif(scan.exif).of(mask.values))
    if turned.size != mask.size:  # so only one of the two can fit
        return turned if turned.size == scan.size else mask
    if np.array_equal(turned.values, mask.values):
        return mask
    raise BadInputError(
        f"its EXIF orientation of {scan.exif} turns it, and nothing says whether its mask "
        f"{path.name} was drawn before or after that turn. If before, give the mask the same EXIF "
        "orientation. If after, save the scan upright and without the tag."
    )


def _turned_onto(mask: Picture, scan: Picture, path: Path) -> Picture:
    """A flat mask in whichever of its eight orientations lies on its scan, if both say where."""
    if mask.plane is None or scan.plane is None:
        return mask
    # In the scan's rows and columns: the mask's own two steps, and its first pixel.
    to_pixels = np.linalg.pinv(scan.plane[:3, 1:3])
    steps = to_pixels @ mask.plane[:3, 1:3]
    first = to_pixels @ (mask.plane[:3, 3] - scan.plane[:3, 3])
    if np.abs(steps / np.abs(steps).max(0).clip(1e-9) - np.eye(2)).max() < 0.5:
        return mask
    corners = np.array([[0, 0], [1, 0], [0, 1]]) * np.subtract(mask.size[1:], 1)
    found = np.rint(corners @ steps.T + first).astype(int)
    for turn in Turn.every():
        expected = np.where(turn[1:], np.subtract(mask.size[1:], 1) - corners, corners)
        if np.array_equal(found, expected[:, ::-1] if turn.is_swapped else expected):
            return Picture.of(turn.of(mask.values))
    raise BadInputError(
        f"its mask {path.name} runs in other directions than its scan, and does not lie on it. "
        "Export the mask on the scan's own grid, or check that it is this study's."
    )


def _require_fit(mask: Picture, scan: Picture, path: Path) -> None:
    fix = "Export the mask on the scan's own grid, or check that it is this study's."
    if len(mask.values) > 1:
        fix = "Save the mask with one channel, and with each class as its number."
        raise BadInputError(f"its mask {path.name} has {len(mask.values)} channels. {fix}")
    if mask.size != scan.size:
        sizes = f"{spelt(mask.size)} pixels, and its scan is {spelt(scan.size)}"
        raise BadInputError(f"its mask {path.name} is {sizes}. {fix}")
    if scan.affine is None:
        return
    if mask.affine is None:
        raise BadInputError(f"its mask {path.name} does not record its position. {fix}")
    corners = np.array([[0, 0, 0, 1], [*np.subtract(scan.size, 1), 1]]).T
    apart_mm = np.linalg.norm((mask.affine - scan.affine) @ corners, axis=0).max()
    if apart_mm > np.linalg.norm(scan.affine[:3, :3], axis=0).max() / 2:
        raise BadInputError(f"its mask {path.name} is {apart_mm:.3g} mm away from its scan. {fix}")
