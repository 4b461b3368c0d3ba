"""Turns a study's files into a scan: upright, as a viewer shows it, from -2 to 2.

A file of more than 8 bits has no scale of its own, unless it is DICOM and has a window. It is
stretched from its darkest pixel to its brightest, unless the hospital names a window. The picture
is then resized to the network's input, without keeping its proportions. It is grey unless the
network takes three channels and the file has colour.

A bad file may raise anything. A `BadInputError` names a fix that is better than replacing the file.
"""

import itertools
import stat
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
from PIL import Image

from splitledger.data import dicom, flat, nifti
from splitledger.data.decoders import raise_if_passing
from splitledger.data.pictures import Picture, Window, prepared, resized, sampled, spelt, windowed
from splitledger.errors import BadInputError
from splitledger.learning.studies import Floats, Shape

_SUFFIXES = (".png", ".jpg", ".jpeg", ".jp2", ".tif", ".tiff")
_LUMA = (0.299, 0.587, 0.114)


def scans_in(folder: Path, shape: Shape) -> Iterator[Path]:
    """What is meant to be a scan, in it or below it. For volumes, each series is its folder."""
    found: dict[Path, None] = {}
    for path in sorted(_files_below(folder)):
        if path.suffix.lower() in _SUFFIXES or nifti.is_nifti(path) or not _may_be_read(path):
            found[path] = None
        elif dicom.is_dicom(path):  # a clip may lie among single pictures
            found[path.parent if len(shape) == 4 and not _may_be_clip(path) else path] = None
    return iter(found)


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


def read_scan(path: Path, shape: Shape, window: Window = None) -> Floats:
    """Has one channel or all of `shape`'s."""
    return _scan_of(_read(path, shape, window), shape)


def read_with_mask(
    path: Path, mask_path: Path, shape: Shape, window: Window, label: Callable[[Floats], Floats]
) -> Floats:
    """The mask is the last channel. `label` is given it first, at its own size."""
    picture = _read(path, shape, window)
    if nifti.is_nifti(mask_path):
        mask = nifti.read_mask(mask_path, may_turn=picture.affine is not None)
    else:
        mask = flat.read_mask(mask_path)
    mask = _turned_onto(mask, picture, mask_path)
    _require_fit(mask, picture, mask_path)
    classes = sampled(label(mask.values.astype(np.float32)), shape[1:])
    return np.concatenate([_scan_of(picture, shape), classes])


def write_mask(stem: Path, chances: Floats, source: Path | Floats, shape: Shape) -> Path:
    """The likeliest class at each of the pixels of `source`, as PNG if flat and else as NIfTI."""
    chances = chances.reshape(len(chances), *(1, *shape[1:])[-3:])
    picture = _read(source, shape, None) if isinstance(source, Path) else Picture.of(source)
    best, mask = np.full(picture.size, -np.inf, np.float32), np.zeros(picture.size, np.uint16)
    for number, chance in enumerate(chances):  # one by one, as each may be the size of a whole CT
        [chance] = resized(chance[None], picture.size)
        mask[chance > best], best = number, np.maximum(best, chance)
    narrow = mask.astype(np.min_scalar_type(len(chances) - 1))
    path = stem.with_name(f"{stem.name}.{'png' if len(shape) == 3 else 'nii.gz'}")
    if len(shape) == 3:
        Image.fromarray(narrow[0]).save(path)
    else:
        nifti.write(path, narrow, picture.affine, source if isinstance(source, Path) else stem)
    return path


def _read(path: Path, shape: Shape, window: Window) -> Picture:
    """From 0 to 1, with the channels and the kind of size that the network takes."""
    frames = shape[1] if len(shape) == 4 else 1
    if nifti.is_nifti(path):
        picture = nifti.read(path)
        if len(picture.values) not in (1, shape[0]):
            raise BadInputError(
                f"its fourth axis has {len(picture.values)} channels, and the network takes "
                f"{shape[0]}. Remove the extra channels from the file, or ask for another "
                "`input_shape`."
            )
        window = window or nifti.whole_range(path, picture)
        picture = picture._replace(values=np.stack([windowed(c, window) for c in picture.values]))
    elif path.is_dir():
        picture = dicom.read_series(path, frames, window)
    elif dicom.is_dicom(path):
        picture = dicom.read_file(path, frames, window)
    else:
        picture = flat.read(path, window)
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
    return picture


def _scan_of(picture: Picture, shape: Shape) -> Floats:
    values = picture.values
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
    for is_swapped, *flips in itertools.product((False, True), repeat=3):
        turned, last = mask.values, np.subtract(mask.size[1:], 1)
        turned = np.flip(turned, tuple(axis + 2 for axis in (0, 1) if flips[axis]))
        expected = np.where(flips, last - corners, corners)
        if is_swapped:
            turned, expected = turned.swapaxes(2, 3), expected[:, ::-1]
        if np.array_equal(found, expected):
            return Picture.of(turned)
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
