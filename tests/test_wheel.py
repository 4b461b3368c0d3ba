"""The wheel has all that a node needs. `make wheel` also fetches its dependencies afresh."""

import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

from tests.clusters import train
from tests.repository import ROOT

SOURCES = ("pyproject.toml", "MANIFEST.in", "README.md", "CHANGELOG.md", "LICENSE")
LEFT_BY_INSTALLING = shutil.ignore_patterns("__pycache__", "*.egg-info", "*.so")
SESSION = "splitledger/transport/_session.abi3.so"
KERNEL = "splitledger/learning/chains/_kernel.abi3.so"


def unpacked_wheel(home: Path) -> Path:
    """It is built from the source distribution, and that from a copy of the sources."""
    shutil.copytree(ROOT / "src", home / "src", ignore=LEFT_BY_INSTALLING)
    for name in SOURCES:
        shutil.copy(ROOT / name, home)
    subprocess.run([sys.executable, "-m", "build", "--no-isolation"], cwd=home, check=True)
    [wheel] = home.glob("dist/*.whl")
    with zipfile.ZipFile(wheel) as archive:
        archive.extractall(home / "unpacked")
    return home / "unpacked"


def package_in(folder: Path) -> set[str]:
    files = (path for path in (folder / "splitledger").rglob("*") if path.is_file())
    return {str(path.relative_to(folder)) for path in files}


def test_it_has_the_whole_package_and_its_compiled_parts(tmp_path: Path) -> None:
    wheel = unpacked_wheel(tmp_path)
    assert package_in(wheel) == package_in(tmp_path / "src") | {SESSION, KERNEL}
    assert {path.name.partition("-")[0] for path in wheel.iterdir()} == {"splitledger"}


def test_one_built_without_a_compiler_runs_a_job_only_once_it_has_the_kernel(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("CC", "no-such-compiler")
    wheel = unpacked_wheel(tmp_path)
    assert package_in(wheel) == package_in(tmp_path / "src")

    monkeypatch.setenv("PYTHONPATH", str(wheel))
    asking = [sys.executable, "-c", "import splitledger; print(splitledger.__file__)"]
    assert subprocess.check_output(asking, text=True).startswith(str(wheel))
    job = "studies = [128]\ntrunk_servers = 1"
    (tmp_path / "refused.toml").write_text(job)
    running = [sys.executable, "-m", "splitledger", "run", "refused.toml", "--dir", "refused"]
    refused = subprocess.run(running, cwd=tmp_path, capture_output=True, text=True)
    assert refused.returncode == 2 and "lacks its compiled convolutions" in refused.stderr

    shutil.copy(ROOT / "src" / KERNEL, wheel / KERNEL)  # TLS is still Python's own
    train(tmp_path, job).assert_promises_kept()
