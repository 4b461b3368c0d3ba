"""Reads and writes NIfTI with nibabel, which is an optional extra."""

import contextlib
import gzip
import math
import os
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitledger.config.scans import Window
from splitledger.config.versions import NEWEST
from splitledger.data import suffixes
from splitledger.data.pictures import Picture
from splitledger.errors import BadInputError

# NIfTI's x and y run the other way from DICOM's. Its axes are columns, rows and then slices.
_MIRROR, _REVERSED = np.diag([-1.0, -1.0, 1.0, 1.0]), [2, 1, 0, 3]
# Programs differ in the form by which they place a file, so a mask needs all of these. The rest of
# a header is about the scan's values, or may name its patient.
_OF_THE_GRID = (
    *("qform_code", "quatern_b", "quatern_c", "quatern_d", "qoffset_x", "qoffset_y", "qoffset_z"),
    *("sform_code", "srow_x", "srow_y", "srow_z", "pixdim", "xyzt_units", "dim_info"),
)
_SQUARE = 1e-4  # the cosine between two axes that are at right angles but for rounding


def is_nifti(path: Path) -> bool:
    return path.name.lower().endswith(suffixes.NIFTI)


def read(path: Path, arithmetic: int = NEWEST.arithmetic, may_turn: bool = True) -> Picture:
    """With the file's own values. A fourth or a fifth axis is taken for channels."""
    image = _load(path)
    pixel_bytes = image.get_data_dtype().itemsize
    # Or a damaged header would look like a shortage of memory, which is waited for.
    if not _holds(path, image.dataobj.offset + math.prod(image.shape) * pixel_bytes):
        raise ValueError("its header claims more pixels than the file can hold")
    values = image.get_fdata(dtype=np.float32)
    if values.ndim == 5 and values.shape[3] == 1:  # the format's own place for a vector, as in ITK
        values = values[:, :, :, 0]
    if values.ndim > 4:
        raise ValueError(f"it has {values.ndim} axes")
    picture = Picture.of(values.reshape(*values.shape, *[1] * (4 - values.ndim)).T)
    is_placed = _is_placed(image)
    affine = _MIRROR @ image.affine[:, _REVERSED]
    if arithmetic >= 2 and picture.size[0] > 1 and 1 in picture.size:
        # A tool that reorients a flat picture may put its one slice on any axis.
        thin = picture.size.index(1)
        order = [thin, *(axis for axis in range(3) if axis != thin)]
        picture = Picture.of(picture.values.transpose(0, *np.add(order, 1)))
        affine = affine[:, [*order, 3]]
    is_bare = np.array_equal(image.affine, np.eye(4))
    if picture.size[0] > 1:
        is_turned = may_turn and is_placed
        return picture.upright(affine)._replace(is_bare=is_bare) if is_turned else picture
    return picture._replace(plane=affine) if is_placed and not is_bare else picture


def channels_in(path: Path) -> int:
    return math.prod(_load(path).shape[3:])


def _is_placed(image: Any) -> bool:
    return bool(image.header["sform_code"] or image.header["qform_code"])


def require_known_top(path: Path) -> None:
    """Refuses a flat picture that dcm2niix has stored upside down without saying so."""
    image = _load(path)
    if not _is_placed(image) and b"Time=" in image.header["descrip"].item():  # as dcm2niix writes
        raise BadInputError(
            "dcm2niix made it from a DICOM file without a position, so viewers disagree on which "
            "way is up, and it may be a negative. Use the DICOM file instead."
        )


def read_mask(path: Path, arithmetic: int, may_turn: bool) -> Picture:
    """nibabel scales floats into a header's integers, so that the class 1 comes back as 1.00002."""
    mask, image = read(path, arithmetic, may_turn), _load(path)
    if image.get_data_dtype().kind != "f" and (step := abs(image.dataobj.slope)) < 0.1:
        whole = np.rint(mask.values) + 0  # and no zero with a sign
        if np.abs(whole - mask.values).max() <= step:
            return mask._replace(values=whole)
    return mask


def is_rescaled(path: Path) -> bool:
    stored = _load(path).dataobj
    return bool((stored.slope, stored.inter) != (1, 0))


def whole_range(path: Path, picture: Picture) -> Window:
    """Of all that the file could store, if it has 8 bits. One bit is stored as 0 and 1 in those."""
    image = _load(path)
    if (kind := image.get_data_dtype()).itemsize > 1:
        return None
    if np.isin(picture.values, (0, 1)).all():
        return 0.0, 1.0
    slope, intercept = image.dataobj.slope, image.dataobj.inter
    is_one_bit = np.isin(np.rint((picture.values - intercept) / slope), (0, 1)).all()
    stored = np.array([0, 1] if is_one_bit else [np.iinfo(kind).min, np.iinfo(kind).max])
    values = stored * slope + intercept
    return float(values.min()), float(values.max())


def write(path: Path, values: NDArray[Any], affine: NDArray[Any] | None, source: Path) -> None:
    """`values` and `affine` are a `Picture`'s. They are stored on the grid of a NIfTI `source`."""
    nibabel = _nibabel()
    placed = _MIRROR if affine is None else _MIRROR @ affine[:, _REVERSED]
    image = nibabel.Nifti1Image(values.T, placed)
    if is_nifti(source):
        scan = _load(source)
        if affine is not None:
            # From grid to grid. An oblique grid has no one nearest orientation in the patient.
            image = image.as_reoriented(nibabel.io_orientation(np.linalg.inv(scan.affine) @ placed))
        image = type(scan)(np.asarray(image.dataobj), None)
        for field in _OF_THE_GRID:
            image.header[field] = scan.header[field]
    elif affine is not None:
        image.header.set_xyzt_units("mm")
        image.set_sform(placed, "scanner")
        steps = placed[:3, :3] / np.linalg.norm(placed[:3, :3], axis=0)
        if np.allclose(steps.T @ steps, np.eye(3), atol=_SQUARE):  # a qform cannot hold a tilt
            image.set_qform(placed, "scanner")
    nibabel.save(image, path)


def _holds(path: Path, size_bytes: int) -> bool:
    if path.suffix.lower() != ".gz":
        return size_bytes <= path.stat().st_size
    with path.open("rb") as file:
        file.seek(-4, os.SEEK_END)
        if size_bytes == int.from_bytes(file.read(), "little"):  # as gzip has noted it
            return True
    with gzip.open(path) as unpacked:  # it notes only its last block, and at most 4 GiB
        return unpacked.seek(size_bytes) == size_bytes


def _load(path: Path) -> Any:
    """nibabel takes any error of the disk for a missing file, or for one of an unknown kind."""
    nibabel = _nibabel()
    with contextlib.suppress(FileNotFoundError, nibabel.filebasedimages.ImageFileError):
        return nibabel.load(path, mmap=False)
    path.stat()
    path.read_bytes()
    return nibabel.load(path, mmap=False)


def _nibabel() -> Any:
    try:
        import nibabel
    except ImportError:
        raise BadInputError(
            "NIfTI needs nibabel, which is not installed. Run `pip install 'splitledger[nifti]'`."
        ) from None
    return nibabel
