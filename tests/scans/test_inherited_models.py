"""A run with `[start]` begins with the earlier run's whole model, and with its secrets."""

import json
import shutil
from pathlib import Path
from unittest import mock

import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from splitledger.audit.log import read_facts
from splitledger.cli import change
from splitledger.cluster import from_snapshot
from splitledger.config.folder import RunFolder
from splitledger.config.job import Data, Job, Privacy
from splitledger.config.network import NetworkChoice
from splitledger.errors import BadInputError
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import Credentials
from splitledger.learning.network.building import as_defined, network_of
from splitledger.learning.network.constants import require_same_constants
from splitledger.learning.network.lacking_files import listing_files
from splitledger.learning.terms import own_terms, require_same_draws
from splitledger.operations import orders
from splitledger.storage.files import part_path
from tests.clusters import splitledger
from tests.installation.served import OWN_NETWORK, Served
from tests.scans.test_resuming import SHARE, prepare
from tests.scans.test_sides import NAME, job_file, write_scans
from tests.scans.test_sides import home as home
from tests.scans.test_sides import trained as trained

ANOTHER_PYTORCH = """
import importlib.metadata
from splitledger.learning import draws

version, words = importlib.metadata.version, draws.words
importlib.metadata.version = lambda name: "9.0.0" if name == "torch" else version(name)
draws.words = lambda *key: words(*key, "otherwise")
"""
PROJECTING = """
import torch
from torch import nn
from splitledger import SplitNetwork

class Projection(nn.Module):
    def __init__(self, is_buffer):
        super().__init__()
        if is_buffer:
            self.register_buffer("matrix", torch.randn(8, 8))
        else:
            self.matrix = torch.randn(8, 8)

    def forward(self, inputs):
        return inputs @ self.matrix

def build(setting, place="trunk", is_buffer=True):
    def fixed(part):
        return Projection(is_buffer) if part == place else nn.Identity()

    last = nn.Linear(8, setting.findings)
    nn.init.zeros_(last.weight)
    bottom = nn.Sequential(nn.Conv2d(1, 2, 4, 4), nn.Flatten(), nn.Linear(8, 8), fixed("bottom"))
    trunk = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8), fixed("trunk"))
    head = nn.Sequential(fixed("head"), last)
    return SplitNetwork(model=nn.Sequential(bottom, trunk, head), input_shape=(1, 8, 8))
"""
CUTS = 'cut_after = ["0", "1"]'


def projecting(home: Path, **options: object) -> Job:
    (home / "projecting.py").write_text(PROJECTING)
    network = NetworkChoice(
        build="projecting:build", path=str(home), options=options, cut_after=("0", "1")
    )
    return Job(studies=(8,), network=network, data=Data(findings=("mass",)))


@pytest.mark.parametrize("is_buffer", [True, False])
@pytest.mark.parametrize("place", ["bottom", "trunk", "head", "nowhere"])
def test_a_setting_is_refused_only_if_it_would_draw_a_constant_anew(
    tmp_path: Path, place: str, is_buffer: bool
) -> None:
    earlier = projecting(tmp_path, place=place, is_buffer=is_buffer)
    for key, job, is_harmful in (
        ("seed", replace(earlier, seed=1), place != "nowhere"),
        ("common_start", replace(earlier, privacy=Privacy(common_start=True)), place == "bottom"),
        ("epochs", replace(earlier, epochs=2), False),
    ):
        if is_harmful:
            with pytest.raises(BadInputError, match=f"{key}` differs"):
                require_same_constants(job, earlier, tmp_path)
        else:
            require_same_constants(job, earlier, tmp_path)


