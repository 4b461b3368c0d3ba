"""A folder of an unknown format is refused, and left as it is. A run keeps its versions.

The files here are those of a real run of release 0.1, cut down to what tells them from ours.
"""

import json
from pathlib import Path

import pytest

from splitledger.config.files import write_toml
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job, load_job
from splitledger.config.versions import FIRST, FOLDER_FORMAT, LOGBOOK, NEWEST
from splitledger.errors import BadInputError
from tests.alliance.kits import Kits
from tests.clusters import splitledger

BEFORE = "a version of splitledger before 0.2.0"
JOB = "studies = [64]\ntrunk_servers = 1\n"
WRITTEN_JOB = f"{JOB}pace = []\nevent = []\nadmitted = []\nadded_servers = 0\n[training]\n"
NODE = """name = "{0}"
run = "170d3f6d"
job = "../job.toml"
credentials = "../credentials/{0}"
state = "../nodes/{0}"
[servers]
trunk-0 = "127.0.0.1:7443"
"""
STATES = {
    "hospital-0": {"memo": b"", "owner": b"hospital-0 of run 170d3f6d\n"},
    "trunk-0": {"records.sqlite": b"", "records.sqlite-wal": b"splitledger 0.1.0 (protocol 4)"},
    "ledger-0": {"etcd-8a539208/member/snap/db": b""},
}


def make(root: Path, job: str, nodes: list[str], is_started: bool) -> Path:
    files = {"job.toml": job.encode()}
    for node in nodes:
        files[f"config/{node}.toml"] = NODE.format(node).encode()
        state = STATES.get(node, {}) if is_started else {}
        files |= {f"nodes/{node}/{name}": content for name, content in state.items()}
    for name, content in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(content)
    return root


def assert_refused(folder: Path, *command: object, by: str = BEFORE) -> None:
    def contents() -> dict[Path, object]:
        return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}

    before = contents()
    assert f"written by {by}" in splitledger(*command, status=2).stderr
    assert contents() == before


@pytest.mark.parametrize("command", ["verify", "replay", "log", "evaluate", "status", "egress"])
def test_a_run_is_refused(tmp_path: Path, command: str) -> None:
    run = make(tmp_path, WRITTEN_JOB, [*STATES, "operator"], is_started=False)
    assert_refused(run, command, run)


@pytest.mark.parametrize("command", ["run", "provision"])
def test_a_run_is_not_resumed_or_provisioned_again(tmp_path: Path, command: str) -> None:
    run = make(tmp_path, WRITTEN_JOB, [*STATES, "operator"], is_started=True)
    assert_refused(run, command, run / "job.toml", "--dir", run)


@pytest.mark.parametrize("command", ["start", "serve"])
def test_a_kit_that_was_never_started_is_refused(tmp_path: Path, command: str) -> None:
    kit = make(tmp_path, WRITTEN_JOB, ["hospital-0"], is_started=False)
    assert_refused(kit, command, kit)


@pytest.mark.parametrize("words", ["verify DIR", "start NODE", "run DIR/job.toml --dir DIR"])
@pytest.mark.parametrize(("number", "by"), [(4, BEFORE), (FOLDER_FORMAT + 1, "a later release")])
def test_a_folder_of_another_format_is_refused(tmp_path, words, number, by) -> None:
    job = f"folder_format = {number}\n{WRITTEN_JOB}[timing]\n"
    run = make(tmp_path, job, [*STATES, "operator"], is_started=False)
    words = words.replace("NODE", "DIR/config/trunk-0.toml").replace("DIR", str(run))
    assert_refused(run, *words.split(), by=by)


def test_a_job_of_a_later_release_is_refused(tmp_path) -> None:
    (path := tmp_path / "job.toml").write_text(f"{JOB}[versions]\nrules = 1\narithmetic = 99")
    with pytest.raises(BadInputError, match="a later release of splitledger began this job"):
        load_job(path)


def test_the_identity_of_a_stored_job_names_no_key_that_came_later() -> None:
    """The text is what release 0.2.0 gave."""
    assert json.loads(Job(studies=(64,), folder_format=5).identity()) == {
        "studies": "[64]",
        "seed": "0",
        "epochs": "1",
        "batch_size": "32",
        "in_flight": "4",
        "trunk_servers": "3",
        "network.build": '"splitledger.learning.stand_in:build"',
        "network.options": "{}",
        "network.files": "{}",
        "data.findings": "[]",
        "privacy.common_start": "false",
        "training.optimiser": '"muon"',
        "training.schedule": '"decay"',
        "training.look_ahead": "true",
        "training.keep_best": "false",
        "numerics.trunk": '"portable"',
        "numerics.threads_a_pass": "1",
    }


@pytest.mark.parametrize("versions", [FIRST, NEWEST])
def test_a_users_own_job_file_in_a_runs_folder_has_the_runs_versions(tmp_path, versions) -> None:
    (path := tmp_path / "job.toml").write_text(JOB)
    identity = load_job(path).with_versions(versions).identity()
    (tmp_path / LOGBOOK).parent.mkdir()
    (tmp_path / LOGBOOK).write_text(json.dumps({"job": identity}))
    assert RunFolder(tmp_path).job().identity() == identity


def test_a_new_run_has_the_newest_versions_though_its_job_file_is_an_old_runs(tmp_path) -> None:
    (path := tmp_path / "old.toml").write_text(f"folder_format = 5\n{JOB}[data]\nheld_out = 32")
    assert load_job(path).versions == FIRST
    splitledger("run", path, "--dir", tmp_path / "run")
    assert RunFolder(tmp_path / "run").job().versions == NEWEST
    splitledger("verify", tmp_path / "run")


def test_provisioning_again_keeps_the_versions(tmp_path) -> None:
    with Kits(tmp_path, JOB) as kits:
        kits.provision("--trial")
        folder = RunFolder(kits.root)
        assert folder.job().versions == NEWEST
        write_toml(folder.job_file, folder.job().with_versions(FIRST))
        kits.provision("--trial")
        assert {each.job().versions for each in [folder, *folder.kits()]} == {FIRST}
