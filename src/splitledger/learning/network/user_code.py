"""Finds the code that a job's `[network]` names. It is installed at each party, and never sent."""

import importlib
import importlib.util
import sys
from collections.abc import Callable
from pathlib import Path

import msgspec
from blake3 import blake3

from splitledger.config.network import STAND_IN, NetworkChoice
from splitledger.errors import BadInputError


def code_digest(choice: NetworkChoice) -> str:
    """Names the function, its options, its package's Python and its `files`. Runs none of them."""
    if choice.build == STAND_IN:
        return "stand-in"
    code = [(name, path.read_bytes()) for name, path in sources(choice)]
    files = [(name, file_digest(choice, name)) for name in sorted(choice.files)]
    described = msgspec.msgpack.encode((choice.build, choice.options, code, *files), order="sorted")
    return blake3(described).hexdigest(16)


def file_digest(choice: NetworkChoice, name: str) -> str:
    """Raises `BadInputError` unless it is the one in `network.files`, if that has one."""
    path, fix = folder_of(choice) / name, "Put the one that the job began with there."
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
    _extend_path(choice)
    try:
        function: Callable[..., object] = getattr(importlib.import_module(module), name)
    except (ImportError, AttributeError) as error:
        raise _not_found(choice, str(error)) from None
    return function


def package_of(choice: NetworkChoice) -> str:
    return choice.build.partition(":")[0].partition(".")[0]


def folder_of(choice: NetworkChoice) -> Path:
    """In which its top-level package or module lies."""
    return _roots(choice)[0].parent.resolve()


def sources(choice: NetworkChoice) -> list[tuple[str, Path]]:
    roots = _roots(choice)
    if roots[0].is_file():
        return [(package_of(choice), roots[0])]
    return sorted((p.relative_to(r).as_posix(), p) for r in roots for p in r.rglob("*.py"))


def _roots(choice: NetworkChoice) -> list[Path]:
    """The folders of its package, or its lone module."""
    _extend_path(choice)
    spec = importlib.util.find_spec(package_of(choice))
    if spec and spec.submodule_search_locations:
        return [*map(Path, spec.submodule_search_locations)]
    if spec and spec.has_location and spec.origin:
        return [Path(spec.origin)]
    raise _not_found(choice, f"No module named {package_of(choice)!r}")


def _extend_path(choice: NetworkChoice) -> None:
    if choice.path and choice.path not in sys.path:
        sys.path.append(choice.path)  # last, so that it can replace nothing that is installed


def _not_found(choice: NetworkChoice, why: str) -> BadInputError:
    place = f"put it in {choice.path}" if choice.path else "name its folder in `network.path`"
    return BadInputError(
        f"`network.build` names {choice.build}, which cannot be loaded: {why}. Install it and "
        f"what it imports on this machine, or {place}."
    )
