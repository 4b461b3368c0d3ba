"""What `run` refuses, it refuses with a message, before it has touched anything."""

import shutil
from pathlib import Path

import pytest

from splitledger.cluster.preparation import prepared
from splitledger.config.folder import RunFolder
from tests.clusters import event, splitledger, write_job


def contents(root: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in root.rglob("*") if path.is_file()}


def refusal(job_file: Path, root: Path) -> str:
    existed, before = root.exists(), contents(root)
    complaint = splitledger("run", job_file, "--dir", root, status=2).stderr
    assert (root.exists(), contents(root)) == (existed, before)
    return complaint


@pytest.mark.parametrize(
    ("line", "words"),
    [
        ("in_fligth = 2", ["job.toml", "Did you mean `in_flight`?"]),
        ("epochs = ", ["job.toml", "not valid TOML"]),
        ("trunk_memory_mib = 8", ["job.toml", "`trunk_memory_mib`", "Raise it to"]),
        ('[[pace]]\ntarget = "hospital-0"\nrtt_ms = 1200', ["`pace[0].rtt_ms`", "silence_s` to 3"]),
        ('[data]\nnpz = "absent.npz"', ["absent.npz"]),
        (event(0.5, "kill", "trunk-3"), ["`event[0].target`", "trunk-0 to trunk-2"]),
        (event(0.5, "maim", "trunk-0"), ["`event[0].action`", "isolate"]),
    ],
)
def test_a_bad_job(tmp_path: Path, line: str, words: list[str]) -> None:
    complaint = refusal(write_job(tmp_path, "studies = [64]", line), tmp_path / "run")
    assert all(word in complaint for word in words), complaint


def test_a_machine_without_etcd(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PATH", str(tmp_path))
    assert "etcd-server" in refusal(write_job(tmp_path, "studies = [64]"), tmp_path / "run")


def test_a_folder_of_other_things(tmp_path: Path) -> None:
    (tmp_path / "thesis.tex").write_text("ten years' work")
    assert "thesis.tex" in refusal(write_job(tmp_path, "studies = [64]"), tmp_path)


def test_a_folder_that_is_in_use_or_holds_another_job(tmp_path: Path) -> None:
    job_file, root = write_job(tmp_path, "studies = [64]"), tmp_path / "run"
    with prepared(job_file, RunFolder(root)):
        assert "in use" in refusal(job_file, root)
    said = refusal(write_job(tmp_path, "studies = [64]", "seed = 1"), root)
    assert "whose job differs" in said and "`seed` is 0 there, and 1 here" in said
    said = refusal(write_job(tmp_path, "studies = [64]", "privacy.label_epsilon = 2"), root)
    assert "`privacy.label_epsilon` is not set there, and 2.0 here" in said


def test_secrets_outlast_the_launchers_memory(tmp_path: Path) -> None:
    job_file, folder = write_job(tmp_path, "studies = [64]"), RunFolder(tmp_path / "run")
    with prepared(job_file, folder):
        folder.state("hospital-0").mkdir(parents=True)
    shutil.rmtree(folder.launcher)
    assert "not the folder of a run" in refusal(job_file, folder.root)


def test_a_job_file_inside_its_folder_keeps_its_comments(tmp_path: Path) -> None:
    job_file = write_job(tmp_path, "studies = [64]  # the pilot")
    with prepared(job_file, RunFolder(tmp_path)):
        assert "the pilot" in job_file.read_text()


@pytest.mark.parametrize("command", ["status", "snapshot"])
def test_operating_what_is_not_a_run(tmp_path: Path, command: str) -> None:
    assert (
        "is not the folder of a run, because it has no job.toml"
        in splitledger(command, tmp_path, status=2).stderr
    )
