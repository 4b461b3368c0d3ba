"""Every file in `examples/` is run or loaded.

A job passes all the checks that `run` makes before it starts, at its full size, and then trains a
few studies in one process. `make drills` runs the drills whole, and the tutorial `make_scans.py`.
`tests/tasks/` runs those in `examples/tasks/` whole, and `tests/learning/` runs `densenet.toml`.
"""

import runpy
import shutil
import sys
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from splitledger.audit.baseline import baseline
from splitledger.cluster.preparation import prepared
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job, load_job
from splitledger.learning.network.building import network_of
from tests.docs.examples import shrunk
from tests.medmnist import write_npz
from tests.repository import EXAMPLES
from tests.tasks.test_task_examples import GOALS as TASK_EXAMPLES

TASKS = {f"tasks/{name}.{kind}" for name in TASK_EXAMPLES for kind in ("py", "toml")}
WHOLE = {*TASKS, "densenet.toml", "networks/opacities.py"}
WHOLE |= {"huggingface/backbone.py", "huggingface/lora.toml"}  # in test_huggingface.py
WHOLE |= {"tuning/sweep.py", "tuning/track.py"}  # in test_sweeps.py
BENCHMARKED = ("resnet", "vit")  # by benchmarks/accuracy.py, with no job file
JOBS = sorted({str(path.relative_to(EXAMPLES)) for path in EXAMPLES.rglob("*.toml")} - WHOLE)


@pytest.fixture(autouse=True)
def _forgetting_networks(monkeypatch: pytest.MonkeyPatch):
    """Their modules are imported from copies, which are deleted after each test."""
    monkeypatch.setattr(sys, "path", list(sys.path))
    yield
    for module in (EXAMPLES / "networks").glob("*.py"):
        sys.modules.pop(module.stem, None)


@pytest.mark.parametrize("name", JOBS)
def test_a_job(tmp_path: Path, name: str) -> None:
    job_file = shutil.copytree(EXAMPLES, tmp_path / "examples") / name
    if npz := load_job(job_file).data.npz:
        images, labels = np.zeros((4708, 28, 28), np.uint8), np.arange(4708)[:, None] % 2
        write_npz(Path(npz), images, labels, train=slice(None), test=slice(4))
    with prepared(job_file, RunFolder(tmp_path / "run")) as (job, _):
        assert baseline(shrunk(job, studies=4))["hospitals"].keys() == {"hospital-0"}


@pytest.mark.parametrize("cores", [1, 4, 64])
def test_the_demos_job(tmp_path: Path, cores: int) -> None:
    job_file = tmp_path / "job.toml"
    job_file.write_text(runpy.run_path(str(EXAMPLES / "demo.py"))["job_for"](cores))
    with prepared(job_file, RunFolder(tmp_path / "run")) as (job, _):
        assert {event.action for event in job.event} == {"kill", "snapshot"}


@pytest.mark.parametrize("name", BENCHMARKED)
def test_a_network_of_the_benchmarks(name: str) -> None:
    from benchmarks.accuracy import CHOICES

    choice = replace(CHOICES[name], path=str(EXAMPLES / "networks"))
    assert network_of(Job(studies=(4,), network=choice)).cut.activation_bytes > 0


def test_no_other_file_is_left_out() -> None:
    modules = {load_job(EXAMPLES / name).network.build.partition(":")[0] for name in JOBS}
    known = {*JOBS, *(f"networks/{each}.py" for each in modules), "demo.py", "make_scans.py"}
    known |= {*WHOLE, "tasks/make_studies.py", *(f"networks/{name}.py" for name in BENCHMARKED)}
    files = (path for path in EXAMPLES.rglob("*.*") if path.suffix not in (".pyc", ".npz"))
    files = (path for path in files if EXAMPLES / "huggingface/pretrained" not in path.parents)
    assert {str(path.relative_to(EXAMPLES)) for path in files} <= known
