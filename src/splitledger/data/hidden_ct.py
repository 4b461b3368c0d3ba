"""Tells CT whose values are no longer Hounsfield units, by its air, soft tissue and bone.

An MRI has no fixed unit, so any one may have the values of a CT by chance. Several scans of a
hospital are therefore judged together. See journal/bugs/unsigned-ct-was-stretched.md.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitledger.data.contrast import PIXELS_LOOKED_AT

_OFFSETS = 1024, 32768  # that tools add to Hounsfield units, to store them without a sign
_AIR_HU, _SOME_BONE_HU, _HARD_BONE_HU = -1000, 300, 700
_LEAST_AIR = 0.01  # of all pixels
_SAME_LEVEL = 0.15  # of the way from air to tissue, as a body may be mostly fat or mostly muscle
_LEAST_PEAK = 0.28  # of a body, within 100 HU. Real CT had 0.38 or more, and MRI 0.24 at most.
_NEIGHBOURS = 4
_OTHER_RANGE = 1.2  # times as wide


class Levels(NamedTuple):
    """What one channel of a scan shows of its unit."""

    air: float
    tissue: float
    extent: float  # from its darkest pixel to its brightest
    is_shifted_ct: bool  # or cropped to the brain, which keeps the unit too
    may_be_scaled_ct: bool  # if `air` and `tissue` are what their names say


def levels_of(values: NDArray[Any]) -> Levels:
    flat, apart = values.ravel("K"), values.size // PIXELS_LOOKED_AT | 1
    sample = flat[::apart].astype(np.float64)
    darkest, brightest = float(values.min()), float(values.max())
    is_brain = _share(sample, 10, 50) > 0.8 * _share(sample, 0, np.inf) and brightest > 100
    is_shifted = (is_brain and _share(sample, -np.inf, 0) > _LEAST_AIR) or any(
        brightest > offset + _SOME_BONE_HU and _is_a_body(sample - offset) for offset in _OFFSETS
    )
    is_dense = sample > sample.mean()
    if is_dense.all() or not is_dense.any():
        return Levels(darkest, darkest, brightest - darkest, is_shifted, False)
    air, tissue = float(np.median(sample[~is_dense])), float(np.median(sample[is_dense]))
    unit = (air - tissue) / _AIR_HU
    # The noise of a low dose widens a peak, but averages out among neighbours.
    places = np.arange(0, flat.size, apart)[:, None] + np.arange(_NEIGHBOURS)
    calm = flat.take(places, mode="clip").mean(1, dtype=np.float64)
    both = [(each - tissue) / unit for each in (sample, calm)]
    is_scaled = brightest > tissue + _HARD_BONE_HU * unit and _is_a_body(both[0])
    is_scaled = is_scaled and any(map(_has_peak, both))
    return Levels(air, tissue, brightest - darkest, is_shifted, is_scaled)


def would_be_spoilt(scans: Sequence[Levels]) -> bool:
    """Says whether these are CT, in which a stretch would give one tissue several shades."""
    if 2 * sum(each.is_shifted_ct for each in scans) > len(scans):
        return True
    air, tissue, extent, _, _ = np.reshape([e for e in scans if e.may_be_scaled_ct], (-1, 5)).T
    if 4 * len(air) <= 3 * len(scans):
        return False
    has_one_unit = max(np.ptp(air), np.ptp(tissue)) < _SAME_LEVEL * np.median(tissue - air)
    # Scans that were all clipped to one window are all stretched alike.
    return bool(has_one_unit and extent.max() > _OTHER_RANGE * extent.min())


def _is_a_body(units: NDArray[Any]) -> bool:
    body, tissue = _share(units, -500, np.inf), _share(units, -150, 200)
    has_gap = _share(units, -500, -200) < 0.1 * body  # as nothing lies between lung and fat
    return _share(units, -np.inf, -700) > _LEAST_AIR and has_gap and tissue > 0.6 * body


def _has_peak(units: NDArray[Any]) -> bool:
    """Fat and muscle each have one value in CT. An MRI's tissues spread over a wide range."""
    most = max(_share(units, low, low + 100) for low in range(-200, 150, 25))
    return most > _LEAST_PEAK * _share(units, -500, np.inf)


def _share(values: NDArray[Any], low: float, high: float) -> float:
    return float(np.mean((low < values) & (values <= high)))
