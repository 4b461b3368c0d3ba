"""The job that `splitledger.train` makes of a job file and of its keys."""

import tomllib
from pathlib import Path

import pytest

from splitledger.cli import calls
from splitledger.cli.calls.process import Call

JOB = """studies = {mercy = 8, st-marys = 8}
network.options = {width = 16, dropout = 0.1}
scans = {dataset = "ours:studies", only = {split = ["train", "val"]}}
"""


@pytest.fixture
def job_with(tmp_path: Path, monkeypatch: pytest.MonkeyPatch):
    jobs = []
    monkeypatch.chdir(tmp_path)
    Path("job.toml").write_text(JOB)
    Path("report.json").write_text("{}")

    def ended(call: Call, words: list[str], *_) -> tuple[int, str]:
        jobs.append(Path(words[-1]).read_text())
        return 0, ""

    monkeypatch.setattr(Call, "_ended", ended)

    def job_with(**keys) -> dict:
        calls.train(".", "job.toml", **keys)
        return tomllib.loads(jobs.pop())

    return job_with


def test_a_key_leaves_the_rest_of_an_inner_table(job_with) -> None:
    job = job_with(
        studies={"mercy": 9}, network={"options": {"dropout": 0.2}}, scans={"only": {"sex": "F"}}
    )
    assert job["studies"] == {"mercy": 9}
    assert job["network"]["options"] == {"width": 16, "dropout": 0.2}
    assert job["scans"]["only"] == {"split": ["train", "val"], "sex": "F"}


def test_the_nodes_are_told_of_a_dataset_in_the_working_folder(job_with) -> None:
    assert "path" not in job_with()["scans"]
    Path("ours.py").touch()
    assert job_with()["scans"]["path"] == str(Path.cwd())
    assert job_with(scans={"path": "code"})["scans"]["path"] == "code"
