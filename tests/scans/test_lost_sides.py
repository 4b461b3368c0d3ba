"""The record of what has trained the weights, where it is lost or the studies take another form."""

import shutil
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pydicom
import pytest
from msgspec.structs import replace
from PIL import Image

from splitledger.cluster.scans import check_scans
from splitledger.config.folder import RunFolder
from splitledger.config.job import Data, Job, Start
from splitledger.config.scans import Scans
from splitledger.data import medmnist, sides
from splitledger.data.opening import open_held, open_own, open_studies
from splitledger.data.sides import Past
from splitledger.errors import BadInputError
from splitledger.identity.credentials import Credentials
from splitledger.jobs import folders
from splitledger.protocol.accounts import Batches
from splitledger.results import records
from tests.clusters import splitledger, wait_until
from tests.installation.served import OWN_NETWORK, Served
from tests.scans.sites import small_site
from tests.scans.test_sides import FINDINGS, NAME, listed, write_npz, write_scans

LINES = "trunk_servers = 1", OWN_NETWORK, FINDINGS


def submit(kits: Served, name: str, start: str, site: str = NAME) -> None:
    lines = f"studies = {{ {site} = 20 }}", *LINES, f'[start]\nrun = "{start}"'
    (path := kits.home / "next.toml").write_text("\n".join(lines))
    splitledger("submit", kits.root, path, "--name", name)
    splitledger("approve", kits.kit(site), name)


def until_refused(kits: Served, job: str, words: str) -> None:
    def is_refused() -> bool:
        assert kits.shown(job).get("state") != "finished"
        return words in kits.said_by(NAME)

    wait_until(is_refused)


def test_a_lost_record_is_not_made_again_from_other_studies(tmp_path: Path) -> None:
    write_scans(tmp_path / "scans", range(30), held_out=range(10))
    with Served(tmp_path, "studies = [20]", *LINES, '[scans]\nfolder = "scans"') as kits:
        kits.serve()
        kits.until("first", "finished")
        kits.kill(NAME)
        folder = kits.credentials(NAME).folder
        for path in *folder.glob("studies.*"), *folder.glob("*.model-*"):  # as an old backup lacks
            path.unlink()
        write_scans(RunFolder(kits.kit(NAME)).scans(NAME), range(30), held_out=range(20, 30))
        kits.serve(NAME)
        submit(kits, "second", "first")
        until_refused(kits, "second", "or its record of the studies that trained")
        assert not sides.own_path(kits.credentials(NAME).folder).exists()


def test_the_record_passes_through_a_job_that_the_hospital_sat_out(tmp_path: Path) -> None:
    for name in NAME, "hospital-1":
        write_scans(tmp_path / name, range(30), held_out=range(10))
    with Served(tmp_path, "studies = [20, 20]", *LINES, '[scans]\nfolder = "{hospital}"') as kits:
        kits.serve()
        kits.until("first", "finished")
        submit(kits, "second", "first", "hospital-1")
        kits.until("second", "finished")
        write_scans(RunFolder(kits.kit(NAME)).scans(NAME), range(30), held_out=range(15))
        submit(kits, "third", "second")
        until_refused(kits, "third", "trained on the patients or pictures of 5 of")

        path = tmp_path / "next.toml"
        path.write_text(path.read_text().replace('"effusion", "mass"', '"mass", "effusion"'))
        said = splitledger("submit", kits.root, path, "--name", "fourth", status=2).stderr
        assert "Use that order: effusion, mass." in said


def test_a_hospital_whose_start_failed_before_it_joined_gets_its_list(tmp_path: Path) -> None:
    write_scans(tmp_path / "scans", range(30), held_out=range(10))
    with Served(tmp_path, "studies = [20]", *LINES, '[scans]\nfolder = "scans"') as kits:
        kits.serve()
        kits.until("first", "finished")
        scans = RunFolder(kits.kit(NAME)).scans(NAME)
        write_scans(scans, range(30), held_out=range(15))
        submit(kits, "second", "first")
        until_refused(kits, "second", "trained on the patients or pictures of 5 of")
        kits.kill(NAME)
        write_scans(scans, range(30), held_out=range(5))
        second = kits.kit(NAME) / "jobs/second"
        assert listed(second) == set(range(5))

        kits.serve(NAME)
        kits.until("second", "finished")
        kits.kill(NAME)
        for path in *second.glob("credentials/*/studies.*"), *second.glob("history/*"):
            path.unlink()
        shutil.rmtree(second / "nodes")
        assert "has taken part in the job" in splitledger("held-out", second, status=2).stderr


@pytest.mark.parametrize("has_joined", [True, False, None])
def test_a_kit_without_any_record_asks_whether_it_is_new(tmp_path, monkeypatch, has_joined) -> None:
    (kit := RunFolder(tmp_path)).queue.mkdir(parents=True)
    kit.node_file(NAME).parent.mkdir(exist_ok=True), kit.node_file(NAME).touch()
    (config := Mock(credentials=str(tmp_path), policy_from=None)).name = NAME
    copy = Mock(
        has_joined=False, find=lambda _: Mock(is_first=True, ended=None, plan=Mock(start=None))
    )
    monkeypatch.setattr(RunFolder, "lone_node", lambda _: config)
    monkeypatch.setattr(folders, "QueueReplica", lambda _: copy)
    monkeypatch.setattr(folders, "_has_joined", lambda _: False)
    monkeypatch.setattr(records, "is_in_the_log", lambda _: has_joined, raising=False)
    with pytest.raises(BadInputError, match="has no record") if has_joined else nullcontext():
        folders.require_record(tmp_path)