@pytest.mark.parametrize("place", ["trunk", "nowhere"])
def test_pretrained_weights_must_stay_if_they_have_set_a_buffer(tmp_path: Path, place: str) -> None:
    job = projecting(tmp_path, place=place)
    model = as_defined(job.network, network_of(job).setting).model
    tensors = {name: torch.ones_like(each) for name, each in model.state_dict().items()}
    safetensors.torch.save_file(tensors, tmp_path / "start.safetensors")
    earlier = listing_files(replace(job, network=replace(job.network, weights="start.safetensors")))
    require_same_constants(earlier, earlier, tmp_path)
    if place == "nowhere":
        require_same_constants(job, earlier, tmp_path)
    else:
        with pytest.raises(BadInputError, match=r"`network.weights` differs"):
            require_same_constants(job, earlier, tmp_path)


DRAWING_MORE = PROJECTING.replace("(last.weight)", "(last.weight)\n    nn.init.normal_(last.bias)")
EDITS = {
    "draws more first": DRAWING_MORE,
    "has another layer": PROJECTING.replace("nn.Identity()", "nn.Dropout()"),
    "drops the projection": PROJECTING.replace("part == place", "False"),
}


@pytest.mark.parametrize("is_buffer", [True, False])
@pytest.mark.parametrize("place", ["bottom", "nowhere"])
@pytest.mark.parametrize("edit", EDITS)
def test_an_edit_is_refused_only_if_it_would_draw_a_constant_anew(
    tmp_path: Path, edit: str, place: str, is_buffer: bool
) -> None:
    earlier = projecting(tmp_path, place=place, is_buffer=is_buffer)
    (edited := tmp_path / "edited").mkdir()
    (edited / "projecting.py").write_text(EDITS[edit])
    job = replace(earlier, network=replace(earlier.network, path=str(edited)))
    if (edit, place) == ("draws more first", "bottom"):
        with pytest.raises(BadInputError, match="draws other constants"):
            require_same_constants(job, earlier, tmp_path)
    else:
        require_same_constants(job, earlier, tmp_path)


@pytest.mark.parametrize(
    ("kept", "used"),
    [
        ("torch.randn(8, 8).tolist()", "torch.tensor(self.matrix)"),
        ("(lambda drawn: lambda: drawn)(torch.randn(8, 8))", "self.matrix()"),
    ],
)
def test_so_is_an_edit_that_draws_a_plain_number_or_a_closures_tensor_anew(tmp_path, kept, used):
    jobs = []
    for place, code in ("earlier", PROJECTING), ("edited", DRAWING_MORE):
        (home := tmp_path / place).mkdir()
        jobs.append(projecting(home, place="bottom", is_buffer=False))
        edited = code.replace("= torch.randn(8, 8)", f"= {kept}")
        (home / "projecting.py").write_text(edited.replace("@ self.matrix", f"@ {used}"))
    with pytest.raises(BadInputError, match="draws other constants"):
        require_same_constants(jobs[1], jobs[0], tmp_path)


@pytest.mark.parametrize(
    ("place", "bits"), [("trunk", "other"), ("trunk", ""), ("nowhere", "other")]
)
def test_another_pytorch_must_draw_the_same_constants(tmp_path, place, bits) -> None:
    own = own_terms(job := projecting(tmp_path, place=place))
    terms = replace(own, numerics=own.numerics.replace(own.torch, "torch-1.0.0") + bits)
    if (place, bits) == ("trunk", "other"):
        with pytest.raises(BadInputError, match="random constants differently"):
            require_same_draws(job, job, lambda: terms, tmp_path)
    else:
        require_same_draws(job, job, lambda: terms, tmp_path)


def test_so_is_an_edit_of_a_module_that_the_network_imports(tmp_path: Path) -> None:
    jobs = []
    for place, code in ("earlier", PROJECTING), ("edited", DRAWING_MORE):
        (home := tmp_path / place).mkdir()
        jobs.append(projecting(home, place="bottom"))
        (home / "projecting.py").write_text(f"from its_layers import build  # {place}")
        (home / "its_layers.py").write_text(code)
    with pytest.raises(BadInputError, match="draws other constants"):
        require_same_constants(jobs[1], jobs[0], tmp_path)


