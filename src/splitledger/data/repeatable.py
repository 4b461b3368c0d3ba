"""Refuses a `Dataset` that no later process could make again, before anything is trained on it."""

import contextlib
import io
import multiprocessing
import os
import tempfile

import psutil

from splitledger.config.scans import Scans
from splitledger.data import own_datasets, sources
from splitledger.data.decoders import follow_parent
from splitledger.data.pictures import evenly
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError

_ITEMS_COMPARED = 8


def require_repeatable(scans: Scans, hospital: str, wanted: Wanted) -> None:
    """Makes it in two other processes, as its module may draw while it is imported."""
    if own_datasets.has_made_a_dataset():  # whose threads and open files may not bear a fork
        return
    first = _sample_in_a_fork(scans, hospital, wanted)
    if first and _sample_in_a_fork(scans, hospital, wanted) not in (first, None):
        raise BadInputError(
            f"`scans.dataset` ({scans.dataset}) gives other studies each time, or another order, "
            "so this hospital could not restart. Seed each generator that its code uses, as in "
            "`default_rng(0)`, and move any random transforms to the network's `augment`."
        )


def _sample_in_a_fork(scans: Scans, hospital: str, wanted: Wanted) -> object:
    """Returns None after an error, which the listing meets too, and can say more about."""
    fork = multiprocessing.get_context("fork")
    answers, answering = fork.Pipe(duplex=False)

    def answer() -> None:
        try:
            follow_parent()
            tempfile.tempdir = scratch  # as this process cleans nothing up
            answering.send(_sample(scans, hospital, wanted.shape, wanted.packing.views))
        finally:  # an orderly exit would wait for any idle workers of the `Dataset`'s
            for worker in psutil.Process().children(recursive=True):
                with contextlib.suppress(psutil.Error):
                    worker.kill()
            os._exit(0)

    with answers, tempfile.TemporaryDirectory() as scratch:
        with answering:
            (child := fork.Process(target=answer)).start()
        child.join()  # the answer is small enough to wait in the pipe
        with contextlib.suppress(EOFError):
            return answers.recv() if answers.poll() else None
    return None


def _sample(scans: Scans, hospital: str, shape: tuple[int, ...], views: int) -> list[object]:
    found: list[object] = []
    with contextlib.redirect_stdout(io.StringIO()):  # the listing prints it all again
        for _, split, dataset in own_datasets.datasets(scans, hospital, ""):
            if split == "test":
                continue
            found.append(count := len(dataset))
            for index in map(int, evenly(min(_ITEMS_COMPARED, count), count) if count else ()):
                found.append(sources.digest_first_view(dataset[index], shape, views))
    return found