def test_a_blank_kit_is_not_taken_for_new_if_its_mirror_has_the_job(tmp_path: Path) -> None:
    places = {key: str(tmp_path / key) for key in ("credentials", "state", "mirror")}
    (config := Mock(**places, run="run", history_path=tmp_path / "history")).name = NAME
    records.past_at(RunFolder(tmp_path), config, job := small_site(tmp_path))
    (copies := tmp_path / "mirror" / f"run.{NAME}").mkdir(parents=True)
    sides.own_path(copies).touch()
    with pytest.raises(BadInputError, match=r"studies\.sides is missing"):
        records.past_at(RunFolder(tmp_path), config, job)


def test_lost_records_are_not_blamed_on_the_studies(tmp_path: Path) -> None:
    earlier = open_own(job := small_site(tmp_path), NAME, Past(secret=b"secret")).sides()
    job = replace(job, start=Start(run="a"), scans=replace(job.scans, held_out_share=0.6))
    sides.inherited_path(tmp_path).write_bytes(earlier.encoded())
    open_held(job, NAME, b"secret", kept := Credentials(tmp_path).studies)[1].accept(Batches(1))
    sides.inherited_path(tmp_path).unlink()
    with pytest.raises(BadInputError, match=r"studies\.sides is missing"):
        open_held(job, NAME, b"secret", kept)


def npz_job(home: Path, train: range, test: range) -> Job:
    write_npz(home / "set.npz", train, test)
    return Job(studies=(len(train),), data=Data(npz=str(home / "set.npz")))


def test_a_picture_is_known_again_between_an_npz_file_and_a_folder(tmp_path: Path) -> None:
    trained = medmnist.sides_of(npz_job(tmp_path, range(2), range(2, 4)), NAME, Past())
    with np.load(tmp_path / "set.npz") as arrays:
        for name, split in ("a", "train"), ("b", "test"):
            Image.fromarray(arrays[f"{split}_images"][0]).save(tmp_path / f"{name}.png")
    (tmp_path / "labels.csv").write_text("file,mass,held_out\na.png,1,1\nb.png,0,0")
    files = Job(
        studies=(1,),
        data=Data(findings=("mass",)),
        scans=Scans(folder=str(tmp_path), one_study_per_patient=True),
    )
    with pytest.raises(BadInputError, match=r"starting weights were trained on .*\n  a\.png"):
        open_own(files, NAME, Past(inherited=trained))

    past = Past(inherited=open_own(files, NAME).sides())
    with pytest.raises(BadInputError, match="trained on 1 of the test pictures"):
        open_studies(npz_job(tmp_path, range(2), range(2, 4)), NAME, past)
    open_studies(npz_job(tmp_path, range(2), range(3, 4)), NAME, past)


def test_a_test_picture_is_refused_whichever_hospital_trained_on_it(tmp_path: Path) -> None:
    trained = medmnist.sides_of(npz_job(tmp_path, range(4), range(4, 8)), NAME, Past())
    (credentials := RunFolder(tmp_path / "first").credentials(NAME)).mkdir(parents=True)
    sides.note(credentials, trained)
    job = npz_job(tmp_path, range(4, 8), range(4))
    job = replace(job, studies={"renamed": 4}, start=Start(run=str(tmp_path / "first")))
    with pytest.raises(BadInputError, match="trained on 4 of the test pictures"):
        check_scans(job, RunFolder(tmp_path / "second"))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Nothing links the two.")
def test_no_study_is_held_out_that_has_trained_under_another_id_and_picture(tmp_path) -> None:
    write_scans(folder := tmp_path / "scans", range(30), held_out=range(10))
    job = Job(
        studies=(20,), data=Data(findings=("effusion", "mass")), scans=Scans(folder=str(folder))
    )
    (credentials := RunFolder(tmp_path / "first").credentials(NAME)).mkdir(parents=True)
    sides.note(credentials, open_own(job, NAME, Past(secret=bytes(32))).sides())
    Credentials(credentials).secret_file.write_text(bytes(32).hex())
    write_scans(folder := tmp_path / "exported again", range(30), held_out=range(11))
    study = pydicom.dcmread(folder / "010.dcm")
    study.PatientID = "another pseudonym"
    study.set_pixel_data(np.roll(study.pixel_array, 1, 0), "MONOCHROME2", 8)
    study.save_as(folder / "010.dcm")
    job = replace(job, scans=Scans(folder=str(folder)), start=Start(run=str(tmp_path / "first")))
    with pytest.raises(BadInputError, match="starting weights were trained on"):
        check_scans(job, RunFolder(tmp_path / "second"))


def test_a_renamed_hospital_holds_out_no_picture_that_has_trained_the_weights(tmp_path) -> None:
    write_scans(tmp_path / "scans", range(30), held_out=range(10))
    scans = Scans(folder=str(tmp_path / "scans"))
    job = Job(studies=(20,), data=Data(findings=("effusion", "mass")), scans=scans)
    (credentials := RunFolder(tmp_path / "first").credentials(NAME)).mkdir(parents=True)
    sides.note(credentials, open_own(job, NAME).sides())
    write_scans(tmp_path / "scans", range(30), held_out=range(20, 30))
    job = replace(job, studies={"renamed": 20}, start=Start(run=str(tmp_path / "first")))
    with pytest.raises(BadInputError, match="starting weights were trained on"):
        check_scans(job, RunFolder(tmp_path / "second"))
