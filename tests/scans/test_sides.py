"""A patient keeps a side as others come and go, and no weights are scored on what trained them."""

import csv
import io
import re
import shutil
from pathlib import Path

import numpy as np
import pydicom
import pytest
from msgspec.structs import replace
from PIL import Image

from splitledger.config.folder import RunFolder
from splitledger.config.job import Data, Job
from splitledger.config.scans import Scans
from splitledger.config.versions import SECOND
from splitledger.data.opening import open_held, open_own
from splitledger.errors import BadInputError
from splitledger.identity.credentials import Credentials
from splitledger.protocol.accounts import Batches
from tests.clusters import splitledger, wait_until
from tests.installation.served import NETWORK, OWN_NETWORK, Served

NAME = "hospital-0"
FINDINGS = '[data]\nfindings = ["effusion", "mass"]'


def write_scans(folder: Path, numbers: range, held_out: range | None = None) -> None:
    """Study n is of patient Pn, which only its header says."""
    folder.mkdir(parents=True, exist_ok=True)
    rows = [f"file,effusion,mass,{'held_out' if held_out else 'ward'}"]
    for number in numbers:
        write_study(folder, number, f"P{number}")
        rows.append(
            f"{number:03}.dcm,{number % 2},{number // 2 % 2},{int(number in (held_out or ()))}"
        )
    (folder / "labels.csv").write_text("\n".join(rows))


def write_study(folder: Path, number: int, patient: str) -> None:
    study = pydicom.Dataset()
    study.SOPClassUID, study.PatientID = pydicom.uid.ComputedRadiographyImageStorage, patient
    pixels = np.random.default_rng(number).integers(0, 256, (8, 8), np.uint8)
    study.set_pixel_data(pixels, "MONOCHROME2", 8)
    study.save_as(folder / f"{number:03}.dcm", enforce_file_format=True)


def job_on(folder: Path, share: float = 0.25) -> Job:
    scans = Scans(folder=str(folder), held_out_share=share, one_study_per_patient=True)
    return Job(studies=(30,), data=Data(findings=("mass",)), scans=scans)


def held_out_of(job: Job) -> set[str]:
    return {study.name for study in open_own(job, NAME).held_out}


def listed(place: Path) -> set[int]:
    rows = csv.DictReader(io.StringIO(splitledger("held-out", place, "--hospital", NAME).stdout))
    return {int(row["file"][:3]) for row in rows}


@pytest.mark.parametrize("has_patients", [True, False])
def test_a_side_does_not_depend_on_the_other_studies(tmp_path: Path, has_patients: bool) -> None:
    write_scans(tmp_path, range(60))
    for number in () if has_patients else range(60):
        write_study(tmp_path, number, "")
    every = held_out_of(job_on(tmp_path))
    heading, *rows = (tmp_path / "labels.csv").read_text().splitlines()
    (tmp_path / "labels.csv").write_text("\n".join([heading, *rows[1::2]]))
    assert held_out_of(job_on(tmp_path)) == {name for name in every if int(name[:3]) % 2}
    assert 8 <= len(every) <= 22


@pytest.mark.parametrize("heading", ["Held_Out", "held out", "HELD-OUT"])
def test_the_column_of_held_out_studies_is_spelt_as_freely_as_any(tmp_path, heading: str) -> None:
    write_scans(tmp_path, range(20), held_out=range(3, 6))
    table = tmp_path / "labels.csv"
    table.write_text(table.read_text().replace("held_out", heading))
    assert held_out_of(job_on(tmp_path)) == {"003.dcm", "004.dcm", "005.dcm"}


def test_the_case_of_a_heading_does_not_decide_which_names_the_patient(tmp_path: Path) -> None:
    for number in (0, 1):
        write_study(tmp_path, number, "")
    rows = "file,Patient,subject id,mass,held_out\n000.dcm,Smith,1,1,0\n001.dcm,Smith,2,1,1"
    (tmp_path / "labels.csv").write_text(rows)
    with pytest.raises(BadInputError, match="has the same patient"):
        open_own(job_on(tmp_path).with_versions(SECOND), NAME)
    with pytest.raises(BadInputError, match='patient_column = "Patient"'):
        open_own(job_on(tmp_path), NAME)


