"""Finds the window of a site that names none, and whose files do not say what they measure.

No rule on pixels tells CT from MRI, so such a site is asked for `scans.window`. But if all its
scans run between the same two values, as after clipping or normalising, both answers give the same
shades. Those two values are then its window, for new scans too. See journal/physical-units.md.
"""

import contextlib
import logging
import math
from collections.abc import Generator

import numpy as np

from splitledger.config.scans import Scans
from splitledger.data import contrast
from splitledger.data.decoders import decoded
from splitledger.data.sides import Sides
from splitledger.data.sources import Listing
from splitledger.errors import BadInputError
from splitledger.learning.studies import Floats

log = logging.getLogger(__name__)

_ALIKE = 0.05  # of the whole range, within which all the darkest pixels lie, and all the brightest
_DIGITS = 3


def of(scans: Scans, listing: Listing, noted: Sides) -> tuple[float, float] | None:
    """Returns None if the site names a window, or if any file has shades of its own."""
    if scans.window or not scans.folder:
        return None
    if noted.window is not None:  # so that a corrected study changes no other's shades
        is_pair = noted.window and isinstance(noted.window, tuple)
        return (float(noted.window[0]), float(noted.window[1])) if is_pair else None
    least, most = np.full(2, np.inf), np.full(2, -np.inf)
    with contextlib.closing(_ranges_in(listing)) as ranges:
        for found in ranges:
            if not found.size:
                return None
            least, most = np.minimum(least, found.min(0)), np.maximum(most, found.max(0))
            if (most - least).max() > _ALIKE * (most[1] - least[0]):
                raise BadInputError(
                    f"{listing.origin}: its scans have over 8 bits and differ in their range, and "
                    f"their files do not say in which unit. {contrast.NAME_A_WINDOW}"
                )
    if not least[0] < most[1]:
        return None
    places = _DIGITS - 1 - math.floor(math.log10(most[1] - least[0]))
    black, white = (round(float(each), places) + 0 for each in (least[0], most[1]))
    log.warning(
        "%s: all scans run from about %g to %g, so that is taken as `scans.window`.",
        *(listing.origin, black, white),
    )
    return black, white


def _ranges_in(listing: Listing) -> Generator[Floats, None, None]:
    """Passes over the files that cannot be read, which are listed with the other problems."""
    ranges = [view.bare_range for study in listing.studies for view in study.views]
    for some, in_parallel in (ranges[:1], False), (ranges[1:], True):  # the first mostly decides
        with contextlib.closing(decoded(some, in_parallel)) as read:
            yield from (each for each in read if not isinstance(each, str))
