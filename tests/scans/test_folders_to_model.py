"""From folders of files to scores and a model, on real processes."""

import csv
import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from splitledger.config.folder import RunFolder
from splitledger.learning.tasks.findings import auroc
from tests import clusters
from tests.alliance import kits as machines
from tests.alliance.kits import Kits
from tests.clusters import Run, event, splitledger, wait_until
from tests.repository import EXAMPLES, ROOT
from tests.scans.sites import make_scans


def table_of(text: str) -> dict[str, dict[str, float]]:
    rows = list(csv.DictReader(text.splitlines()))
    return {
        Path(row.pop("file")).name: {column: float(cell or "nan") for column, cell in row.items()}
        for row in rows
    }


def assert_model_gives(scores: dict[str, float], model: Path, scan: Path) -> None:
    """Runs the example in the docs, where neither the package nor the network can be imported."""
    guide = (ROOT / "docs/how-to/results.md").read_text()
    code = [
        "import sys; sys.modules.update(splitledger=None, small=None)",
        re.findall(r"```python\n(.*?)```", guide, re.DOTALL)[0],
        "many = model(torch.cat([torch.rand(44, 1, height, width), scan[None, None]]))",
        "torch.testing.assert_close(many[-1], probabilities)",
    ]
    shutil.copy(scan, model.with_name("scan.png"))
    command = [sys.executable, "-I", "-c", "\n".join(code)]
    printed = subprocess.check_output(command, cwd=model.parent)
    assert json.loads(printed) == pytest.approx(scores, abs=1e-5)


def test_one_machine(tmp_path: Path) -> None:
    job = make_scans(tmp_path / "sites", "--hospitals", 2, "--studies", 70)
    job.write_text(f"trunk_servers = 1\n{job.read_text()}{event(0.5, 'wipe', 'hospital-1')}")
    run, site = Run(RunFolder(tmp_path / "run")), tmp_path / "sites/hospital-1"
    root, broken = run.folder.root, tmp_path / "sites/hospital-0/00003.dcm"
    whole = broken.read_bytes()
    broken.write_bytes(whole[:2000])
    (site / "00004.png").rename(tmp_path / "aside")
    said = splitledger("run", job, "--dir", root, status=2).stderr
    assert "00003.dcm: cannot be read" in said and "line 6, 00004.png: no such file" in said

    broken.write_bytes(whole)
    (tmp_path / "aside").rename(site / "00004.png")
    splitledger("run", job, "--dir", root)
    shutil.rmtree(root / "cache")
    run.assert_promises_kept()

    assert "--hospital hospital-0" in splitledger("predict", root, site, status=2).stderr
    (site / "00000a.jpg").write_text("no picture")
    done = splitledger("predict", root, site, "--hospital", "hospital-1", status=1)
    assert "00000a.jpg: cannot be read" in done.stderr
    scores, labels = table_of(done.stdout), table_of((site / "labels.csv").read_text())
    assert scores.keys() == labels.keys()
    held_out = [name for name, row in labels.items() if row["held_out"]]
    areas = [
        auroc(
            *(np.array([table[name][finding] for name in held_out]) for table in (scores, labels))
        )
        for finding in run.folder.job().data.findings
    ]
    mean = np.mean([area for area in areas if area is not None])
    assert mean == pytest.approx(run.report["auroc"]["hospitals"]["hospital-1"], abs=1e-3)

    splitledger("export", root, "--hospital", "hospital-1", "--out", tmp_path / "model.pt2")
    assert_model_gives(scores["00004.png"], tmp_path / "model.pt2", site / "00004.png")


def test_kits(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    job = make_scans(tmp_path, "--hospitals", 2, "--studies", 64, "--epochs", 4000)
    agreed = job.read_text().partition("[scans]")[0]
    network = f'[network]\nbuild = "small:build"\ncut = "float32"\npath = "{EXAMPLES / "networks"}"'
    site, new = tmp_path / "hospital-0", tmp_path / "new"
    table, private = site / "labels.csv", "Jane-Roe-1961"
    (site / "00001.png").rename(site / f"{private}.png")
    (new / "scan-1.png").rename(new / f"{private}.png")
    with Kits(tmp_path, "trunk_servers = 1", "in_flight = 1", agreed, network) as kits:
        kits.provision("--trial")
        kit = kits.kit("hospital-0")
        for name in kits.job.hospitals:
            kits.edit(name, f"../scans/{name}", str(tmp_path / name))
        assert "00001.png: no such file" in splitledger("preflight", kit, "--json", status=1).stdout
        assert "00001.png: no such file" in splitledger("hospital", kit, status=2).stderr

        table.write_text(table.read_text().replace("00001", private))
        kits.start_bare(*kits.job.members, *kits.job.servers)
        tap_every_command(tmp_path, monkeypatch)
        kits.start_bare("hospital-0")
        kits.until_more_saved("hospital-0")
        splitledger("snapshot", kits.root, "--wait-s", 0)
        assert "is pending" in splitledger("predict", kit, new, status=1).stderr
        assert "is pending" in splitledger("export", kits.root, status=1).stderr
        kits.start_bare("hospital-1")
        wait_until(lambda: not kits.status()["trunk-0"]["snapshots"][0]["awaited"])

        splitledger("predict", kit, new, "--out", tmp_path / "scores.csv")
        scores = table_of((tmp_path / "scores.csv").read_text())
        assert f" Activations - {6 * 8 * 32 * 32 * 4} " in (
            (kit / "egress/hospital-0.checks.log").read_text()
        )
        trunk, model = tmp_path / "trunk.safetensors", tmp_path / "model.pt2"
        splitledger("export", kits.root, "--hospital", "hospital-0", "--out", trunk)
        splitledger("export", kit, "--trunk", trunk, "--out", model)
        assert_model_gives(scores[f"{private}.png"], model, new / f"{private}.png")
        trunk.write_bytes(trunk.read_bytes()[:-1] + b"\x55")
        assert "digest" in splitledger("export", kit, "--trunk", trunk, status=2).stderr

        shutil.copy(site / "00004.png", site / f"{private}.png")
        (kit / "cache").rename(tmp_path / "lost")
        assert kits.processes["hospital-0"].wait(100) == 1
        assert f"{private}.png has changed" in kits.said_by("hospital-0")
        assert (
            f"{private}.png: has another picture"
            in splitledger("hospital", kit, "--served", 0, status=2).stderr
        )
    sent = b"".join(path.read_bytes() for path in (tmp_path / "wire").iterdir())
    assert b"AskSnapshots" in sent and b"Vote" in sent
    assert not [
        text for text in (private, ".png", str(site), "has changed") if text.encode() in sent
    ]


def tap_every_command(home: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """From now on, all that they hand to TLS is kept in `home / "wire"`."""
    code = f"from tests.boundary.marked import *; tap(Path('{home}'), 'any'); cli.main()"
    for module in (clusters, machines):
        monkeypatch.setattr(module, "SPLITLEDGER", [sys.executable, "-c", code])


def test_provisioning_again_leaves_a_hospitals_scans_where_it_said(tmp_path: Path) -> None:
    job = make_scans(tmp_path, "--hospitals", 1, "--studies", 4)
    kits = Kits(tmp_path, job.read_text())
    kits.provision()
    kit = RunFolder(kits.root).kit("hospital-0")
    assert not kit.scans("hospital-0").exists()
    path = kit.node_file("hospital-0")
    path.write_text(path.read_text().replace("../scans/hospital-0", "/srv/pacs"))
    kits.provision(admitted=(5,))
    assert kit.node("hospital-0").own_job().scans.folder == "/srv/pacs"
