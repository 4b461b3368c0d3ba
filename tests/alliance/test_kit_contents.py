"""What commands put into a folder: no more than is needed, never other code, and all on disk."""

import errno
import os
from pathlib import Path

import pytest

from splitledger.cli.results.shared import writing
from splitledger.cluster.launcher import _set_up
from splitledger.cluster.processes import node_command
from splitledger.config.files import write_toml
from splitledger.config.folder import RunFolder
from splitledger.config.job import MEMBERS, Job
from splitledger.errors import BadInputError
from splitledger.learning.network.user_code import code_digest
from splitledger.operations.provision import provision

NETWORK = """
from torch import nn
from splitledger import SplitNetwork

def build(setting):
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 2, 3, 2), nn.ReLU()),
        trunk=nn.Sequential(nn.Flatten(), nn.Linear(18, 4)),
        head=nn.Linear(4, setting.findings),
        input_shape=(1, 8, 8),
    )
"""
HOSTS = {name: f"127.0.0.{n + 1}" for n, name in enumerate(("trunk-0", "trunk-1", *MEMBERS))}
OWN_SCANS = '[data]\nfindings = ["spot"]\n[scans]\n'


@pytest.fixture(autouse=True)
def without_exporting(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("splitledger.results.export.export_warning", lambda _: None)


@pytest.fixture
def project(tmp_path: Path) -> Path:
    """A package, which also holds the researcher's scans."""
    (project := tmp_path / tmp_path.name / "sites").mkdir(parents=True)
    (project / "labels.csv").write_text("file,spot")
    (project.parent / "__init__.py").touch()
    (project.parent / "net.py").write_text(NETWORK)
    return project.parent


def job_in(project: Path, more: str = "", path: object = "..") -> Path:
    network = f'[network]\nbuild = "{project.name}.net:build"\npath = "{path}"'
    (job := project / "job.toml").write_text(
        f"studies = [32]\ntrunk_servers = 2\n{network}\n{more}"
    )
    return job


def provisioned(job: Path, root: Path, is_trial: bool = False, **hosts: str) -> RunFolder:
    lines = [f'{name} = "{host}"' for name, host in (HOSTS | hosts).items()]
    (file := job.with_name("alliance.toml")).write_text(
        'job = "job.toml"\n[hosts]\n' + "\n".join(lines)
    )
    provision(file, RunFolder(root), is_trial)
    return RunFolder(root)


def contents(root: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in root.rglob("*") if path.is_file()}


def test_provisioning_again_changes_no_code(project: Path, tmp_path: Path) -> None:
    folder = provisioned(job_in(project), tmp_path / "alliance")
    before, code = contents(folder.root), code_digest(folder.job().network)
    (project / "net.py").write_text(NETWORK.replace("ReLU", "Tanh"))
    more = {"trunk-2": "127.0.0.9"}
    with pytest.raises(BadInputError, match=r"before the code .* changed.*`network.path = "):
        provisioned(job_in(project), folder.root, **more)
    assert contents(folder.root) == before
    provisioned(job_in(project, path=folder.code), folder.root, **more)
    assert code_digest(folder.kit("trunk-2").job().network) == code

    (project / "net.py").write_text(NETWORK)
    (folder.code / project.name / "net.py").write_text("damaged")
    provisioned(job_in(project), folder.root, **more)
    assert code_digest(folder.job().network) == code


def test_provisioning_again_changes_no_studies(project: Path, tmp_path: Path) -> None:
    (module := tmp_path / "own.py").write_text("first")
    job = job_in(project, OWN_SCANS + 'dataset = "own:studies"\npath = ".."')
    folder = provisioned(job, tmp_path / "alliance", is_trial=True)
    module.write_text("second")
    provisioned(job, folder.root, is_trial=True)
    assert (folder.kit("hospital-0").code / "own.py").read_text() == "first"


def test_a_kit_gets_only_the_code_of_a_package(project: Path, tmp_path: Path) -> None:
    for root in (tmp_path / "outside", project / "alliance", project / "alliance"):
        folder = provisioned(job_in(project), root)
        for kit in (folder, folder.kit("trunk-1"), folder.kit("ledger-0")):
            assert sorted(path.name for path in contents(kit.code)) == ["__init__.py", "net.py"]


def test_a_trial_does_not_copy_the_alliance_into_itself(project: Path) -> None:
    job = job_in(project, OWN_SCANS + 'folder = "sites"')
    kit = provisioned(job, project / "sites" / "alliance", is_trial=True).kit("hospital-0")
    assert [path.name for path in kit.scans("hospital-0").iterdir()] == ["labels.csv"]


@pytest.mark.parametrize("name", ["trunk-1", "ledger-1"])
def test_a_machine_that_is_spelt_in_two_ways_is_refused(project: Path, name: str) -> None:
    hosts = {"ledger-0": "127.0.0.1", name: "localhost"}
    with pytest.raises(BadInputError, match=f"`hosts.{name}` both lead to 127.0.0.1"):
        provisioned(job_in(project), project / "alliance", **hosts)
    assert not (project / "alliance").exists()
    provisioned(job_in(project), project / "alliance", is_trial=True, **hosts)


@pytest.mark.parametrize("role", ["trunk", "ledger"])
def test_a_machine_with_two_addresses_cannot_run_as_two(project: Path, role: str) -> None:
    """No lookup shows that they are one, but both nodes ask for one port on all interfaces."""
    hosts = {f"{role}-0": "127.0.0.101", f"{role}-1": "127.0.0.102"}
    provisioned(job_in(project), project / "alliance", **hosts)
    [listen] = {RunFolder(project / "alliance").kit(name).node(name).listen for name in hosts}
    assert listen.startswith("0.0.0.0:")


class Syncs:
    """What a power cut would leave: each file's and each folder's contents at its last sync."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self._synced: dict[int, object] = {}
        monkeypatch.setattr(os, "fsync", self._note)

    def lost_in(self, root: Path) -> list[Path]:
        def is_kept(path: Path) -> bool:
            names, number = self._synced.get(path.parent.stat().st_ino), path.stat().st_ino
            is_named = isinstance(names, dict) and names.get(path.name) == number
            return is_named and (path.is_dir() or self._synced.get(number) == path.read_bytes())

        return [path for path in (root, *root.rglob("*")) if not is_kept(path)]

    def _note(self, descriptor: int) -> None:
        path = Path(f"/proc/self/fd/{descriptor}")
        self._synced[path.stat().st_ino] = (
            {each.name: each.inode() for each in os.scandir(path)}
            if path.is_dir()
            else path.read_bytes()
        )


def test_all_that_a_command_writes_is_on_the_disk(
    project: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    syncs = Syncs(monkeypatch)
    with _set_up(job_in(project), RunFolder(tmp_path / "run"), node_command):
        assert {path.name for path in syncs.lost_in(tmp_path / "run")} <= {"lock"}
    job = job_in(project, OWN_SCANS + 'folder = "sites"')
    assert not syncs.lost_in(provisioned(job, tmp_path / "alliance", is_trial=True).root)


def test_an_exported_file_is_on_the_disk(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    syncs = Syncs(monkeypatch)
    with writing(tmp_path / "model.pt2", "wb") as file:
        file.write(b"weights")
    assert not syncs.lost_in(tmp_path / "model.pt2")


def test_a_failed_write_leaves_the_old_file(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (path := tmp_path / "job.toml").touch(0o600)
    write_toml(path, Job(studies=(1,)))
    assert path.stat().st_mode & 0o777 == 0o600
    before = contents(tmp_path)

    def fail(_: int) -> None:
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "fsync", fail)
    with pytest.raises(OSError, match="No space"):
        write_toml(path, Job(studies=(2,)))
    assert contents(tmp_path) == before
