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
    """Names the function, its options and every Python file of its package. Runs none of them."""
    if choice.build == STAND_IN:
        return "stand-in"
    sources = [(name, path.read_bytes()) for name, path in _files(choice)]
    described = msgspec.msgpack.encode((choice.build, choice.options, sources), order="sorted")
    return blake3(described).hexdigest(16)


def load_function(choice: NetworkChoice) -> Callable[..., object]:
    module, _, name = choice.build.partition(":")
    _extend_path(choice)
    try:
        function: Callable[..., object] = getattr(importlib.import_module(module), name)
    except (ImportError, AttributeError) as error:
        raise _not_found(choice, str(error)) from None
    return function


def _files(choice: NetworkChoice) -> list[tuple[str, Path]]:
    package = choice.build.partition(":")[0].partition(".")[0]
    _extend_path(choice)
    spec = importlib.util.find_spec(package)
    if spec and spec.submodule_search_locations:
        roots = map(Path, spec.submodule_search_locations)
        return sorted((p.relative_to(r).as_posix(), p) for r in roots for p in r.rglob("*.py"))
    if spec and spec.has_location and spec.origin:
        return [(package, Path(spec.origin))]
    raise _not_found(choice, f"No module named {package!r}")


def _extend_path(choice: NetworkChoice) -> None:
    if choice.path and choice.path not in sys.path:
        sys.path.append(choice.path)  # last, so that it can replace nothing that is installed


def _not_found(choice: NetworkChoice, why: str) -> BadInputError:
    place = f"put it in {choice.path}" if choice.path else "name its folder in `network.path`"
    return BadInputError(
        f"`network.build` names {choice.build}, which cannot be loaded: {why}. Install it and "
        f"what it imports on this machine, or {place}."
    )
