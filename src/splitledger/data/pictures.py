"""A decoded file of any kind, and how it is turned upright and brought to the network's size.

Every picture has four axes: channels, slices or frames, rows and columns. A flat one has one slice.
A volume that knows where it lies in the patient is turned so that its slices run from feet to head,
its rows from front to back, and its columns from the patient's right to left. So a DICOM series and
a NIfTI mask fit each other, however each was stored. A flat picture that knows where it lies is
turned as a radiologist views it, with the head or else the front at the top.
"""

import itertools
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from splitledger.config.scans import Window
from splitledger.learning.studies import Floats, Shape

_PATIENT_AXES = (2, 1, 0)  # along which slices, rows and columns run, among DICOM's x, y and z
_DOWN_AND_ACROSS = np.array(  # of a flat picture as it is viewed, in the same coordinates
    [
        [(0, 1, 0), (1, 0, 0)],  # axial
        [(0, 0, -1), (1, 0, 0)],  # coronal
        [(0, 0, -1), (0, 1, 0)],  # sagittal
    ]
)


class Turn(NamedTuple):
    """One of the eight ways to lay a flat picture down, whose last axes are rows and columns."""

    is_swapped: bool = False
    flips_rows: bool = False  # before any swap
    flips_columns: bool = False

    @classmethod
    def every(cls) -> list["Turn"]:
        return [cls(*each) for each in itertools.product((False, True), repeat=3)]

    @classmethod
    def of_exif(cls, orientation: int) -> "Turn":
        """Returns the turn from how a picture with this EXIF tag is stored to how it is shown."""
        return cls(orientation > 4, orientation in (3, 4, 6, 7), orientation in (2, 3, 7, 8))

    @classmethod
    def nearest(cls, steps: NDArray[Any], views: NDArray[Any] = _DOWN_AND_ACROSS) -> "Turn":
        """Returns the turn that brings a picture's steps, down and across, nearest to a view's."""
        lengths = np.linalg.norm(steps, axis=1, keepdims=True)
        if not (np.isfinite(lengths) & (lengths > 0)).all():  # such a header says nothing
            return cls()

        def fit(turn: Turn) -> float:
            directions = steps / lengths * np.where(turn[1:], -1, 1)[:, None]
            turned = directions[::-1] if turn.is_swapped else directions
            return round(float((views * turned).sum((1, 2)).max()), 4)

        return max(cls.every(), key=fit)

    def of(self, values: NDArray[Any]) -> NDArray[Any]:
        flipped = np.flip(values, tuple(axis for axis in (-2, -1) if self[axis]))
        return flipped.swapaxes(-2, -1) if self.is_swapped else flipped

    def back(self) -> "Turn":
        return Turn(True, self.flips_columns, self.flips_rows) if self.is_swapped else self


class Picture(NamedTuple):
    values: NDArray[Any]  # of a long clip, only the frames that the network takes
    size: Shape  # slices or frames, rows and columns, as in the file
    # From a slice, row and column to millimetres in DICOM's coordinates, as a 4×4 matrix.
    affine: NDArray[Any] | None = None
    plane: NDArray[Any] | None = None  # the same for a flat picture, whose values are as stored
    turn: Turn | None = None  # to its usual view, where its `plane` does not decide that
    is_bare: bool = False  # its affine is the identity, as a script writes a bare array
    is_stretched: bool = False  # from its darkest pixel to its brightest, for want of a window
    is_tomogram: bool = False  # as its header says, so it may show only noise and a bright spot
    exif: int = 1  # the orientation by which the values have been turned since they were stored

    @classmethod
    def of(cls, values: NDArray[Any]) -> "Picture":
        return cls(values, values.shape[1:])

    def upright(self, affine: NDArray[Any]) -> "Picture":
        """`affine` says where the values lie as they are now."""
        cosines = np.abs(affine[:3, :3]) / np.linalg.norm(affine[:3, :3], axis=0)
        orders = itertools.permutations(range(3))
        order = max(orders, key=lambda axes: cosines[_PATIENT_AXES, axes].sum())
        values, affine = self.values.transpose(0, *np.add(order, 1)), affine[:, [*order, 3]]
        for axis, along in enumerate(_PATIENT_AXES):
            if affine[along, axis] < 0:
                affine[:, 3] += affine[:, axis] * (values.shape[axis + 1] - 1)
                affine[:, axis] *= -1
                values = np.flip(values, axis + 1)
        return self._replace(values=values, size=values.shape[1:], affine=affine)


def placed(step: Any, down: Any, across: Any, corner: Any) -> NDArray[Any]:
    """The affine whose slices, rows and columns are so far apart, from that first pixel."""
    return np.concatenate([np.stack([step, down, across, corner], 1), [[0, 0, 0, 1]]])


def shades(values: NDArray[Any], bits: int, window: Window) -> NDArray[Any]:
    """From 0 to 1. Only a picture of at most 8 bits has a scale of its own."""
    return windowed(values, window or ((0.0, 2.0**bits - 1) if bits <= 8 else None))


def prepared(values: NDArray[Any], size: Shape) -> Floats:
    """From shades of 0 to 1 to what a network is given."""
    return 4 * resized(values, size) - 2


def resized(values: NDArray[Any], size: Shape) -> Floats:
    """Averages over all the pixels that a new one covers. `size` may leave out the slices."""
    slices, rows, columns = (1, *size)[-3:]
    channels = []
    for channel in values:
        planes = np.stack([_resized_plane(plane, rows, columns) for plane in channel])
        channels.append(_resized_plane(planes.reshape(len(planes), -1), slices, rows * columns))
    return np.stack(channels).reshape(len(values), *size)


def sampled(values: NDArray[Any], size: Shape) -> Floats:
    """Takes the nearest pixel, as the mean of two classes is no class."""
    for axis, length in enumerate((1, *size)[-3:], start=1):
        values = values.take(evenly(length, values.shape[axis]), axis)
    return values.astype(np.float32).reshape(len(values), *size)


def evenly(count: int, among: int) -> NDArray[np.intp]:
    return (2 * np.arange(count) + 1) * among // (2 * count)


def windowed(values: NDArray[Any], window: Window) -> NDArray[Any]:
    """From 0 to 1. Without a window, from the darkest value to the brightest."""
    black, white = (
        window if isinstance(window, tuple) else (float(values.min()), float(values.max()))
    )
    shown: NDArray[Any] = np.clip((values - black) / (white - black or 1), 0, 1)
    return shown


def spelt(size: Shape) -> str:
    return "×".join(map(str, size[1:] if size[0] == 1 else size))


def _resized_plane(plane: NDArray[Any], rows: int, columns: int) -> Floats:
    picture = Image.fromarray(np.asarray(plane, np.float32))
    return np.asarray(picture.resize((columns, rows), Image.Resampling.BILINEAR))
