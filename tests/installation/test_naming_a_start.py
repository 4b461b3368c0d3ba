"""`start.run` names the job that the operator means, or is refused."""

from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.folder import RunFolder
from splitledger.config.job import load_job
from splitledger.jobs import offers


@pytest.mark.parametrize(
    ("given", "jobs", "meant"),
    [
        ("chest", ["chest"], ["chest"]),  # as the alliance's folder is called too
        ("chest", [], ["first"]),
        ("chest/jobs/effusion", ["effusion"], ["effusion"]),
        ("runs/effusion", ["effusion"], []),  # a rehearsal, or another alliance's job
    ],
)
def test_a_name_goes_before_a_folder(tmp_path: Path, given: str, jobs: list, meant: list) -> None:
    (path := tmp_path / "job.toml").write_text(f'studies = [8]\n[start]\nrun = "{given}"')
    copy = mock.Mock(kit=RunFolder(tmp_path / "chest"))
    copy.config.run = "first"
    copy.queue.named = lambda name: [each for each in ("first", *jobs) if each == name]
    assert offers._jobs_at(copy, path, Path(load_job(path).start.run)) == meant
