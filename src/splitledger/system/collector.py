"""Spares Python's garbage collector its searches of objects that are there to stay."""

import contextlib
import gc
from collections.abc import Iterator

_YOUNGER_PER_FULL = 1000  # collections. Python's default is 10.


@contextlib.contextmanager
def few_full_collections() -> Iterator[None]:
    """Searches old objects less often, for work that makes very many and soon ends.

    Importing PyTorch and listing an archive are such work. Young garbage is found as often as ever,
    so that decoded pictures do not pile up. See journal/command-times.md.
    """
    usual = gc.get_threshold()
    gc.set_threshold(*usual[:2], _YOUNGER_PER_FULL)
    try:
        yield
    finally:
        gc.set_threshold(*usual)
