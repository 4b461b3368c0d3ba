"""The benchmark's own contestants still run. Those on other frameworks need their environment."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks import product
from tests.repository import ROOT


@pytest.mark.parametrize("name", ["splitledger", "bare"])
def test_a_contestant_is_timed_and_its_cost_explained(name: str, tmp_path: Path) -> None:
    out = tmp_path / "figures.json"
    size = ["--hospitals=1", "--servers=2", "--steps=60", "--seconds=4", "--repeats=1"]
    command = [sys.executable, "-m", "benchmarks", name, *size, f"--out={out}"]
    subprocess.run(command, cwd=ROOT, check=True)

    (run,) = json.loads(out.read_text())["results"][name]
    assert run["steady_steps_per_s"] > 0
    assert run["loopback_mib"] > 24  # 32, less what was in flight when the clock started
    assert run["cpu_ms_by_stage"]["arithmetic"] > 0
    assert run["cpu_ms_by_stage"]["moving"] > 0
    assert sum(run["cpu_ms_by_stage"].values()) == pytest.approx(run["cpu_ms"])
    assert min(run["peak_rss_mib"][role] for role in ("trunk", "hospital")) > 100  # with PyTorch


def test_a_version_is_found_and_built_without_a_tag(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def git(*words: str) -> str:
        someone = ["-c", "user.name=someone", "-c", "user.email=someone@example.org"]
        return subprocess.check_output(["git", *someone, *words], cwd=tmp_path, text=True).strip()

    transport = Path("src/splitledger/transport")
    (tmp_path / transport).mkdir(parents=True)
    (tmp_path / transport / "pump.c").touch()
    module = f'{{name = "_pump", sources = ["{transport}/pump.c"]}}'
    (tmp_path / "pyproject.toml").write_text(f"[tool.setuptools]\next-modules = [{module}]")
    git("init")
    git("add", "src", "pyproject.toml")
    git("commit", "--no-gpg-sign", "--message=Begin")
    (versions := tmp_path / "versions.toml").write_text(f'"0.1" = "{git("rev-parse", "HEAD")}"')
    for name, value in {"ROOT": tmp_path, "BUILD": tmp_path, "VERSIONS": versions}.items():
        monkeypatch.setattr(product, name, value)

    assert (product.source_of("0.1") / transport / "_pump.so").exists()
