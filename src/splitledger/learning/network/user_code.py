"""Finds the code that a job's `[network]` names. It is installed at each party, or comes with
a job that the party has approved (`jobs/code.py`).

A kit has its own copy of that code, and so has the folder of a `run`. A module that lies in the
folder which `network.path` names is taken from there, even if another of its name is installed or
has been imported. So what the user does to the original changes nothing for the run.
"""

import contextlib
import functools
import importlib
import importlib.util
import os
import sqlite3
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from types import ModuleType
from typing import Any

import msgspec
from blake3 import blake3

from splitledger.config.folder import RunFolder
from splitledger.config.network import STAND_IN, NetworkChoice
from splitledger.errors import BadInputError
from splitledger.learning import numerics
from splitledger.system.whole_files import copy_whole, files_under

PIP_FOLDERS = "site-packages", "dist-packages"

_added: list[str] = []  # the users' folders in `sys.path`, in its order
_swapping = threading.RLock()


def code_digest(choice: NetworkChoice) -> str:
    """Names the function, its options and cuts, its package's Python and its `files`. Runs none."""
    if choice.build == STAND_IN:
        return "stand-in"
    code = [(name, path.read_bytes()) for name, path in sources(choice)]
    files = [(name, file_digest(choice, name)) for name in sorted(choice.files)]
    return digest_of(choice, code, files)


def digest_of(
    choice: NetworkChoice, code: list[tuple[str, bytes]], files: list[tuple[str, str]]
) -> str:
    """Of its Python by the names that `sources` gives, and of its files' digests, both in order."""
    chosen = choice.build, choice.options, choice.cut_after, choice.weights
    # They name columns of a hospital's table, so a job that names others needs another approval.
    variables = [choice.variables] if choice.variables else []
    described = msgspec.msgpack.encode((*chosen, code, *files, *variables), order="sorted")
    return blake3(described).hexdigest(16)


def file_digest(choice: NetworkChoice, name: str) -> str:
    """Raises `BadInputError` unless it is the one in `network.files`, if that has one."""
    path, fix = folder_of(choice) / name, "Restore the file that the job was started with."
    try:
        found = blake3(path.read_bytes()).hexdigest(16)
    except OSError as error:
        raise BadInputError(f"{path}, which the network reads: {error.strerror}. {fix}") from None
    if (listed := choice.files.get(name)) and listed != found:
        raise BadInputError(
            f"{path}, which the network reads, is not the job's: its digest is {found}, and "
            f"`network.files` has {listed}. {fix}"
        )
    return found


def load_function(choice: NetworkChoice) -> Callable[..., object]:
    module, _, name = choice.build.partition(":")
    folder = None if choice.build == STAND_IN else choice.path  # as its digest covers no file
    _put_before_originals(folder, choice.files if lies_in_its_path(choice) else ())
    try:
        function: Callable[..., object] = getattr(imported(module, folder), name)
    except (ImportError, AttributeError) as error:
        raise _not_found(choice, str(error)) from None
    return function


@functools.cache
def imported(module: str, folder: str | None) -> ModuleType:
    """Leaves in place any package of the same name that was imported from elsewhere."""
    if not module.startswith("splitledger."):
        numerics.keep_threads()
        vars(sqlite3)["connect"] = _connect_for_any_thread
    _add_to_path(folder)
    spec, package = _spec_in(folder, module), module.partition(".")[0]
    try:
        return importlib.import_module(module) if spec is None else _from(spec, module, package)
    finally:
        numerics.after_users_code()


def _from(spec: ModuleSpec, module: str, package: str) -> ModuleType:
    taken_out = functools.partial(_taken_out, {package})
    others = taken_out()
    try:
        sys.modules[package] = importlib.util.module_from_spec(spec)
        if spec.loader:
            spec.loader.exec_module(sys.modules[package])
        return importlib.import_module(module)
    except BaseException:
        taken_out()
        raise
    finally:
        if others:
            taken_out()
            sys.modules.update(others)


def _connect_for_any_thread(*given: Any, **options: Any) -> sqlite3.Connection:
    """A user's module is imported in one thread, and then called in others, one at a time."""
    usual: dict[str, Any] = {"check_same_thread": False} if len(given) < 5 else {}
    connection: sqlite3.Connection = sqlite3.dbapi2.connect(*given, **(usual | options))
    return connection


@contextlib.contextmanager
def own_modules(folder: str | None) -> Iterator[None]:
    """Meanwhile `import` finds this folder's modules, and not their namesakes in an earlier one.

    The network's folder and each hospital's may all have a `utils.py`.
    """
    names, own = _namesakes(folder)
    if folder is None or not names:
        yield
        return
    with _swapping:
        others = _taken_out(names)
        sys.modules.update(own)
        place = min(sys.path.index(each) for each in _added if each in sys.path)
        sys.path.insert(place, folder)
        try:
            yield
        finally:
            sys.path.remove(folder)
            own.update(_taken_out(names))
            sys.modules.update(others)


@functools.cache
def _namesakes(folder: str | None) -> tuple[set[str], dict[str, ModuleType]]:
    """The folder's names that an earlier folder hides, and a place for the modules of those."""
    _add_to_path(folder)
    if folder not in _added:
        return set(), {}
    installed = [each for each in sys.path if each not in _added]
    earlier = _added[: _added.index(folder)]
    paths = Path(folder).iterdir() if earlier and Path(folder).is_dir() else ()
    return {
        name
        for name in {path.name.partition(".")[0] for path in paths}
        if name.isidentifier()
        and PathFinder.find_spec(name, [folder])
        and PathFinder.find_spec(name, earlier)
        and not (PathFinder.find_spec(name, installed) or name in sys.stdlib_module_names)
    }, {}


