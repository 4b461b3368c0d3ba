"""One study as a hospital has listed it, before its scan is read."""

import functools
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from splitledger.config.scans import Split
from splitledger.data.decoders import Decode, decoded
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError
from splitledger.learning.packing import Packing
from splitledger.learning.studies import Floats, Shape


class Study(NamedTuple):
    name: str  # for the hospital's own people. It never leaves.
    labels: Floats
    split: Split | None  # as the hospital has marked it. None leaves it to the draw.
    decode: Decode
    stamp: Callable[[], bytes] | None  # changes if the scan does, and is quicker than decoding
    patient: str = ""  # an ID, if the listing has one
    in_path: str = ""  # the same, from the name of a folder
    read_patient: Callable[[], str] = lambda: ""  # and from the file's header
    digest_file: Callable[[], bytes | None] = lambda: None  # or an item before it is resized
    is_by_place: bool = False  # its labels came without names, in the order of the job's findings
    has_separate_channels: Callable[[], bool | None] = lambda: None  # see `channels.lacking`
    subgroups: tuple[str, ...] = ()  # its cells in the columns of `Wanted.by`
    further: tuple["Study", ...] = ()  # its views after the first, which the fields above describe
    variables: tuple[float, ...] = ()  # as `variables.values_of` gives them
    as_listed: bytes | None = None  # the digest that decoding an item must give again
    bare_range: Decode = lambda: np.empty(0, np.float32)  # see `images.bare_range`
    repeats: int = 0  # how many rows only repeat one of its own: see `repeats.py`
    images: bytes = b""  # `Archived.marks`
    doubt: str = ""  # `Archived.doubt`

    @property
    def is_held_out(self) -> bool | None:
        return None if self.split is None else self.split != "train"

    @property
    def views(self) -> tuple["Study", ...]:
        return self, *self.further

    def decode_whole(self, wanted: Wanted) -> Decode:
        """Returns a function that decodes all its views, and packs them with its variables."""
        views = {view.name: view.decode for view in self.views}
        return functools.partial(packed, views, self.variables, wanted.packing, wanted.shape)

    def pair(self, wanted: Wanted, views: Sequence[Floats]) -> tuple[Floats, Floats]:
        """Returns the network's input and the labels, given its decoded views."""
        views, labels = [view.reshape(-1, *wanted.shape[1:]) for view in views], self.labels
        if wanted.has_masks:
            views, labels = [views[0][:-1]], views[0][-1:]
        return wanted.packing.pack(views, self.variables, wanted.shape), labels


def packed(
    views: Mapping[str, Decode], values: Sequence[float], packing: Packing, shape: Shape
) -> Floats:
    """Decodes and packs one study. Raises `BadInputError`, which names the view at fault."""
    scans = []
    for name, scan in zip(views, decoded([*views.values()], in_parallel=False), strict=True):
        if isinstance(scan, str):
            raise BadInputError(f"{name}: {scan}")
        scans.append(scan)
    return packing.pack(scans, values, shape)
