"""A hospital whose studies have rightly changed can still be restored."""

import json
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from splitledger.config.folder import RunFolder
from splitledger.data import sides
from splitledger.data.images import read_scan
from splitledger.data.opening import open_held, open_unchanged
from splitledger.identity.credentials import Credentials
from splitledger.results import predict
from splitledger.storage.files import part_path
from tests.alliance.kits import Kits
from tests.clusters import splitledger
from tests.faults.strikes import Strikes
from tests.scans.sites import make_scans, reader_of
from tests.scans.test_corrections import NAME, flip_label

WITH_A_SLOW_MIRROR = """
import asyncio, runpy
from splitledger.hospital.mirror import Mirror

Mirror.run = lambda _: asyncio.Event().wait()  # so the servers answer first
runpy.run_module("splitledger", run_name="__main__")
"""


@pytest.fixture(scope="module")
def finished(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """It backed up its credentials after one step, corrected a study, and trained to the end."""
    home = tmp_path_factory.mktemp("corrected")
    job = make_scans(home, "--hospitals", 1, "--studies", 96, "--epochs", 1)
    with Kits(home, "trunk_servers = 1", "in_flight = 1", job.read_text()) as kits:
        kits.provision("--trial")
        kits.start(*kits.job.members, *kits.job.servers)
        kit, credentials = RunFolder(kits.kit(NAME)), kits.credentials(NAME)
        kits.edit(NAME, "\nstate = ", '\nmirror = "../mirror"\nstate = ')
        kit.mirror.mkdir()
        (strikes := Strikes(home, signal.SIGKILL)).arm("hospital.told")
        subprocess.run([*strikes.program(NAME), "hospital", kit.root, "--served=0"], timeout=200)
        shutil.copytree(credentials.folder, kit.root / "backup")
        own_job = kit.node(NAME).own_job()
        _, taken = open_held(own_job, NAME, credentials.secret(), credentials.studies)
        flip_label(kit.scans(NAME) / "labels.csv", taken.names_in(2)[0])
        assert "back up the folder" in splitledger("start", kit.root).stderr
        (kit.root / "read").write_text(taken.names_in(0)[0])
        yield kit.root


@pytest.fixture
def kit(finished: Path, tmp_path: Path) -> RunFolder:
    """Without its state folder."""
    kit = RunFolder(shutil.copytree(finished, tmp_path / "kit"))
    shutil.rmtree(kit.state(NAME))
    return kit


def has_its_model(kit: RunFolder, finished: Path) -> bool:
    own, true = (part_path(each.state(NAME), 0) for each in (kit, RunFolder(finished)))
    return own.exists() and own.read_bytes() == true.read_bytes()


def test_a_model_that_comes_back_without_its_record_keeps_its_window(finished, tmp_path) -> None:
    kit = RunFolder(shutil.copytree(finished, tmp_path / "kit"))
    sides.own_path(kit.credentials(NAME)).unlink()
    config, shape = kit.node(NAME), (1, 8, 8)
    config = replace(config, scans=replace(config.scans, window=(0, 50)))
    scan = min(kit.scans(NAME).rglob("*.png"))
    [read] = predict.in_files([scan], reader_of(config, config.own_job(), shape)).values()
    assert (read() == read_scan(scan, shape)).all()


@pytest.mark.parametrize("has_mirror", [False, True])
def test_credentials_from_before_a_correction_do_not_overrule_the_log(
    kit: RunFolder, finished: Path, has_mirror: bool
) -> None:
    shutil.rmtree(kit.credentials(NAME))
    shutil.copytree(kit.root / "backup", kit.credentials(NAME))
    for folder in () if has_mirror else list(kit.mirror.iterdir()):
        shutil.rmtree(folder)
    splitledger("start", kit.root)
    assert has_its_model(kit, finished)
    fingerprints = (each.credentials(NAME) for each in (kit, RunFolder(finished)))
    assert len({(folder / "studies.fingerprint").read_bytes() for folder in fingerprints}) == 1


def test_a_finished_model_comes_back_from_its_mirror_after_a_study_has_changed(
    kit: RunFolder, finished: Path
) -> None:
    flip_label(kit.scans(NAME) / "labels.csv", name := (kit.root / "read").read_text())
    assert f"{name}: has other labels" in splitledger("start", kit.root, status=2).stderr
    assert has_its_model(kit, finished)
    [copies] = kit.mirror.iterdir()
    shutil.rmtree(copies)
    splitledger("hospital", kit.root, "--ended")
    assert (copies / "snapshot-0").exists()
    for folder in copies, kit.state(NAME):
        shutil.rmtree(folder)
    splitledger("hospital", kit.root, "--ended", status=2)


AFTER_AN_UPGRADE = """
import runpy
from msgspec.structs import replace
from splitledger.hospital import process

own_terms = process.own_terms
process.own_terms = lambda *given: replace(own_terms(*given), numerics="torch 3.0.0")
runpy.run_module("splitledger", run_name="__main__")
"""


def test_a_finished_model_is_still_kept_after_an_upgrade(kit: RunFolder, finished: Path) -> None:
    command = [sys.executable, "-c", AFTER_AN_UPGRADE, "hospital", kit.root, "--ended"]
    subprocess.run(command, check=True, timeout=200)
    assert has_its_model(kit, finished)
    [copies] = kit.mirror.iterdir()
    shutil.rmtree(copies)
    subprocess.run(command, check=True, timeout=200)
    assert (copies / "snapshot-0").exists()


@pytest.mark.parametrize("change", ["count", "label"])
def test_a_slow_mirror_restores_a_model_whose_studies_have_changed_and_lost_their_record(
    kit: RunFolder, finished: Path, change: str
) -> None:
    for record in kit.credentials(NAME).glob("studies.*"):
        record.unlink()
    labels = kit.scans(NAME) / "labels.csv"
    if change == "count":
        labels.write_text("\n".join(labels.read_text().splitlines()[::2]))
    else:
        flip_label(labels, (kit.root / "read").read_text())
    command = [sys.executable, "-c", WITH_A_SLOW_MIRROR, "hospital", kit.root, "--ended"]
    subprocess.run(command, check=True, timeout=200)
    assert has_its_model(kit, finished)
    own, true = (sides.past_in(each.credentials(NAME)) for each in (kit, RunFolder(finished)))
    assert own == true


@pytest.mark.parametrize("kept", ["nodes", "history"])
def test_a_request_does_not_replace_a_lost_secret(
    finished: Path, tmp_path: Path, kept: str
) -> None:
    kit = RunFolder(shutil.copytree(finished, tmp_path / "kit"))
    for lost in {"credentials", "nodes", "history"} - {kept}:
        shutil.rmtree(kit.root / lost)
    request = "certificate", "request", kit.root, "--used-kit", "--out", tmp_path / "csr"
    assert "Restore that folder" in splitledger(*request, status=2).stderr
    assert not (kit.credentials(NAME) / "secret").exists()


def test_another_secret_spoils_neither_the_state_nor_the_mirror(
    finished: Path, tmp_path: Path
) -> None:
    kit = RunFolder(shutil.copytree(finished, tmp_path / "kit"))
    (kit.credentials(NAME) / "secret").write_text("ab" * 32)
    before = {path: path.read_bytes() for path in kit.mirror.glob("*/*")}
    said = splitledger("hospital", kit.root, "--ended", status=None).stderr
    assert {path: path.read_bytes() for path in kit.mirror.glob("*/*")} == before
    assert "Restore the file `secret`" in said and has_its_model(kit, finished)


@pytest.mark.parametrize("changed", ["window", "folder"])
def test_a_model_is_rebuilt_after_its_scans_were_set_for_a_later_job(
    kit: RunFolder, finished: Path, changed: str
) -> None:
    for folder in list(kit.mirror.iterdir()):
        shutil.rmtree(folder)
    written = kit.node_file(NAME).read_text()
    if changed == "folder":
        kit.node_file(NAME).write_text(written.replace("../scans/", "../later/"))
        assert "put them back" in splitledger("hospital", kit.root, "--ended", status=2).stderr
    later = written.replace("[scans]", "[scans]\nwindow = [50, 200]")
    kit.node_file(NAME).write_text(later if changed == "window" else written)
    splitledger("hospital", kit.root, "--ended")
    assert has_its_model(kit, finished)


def test_a_model_is_checked_after_the_window_was_set_for_a_later_job(kit: RunFolder) -> None:
    written, own = kit.node_file(NAME).read_text(), Credentials(kit.credentials(NAME))
    kit.node_file(NAME).write_text(written.replace("[scans]", "[scans]\nwindow = [50, 200]"))
    open_unchanged(kit.node(NAME).own_job(), NAME, own.secret(), own.studies)


def test_a_served_job_goes_on_after_the_window_was_set_for_a_later_job(
    kit: RunFolder, finished: Path
) -> None:
    for folder in list(kit.mirror.iterdir()):
        shutil.rmtree(folder)
    written = kit.node_file(NAME).read_text()
    kit.node_file(NAME).write_text(written.replace("[scans]", "[scans]\nwindow = [50, 200]"))
    assert "keeps the `scans.window`" in splitledger("hospital", kit.root, "--served", "1").stderr
    assert has_its_model(kit, finished)


@pytest.mark.parametrize("is_served", [False, True])
def test_preflight_reads_the_scans_as_the_hospital_will(kit: RunFolder, is_served: bool) -> None:
    written = kit.node_file(NAME).read_text()
    kit.node_file(NAME).write_text(written.replace("[scans]", "[scans]\nwindow = [50, 200]"))
    shutil.rmtree(kit.queue)  # which only `start` and `serve` keep
    if is_served:
        kit.queue.mkdir()
        (kit.queue / "00000001.record").touch()
    data = json.loads(splitledger("preflight", kit.root, "--json", status=None).stdout)["data"]
    assert (data["verdict"] != "failed" and "changed" not in data["words"]) == is_served, data
