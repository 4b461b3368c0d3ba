"""`splitledger.train` and `splitledger.evaluate`: the commands, for a script or a notebook.

Each runs its command in a process of its own. So it does not matter that the caller has a running
event loop, or has imported torch before the numerics could be pinned.
"""

import json
import os
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal

import msgspec
import psutil

from splitledger.config.folder import RunFolder
from splitledger.errors import BadInputError, FatalError


def train(
    folder: str | Path,
    job: str | Path | None = None,
    *,
    build: Callable[..., object] | None = None,
    **keys: Any,
) -> dict[str, Any]:
    """Trains a job on this machine, as `splitledger run` does, and prints its progress.

    If the call is interrupted, no saved step is lost. The same call then resumes the run.

    Args:
        folder: The folder in which the run keeps its weights, logs and report.
        job: A job file. Paths in `keys` are relative to this file's folder, or to the working
            folder if there is no job file.
        build: The function that builds the network, in place of the key `network.build`. The
            function must be defined in a module of its own, because every node imports it.
        **keys: Keys of a job file, with a dictionary for each table. Each overrides the same
            key of `job`, and leaves the rest of its table. Only `studies` is replaced whole.

    Returns:
        The contents of the run's `report.json`.

    Raises:
        BadInputError: The job, the network or the scans must be corrected.
        FatalError: The run started, and then failed.
    """
    if build is not None:
        keys["network"] = {**keys.get("network", {}), **_named(build)}
    written = _read(Path(job)) if job else {}
    given = _with_datasets_folder(_overridden(written, keys))
    if job and not keys and given == written:
        _run(["run", job, "--dir", folder])
    else:
        _run_written(given, Path(job).parent if job else Path(), Path(folder))
    report: dict[str, Any] = json.loads(RunFolder(Path(folder)).report.read_bytes())
    return report


def evaluate(
    folder: str | Path,
    *,
    hospital: str | None = None,
    snapshot: int | None = None,
    split: Literal["val", "test"] = "val",
    specificities: Sequence[float] = (),
) -> dict[str, Any]:
    """Measures the model on the held-out studies, as `splitledger evaluate` does.

    The call also writes an HTML report and a CSV file for each hospital into `folder/evaluation/`.

    Args:
        folder: The folder of a run, or a hospital's kit.
        hospital: The hospital to evaluate. By default, all hospitals of the run are evaluated.
        snapshot: The number of the snapshot to evaluate. The default is the best epoch if the job
            keeps its best epoch, and otherwise the last snapshot.
        split: The validation studies, or the test studies, whose files go to `evaluation/test/`.
        specificities: The specificities at which to report sensitivity, by default 0.9 and 0.95.

    Returns:
        The metrics with their 95% intervals, as `result[hospital][finding]`.
    """
    given = [("--hospital", hospital), ("--snapshot", snapshot), ("--split", split)]
    options = [*given, *(("--specificity", each) for each in specificities)]
    words = [word for option in options if option[1] is not None for word in option]
    with tempfile.TemporaryFile() as printed:
        _run(["evaluate", folder, "--json", *words], printed.fileno())
        printed.seek(0)
        figures: dict[str, Any] = json.load(printed)
    return figures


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


def _run_written(job: dict[str, Any], beside: Path, folder: Path) -> None:
    """The file lies for a while in the folder from which the job's paths lead."""
    with tempfile.NamedTemporaryFile(dir=beside, prefix=".job-", suffix=".toml") as file:
        file.write(msgspec.toml.encode(_plain(job, "")))
        file.flush()
        try:
            _run(["run", file.name, "--dir", folder])
        except BadInputError as error:
            raise BadInputError(str(error).replace(file.name, "this call's job")) from None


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


def _run(arguments: list[Any], output: int | None = None) -> None:
    """Prints what the command says as it goes, but for what it writes to `output`."""
    # `run` looks in the working folder for the user's own network, but a kit comes from others.
    around = map(RunFolder, (Path.cwd(), *Path.cwd().parents))
    is_in_a_kit = any(e.job_file.exists() and e.credentials("").is_dir() for e in around)
    options = ["-u"] if arguments[0] == "run" and not is_in_a_kit else ["-u", "-P"]
    command = [sys.executable, *options, "-m", "splitledger", *map(str, arguments)]
    out, errors = (output, subprocess.PIPE) if output else (subprocess.PIPE, subprocess.STDOUT)
    said: list[str] = []  # the error, with which a command ends
    # A notebook sets this, which would have the progress bar redrawn as on a terminal.
    plain = {name: value for name, value in os.environ.items() if name != "FORCE_COLOR"}
    # The script's `seed_everything()` must not make this command differ from one in the shell.
    plain["PYTHONHASHSEED"] = psutil.Process().environ().get("PYTHONHASHSEED", "")
    with subprocess.Popen(command, stdout=out, stderr=errors, text=True, env=plain) as process:
        try:
            for line in process.stdout or process.stderr or ():
                if said or line.startswith("error: "):
                    said.append(line.removeprefix("error: "))
                else:
                    print(line, end="", flush=True)
            process.wait()
        finally:
            process.terminate()  # if the caller was interrupted. That loses nothing.
            process.wait()
    if status := process.returncode:
        words = "".join(said).strip() or f"`splitledger {arguments[0]}` ended with status {status}."
        raise (BadInputError if status == 2 else FatalError)(words)
