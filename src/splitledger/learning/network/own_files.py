"""Finds the files beside a network's code that it reads: weights, tables, other modules.

They decide what is computed as much as the code does, but only running the code shows which they
are, and a hospital must have the digest before it runs any. So every build is watched. `run` and
`provision` list what theirs read in the job's `network.files`, and a node refuses a build that
reads more.
"""

import collections
import contextlib
import functools
import importlib.util
import os
import re
import sys
from collections.abc import Iterator
from pathlib import Path

import msgspec

from splitledger.config.network import STAND_IN, NetworkChoice
from splitledger.errors import BadInputError
from splitledger.learning.network.user_code import file_digest, folder_of, package_of, sources

_NOT_THE_USERS = re.compile(r"\..*|__pycache__|(site|dist)-packages|.*\.(egg|dist)-info")
_UNWATCHABLE = re.compile(r"[\w./-]+\.(?:safetensors|h5|onnx)")  # which are not opened by Python

_watchers: dict[int, set[str]] = {}
_read: dict[bytes, set[str]] = collections.defaultdict(set)  # kept, as code is imported only once


@contextlib.contextmanager
def watched(choice: NetworkChoice) -> Iterator[None]:
    if choice.build == STAND_IN:
        yield
        return
    _listen()
    before, opened = set(sys.modules), set[str]()
    _watchers[id(opened)] = opened
    try:
        yield
    finally:
        del _watchers[id(opened)]
    folder = folder_of(choice)
    for name in {os.path.normpath(path) for path in opened} & choice.files.keys():
        if Path(name).is_file() and Path(name).read_bytes() != (folder / name).read_bytes():
            raise BadInputError(
                f"The network opens {name} in the working folder, and that file differs from the "
                f"job's own copy. Run this command in {folder}. In the next job's code, find the "
                "file from `Path(__file__).parent`."
            )
    found = set(_beside(folder, {path for path in opened if not path.endswith((".py", ".pyc"))}))
    # Code can be run by its path, as by `runpy`, and is then no module.
    modules = {getattr(each, "__dict__", {}).get("__file__") for each in [*sys.modules.values()]}
    code = {*map(_source_of, (path for path in opened if path.endswith((".py", ".pyc"))))}
    found |= set(_beside(folder, code - modules))
    for module in sys.modules.keys() - before:
        path = getattr(sys.modules[module], "__dict__", {}).get("__file__")
        names = _beside(folder, {path} if path else set())
        found |= {name for name in names if re.split("[./]", name)[0] == module.partition(".")[0]}
    _read[_key(choice)] |= found


def files_read(choice: NetworkChoice) -> list[str]:
    """By the builds that this process has made. Their paths are from the code's folder."""
    if choice.build == STAND_IN:
        return []
    folder, code = folder_of(choice), [path for _, path in sources(choice)]
    texts = [(path.parent, path.read_text(errors="replace")) for path in code]
    texts += [(place, repr(choice.options)) for place in {path.parent for path in code}]
    named = {str(place / name) for place, text in texts for name in _UNWATCHABLE.findall(text)}
    found = _read[_key(choice)] | set(_beside(folder, named))
    if _NOT_THE_USERS.fullmatch(folder.name):  # its neighbours are other installed packages
        found = {name for name in found if name.startswith(f"{package_of(choice)}/")}
    found |= {choice.weights} if choice.weights else set()
    return sorted(found - set(_beside(folder, set(map(str, code)))))


def with_files(choice: NetworkChoice) -> NetworkChoice:
    """Once it has been built. A digest that the job already has is kept, to be held to."""
    files = {
        name: choice.files.get(name) or file_digest(choice, name)
        for name in sorted({*choice.files, *files_read(choice)})
    }
    return msgspec.structs.replace(choice, files=files)


def how_to_list(choice: NetworkChoice, unlisted: list[str]) -> str:
    """Returns the problem and its fix, for files that the build needs and the job lacks."""
    table = ", ".join(f'"{name}" = ""' for name in [*choice.files, *unlisted])
    return (
        f"it reads {', '.join(unlisted)}, which the code's digest does not cover. In the job "
        f"file, write `files = {{ {table} }}` under `[network]`."
    )


def _beside(folder: Path, paths: set[str]) -> Iterator[str]:
    for path in map(Path, map(os.path.abspath, paths)):
        # The file itself may be a link to elsewhere, and still lies here.
        for place in (path, path.parent.resolve() / path.name):
            if place.is_relative_to(folder) and place.is_file():
                name = place.relative_to(folder)
                if not any(map(_NOT_THE_USERS.fullmatch, name.parent.parts)):
                    yield name.as_posix()


def _source_of(path: str) -> str:
    with contextlib.suppress(ValueError):
        return importlib.util.source_from_cache(path)
    return path


def _key(choice: NetworkChoice) -> bytes:
    return msgspec.msgpack.encode((choice.build, choice.path, choice.options), order="sorted")


@functools.cache
def _listen() -> None:
    """Python cannot take such a hook away again."""

    def note(event: str, details: tuple[object, ...]) -> None:
        if _watchers and event == "open":
            path, _, flags = details
            is_read = isinstance(flags, int) and flags & os.O_ACCMODE == os.O_RDONLY
            if is_read and isinstance(path, str | bytes | os.PathLike):
                for opened in [*_watchers.values()]:
                    opened.add(os.fsdecode(path))

    sys.addaudithook(note)
