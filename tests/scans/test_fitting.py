"""A hospital that took no part fits a bottom and a head to the alliance's trunk."""

import json
import shutil
from pathlib import Path

import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from splitledger.config.folder import RunFolder
from splitledger.config.job import Start
from splitledger.config.scans import Scans
from splitledger.data.sides import Sides
from splitledger.learning.tensors import decode
from splitledger.results.about import about_of
from splitledger.results.fit import fit, last_trunk
from tests.clusters import splitledger, write_job
from tests.learning.test_cutting import table_for
from tests.learning.whole_models import model_of
from tests.repository import EXAMPLES
from tests.scans.sites import make_scans
from tests.scans.test_physical_units import write_site

CUT_AFTER = ("net.down_1", "net.upcat_2")
DATA = '[data]\nfindings = ["opacity"]\n[scans]\ndataset = "opacities:studies"\npath = "."'
DATA += "\none_study_per_patient = true"


@pytest.fixture(scope="module")
def home(tmp_path_factory: pytest.TempPathFactory) -> Path:
    home = tmp_path_factory.mktemp("fitting")
    shutil.copy(EXAMPLES / "networks/opacities.py", home)
    lines = ["studies = [384]\nepochs = 3\ntrunk_servers = 1", table_for("unet", CUT_AFTER), DATA]
    splitledger("run", write_job(home, *lines), "--dir", home / "run")
    return home


def test_it_learns_from_its_own_studies_and_leaves_the_trunk_as_it_was(home, monkeypatch) -> None:
    monkeypatch.chdir(home)
    Path("trunk.safetensors").write_bytes(last_trunk(home / "run"))
    given = ["job.toml", "opacities:studies", "--trunk", "trunk.safetensors", "--epochs", 6]
    given.append("--one-study-per-patient")
    printed = splitledger("fit", *given, "--out", "ours.safetensors", "--json").stdout
    assert json.loads(printed)["auroc"]["mean"] > 0.9

    splitledger("export", "run", "--out", "theirs.safetensors")
    ours, theirs = (safetensors.torch.load_file(f"{n}.safetensors") for n in ("ours", "theirs"))
    model_of("unet", 1).load_state_dict(ours)
    changed = {name for name in ours if not ours[name].equal(theirs[name])}
    measured = {name for name in ours if "running" in name}  # for each hospital, in the trunk too
    assert measured and measured <= changed
    differing = {name.split(".")[1] for name in changed - measured}
    assert differing == {"conv_0", "down_1", "upcat_1", "final_conv"}


def test_it_takes_a_folder_of_scans_and_the_trunk_of_a_run(home, tmp_path) -> None:
    make_scans(tmp_path, "--hospitals", 1, "--studies", 64)
    table = (tmp_path / "hospital-0/labels.csv").read_text().replace("infiltration", "opacity")
    (labels := tmp_path / "ours.csv").write_text(table)
    given = [home / "run", tmp_path / "hospital-0", "--labels", labels, "--epochs", 1]
    assert "opacity: 0." in splitledger("fit", *given, "--out", tmp_path / "ours.pt2").stdout
    model = torch.export.load(tmp_path / "ours.pt2").module()
    assert model(torch.zeros(3, 1, 32, 32)).shape == (3, 1)

    said = splitledger("fit", home / "job.toml", *given[1:], status=2).stderr
    assert "give the file that they send you as `--trunk`" in said
    said = splitledger("fit", *given, "--trunk", labels, status=2).stderr
    assert "ours.csv is not a trunk of this job's network" in said


def test_it_trains_the_parts_that_the_job_had_from_its_start_and_froze(home) -> None:
    job = RunFolder(home / "run").job()
    frozen = replace(job.training, bottom_learning_rate=0, head_learning_rate=0)
    job = replace(job, training=frozen, start=Start(run=str(home / "run")))
    scans = Scans(dataset="opacities:studies", path=str(home), one_study_per_patient=True)
    trunk = last_trunk(home / "run")
    models = (fit(job, scans, trunk, Sides(), epochs, lambda _: None)[0] for epochs in (1, 2))
    shorter, longer = (decode(model.own_part) for model in models)
    for layer in "conv_0", "final_conv":
        [name, *_] = (name for name in shorter if layer in name and name.endswith("weight"))
        assert not shorter[name].equal(longer[name])


def test_the_range_that_its_scans_share_is_the_fitted_models_window(home, tmp_path) -> None:
    write_site(tmp_path, [400] * 6)
    (table := tmp_path / "labels.csv").write_text(table.read_text().replace("mass", "opacity"))
    splitledger("fit", home / "run", tmp_path, "--epochs", 1, "--out", tmp_path / "a.safetensors")
    assert about_of(tmp_path / "a.safetensors").reading.window == (0, 400)