def named_folders() -> list[str]:
    """Those on Python's path that a job or a node file has named."""
    return [*_added]


def _add_to_path(folder: str | None) -> None:
    if folder is not None and folder not in sys.path:
        sys.path.append(folder)  # last, so that its other files replace nothing that is installed
        _added.append(folder)


def _put_before_originals(folder: str | None, files: Iterable[str]) -> None:
    """The project that a run was copied from may be on Python's path, and have been edited.

    Its helpers may also be a changed copy of a package that is installed.
    """
    _add_to_path(folder)
    if folder is None:
        return
    helpers = [name for name in files if name.endswith(".py")]
    with _swapping:
        if folder not in _added and Path(folder).name not in PIP_FOLDERS:
            _added.append(folder)  # the user's own program may have put it on the path
        for entry in sys.path[: sys.path.index(folder)]:
            place = Path(entry).resolve()
            is_pythons = place == Path(os.__file__).resolve().parent
            if entry in _added or is_pythons or place == Path(folder).resolve():
                continue
            if any((place / name).is_file() for name in helpers):
                if sys.path.index(entry) < sys.path.index(folder):
                    sys.path.remove(folder)
                    sys.path.insert(sys.path.index(entry), folder)
                if place.name not in PIP_FOLDERS:
                    _added.append(entry)
        _added.sort(key=lambda each: sys.path.index(each) if each in sys.path else len(sys.path))


def _taken_out(packages: set[str]) -> dict[str, ModuleType]:
    names = [name for name in [*sys.modules] if name.partition(".")[0] in packages]
    return {name: sys.modules.pop(name) for name in names}


def copy_code(choice: NetworkChoice, target: Path) -> None:
    """Copies all that the digest covers."""
    folder = folder_of(choice)
    code = [path.relative_to(_roots(choice)[0].parent) for _, path in sources(choice)]
    for name in [*code, *map(Path, choice.files)]:
        copy_whole(folder / name, target / name)


def package_of(choice: NetworkChoice) -> str:
    return choice.build.partition(":")[0].partition(".")[0]


def folder_of(choice: NetworkChoice) -> Path:
    """In which its top-level package or module lies."""
    return _roots(choice)[0].parent.resolve()


def lies_in_its_path(choice: NetworkChoice) -> bool:
    """If not, the digest covers the `files` beside the installed code, and none in that folder."""
    return choice.path is not None and folder_of(choice) == Path(choice.path).resolve()


def sources(choice: NetworkChoice) -> list[tuple[str, Path]]:
    roots = _roots(choice)
    if roots[0].is_file():
        return [(package_of(choice), roots[0])]
    jobs = (job for root in roots for job in files_under(root, "job.toml"))
    copies = {RunFolder(job.parent).code for job in jobs if (job.parent / "credentials").exists()}
    found = ((p.relative_to(r).as_posix(), p) for r in roots for p in files_under(r, "*.py"))
    # A run's folder may lie inside the package.
    return sorted((name, path) for name, path in found if copies.isdisjoint(path.parents))


def is_copied(choice: NetworkChoice) -> bool:
    """Whether a run keeps the code. What pip has installed stays as it is until it is upgraded."""
    if package_of(choice) == "splitledger" or len(_roots(choice)) > 1:
        return False
    return folder_of(choice).name not in PIP_FOLDERS


def _roots(choice: NetworkChoice) -> list[Path]:
    """The folders of its package, or its lone module."""
    spec = _spec_in(choice.path, choice.build.partition(":")[0])
    with contextlib.suppress(ValueError):  # for a module that was never imported, as `__main__`
        spec = spec or importlib.util.find_spec(package_of(choice))
    if not spec and choice.path:
        spec = PathFinder.find_spec(package_of(choice), [choice.path])
    if spec and spec.submodule_search_locations:
        return [*map(Path, spec.submodule_search_locations)]
    if spec and spec.has_location and spec.origin:
        return [Path(spec.origin)]
    raise _not_found(choice, f"No module named {package_of(choice)!r}")


def _spec_in(folder: str | None, module: str) -> ModuleSpec | None:
    """That of the module's top-level package, if the module lies in the folder."""
    if folder is None:
        return None
    place, package = Path(folder, *module.split(".")), module.partition(".")[0]
    if not (place.with_suffix(".py").is_file() or (place / "__init__.py").is_file()):
        return None
    PathFinder.invalidate_caches()  # a run's copy may be newer than Python's list of the folder
    spec = PathFinder.find_spec(package, [folder])
    if spec and not spec.has_location:  # or it would gather its namesakes from all of `sys.path`
        spec.submodule_search_locations = [str(Path(folder, package))]
    return spec


def _not_found(choice: NetworkChoice, why: str) -> BadInputError:
    place = f"put it in {choice.path}" if choice.path else "name its folder in `network.path`"
    return BadInputError(
        f"`network.build` names {choice.build}, which cannot be loaded: {why}. Install it and "
        f"what it imports on this machine, or {place}."
    )
