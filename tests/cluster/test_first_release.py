"""What release 0.1 has left is refused by name, and left as it is.

The files here are those of a real run of that release, cut down to what tells them from ours.
"""

from pathlib import Path

import pytest

from splitledger.config.alliance import load_alliance
from splitledger.config.folder import RunFolder
from splitledger.config.job import load_job
from splitledger.errors import BadInputError
from tests.clusters import splitledger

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
HOSTS = "".join(
    f'{node} = "localhost"\n' for node in ("trunk-0", "ledger-0", "ledger-1", "ledger-2")
)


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


def assert_refused(folder: Path, *command: object, by: str = "splitledger 0.1") -> None:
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


@pytest.mark.parametrize("node", STATES)
def test_a_state_folder_is_refused_in_a_kit_of_this_release(tmp_path: Path, node: str) -> None:
    kit = make(tmp_path, JOB, [node], is_started=True)
    assert_refused(kit, "start", kit)
    with pytest.raises(BadInputError, match="an empty state folder"):
        RunFolder(kit).job()


@pytest.mark.parametrize("words", ["verify DIR", "start NODE", "run DIR/job.toml --dir DIR"])
def test_a_folder_of_a_development_version_is_refused(tmp_path: Path, words: str) -> None:
    run = make(tmp_path, f"{WRITTEN_JOB}[timing]\n", [*STATES, "operator"], is_started=False)
    words = words.replace("NODE", "DIR/config/trunk-0.toml").replace("DIR", str(run))
    assert_refused(run, *words.split(), by="another version")


def test_a_key_that_has_gone_gets_its_new_name(tmp_path: Path) -> None:
    (path := tmp_path / "job.toml").write_text(f"{JOB}[training]\ntrunk_rate = 0.1")
    with pytest.raises(BadInputError, match=r"0\.1\. Rename it to `trunk_learning_rate`"):
        load_job(path)


def test_an_alliance_of_three_members_is_told_to_add_one(tmp_path: Path) -> None:
    (tmp_path / "job.toml").write_text(JOB)
    (path := tmp_path / "alliance.toml").write_text(f'job = "job.toml"\n[hosts]\n{HOSTS}')
    with pytest.raises(BadInputError, match=r"`hosts\.ledger-3` is missing.*0\.1 had three"):
        load_alliance(path)