@pytest.mark.parametrize("second", ["header", "path"])
def test_a_patient_who_is_named_in_two_ways_is_one_patient(tmp_path: Path, second: str) -> None:
    folder = "patient7/" if second == "path" else ""
    (tmp_path / folder).mkdir(exist_ok=True)
    for number in (0, 1):
        write_study(tmp_path / folder, number, "4711" if second == "header" else "")
    rows = f"file,patient,mass,held_out\n{folder}000.dcm,Smith,1,0\n{folder}001.dcm,,1,1"
    (tmp_path / "labels.csv").write_text(rows)
    with pytest.raises(BadInputError, match=r"001\.dcm is held out, and has the same patient"):
        open_own(job_on(tmp_path), NAME)


def test_an_overruled_id_that_patients_share_links_nobody(tmp_path: Path) -> None:
    for number in range(3):
        write_study(tmp_path, number, "ANONYMOUS")
    rows = "file,patient,mass,held_out\n000.dcm,A,1,0\n001.dcm,B,1,1\n002.dcm,,1,0"
    (tmp_path / "labels.csv").write_text(rows)
    assert held_out_of(job_on(tmp_path)) == {"001.dcm"}


def items(hospital: str) -> list[tuple[np.ndarray, list[int]]]:
    return [(np.full((8, 8), n), [n % 2]) for n in range(0 if hospital == NAME else 7, 150)]


def test_an_items_side_does_not_depend_on_its_number(tmp_path: Path) -> None:
    job = replace(
        job_on(tmp_path),
        studies=(130, 130),
        scans=Scans(dataset=f"{__name__}:items", one_study_per_patient=True),
    )
    every, fewer = ([int(s.name[5:]) for s in open_own(job, n).held_out] for n in job.hospitals)
    assert {n + 7 for n in fewer} == {n for n in every if n >= 7}


def job_file(home: Path, *scans: str, start: str = "", studies: str = "[30]") -> Path:
    lines = [f"studies = {studies}\ntrunk_servers = 1", OWN_NETWORK, FINDINGS]
    lines += ['[scans]\nfolder = "{hospital}"', *scans, start and f'[start]\nrun = "{start}"']
    (home / "job.toml").write_text("\n".join(lines))
    return home / "job.toml"


@pytest.fixture(scope="module")
def trained(tmp_path_factory: pytest.TempPathFactory) -> Path:
    home = tmp_path_factory.mktemp("sides")
    (home / "code").mkdir()
    (home / "code/tiny.py").write_text(NETWORK)
    write_scans(home / NAME, range(40))
    splitledger("run", job_file(home, "held_out_share = 0.25"), "--dir", home / "first")
    return home


@pytest.fixture
def home(trained: Path, tmp_path: Path) -> Path:
    """A project of its own, with the finished run `first`."""
    home = shutil.copytree(trained, tmp_path / "project", ignore=shutil.ignore_patterns("ledger-?"))
    for path in (home / "first/job.toml", RunFolder(home / "first").node_file(NAME)):
        path.write_text(path.read_text().replace(str(trained), str(home)))
    return home


@pytest.mark.parametrize("has_its_records", [True, False])
def test_trained_studies_are_not_listed_as_held_out(home: Path, has_its_records: bool) -> None:
    write_scans(home / NAME, range(40), held_out=range(20))
    for path in () if has_its_records else RunFolder(home / "first").credentials(NAME).glob("stu*"):
        path.unlink()
    said = splitledger("held-out", home / "first", status=2).stderr
    assert ("trains this job on" if has_its_records else "studies.sides is missing") in said


def test_nor_are_they_scored_once_the_fingerprint_is_lost(home: Path) -> None:
    for path in RunFolder(home / "first").credentials(NAME).glob("studies*"):
        path.unlink()
    splitledger("evaluate", home / "first")
    write_scans(home / NAME, range(40), held_out=range(10))
    said = splitledger("evaluate", home / "first", status=2).stderr
    assert "not the studies that the job was trained on" in said


def test_a_name_that_is_not_utf_8_does_not_end_predict(home: Path) -> None:
    (home / "new").mkdir()
    shutil.copy(home / NAME / "000.dcm", home / "new/M\udcfcller.dcm")
    splitledger("predict", home / "first", home / "new", "--out", home / "scores.csv")
    assert r"M\xfcller.dcm" in (home / "scores.csv").read_text()


