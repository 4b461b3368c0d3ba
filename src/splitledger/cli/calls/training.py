"""`splitledger.train` and `splitledger.baseline`."""

import contextlib
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

from splitledger.cli.calls.job_keys import job_file
from splitledger.cli.calls.process import Call
from splitledger.config.folder import RunFolder
from splitledger.errors import BadInputError

_EPOCH_KEYS = "epoch", "mean", "hospitals", "left_out"


def train(
    folder: str | Path,
    job: str | Path | None = None,
    *,
    build: Callable[..., object] | None = None,
    on_epoch: Callable[[dict[str, Any]], object] | None = None,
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
        on_epoch: A function to call, in order, with each epoch's validation scores as soon as all
            hospitals have them: `{"epoch": 1, "mean": 0.91, "hospitals": {...}, "left_out": []}`.
            A resumed run tells its earlier epochs again. If the function raises an exception, the
            run stops, and `train` raises that exception.
        **keys: Keys of a job file, with a dictionary for each table. Each overrides the same
            key of `job`, and leaves the rest of its table. Only `studies` is replaced whole.

    Returns:
        The contents of the run's `report.json`.

    Raises:
        BadInputError: The job, the network or the scans must be corrected.
        FatalError: The run started, and then failed.
    """
    told = [0]  # epochs

    def tell(scores: dict[str, Any]) -> None:
        if on_epoch and scores["epoch"] > told[-1]:
            told.append(scores["epoch"])
            on_epoch({key: scores[key] for key in _EPOCH_KEYS})

    if not (on_epoch is None or callable(on_epoch)):
        raise BadInputError("`on_epoch` must be a function, which takes one epoch's scores.")
    with job_file(job, build, keys) as path:
        _call("run", path, job, folder=folder, tell_epochs=bool(on_epoch)).run(tell)
    report: dict[str, Any] = json.loads(RunFolder(Path(folder)).report.read_bytes())
    for scores in report["epochs"] if on_epoch else ():  # the last may have come with the end
        tell(scores)
    return report


def baseline(
    folder: str | Path | None,
    job: str | Path | None = None,
    *,
    pooled: bool = False,
    local: bool = False,
    alone: str | None = None,
    trunk: str | Path | None = None,
    build: Callable[..., object] | None = None,
    **keys: Any,
) -> dict[str, Any]:
    """Trains the unsplit network in one process, as `splitledger baseline` does.

    Give one of `pooled`, `local` and `alone`. If `folder` already has this baseline, nothing is
    trained again.

    Args:
        folder: The folder in which to keep the baseline for `evaluate`, `compare` and `export`.
            With None, nothing is kept.
        job: A job file. Or the folder of a run or a hospital's kit, whose job and splits are used.
        pooled: Trains one model on the studies of all hospitals.
        local: Trains a model for each hospital, on only its own studies.
        alone: The one hospital for which to do that.
        trunk: For a kit's job with `[start]`, the operator's export of that trunk.
        build: As for `train`.
        **keys: As for `train`.

    Returns:
        The validation scores as in a run's report, such as `result["auroc"]["mean"]`. With
        `keep_best`, those of the kept model are in `result["best"]`.
    """
    is_a_folder = job is not None and Path(job).is_dir()
    if is_a_folder and (build or keys):
        raise BadInputError(
            f"{job} has its own job, so `{next(iter(keys), 'build')}` cannot be given. To change "
            "keys, give `job` a job file."
        )
    source = contextlib.nullcontext(Path(str(job))) if is_a_folder else job_file(job, build, keys)
    with source as path:
        kinds = {"pooled": bool(pooled), "local": bool(local), "alone": alone, "trunk": trunk}
        scores: dict[str, Any] = _call("baseline", path, job, folder=folder, **kinds).result()
    return scores


def _call(command: str, path: Path, job: str | Path | None, **options: object) -> Call:
    call = Call(command, [path], **options)
    if not job or path != Path(job):
        call.instead[str(path)] = "this call's job"
    return call
