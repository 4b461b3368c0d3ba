"""What no label at a hospital has trained is not shown as a prediction, by any command."""

import csv
import io
import json
from pathlib import Path

import nibabel
import numpy as np
import pytest
import torch
from msgspec.structs import replace
from PIL import Image

import splitledger
from splitledger.audit.models import evaluate, train_step
from splitledger.config.job import Job, Privacy
from splitledger.config.scans import Scans
from splitledger.config.versions import FIRST
from splitledger.data.sides import Sides
from splitledger.errors import BadInputError
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.building import network_of
from splitledger.learning.studies import Batch, Studies
from splitledger.learning.trunk import Trunk
from splitledger.results import export, predict
from splitledger.results.fit import fit, last_trunk
from splitledger.results.model import OwnModel
from tests import clusters
from tests.scans.test_shades import DRAWN, write
from tests.tasks.tasked import NAME, build, job_of

FINDINGS, NAN = ("a", "b", "c"), np.nan
SCANS = np.random.default_rng(0).normal(size=(8, 3, 8, 8)).astype(np.float32)
YES = np.arange(8) % 2
ALL = np.stack([YES, 1 - YES, YES], 1)
MASKS = np.broadcast_to(np.arange(8) % 2, (8, 1, 8, 8))


def trained(job: Job, labels, held_out=None, start=None, scans=SCANS[:, :1]):
    """Returns the model after one step, and its measures."""

    def reader(given):
        return lambda rows: Batch(scans[rows], np.float32(given)[rows])

    studies = Studies(FINDINGS, reader(labels), reader(labels if held_out is None else held_out), 8)
    site, trunk = BottomAndHead(job, NAME, b"secret", studies, start), Trunk(job)
    state, served = site.initial_state(), trunk.served(trunk.initial_state())
    state = site.apply(state, train_step(site, state, 0, trunk, served)[0], 0)
    model = OwnModel(job, b"secret", FINDINGS, network_of(job), state, {})
    return model, evaluate(site, state, trunk, served).measures


def empty_cells(model: OwnModel) -> list[str]:
    prediction = model.network.task.predict(torch.zeros(1, *model.network.logit_shape))[0]
    cells = zip(predict.columns(model), predict.cells(model, prediction.numpy()), strict=True)
    return [name for name, cell in cells if cell is None]


def exported(model: OwnModel, home: Path) -> tuple[list[str], list[bool]]:
    """Returns what both forms of the export mark, and for which findings they give NaN."""
    trunk, extra = Trunk(model.job).initial_state(), {"about.json": ""}
    program = torch.export.load(io.BytesIO(export.as_program(model, trunk)), extra_files=extra)
    (path := home / "model.safetensors").write_bytes(export.as_weights(model, trunk))
    scans = torch.tensor(SCANS[:2, :1])
    outputs = program.module()(scans), splitledger.load_model(path, build)(scans)
    torch.testing.assert_close(*outputs, equal_nan=True)
    is_nan = outputs[0].isnan().transpose(0, 1).flatten(1).any(1)
    return json.loads(extra["about.json"]).get("untrained", []), is_nan.tolist()


@pytest.mark.parametrize("task", ["findings", "regression"])
def test_a_finding_without_labels_is_withheld(tmp_path: Path, task: str) -> None:
    labels = ALL if task == "findings" else 20 + ALL
    model, measures = trained(job_of(FINDINGS, task=task), labels * [1, NAN, 1], labels)
    assert empty_cells(model) == ["b"]
    assert [each.value is None for each in measures.values()] == [False, True, False]
    assert exported(model, tmp_path) == (["b"], [False, True, False])


@pytest.mark.parametrize(
    ("task", "labels"), [("classes", ALL * [1, 1, 0]), ("segmentation", MASKS)]
)
def test_a_class_that_no_study_had_is_marked_and_still_measured(tmp_path, task, labels) -> None:
    held_out = np.eye(3)[np.arange(8) % 3] if task == "classes" else 2 * MASKS
    model, measures = trained(job_of(FINDINGS, task=task), labels, held_out)
    assert empty_cells(model) == ["c"] and measures["c"].value is not None
    assert exported(model, tmp_path) == (["c"], [False] * 3)


def test_no_class_is_chosen_if_none_was_ever_known(tmp_path: Path) -> None:
    model, measures = trained(job_of(FINDINGS, task="classes"), ALL * NAN, ALL * [1, 1, 0])
    assert empty_cells(model) == ["class", *FINDINGS]
    assert all(each.value is None for each in measures.values())
    assert exported(model, tmp_path) == (list(FINDINGS), [True] * 3)


def test_a_task_with_other_outputs_than_findings_withholds_them_all() -> None:
    found = splitledger.Findings().withhold(torch.zeros(2, 1), torch.tensor([False, True]))
    assert found.shape == (2, 1) and found.isnan().all()


def test_labels_that_are_all_negative_or_protected_do_train() -> None:
    job = job_of(FINDINGS)
    assert not empty_cells(trained(job, ALL * 0)[0])
    job = replace(job, privacy=Privacy(label_epsilon=1))
    assert empty_cells(trained(job, ALL * [1, NAN, 0])[0]) == ["b"]


def test_every_job_of_a_chain_counts() -> None:
    start, found = None, []
    for known in [1, NAN, NAN], [NAN, 1, NAN], [NAN, NAN, NAN], [NAN, NAN, 1]:
        model, _ = trained(job_of(FINDINGS), ALL * known, start=start)
        start, found = model.own_part, [*found, empty_cells(model)]
    assert found == [["b", "c"], ["c"], ["c"], []]


