"""The commands on scans in a real Orthanc, which goes down and comes back meanwhile."""

import base64
import csv
import io
import json
import shutil
import signal
import sys
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config import pacs
from splitledger.config.folder import RunFolder
from tests import clusters
from tests.alliance.kits import Kits
from tests.clusters import signal_group, splitledger, train, wait_until
from tests.scans.orthanc import (
    PASSWORD,
    USER,
    Orthanc,
    Relay,
    as_file,
    image,
    list_pacs,
    write_table,
)

NAME, STUDIES = "hospital-0", range(32)
SMALL = "studies = [24]", "trunk_servers = 1", "batch_size = 4", "in_flight = 2"
HURRIED = """# The command, with as many tries of the PACS and shorter pauses between them.
from splitledger.cli import program
from splitledger.data import dicomweb
dicomweb.PAUSES_S = [each / 100 for each in dicomweb.PAUSES_S]
program()
"""


@pytest.fixture
def orthanc(tmp_path: Path, tmp_path_factory, monkeypatch) -> Iterator[Orthanc]:
    with Orthanc(home := tmp_path_factory.mktemp("pacs")) as own:
        own.store(map(image, STUDIES))
        write_table(tmp_path / "labels.csv", "AccessionNumber", map(image, STUDIES))
        monkeypatch.setenv(pacs.VARIABLE, str(list_pacs(home, own.address)))
        yield own


def scans_at(address: str) -> str:
    return f'[scans]\ndicomweb = "{address}"\nlabels = "labels.csv"'


def tables_for(address: str) -> str:
    return f'[data]\nfindings = ["mass"]\n{scans_at(address)}\nheld_out_share = 0.25'


def files_with(folder: Path, *texts: bytes) -> list[Path]:
    files = filter(Path.is_file, folder.rglob("*"))
    return [path for path in files if any(map(path.read_bytes().__contains__, texts))]


def assert_no_password_in(folder: Path) -> None:
    header = base64.b64encode(f"{USER}:{PASSWORD}".encode())
    assert not files_with(folder, PASSWORD.encode(), header)


def test_from_a_pacs_to_predictions(tmp_path: Path, orthanc: Orthanc) -> None:
    run = train(tmp_path, *SMALL, tables_for(orthanc.address))
    root, job, model = run.folder.root, tmp_path / "job.toml", tmp_path / "model.pt2"
    assert json.loads(splitledger("describe", job, "--json").stdout)[NAME]["patients"] == 32
    assert orthanc.address not in json.dumps(run.report)

    with Relay(orthanc) as moved:  # the same PACS, at a new address
        job.write_text(job.read_text().replace(orthanc.address, moved.address))
        assert "does not list" in splitledger("run", job, "--dir", root, status=2).stderr
        assert not moved.asked
        list_pacs(orthanc.home, orthanc.address, moved.address)
        assert "already finished" in splitledger("run", job, "--dir", root).stdout
    assert run.folder.node(NAME).scans.dicomweb == moved.address  # where nothing answers now
    scores = json.loads(splitledger("evaluate", root, "--json").stdout)[NAME]["mass"]
    assert scores["auroc"] == pytest.approx(run.report["auroc"]["mean"])
    run.assert_promises_kept()
    job.write_text(job.read_text().replace(moved.address, orthanc.address))
    splitledger("run", job, "--dir", root)

    (folder := tmp_path / "files").mkdir()
    for each in map(image, STUDIES):
        (folder / each.AccessionNumber).write_bytes(as_file(each))
    table = tmp_path / "labels.csv"
    (folder / "labels.csv").write_text(table.read_text().replace("AccessionNumber", "file"))
    (in_pacs := tmp_path / "pacs-scans.toml").write_text(scans_at(orthanc.address))
    splitledger("export", root, "--hospital", NAME, "--out", model)
    ours, theirs = (splitledger("evaluate", model, e, "--json").stdout for e in (in_pacs, folder))
    assert json.loads(ours) == json.loads(theirs)
    ours, theirs = (splitledger("predict", root, e).stdout for e in (table, folder / "labels.csv"))
    assert ours == theirs and len([*csv.DictReader(io.StringIO(ours))]) == 32
    assert_no_password_in(tmp_path)


def test_a_hospital_outlasts_its_pacs_and_drops_a_patient(tmp_path: Path, orthanc: Orthanc) -> None:
    with Kits(tmp_path, *SMALL, "epochs = 1000", tables_for(orthanc.address)) as kits:
        kits.provision("--trial")
        kit = RunFolder(kits.kit(NAME))
        kits.start(*kits.job.members, *kits.job.servers, NAME)
        kits.until_more_saved(NAME, 8)
        splitledger("pause", kits.root)
        held_out = splitledger("held-out", kit.root).stdout
        theirs = image(next(n for n in STUDIES if image(n).AccessionNumber not in held_out))

        orthanc.kill()
        assert files_with(kit.cache(NAME), theirs.StudyInstanceUID.encode())
        with mock.patch.object(clusters, "SPLITLEDGER", [sys.executable, "-c", HURRIED]):
            done = splitledger("drop", kit.root, theirs.PatientID, "--wait-s", 200, status=1)
        assert "1 of their studies to train on" in done.stdout and "may now" not in done.stdout
        assert "may be incomplete" in done.stderr and "does not answer" in done.stderr
        assert not files_with(kit.root, theirs.StudyInstanceUID.encode())
        assert len([*kit.cache(NAME).glob("*/*")]) == 2 * 31  # a note and a scan for each other
        splitledger("resume", kits.root)
        kits.until_more_saved(NAME, 8)

        kit.cache(NAME).rename(tmp_path / "lost")
        kits.until_waiting(NAME, "its scans (The PACS at")
        orthanc.start()
        orthanc.delete(theirs.StudyInstanceUID)
        kits.until_more_saved(NAME, 8)
        splitledger("pause", kits.root)

        orthanc.kill()
        signal_group(kits.processes[NAME].pid, signal.SIGKILL)
        kits.processes[NAME].wait()
        shutil.rmtree(kit.state(NAME))
        shutil.rmtree(kit.cache(NAME))
        kits.start(NAME)
        wait_until(lambda: "has passed: UnansweredError('The PACS at" in kits.said_by(NAME))
        orthanc.start()
        splitledger("resume", kits.root)
        kits.until_more_saved(NAME, 8)
        splitledger("stop", kits.root)
        assert kits.processes[NAME].wait(200) == 0, kits.said_by(NAME)
        assert "2.25.71" not in kits.said_by(NAME)
        folder = kits.gather()
    splitledger("verify", folder.root)
    assert "has since dropped patients" in splitledger("replay", folder.root, status=3).stdout
    assert_no_password_in(tmp_path)


def test_no_kit_brings_a_hospital_an_address(tmp_path: Path) -> None:
    address = "https://pacs.invalid/dicom-web"
    with Kits(tmp_path, *SMALL[:1], "trunk_servers = 3", tables_for(address)) as kits:
        kits.provision()
    kit = kits.kit(NAME)
    assert not files_with(kit, address.encode())
    kits.edit(NAME, "[scans]", f'[scans]\ndicomweb = "{address}"')
    refusal = splitledger("certificate", "request", kit, "--out", tmp_path / "a.csr", status=2)
    assert "`scans.dicomweb` leads to" in refusal.stderr
