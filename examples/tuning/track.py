"""Cross-validates a job by patient, and tracks each fold's settings and scores with MLflow.

    pip install mlflow
    python examples/tuning/track.py JOB.toml FOLDER [--folds 5]
    mlflow ui --backend-store-uri sqlite:///FOLDER/mlflow.db

The job needs `[scans]`, whose tables mark no study `val`. MLflow is given no patient's data.
"""

import argparse
import os
import statistics
from collections.abc import Iterator
from pathlib import Path

os.environ["MLFLOW_DISABLE_TELEMETRY"] = "true"  # or MLflow reports its use over the internet

import mlflow

import splitledger


def flattened(settings: dict, prefix: str = "") -> Iterator[tuple[str, object]]:
    for key, value in settings.items():
        if isinstance(value, dict):
            yield from flattened(value, f"{prefix}{key}.")
        else:
            yield prefix + key, value


def log_epoch(scores: dict) -> None:
    metrics = {"validation/mean": scores["mean"]}
    metrics |= {f"validation/sites/{name}": each for name, each in scores["hospitals"].items()}
    mlflow.log_metrics(
        {n: each for n, each in metrics.items() if each is not None}, scores["epoch"]
    )


def cross_validate(job: Path, folder: Path, folds: int) -> list[float]:
    folder.mkdir(parents=True, exist_ok=True)
    mlflow.set_tracking_uri(f"sqlite:///{folder.resolve()}/mlflow.db")
    means = []
    for fold in range(folds):
        with mlflow.start_run(run_name=(name := f"fold-{fold}")):
            scans = {"folds": folds, "fold": fold}
            report = splitledger.train(folder / name, job, scans=scans, on_epoch=log_epoch)
            mlflow.log_params(dict(flattened(report["settings"])))
            # Of the last epoch, as the best epoch was chosen on this very fold.
            means.append(report[report["metric"].lower()]["mean"])
    return means


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("job", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--folds", type=int, default=5)
    means = cross_validate(**vars(parser.parse_args()))
    print(f"Over the folds: {statistics.mean(means):.3f}, SD {statistics.stdev(means):.3f}.")
