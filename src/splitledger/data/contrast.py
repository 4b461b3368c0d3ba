"""Refuses a scan whose shades would hide its picture, or mean something else in each study.

The limits are chosen in journal/pictures.md. A picture that is blank in its file passes, because no
window is to blame for that.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitledger.config.scans import Window
from splitledger.errors import BadInputError

_FAINT = 0.1  # of the range from black to white. Twelve bits in a window of sixteen fill 0.06.
_FAT_HU, _SHARE_BELOW_FAT = -100, 0.01
_SHADES, _WIDE_GAP, _STRAY_SHARE = 100, 0.75, 0.001  # so few pixels lie so far from all others
_MARKERS_SHARE = 0.05  # of an X-ray, at most
_OTHER_UNIT = 100  # times as many pixels above a window as within it
_PIXELS_LOOKED_AT = 100_000
_NEARLY_ALL = 0.5, 99.5  # percentiles

NAME_A_WINDOW = (
    "Set `scans.window` to the values of black and white, such as [-1000, 400] for CT in "
    'Hounsfield units. For scans without a fixed unit, such as MRI, set it to "stretch".'
)


def require_visible(
    values: NDArray[Any], shown: NDArray[Any], may_be_dark: bool = False, is_x_ray: bool = False
) -> None:
    """Refuses a file whose header, or an X-ray whose extremes, leave nearly one shade."""
    darkest, brightest = float(values.min()), float(values.max())
    step = values.size // _PIXELS_LOOKED_AT | 1  # odd, so that it keeps to no column
    values, shown = values.ravel()[::step], shown.ravel()[::step]
    # The extremes are often a border or lettering, which show even if the patient does not.
    if (is_between := (darkest < values) & (values < brightest)).any():
        values, shown = values[is_between], shown[is_between]
    dark, bright = np.percentile(shown, _NEARLY_ALL)
    if (may_be_dark and bright < 0.5) or bright - dark >= _FAINT:
        return
    low, high = np.percentile(values, _NEARLY_ALL)
    if high == low:
        return
    # The header is to blame only if a plain stretch would show much more.
    if bright - dark < (high - low) / (brightest - darkest) / 4:
        raise BadInputError(
            f"the window or VOI table in its header shows its pixels, which run from {low:g} to "
            f"{high:g}, in nearly one shade. Correct the header, or overrule all headers with "
            '`scans.window`: give the values of black and white, or "stretch".'
        )
    if is_x_ray:  # which, unlike a slice, always has the patient in it
        raise BadInputError(
            f"most of its pixels run from {low:g} to {high:g}, and a few others from {darkest:g} "
            f"to {brightest:g}, so the patient would be in nearly one shade. Set `scans.window` to "
            "the values of black and white, or give the file a window that fits."
        )


def require_fair_stretch(shown: NDArray[Any], may_be_x_ray: bool) -> None:
    """Refuses a stretched scan in which a marker or a dead pixel has set every other shade."""
    values = shown.ravel()[:: shown.size // _PIXELS_LOOKED_AT | 1]
    between = values[(values > 0) & (values < 1)]
    if not between.size or between.min() == between.max():
        return
    share = _MARKERS_SHARE if may_be_x_ray else _STRAY_SHARE
    dark, bright = np.quantile(between, (share, 1 - share))
    if bright - dark >= 1 - _WIDE_GAP:
        return
    # A tracer is rightly bright, but it fades into its surroundings, in ever fewer pixels.
    counts, _ = np.histogram(shown, _SHADES, (0, 1))
    gaps = np.diff(filled := np.flatnonzero(counts)) / _SHADES
    below = counts[: filled[gaps.argmax()] + 1].sum()
    are_few = min(below, shown.size - below) <= max(share * shown.size, 1)
    is_hidden = are_few and gaps.max() > _WIDE_GAP
    if may_be_x_ray and bright - dark < _FAINT:
        far_half = (counts[::-1] if bright < 0.5 else counts)[: _SHADES // 2]
        is_hidden = gaps.max() > 0.4 or 2 * far_half[0] > far_half.sum()  # as smooth lettering has
    if is_hidden:
        raise BadInputError(
            "a few extreme pixels, such as a marker, leave the rest of the picture only "
            f"{bright - dark:.0%} of the shades. Remove those pixels, or set `scans.window` to the "
            'values of black and white. To accept such pictures, set it to "stretch".'
        )


def require_within(values: NDArray[Any], window: tuple[float, float], is_flat: bool) -> None:
    """Refuses a scan that the site's window misses. A slice of air may rightly be all black."""
    (black, white), low, high = window, float(values.min()), float(values.max())
    if low < high and (low >= white or (high <= black and not is_flat)):
        raise BadInputError(
            f"its pixels run from {low:g} to {high:g}, so `scans.window`, from {black:g} to "
            f"{white:g}, shows them all in one shade. Correct the window, or leave the study out."
        )


def require_fitting(values: NDArray[Any], window: Window, is_flat: bool, arithmetic: int) -> None:
    """Checks the window for a file that does not say which kind of scan it holds.

    Before arithmetic 4, CT was known by its negative numbers: air and fat lie below -100 HU.
    """
    if isinstance(window, tuple):
        require_within(values, window, is_flat)
        if arithmetic >= 4:
            require_same_unit(values, window, is_flat)
    elif window is None and arithmetic < 4 and np.mean(values <= _FAT_HU) > _SHARE_BELOW_FAT:
        low, high = float(values.min()), float(values.max())
        raise needs_window(f"its values, from {low:g} to {high:g}, look like a CT scan's")


def require_same_unit(values: NDArray[Any], window: tuple[float, float], is_flat: bool) -> None:
    """Refuses a raw scan for a window of normalised ones, as from 0 to 1, and the other way round.

    One slice may rightly be all but empty.
    """
    (black, white), low, high = window, float(values.min()), float(values.max())
    if low == high:
        return
    within = np.count_nonzero((black < values) & (values <= white))
    if np.count_nonzero(values > white) > _OTHER_UNIT * within:
        raise _other_unit(f"run from {low:g} to {high:g}", window, "only in black and white")
    if not is_flat and _OTHER_UNIT * (high - low) < white - black:
        raise _other_unit(f"run from {low:g} to {high:g}", window, "in nearly one shade")


def require_storable(whole_range: tuple[float, float], window: tuple[float, float]) -> None:
    """Refuses a file with too few bits to be anything but black in the window."""
    (low, high), (black, white) = whole_range, window
    if high < black + _FAINT * (white - black):
        raise _other_unit(f"can run only from {low:g} to {high:g}", window, "in nearly one shade")


def _other_unit(run: str, window: tuple[float, float], shown: str) -> BadInputError:
    return BadInputError(
        f"its pixels {run}, so `scans.window`, from {window[0]:g} to {window[1]:g}, shows them "
        f"{shown}. Scale the file as the other scans are scaled, or correct the window."
    )


def needs_window(cause: str) -> BadInputError:
    return BadInputError(
        f"{cause}, so its brightest pixel would set the shade of every tissue. Train with a "
        "`scans.window` in Hounsfield units, such as [-1000, 400], shifted and scaled as the files "
        "are. To scale each scan from its darkest pixel to its brightest all the same, set it to "
        '"stretch".'
    )
