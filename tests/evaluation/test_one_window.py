"""The one model reads scans through the window that has trained it."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from PIL import Image

from splitledger.config.job import load_job
from splitledger.data.opening import open_own
from splitledger.errors import BadInputError
from splitledger.learning.trunk import Trunk
from splitledger.results.about import about_of
from splitledger.results.one_model import one_model
from tests.clusters import splitledger

JOB = """studies = [16]
batch_size = 8
trunk_servers = 1
network.one_model = true
data.findings = ["mass"]
scans = { folder = "scans", window = [0, 3000] }
"""


@pytest.fixture
def job_file(tmp_path: Path) -> Path:
    (folder := tmp_path / "scans").mkdir()
    rows = ["file,patient,mass"]
    for n, pixels in enumerate(np.random.default_rng(0).integers(2000, size=(20, 8, 8))):
        Image.fromarray(pixels.astype(np.uint16)).save(folder / f"{n}.png")
        rows.append(f"{n}.png,p{n},{n % 2}")
    (folder / "labels.csv").write_text("\n".join(rows))
    (path := tmp_path / "ours.toml").write_text(JOB)
    return path


def test_the_exported_model_has_the_job_s_window(job_file: Path, tmp_path: Path) -> None:
    splitledger("run", job_file, "--dir", tmp_path / "run")
    splitledger("export", tmp_path / "run", "--out", path := tmp_path / "model.pt2")
    assert about_of(path).reading.window == (0, 3000)


def test_a_job_keeps_its_window_without_its_scans_as_it_is_submitted(job_file: Path) -> None:
    job = replace(load_job(job_file), scans=None)
    assert one_model(job, Trunk(job).initial_state(), {}).reading.window == (0, 3000)


@pytest.mark.parametrize("window", [None, "stretch", (0, 2000)])
def test_a_hospital_must_mean_to_have_another_window(job_file: Path, window) -> None:
    scans = replace((job := load_job(job_file)).scans, window=window)
    with pytest.raises(BadInputError, match=r"`window = \[0, 3000\]`.*allow_other_window"):
        open_own(replace(job, scans=scans), "hospital-0")
    meant = replace(scans, window=window or "own", allow_other_window=True)  # as they have 16 bits
    open_own(replace(job, scans=meant), "hospital-0")


def test_a_window_that_only_the_hospitals_have_is_refused(job_file: Path) -> None:
    scans = load_job(job_file).scans
    job_file.write_text(JOB.partition("scans =")[0])
    with pytest.raises(BadInputError, match=r"no `window`.*has `window = \[0, 3000\]`"):
        open_own(replace(load_job(job_file), scans=scans), "hospital-0")