def test_a_header_may_be_edited_during_a_run(home: Path) -> None:
    before = listed(home / "first")
    training = sorted(set(range(40)) - before)
    for number in range(40):
        write_study(home / NAME, number, f"corrected {number}")
    assert listed(home / "first") == before

    write_study(home / NAME, min(before), f"corrected {training[0]}")
    assert listed(home / "first") == before - {min(before)}
    splitledger("evaluate", home / "first")


def test_no_patient_is_held_out_who_trained_any_earlier_run_of_a_chain(home: Path) -> None:
    """The hospital takes no part in the second run, whose trunk it has trained all the same."""
    never_trained = listed(home / "first")
    write_scans(home / "other", range(100, 120))
    second = job_file(home, start="first", studies="{ other = 20 }")
    splitledger("run", second, "--dir", home / "second")
    shutil.rmtree(home / "first")

    write_scans(home / NAME, range(50), held_out=range(45))
    said = splitledger("run", job_file(home, start="second"), "--dir", home / "no", status=2).stderr
    assert f"trained on the patients or pictures of {40 - len(never_trained)} of" in said

    write_scans(home / NAME, range(50))
    third = job_file(home, "held_out_share = 0.6", start="second")
    said = splitledger("run", third, "--dir", home / "third").stdout
    assert "They are trained on instead" in said
    shutil.rmtree(RunFolder(home / "third").state(NAME))
    assert never_trained == {number for number in listed(home / "third") if number < 40}
    assert listed(third) == listed(home / "third")

    (RunFolder(home / "third").credentials(NAME) / "start.safetensors").touch()
    (RunFolder(home / "third").credentials(NAME) / "start.sides").unlink()
    assert "start.sides is missing" in splitledger("held-out", home / "third", status=2).stderr


def test_a_picture_is_known_again_under_another_name_and_window(home: Path) -> None:
    number = min(set(range(40)) - listed(home / "first"))
    write_study(home / NAME, 99, "")
    (home / NAME / f"{number:03}.dcm").rename(home / NAME / "new.dcm")
    rows = "file,patient,effusion,mass,held_out\n099.dcm,A,1,1,0\nnew.dcm,B,1,1,1"
    (home / NAME / "labels.csv").write_text(rows)
    job = job_file(home, "window = [10, 99]", start="first")
    assert "\n  new.dcm" in splitledger("run", job, "--dir", home / "no", status=2).stderr


def test_weights_without_their_record_are_refused(home: Path) -> None:
    (RunFolder(home / "first").credentials(NAME) / "studies.sides").unlink(missing_ok=True)
    said = splitledger("run", job_file(home, start="first"), "--dir", home / "no", status=2).stderr
    assert "studies.sides is missing or damaged" in said


@pytest.mark.parametrize("command", ["held-out", "fit", "leakage"])
def test_no_command_takes_a_lost_record_for_an_empty_one(home: Path, command: str) -> None:
    first = RunFolder(home / "first")
    for path in *first.credentials(NAME).glob("studies*"), first.history(NAME):
        path.unlink()
    shutil.rmtree(first.state(NAME))
    calls = {
        "held-out": [[job_file(home, start="first")], [first.job_file], [first.root]],
        "fit": [[first.root, home / NAME, "--epochs", 1, "--out", home / "m.safetensors"]],
        "leakage": [[first.root]],
    }
    for arguments in calls[command]:
        said = splitledger(command, *arguments, status=2).stderr
        assert re.search(r"studies\.(sides|fingerprint) is missing", said)


def test_nor_does_held_out_pass_over_a_start_that_is_not_there(home: Path) -> None:
    said = splitledger("held-out", job_file(home, start="frist"), status=2).stderr
    assert "Correct `start.run`" in said


