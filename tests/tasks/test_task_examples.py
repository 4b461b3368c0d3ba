"""The jobs in `examples/tasks/`, on real processes: from files to predictions and a model."""

import csv
import io
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nibabel
import numpy as np
import pytest
import torch
from sklearn import metrics

from splitledger.config.folder import RunFolder
from splitledger.data.opening import open_studies
from tests.clusters import Run, event, splitledger
from tests.repository import EXAMPLES

SITE = "hospital-1"
# The metric, and what the worst site must reach. Guessing gives 0.33, 16, under 0.2 and 0.5.
GOALS = {
    "series": ("balanced_accuracy", 0.8),
    "clips": ("mae", 8.0),
    "masks": ("dice", 0.65),
    "survival": ("concordance", 0.75),
}


def make_studies(home: Path, example: str) -> Path:
    """Returns the job file."""
    command = [sys.executable, EXAMPLES / "tasks/make_studies.py", example, home]
    subprocess.run(command, check=True, capture_output=True)
    return home / f"{example}.toml"


def rows_of(text: str) -> list[dict[str, str]]:
    return list(csv.DictReader(io.StringIO(text)))


class Example:
    """It has been trained through the loss of a hospital's disk, has learned, and replays."""

    def __init__(self, home: Path, name: str, *predicting: object) -> None:
        job_file, self._folder = make_studies(home, name), home / SITE
        job_file.write_text(f"{job_file.read_text()}\n{event(0.3, 'wipe', SITE)}")
        splitledger("run", job_file, "--dir", root := home / "run")
        run, (metric, goal) = Run(RunFolder(root)), GOALS[name]
        worst, self.score = run.report[metric]["worst"], run.report[metric]["hospitals"][SITE]
        assert worst < goal if metric == "mae" else worst > goal

        studies = open_studies(run.folder.node(SITE).own_job(), SITE)
        names = [each.name for each in studies.held_out_identities()]
        table = {row["file"]: row for row in rows_of((self._folder / "labels.csv").read_text())}
        self.truth, paths = [table[name] for name in names], [self._folder / name for name in names]
        whose, model = ("--hospital", SITE), home / "model.pt2"
        with ThreadPoolExecutor() as threads:  # each command mostly waits for PyTorch to load
            checking = threads.submit(run.assert_promises_kept)
            exporting = threads.submit(splitledger, "export", root, *whose, "--out", model)
            evaluating = threads.submit(splitledger, "evaluate", root, *whose, "--json")
            printed = splitledger("predict", root, *paths, *whose, *predicting).stdout
        checking.result(), exporting.result()
        evaluated = json.loads(evaluating.result().stdout)[SITE].values()
        assert np.mean([each[metric] for each in evaluated]) == pytest.approx(self.score)
        assert all(each["low"] <= each[metric] <= each["high"] for each in evaluated)
        self.predicted = rows_of(printed)
        assert [row["file"] for row in self.predicted] == list(map(str, paths))

        scans = torch.tensor(studies.held_out(np.arange(len(names))).scans)
        self.exported = torch.export.load(model).module()(scans).numpy()

    def numbers(self, column: str) -> np.ndarray:
        return np.array([float(row[column]) for row in self.predicted])


def test_one_class_among_several_from_dicom_series(tmp_path: Path) -> None:
    example = Example(tmp_path, "series")
    true, said = ([row["class"] for row in rows] for rows in (example.truth, example.predicted))
    assert metrics.balanced_accuracy_score(true, said) == pytest.approx(example.score)
    assert example.exported[:, 1] == pytest.approx(example.numbers("nodule"), abs=1e-4)


def test_a_regression_on_clips(tmp_path: Path) -> None:
    example, finding = Example(tmp_path, "clips"), "ejection_fraction"
    true, said = [float(row[finding]) for row in example.truth], example.numbers(finding)
    assert metrics.mean_absolute_error(true, said) == pytest.approx(example.score, abs=1e-3)
    assert example.exported[:, 0] == pytest.approx(said, abs=1e-2)


def test_a_segmentation_of_nifti_volumes(tmp_path: Path) -> None:
    example = Example(tmp_path, "masks", "--masks", tmp_path / "made")
    dice = []
    for truth, predicted in zip(example.truth, example.predicted, strict=True):
        true, made = nibabel.load(tmp_path / SITE / truth["mask"]), nibabel.load(predicted["mask"])
        assert made.shape == true.shape and np.allclose(made.affine, true.affine)
        voxels = (each.get_fdata().ravel() for each in (true, made))
        dice.append(metrics.f1_score(*voxels, labels=[1, 2], average="macro"))
    assert np.mean(dice) == pytest.approx(example.score, abs=0.05)  # at the files' own size
    tumour = (example.exported.argmax(1) == 2).mean((1, 2, 3))
    assert tumour == pytest.approx(example.numbers("tumour"), abs=1e-3)


def test_a_task_in_a_users_own_file(tmp_path: Path) -> None:
    example = Example(tmp_path, "survival")
    assert example.exported[:, 0] == pytest.approx(example.numbers("risk"), abs=1e-3)