def test_an_old_run_shows_all_and_vouches_for_nothing() -> None:
    old, _ = trained(job_of(FINDINGS).with_versions(FIRST), ALL * [1, NAN, 1])
    assert not empty_cells(old) and b"seen" not in old.own_part
    new, _ = trained(job_of(FINDINGS), ALL * [1, NAN, 1], start=old.own_part)
    assert empty_cells(new) == ["b"]


def test_a_model_that_is_fitted_to_an_old_trunk_is_a_new_model(tmp_path: Path) -> None:
    for number in range(12):
        write(tmp_path / f"{number}.dcm", np.roll(DRAWN, number + 1), PatientID=str(number))
    rows = (f"{number}.dcm,{number % 2},,1" for number in range(12))
    (tmp_path / "labels.csv").write_text("\n".join(["file,a,b,c", *rows]))
    job, scans = job_of(FINDINGS).with_versions(FIRST), Scans(folder=str(tmp_path))
    fitting = job, scans, Trunk(job).initial_state(), Sides(), 1, print
    assert empty_cells(fit(*fitting)[0]) == ["b"]
    write(tmp_path / "0.dcm")
    with pytest.raises(BadInputError, match="have no patient ID"):
        fit(*fitting)
    write(tmp_path / "0.dcm", PatientID="0", WindowCenter=20000, WindowWidth=256)
    with pytest.raises(BadInputError, match=r"0\.dcm: .* in nearly one shade"):
        fit(*fitting)


@pytest.mark.parametrize("noise", [None, 0.5])
@pytest.mark.parametrize(("first", "takes"), [(SCANS[0], False), (SCANS[0, 0], True), (0, False)])
def test_a_model_takes_grey_once_it_has_been_trained_on_some(noise, first, takes: bool) -> None:
    scans = SCANS.copy()
    scans[0] = first
    job = replace(job_of(FINDINGS, shape=(3, 8, 8)), privacy=Privacy(scan_noise=noise))
    assert trained(job, ALL, scans=scans)[0].untrained.takes_grey == takes


JOB = """
studies = [16]
batch_size = 2
trunk_servers = 1
network = {{build = "tasked:build", path = ".", options = {{shape = [3, 8, 8]}}}}
data = {{findings = ["a", "b", "c"]}}
scans = {{folder = ".", labels = "{0}.csv"}}
"""


def write_job(name: str, labelled: str, *lines: str) -> str:
    """Every finding has labels among the held-out studies."""
    rows = ["file,patient,held_out,a,b,c"]
    for n in range(20):
        cells = (str(n % 2) if each in labelled or n >= 16 else "" for each in FINDINGS)
        rows.append(f"{n}.nii,{n},{int(n >= 16)},{','.join(cells)}")
    Path(f"{name}.csv").write_text("\n".join(rows))
    Path(f"{name}.toml").write_text("\n".join([JOB.format(name), *lines]))
    return f"{name}.toml"


def filled_in(table: str) -> list[str]:
    rows = list(csv.DictReader(io.StringIO(table)))
    return [finding for finding in FINDINGS if any(row[finding] for row in rows)]


def test_the_commands_after_a_wiped_disk_and_a_second_job(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("tasked.py").write_text(Path(__file__).with_name("tasked.py").read_text())
    for n, views in enumerate(np.random.default_rng(0).integers(0, 256, (20, 8, 8, 1, 3), "u1")):
        nibabel.save(nibabel.Nifti1Image(views, np.eye(4)), f"{n}.nii")
    Image.fromarray(views[..., 0, 0]).save("grey.png")
    wipe = f'event = [{{at = 0.5, action = "wipe", target = "{NAME}"}}]'
    clusters.splitledger("run", write_job("one", "a"), "--dir", "one")
    two = write_job("two", "b", 'start = {run = "one"}', wipe)
    clusters.splitledger("run", two, "--dir", "two")
    clusters.splitledger("replay", "two")
    report = json.loads(Path("two/report.json").read_text())
    assert report["events_fired"] == 1 and [*report["auroc"]["findings"]] == ["a", "b"]

    done = clusters.splitledger("predict", "two", "0.nii", "grey.png", status=1)
    assert filled_in(done.stdout) == ["a", "b"] and "has trained c, so" in done.stderr
    assert "grey.png: it is one grey picture" in done.stderr and "grey.png" not in done.stdout

    figures = splitledger.evaluate("two")[NAME]
    assert [each for each in FINDINGS if figures[each]["auroc"] is not None] == ["a", "b"]
    assert filled_in(Path(f"two/evaluation/{NAME}.csv").read_text()) == ["a", "b"]
    assert "has trained c, so" in Path(f"two/evaluation/{NAME}.html").read_text()

    fitting = "fit", two, ".", "--labels", "one.csv", "--trunk", "trunk.safetensors", "--epochs", 1
    Path("trunk.safetensors").write_bytes(last_trunk(Path("two")))
    for words, is_nan in (("export", "two"), [0, 0, 1]), (fitting, [0, 1, 1]):
        assert "`untrained`" in clusters.splitledger(*words, "--out", "m.safetensors").stderr
        model = splitledger.load_model("m.safetensors", build)
        assert model(torch.tensor(SCANS))[0].isnan().tolist() == is_nan
