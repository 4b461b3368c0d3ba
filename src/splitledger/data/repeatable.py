"""Refuses a `Dataset` that no later process could make again, before anything is trained on it."""

import contextlib
import io
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

from splitledger.config.scans import Scans
from splitledger.data import sources
from splitledger.data.decoders import follow_parent
from splitledger.data.pictures import evenly
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError

_ITEMS_COMPARED = 8


def require_repeatable(scans: Scans, hospital: str, wanted: Wanted) -> None:
    """Makes it in two other processes, as its module may draw while it is imported."""
    if sources.has_made_a_dataset():  # whose threads and open files may not bear a fork
        return
    samples = []
    for _ in range(2):
        with ProcessPoolExecutor(1, multiprocessing.get_context("fork"), follow_parent) as pool:
            made = pool.submit(_sample, scans, hospital, wanted.shape, wanted.packing.views)
            if made.exception():
                return  # the listing meets that too, and says which item has it
            samples.append(made.result())
    if samples[0] != samples[1]:
        raise BadInputError(
            f"`scans.dataset` ({scans.dataset}) gives other studies each time, or another order, "
            "so this hospital could not restart. Seed each generator that its code uses, as in "
            "`default_rng(0)`, and move any random transforms to the network's `augment`."
        )


def _sample(scans: Scans, hospital: str, shape: tuple[int, ...], views: int) -> list[object]:
    found: list[object] = []
    with contextlib.redirect_stdout(io.StringIO()):  # the listing prints it all again
        for _, _, dataset in sources.datasets(scans, hospital, ""):
            found.append(count := len(dataset))
            for index in map(int, evenly(min(_ITEMS_COMPARED, count), count) if count else ()):
                found.append(sources.digest_first_view(dataset[index], shape, views))
    return found
