"""From folders of files to a model, on real processes."""

import json
import shutil
from pathlib import Path

from splitledger.config.folder import RunFolder
from tests.alliance.kits import Kits
from tests.clusters import Run, event, splitledger
from tests.scans.sites import make_scans


def test_one_machine(tmp_path: Path) -> None:
    job = make_scans(tmp_path / "sites", "--hospitals", 2, "--studies", 70)
    drill = f"{event(0.3, 'snapshot')}\n{event(0.5, 'wipe', 'hospital-1')}"
    job.write_text(f"trunk_servers = 1\n{job.read_text()}{drill}")
    run = Run(RunFolder(tmp_path / "run"))
    broken, lost = tmp_path / "sites/hospital-0/00003.dcm", tmp_path / "sites/hospital-1/00004.png"
    whole = broken.read_bytes()
    broken.write_bytes(whole[:2000])
    lost.rename(tmp_path / "aside")
    said = splitledger("run", job, "--dir", run.folder.root, status=2).stderr
    assert "00003.dcm: cannot be read" in said and "line 6, 00004.png: no such file" in said

    broken.write_bytes(whole)
    (tmp_path / "aside").rename(lost)
    splitledger("run", job, "--dir", run.folder.root)
    shutil.rmtree(run.folder.root / "cache")
    run.assert_promises_kept()


def test_kits(tmp_path: Path) -> None:
    job = make_scans(tmp_path, "--hospitals", 1, "--studies", 64, "--epochs", 400)
    agreed = job.read_text().partition("[scans]")[0]
    with Kits(tmp_path, "trunk_servers = 1", agreed) as kits:
        kits.provision("--trial")
        kit, table = kits.kit("hospital-0"), tmp_path / "hospital-0/labels.csv"

        def data_check() -> str:
            found = json.loads(splitledger("preflight", kit, "--json", status=None).stdout)
            return str(found)

        assert "Put the scans and their labels there" in data_check()
        kits.edit("hospital-0", "../scans/hospital-0", str(table.parent))
        rows = table.read_text()
        table.write_text(rows.replace("00001.png", "gone.png"))
        assert "line 3, gone.png: no such file" in data_check()
        assert "line 3, gone.png: no such file" in splitledger("start", kit, status=2).stderr

        table.write_text(rows)
        kits.start(*kits.job.nodes)
        kits.until_more_saved("hospital-0")

        kits.processes["hospital-0"].kill()
        shutil.copy(table.with_name("00001.png"), table.with_name("00004.png"))
        assert "00004.png: has another picture" in splitledger("start", kit, status=2).stderr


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
