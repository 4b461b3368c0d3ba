"""Makes the TOML file that a command reads from the keyword arguments of a Python function."""

import contextlib
import sys
import tempfile
import tomllib
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec

from splitledger.config.scans import PATHS
from splitledger.errors import BadInputError


@contextlib.contextmanager
def job_file(
    job: str | Path | None, build: Callable[..., object] | None, keys: dict[str, Any]
) -> Iterator[Path]:
    """Yields `job` itself if nothing changes it, and otherwise a file that lies beside it."""
    if build is not None:
        keys = keys | {"network": {**keys.get("network", {}), **_named(build)}}
    written = _read(Path(job)) if job else {}
    given = _with_datasets_folder(_overridden(written, keys))
    if job and not keys and given == written:
        yield Path(job)
        return
    with _written(given, Path(job).parent if job else Path()) as path:
        yield path


def scans_file(keys: Mapping[str, Any]) -> contextlib.AbstractContextManager[Path]:
    """With only a table `[scans]`, whose paths lead from the working folder."""
    paths = {key: Path(keys[key]).absolute() for key in PATHS if keys.get(key)}
    return _written(_with_datasets_folder({"scans": {**keys, **paths}}), None)


@contextlib.contextmanager
def _written(keys: dict[str, Any], folder: Path | None) -> Iterator[Path]:
    with tempfile.NamedTemporaryFile(dir=folder, prefix=".job-", suffix=".toml") as file:
        file.write(msgspec.toml.encode(_plain(keys, "")))
        file.flush()
        yield Path(file.name)


def _overridden(
    table: Mapping[str, Any], keys: Mapping[str, Any], place: str = ""
) -> dict[str, Any]:
    merged = {**table, **keys}
    for key in table.keys() & keys.keys():
        are_tables = isinstance(table[key], Mapping) and isinstance(keys[key], Mapping)
        if are_tables and place + key != "studies":  # which says who takes part
            merged[key] = _overridden(table[key], keys[key], f"{place}{key}.")
    return merged


def _with_datasets_folder(job: dict[str, Any]) -> dict[str, Any]:
    """Names the working folder if the `Dataset` lies there, as no node looks there unasked."""
    scans, here = job.get("scans"), str(Path.cwd())
    if not isinstance(scans, Mapping) or scans.get("path") or not scans.get("dataset"):
        return job
    module = str(scans["dataset"]).partition(":")[0]
    file = Path(here, *module.split("."))
    is_here = Path(f"{file}.py").is_file() or (file / "__init__.py").is_file()
    return job | {"scans": {**scans, "path": here}} if is_here else job


def _named(build: Callable[..., object]) -> dict[str, str]:
    """Every node imports the function, and a replay does so years later, so it needs a file."""
    module, name = getattr(build, "__module__", ""), getattr(build, "__qualname__", "")
    file = getattr(sys.modules.get(module), "__file__", None)
    if module == "__main__" or not file or getattr(sys.modules[module], name, None) is not build:
        raise BadInputError(
            "`build` must be a function at the top of a file of its own, which every node imports "
            "and the run keeps. It cannot be a model, a lambda, or defined in a notebook or in the "
            "calling script. In a notebook, begin the cell that defines the model and the function "
            "with `%%writefile my_network.py`, and then `from my_network import build`."
        )
    depth = module.count(".") + (Path(file).stem == "__init__")
    path = {} if module.startswith("splitledger.") else {"path": str(Path(file).parents[depth])}
    return {"build": f"{module}:{name}", **path}


def _read(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(path.read_text("utf-8"))
    except (OSError, ValueError) as error:
        raise BadInputError(f"{path}: {error}. Check the job file.") from None


def _plain(value: Any, key: str) -> Any:
    if isinstance(value, Mapping):
        is_option = key.startswith("network.options")  # without which the default would be trained
        given = ((name, each) for name, each in value.items() if each is not None or is_option)
        return {name: _plain(each, f"{key}.{name}".lstrip(".")) for name, each in given}
    if isinstance(value, list | tuple):
        return [_plain(each, key) for each in value]
    if hasattr(value, "tolist"):  # NumPy's numbers and arrays
        return value.tolist()
    if isinstance(value, str | int | float | Path):
        return str(value) if isinstance(value, Path) else value
    raise BadInputError(
        f"`{key}` is a {type(value).__name__}, which a job cannot hold. Give numbers, text, lists "
        "and dictionaries, and give the network's function as `build`."
    )
