"""The examples that use Optuna and MLflow, each as a user starts it, on a tiny job."""

import json
import sqlite3
import subprocess
import sys
from pathlib import Path

import pytest

from tests.clusters import splitledger, write_job
from tests.evaluation.sites import JOB, write_sites
from tests.repository import EXAMPLES

ONE_SITE = JOB.replace("64, 64, 64", "128").replace("trunk_servers = 3", "trunk_servers = 1")


@pytest.fixture
def home(tmp_path: Path) -> Path:
    write_sites(tmp_path)
    table = tmp_path / "hospital-0/labels.csv"
    table.write_text(table.read_text().replace("held_out", "ward"))
    return tmp_path


def example(name: str, job: Path, *options: str) -> str:
    command = [sys.executable, EXAMPLES / "tuning" / name, job, "runs", *options]
    return subprocess.check_output(command, cwd=job.parent, text=True)


def report_of(run: Path) -> dict:
    return json.loads((run / "report.json").read_text())


def test_optuna_chooses_the_rate_and_hears_of_the_scores(home: Path) -> None:
    said = example("sweep.py", write_job(home, ONE_SITE), "--trials=1")
    report = report_of(home / "runs/trial-0")
    rate, mean = report["settings"]["training"]["trunk"]["learning_rate"], report["auroc"]["mean"]
    assert f"trial-0, with {mean:.3f} at {{'trunk_learning_rate': {rate}}}" in said
    query = "SELECT step, intermediate_value FROM trial_intermediate_values ORDER BY step"
    told = sqlite3.connect(home / "runs/optuna.db").execute(query).fetchall()
    assert told == [(each["epoch"], each["mean"]) for each in report["epochs"]] != []


def test_mlflow_has_each_fold_of_an_oversampled_job_which_replays(home: Path) -> None:
    example("track.py", write_job(home, ONE_SITE, "oversample = {rare = 4}"), "--folds=2")
    reports = [report_of(home / f"runs/fold-{fold}") for fold in range(2)]
    counts = [each["auroc"]["counts"]["hospital-0"]["rare"] for each in reports]
    assert sum(sum(each.values()) for each in counts) == 190
    trained = 4 * counts[1]["positives"] + counts[1]["negatives"]
    assert reports[0]["saved_steps"] == 3 * -(-trained // 8)
    assert "identical at every party" in splitledger("replay", home / "runs/fold-0").stdout
    tracked = sqlite3.connect(home / "runs/mlflow.db")
    means = tracked.execute("SELECT value FROM metrics WHERE key = 'validation/mean' AND step = 3")
    assert sorted(means) == sorted((each["auroc"]["mean"],) for each in reports)
    folds = tracked.execute("SELECT value FROM params WHERE key = 'scans.fold'")
    assert sorted(folds) == [("0",), ("1",)]