def test_running_statistics_are_no_constants(tmp_path: Path) -> None:
    """They follow the seed if the build tries the model, as to find a layer's width."""
    jobs, trying = [], "trunk(torch.randn(4, 8))\n    return SplitNetwork"
    for place, code in ("earlier", PROJECTING), ("edited", DRAWING_MORE):
        (home := tmp_path / place).mkdir()
        jobs.append(projecting(home, place="nowhere"))
        (home / "projecting.py").write_text(code.replace("return SplitNetwork", trying))
    require_same_constants(jobs[1], jobs[0], tmp_path)


def test_run_and_submit_compare_with_the_code_that_the_earlier_job_had(tmp_path, monkeypatch):
    lines, job = ("studies = [32]", "trunk_servers = 1"), tmp_path / "next.toml"
    with Served(tmp_path, *lines) as kits:
        kits.serve()
        kits.until_queue_answers()
        (code := tmp_path / "code/tiny.py").write_text(PROJECTING)
        kits.submit("second", *lines, OWN_NETWORK, CUTS, approved_by=(NAME,))
        job.write_text("\n".join([*lines, OWN_NETWORK, CUTS]))
        splitledger("run", job, "--dir", tmp_path / "alone/second")
        kits.until("second", "finished")
        code.write_text(DRAWING_MORE)
        text = job.read_text()
        for earlier, *command in (
            ("second", "submit", kits.root, job, "--name", "third"),
            ("alone/second", "run", job, "--dir", tmp_path / "third"),
        ):
            job.write_text(f'{text}\n[start]\nrun = "{earlier}"')
            assert "draws other constants" in splitledger(*command, status=2).stderr

        job.write_text(f'{text}\n[start]\nrun = "second"')
        shutil.rmtree(kits.root / "jobs/second")  # as at another operator
        said = splitledger("submit", kits.root, job, "--name", "third", status=2).stderr
        assert "draws other constants" in said

        code.write_text(PROJECTING)
        splitledger("submit", kits.root, job, "--name", "third")
        (tmp_path / "other").mkdir()
        (tmp_path / "other/sitecustomize.py").write_text(ANOTHER_PYTORCH)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path / "other"), prepend=":")
        said = splitledger("submit", kits.root, job, "--name", "fourth", status=2).stderr
        assert "random constants differently" in said


def test_run_refuses_a_seed_that_would_change_the_starting_model(home: Path) -> None:
    (home / "code/tiny.py").write_text(PROJECTING)
    job = job_file(home, SHARE, start="first")
    job.write_text("seed = 1\n" + job.read_text().replace(OWN_NETWORK, f"{OWN_NETWORK}\n{CUTS}"))
    with pytest.raises(BadInputError, match="`seed` differs"):
        prepare(job, home / "second")


def test_submit_refuses_a_seed_that_would_change_the_starting_model(tmp_path: Path) -> None:
    lines = "studies = [32]", "trunk_servers = 1"
    with Served(tmp_path, *lines) as kits:
        kits.serve()
        kits.until("first", "finished")
        (tmp_path / "code").mkdir(exist_ok=True)
        (tmp_path / "code/tiny.py").write_text(PROJECTING)
        job = tmp_path / "next.toml"
        job.write_text("\n".join([*lines, "seed = 1", OWN_NETWORK, CUTS, '[start]\nrun = "first"']))
        said = splitledger("submit", kits.root, job, "--name", "second", status=2).stderr
        assert "`seed` differs" in said


def own(run: Path) -> Credentials:
    return Credentials(RunFolder(run).credentials(NAME))