def test_the_checkpoint_overrules_a_fingerprint_from_a_backup(home: Path) -> None:
    """That backup is from before two studies changed places, and so is the table."""
    folder, held_out = RunFolder(home / "first"), listed(home / "first")
    a, b = (home / NAME / f"{min(side):03}.dcm" for side in (held_out, {*range(40)} - held_out))
    for path in folder.credentials(NAME).glob("studies*"):
        path.unlink()
    write_study(home / NAME, 99, f"P{int(b.stem)}")
    b.replace(a)
    study = pydicom.dcmread(a)
    study.PatientID = f"P{int(a.stem)}"
    study.save_as(a)
    (home / NAME / "099.dcm").rename(b)
    own = Credentials(folder.credentials(NAME))
    _, fingerprint = open_held(folder.node(NAME).own_job(), NAME, own.secret(), own.studies)
    fingerprint.accept(Batches(0))
    said = splitledger("evaluate", folder.root, status=2).stderr
    assert "too old to say which have changed" in said


def test_findings_in_another_order_than_the_starting_heads_are_refused(home: Path) -> None:
    job = job_file(home, start="first")
    job.write_text(job.read_text().replace('"effusion", "mass"', '"Mass", "effusion"'))
    said = splitledger("run", job, "--dir", home / "no", status=2).stderr
    assert "Use that order: effusion, mass." in said


def test_a_fit_is_not_scored_on_what_trained_the_trunk_and_gives_the_warnings(home: Path) -> None:
    given = ["fit", home / "first", home / NAME, "--epochs", 1, "--out", home / "m.safetensors"]
    write_scans(home / NAME, range(50), held_out=range(45))
    assert "weights were trained on the patients" in splitledger(*given, status=2).stderr

    for number in (0, 1):
        Image.new("L", (8, 8), number).save(home / NAME / f"{number}.png")
    (home / NAME / "labels.csv").write_text("file,findings,held_out\n0.png,mass,0\n1.png,mass,1")
    assert "have no patient ID" in splitledger(*given, status=2).stderr
    said = splitledger(*given, "--one-study-per-patient").stderr
    assert "no study's label names effusion" in said


def test_the_record_follows_the_weights_through_the_jobs_of_a_queue(tmp_path: Path) -> None:
    write_scans(tmp_path / "scans", range(30), held_out=range(10))
    lines = ["studies = [20]\ntrunk_servers = 1", OWN_NETWORK, FINDINGS]
    with Served(tmp_path, *lines, '[scans]\nfolder = "scans"') as kits:

        def run(name: str, start: str) -> None:
            (path := tmp_path / "next.toml").write_text("\n".join([*lines, f"[start]\n{start}"]))
            splitledger("submit", kits.root, path, "--name", name)
            splitledger("approve", kits.kit(NAME), name)

        kits.serve()
        kits.until("first", "finished")
        scans = RunFolder(kits.kit(NAME)).scans(NAME)
        write_scans(scans, range(30, 60), held_out=range(30, 40))
        run("second", 'run = "first"')
        kits.until("second", "finished")

        write_scans(scans, range(25, 60), held_out=range(25, 40))
        run("third", 'run = "second"')

        def is_refused() -> bool:
            assert kits.shown("third").get("state") != "finished"
            return "trained on the patients or pictures of 5 of" in kits.said_by(NAME)

        wait_until(is_refused)


def write_npz(path: Path, train: range, test: range, flipped: int = 0) -> None:
    images = np.random.default_rng(0).integers(0, 256, (60, 8, 8), np.uint8)
    labels = np.arange(60)[:, None] % 2
    labels[:flipped] ^= 1
    arrays = {"train_images": images[train], "train_labels": labels[train]}
    np.savez(path, **arrays, test_images=images[test], test_labels=labels[test])


def test_a_run_is_held_to_its_npz_file_and_a_later_run_to_its_split(tmp_path: Path) -> None:
    job, run = tmp_path / "job.toml", tmp_path / "first"
    job.write_text('studies = [40]\ntrunk_servers = 1\n[data]\nnpz = "set.npz"\n')
    write_npz(tmp_path / "set.npz", range(40), range(40, 60))
    splitledger("run", job, "--dir", run)

    write_npz(tmp_path / "set.npz", range(40), range(40, 60), flipped=5)
    for command in (["run", job, "--dir", run], ["hospital", RunFolder(run).node_file(NAME)]):
        assert "has other studies or labels" in splitledger(*command, status=2).stderr

    write_npz(tmp_path / "set.npz", range(20, 60), range(20))
    job.write_text(f'{job.read_text()}[start]\nrun = "first"')
    said = splitledger("run", job, "--dir", tmp_path / "no", status=2).stderr
    assert "trained on 20 of the test pictures" in said
