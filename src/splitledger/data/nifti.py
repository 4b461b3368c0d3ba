"""Reads and writes NIfTI with nibabel, which is an optional extra."""

from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitledger.data.pictures import Picture
from splitledger.errors import BadInputError

# NIfTI's x and y run the other way from DICOM's. Its axes are columns, rows and then slices.
_MIRROR, _REVERSED = np.diag([-1.0, -1.0, 1.0, 1.0]), [2, 1, 0, 3]


def is_nifti(path: Path) -> bool:
    return path.name.lower().endswith((".nii", ".nii.gz"))


def read(path: Path, may_turn: bool = True) -> Picture:
    """With the file's own values. A fourth axis is taken for channels."""
    image = _nibabel().load(path)
    values = image.get_fdata(dtype=np.float32)
    if values.ndim > 4:
        raise ValueError(f"it has {values.ndim} axes")
    picture = Picture.of(values.reshape(*values.shape, *[1] * (4 - values.ndim)).T)
    is_placed = image.header["sform_code"] or image.header["qform_code"]
    if may_turn and is_placed and picture.size[0] > 1:
        return picture.upright(_MIRROR @ image.affine[:, _REVERSED])
    return picture


def write(path: Path, values: NDArray[Any], affine: NDArray[Any] | None, source: Path) -> None:
    """`values` and `affine` are a `Picture`'s. They are stored in the order of a NIfTI `source`."""
    nibabel = _nibabel()
    placed = _MIRROR if affine is None else _MIRROR @ affine[:, _REVERSED]
    image = nibabel.Nifti1Image(values.T, placed)
    if is_nifti(source):
        original = nibabel.load(source).affine
        if affine is not None:
            turns = [nibabel.io_orientation(each) for each in (placed, original)]
            image = image.as_reoriented(nibabel.orientations.ornt_transform(*turns))
        image = nibabel.Nifti1Image(np.asarray(image.dataobj), original)
    nibabel.save(image, path)


def _nibabel() -> Any:
    try:
        import nibabel
    except ImportError:
        raise BadInputError(
            "NIfTI needs nibabel, which is not installed. Run `pip install 'splitledger[nifti]'`."
        ) from None
    return nibabel