@pytest.mark.parametrize("has_its_disk", [True, False])
def test_a_retired_hospital_keeps_its_secret_and_what_it_has_of_the_snapshot(
    home: Path, monkeypatch: pytest.MonkeyPatch, has_its_disk: bool
) -> None:
    first = RunFolder(home / "first")
    log, part = read_facts(first), part_path(first.state(NAME), 0).read_bytes()
    log.state.retired.append(NAME)
    monkeypatch.setattr(from_snapshot, "read_facts", lambda _: log)
    if not has_its_disk:
        shutil.rmtree(first.state(NAME))
    prepare(job_file(home, SHARE, start="first"), home / "second")
    assert own(home / "second").secret() == own(first.root).secret()
    assert own(home / "second").starting_weights() == (part if has_its_disk else None)


def test_a_retired_hospital_cannot_go_on_without_its_record_of_studies(
    home: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    log = read_facts(first := RunFolder(home / "first"))
    log.state.retired.append(NAME)
    monkeypatch.setattr(from_snapshot, "read_facts", lambda _: log)
    (first.credentials(NAME) / "studies.sides").unlink()
    with pytest.raises(BadInputError, match=r"studies\.sides is missing"):
        prepare(job_file(home, start="first"), home / "second")


def test_nor_can_others_as_they_may_have_its_studies(
    home: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    log = read_facts(first := RunFolder(home / "first"))
    log.state.retired.append(NAME)
    monkeypatch.setattr(from_snapshot, "read_facts", lambda _: log)
    (first.credentials(NAME) / "studies.sides").unlink()
    write_scans(home / "other", range(20))
    with pytest.raises(BadInputError, match=r"studies\.sides is missing"):
        prepare(job_file(home, start="first", studies="{ other = 20 }"), home / "second")


def test_nor_may_one_that_sat_the_run_out_lose_what_it_inherited(
    home: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    log, second = read_facts(RunFolder(home / "first")), RunFolder(home / "second")
    write_scans(home / "other", range(100, 120))
    prepare(job_file(home, start="first", studies="{ other = 20 }"), second.root)
    for path in second.credentials(NAME).glob("start.*"):
        path.unlink()
    log.state.accounts.clear()
    seconds = mock.Mock(job=second.job(), state=log.state, standing=log.standing)
    monkeypatch.setattr(from_snapshot, "read_facts", lambda _: seconds)
    monkeypatch.setattr(from_snapshot, "load_snapshot", lambda *_: {"trunk": b""})
    with pytest.raises(BadInputError, match=r"start\.sides is missing"):
        prepare(job_file(home, start="second"), home / "third")


@pytest.mark.parametrize("name", [NAME, "renamed"])
def test_a_hospital_is_not_admitted_with_trained_studies_held_out(home: Path, name: str) -> None:
    write_scans(home / "other", range(100, 120))
    prepare(job_file(home, start="first", studies="{ other = 20 }"), home / "second")
    write_scans(home / name, range(40), held_out=range(20))
    with (
        mock.patch.object(orders, "give", return_value=mock.Mock(studies_by_hospital={})),
        pytest.raises(BadInputError, match="starting weights were trained on"),
    ):
        change.admit(home / "second", name, 20)


def test_a_hospital_that_is_admitted_later_has_its_secret_and_its_part(home: Path) -> None:
    first, second = RunFolder(home / "first"), RunFolder(home / "second")
    write_scans(home / "other", range(100, 120))
    prepare(job_file(home, start="first", studies="{ other = 20 }"), second.root)
    Authorities(second.authorities).issue(NAME, second.credentials(NAME))  # as `admit` has it done
    assert own(second.root).secret() == own(first.root).secret()
    assert own(second.root).starting_weights() == part_path(first.state(NAME), 0).read_bytes()


def test_the_baseline_is_scored_on_the_studies_that_the_run_would_hold_out(home: Path) -> None:
    job = job_file(home, "held_out_share = 0.6", start="first")
    said = splitledger("baseline", job, "--pooled", "--json").stdout
    listed = splitledger("held-out", job).stdout.splitlines()[1:]
    counts = json.loads(said)["auroc"]["counts"][NAME]["effusion"]
    assert counts["positives"] + counts["negatives"] == len(listed)
