"""Makes a hospital's own `Dataset` alike in every process, and runs its code."""

import contextlib
import functools
import operator
import os
import random
import threading
import weakref
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from types import ModuleType
from typing import Any
from unittest import mock

import numpy as np

from splitledger.config.scans import SPLITS, Scans, Split
from splitledger.data import pictures
from splitledger.data.decoders import raise_if_passing, why
from splitledger.errors import BadInputError
from splitledger.learning.network.user_code import imported, own_modules

_LABELS_COMPARED = 32
# Several steps may read at once if the cache is gone, and a `Dataset` may share a file's position.
_reading_an_item = threading.RLock()
_after_import = weakref.WeakKeyDictionary[ModuleType, Callable[[], None]]()
_working_folder: list[Path] = []  # of the `Dataset`'s code, if that has changed it
Numbers = tuple[float, ...]  # a label: the number of a class, or a number for each finding
_BySide = dict[Split | None, Any]  # each `Dataset`, by its split
_ITEMS: dict[Split | None, str] = {"val": "held-out item", "test": "test item"}


def datasets(scans: Scans, hospital: str, origin: str) -> list[tuple[str, Split | None, Any]]:
    """Each comes after what its items are called, and their split."""
    try:
        make = functools.partial(_made, scans, hospital)
        found = [
            (_ITEMS.get(side, "item"), side, _AtHome(dataset, scans.path, make, side))
            for side, dataset in make().items()
        ]
        for _, _, dataset in found:
            len(dataset)  # one without a length fails here, where the fix is said
        return found
    except Exception as error:
        raise_if_passing(error)
        raise BadInputError(
            f"{origin}: {why(error)}. Install the module, or name its folder in `scans.path`. The "
            "function must take the hospital's name, and return a `Dataset` with a length. Or it "
            "returns one to train on, one for validation and, if you like, a third for the test."
        ) from error


def has_made_a_dataset() -> bool:
    return bool(_after_import)


def _made(scans: Scans, hospital: str) -> _BySide:
    module, _, function = str(scans.dataset).partition(":")
    with _at_home(scans.path), _seeded():
        # A module may seed or draw as it is imported, which only a process's first call sees.
        code = imported(module, scans.path)
        _after_import.setdefault(code, _generators_now())()
        made = getattr(code, function)(hospital)
    if isinstance(made, tuple) or _is_a_list_of_splits(made):
        if len(made) not in (2, 3):
            raise ValueError(f"it returns {len(made)} things")
        return dict(zip(SPLITS, made, strict=False))
    return {None: made}


@contextlib.contextmanager
def _at_home(folder: str | None) -> Iterator[None]:
    """Runs a `Dataset`'s code, whose `chdir` must not move the paths that a command was given."""
    with _reading_an_item, own_modules(folder):
        ours = Path.cwd()
        for its_own in _working_folder:
            os.chdir(its_own)
        try:
            yield
        finally:
            _working_folder[:] = {Path.cwd()} - {ours}
            if _working_folder:
                os.chdir(ours)


@contextlib.contextmanager
def _seeded() -> Iterator[None]:
    """Or a function that shuffles its studies would divide them anew in every process."""
    import torch

    restore = _generators_now()
    torch.default_generator.manual_seed(0)
    random.seed(0)
    np.random.seed(0)
    try:
        yield
    finally:
        restore()


def _generators_now() -> Callable[[], None]:
    """Returns a function that puts the default generators back as they are now."""
    import torch

    pythons, numpys, torchs = random.getstate(), np.random.get_state(), torch.get_rng_state()

    def restore() -> None:
        random.setstate(pythons)
        np.random.set_state(numpys)
        torch.set_rng_state(torchs)

    return restore


def _is_a_list_of_splits(made: Any) -> bool:
    """As `random_split` returns. Any other list is a list of items."""
    from torch.utils.data import Dataset

    return isinstance(made, list) and len(made) in (2, 3) and isinstance(made[0], Dataset)


class _AtHome:
    """A `Dataset`, which may import a module of its folder only as it reads an item."""

    def __init__(
        self, dataset: Any, folder: str | None, make: Callable[[], _BySide], side: Split | None
    ) -> None:
        self._dataset, self._folder, self._make, self._side = dataset, folder, make, side
        self._threads = threading.local()
        self._threads.own = dataset

    def class_numbers(self, are_classes: bool) -> list[tuple[object, Numbers]]:
        """Returns the name of each class that it knows, with the label that its items have for it.

        In a job without classes, those may name the places in a label, unless items show otherwise.
        """
        with _at_home(self._folder):
            namers = [*_namers(self._dataset, set())]
            given = _labels_given(self._dataset, namers) if namers else {}
            namers = [
                e for e in namers if are_classes or (given[id(e)] and len(e.class_to_idx) > 1)
            ]
            return [pair for each in namers for pair in _class_numbers(each, given[id(each)])]

    def __len__(self) -> int:
        with _at_home(self._folder):
            return len(self._dataset)

    def __getitem__(self, index: int) -> Any:
        with _at_home(self._folder):
            if not hasattr(self._threads, "own"):
                try:
                    return self._dataset[index]
                except Exception as error:  # only its own thread may use an SQLite connection
                    raise_if_passing(error)
                self._threads.own = self._make()[self._side]
            return self._threads.own[index]


def _class_numbers(namer: Any, given: dict[int, Numbers]) -> Iterator[tuple[object, Numbers]]:
    """A class that no item has shown is taken at its number, if the other classes bear that out."""
    told: dict[int, Numbers] = {}
    for number in namer.class_to_idx.values():
        with contextlib.suppress(Exception):  # as for a transform that gives the class's name
            told[number] = _numbers((getattr(namer, "target_transform", None) or int)(number))
    labels = told if given.items() <= told.items() else given
    return ((name, labels[n]) for name, n in namer.class_to_idx.items() if n in labels)


def _labels_given(dataset: Any, namers: list[Any]) -> dict[int, dict[int, Numbers]]:
    """Returns, by each namer's `id` and number of a class, the label that `dataset` has for it.

    Any wrapper may choose items and change labels. So it is watched as it fetches some items.
    """
    fetched, seen = set[tuple[int, int]](), Counter[tuple[int, int, Numbers]]()
    given: dict[int, dict[int, Numbers]] = {id(each): {} for each in namers}

    def watching(fetch: Callable[[Any, Any], Any]) -> Callable[[Any, Any], Any]:
        def watched(namer: Any, index: Any) -> Any:
            try:
                own = operator.index(namer.samples[index][1])
            except (AttributeError, LookupError, TypeError):
                own = operator.index(namer.targets[index])  # which an `ImageFolder` lets go stale
            fetched.add((id(namer), own))
            return fetch(namer, index)

        return watched

    with contextlib.ExitStack() as stack:
        for kind in {type(each) for each in namers}:
            stack.enter_context(mock.patch.object(kind, "__getitem__", watching(kind.__getitem__)))
        for place in pictures.evenly(min(_LABELS_COMPARED, len(dataset)), len(dataset)).tolist():
            fetched.clear()
            with contextlib.suppress(Exception):  # which the listing reports, or a label is a name
                label = _numbers(field_of(dataset[place], "label"))
                [(whose, number)] = fetched
                seen[whose, number, label] += 1
    for (whose, number, label), _ in seen.most_common():
        given.get(whose, {}).setdefault(number, label)
    return given


def _numbers(label: Any) -> Numbers:
    if isinstance(label, str):
        raise TypeError(label)
    return tuple(np.asarray(label, np.float32).ravel().tolist())


def _namers(dataset: Any, seen: set[int]) -> Iterator[Any]:
    """Yields each `Dataset` in this one that names its classes, as an `ImageFolder` does."""
    from torch.utils.data import Dataset

    seen.add(id(dataset))
    if isinstance(getattr(dataset, "class_to_idx", None), Mapping):
        yield dataset
    for held in getattr(dataset, "__dict__", {}).values():
        for inner in (
            held if isinstance(held, list | tuple) and not isinstance(held, Dataset) else [held]
        ):
            if (
                isinstance(inner, Dataset)
                and id(inner) not in seen
                and not _renumbers(dataset, inner)
            ):
                yield from _namers(inner, seen)


def _renumbers(outer: Any, inner: Any) -> bool:
    """Says whether a `Dataset` is seen to give the classes of the one inside it other numbers."""
    from torch.utils.data import ConcatDataset, Subset

    if isinstance(outer, Subset | ConcatDataset):
        return False
    with contextlib.suppress(Exception):  # the inner one may have items of any other kind
        places = pictures.evenly(min(_LABELS_COMPARED, len(outer)), len(outer)).tolist()
        pairs = {tuple(int(field_of(e[n], "label")) for e in (inner, outer)) for n in places}
        is_in_step = len(outer) == len(inner) and len({its for its, _ in pairs}) == len(pairs)
        return is_in_step and any(its != own for its, own in pairs)
    return False


def field_of(item: Any, name: str) -> Any:
    """An item is a dictionary, as in MONAI, or a scan and its label, or a new scan alone."""
    if getattr(item, "ndim", 0) > 1:  # whose first channel must not be taken for the scan
        if name != "image":
            raise BadInputError("it is a scan alone. Return a pair of the scan and its label.")
        return item
    if not isinstance(item, Mapping) and name in ("image", "label"):
        return item[("image", "label").index(name)]
    if not isinstance(item, Mapping) or name not in item:
        has = ", ".join(map(str, item)) if isinstance(item, Mapping) else "no keys"
        raise BadInputError(f"it has {has}. Return a dictionary with the key `{name}`.")
    return item[name]
