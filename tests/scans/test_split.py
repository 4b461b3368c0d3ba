"""No patient and no picture is both trained on and held out."""

import shutil
from pathlib import Path

import numpy as np
import pydicom
import pytest
from msgspec.structs import replace
from PIL import Image

from splitledger.config.job import Data, Job
from splitledger.config.scans import Scans
from splitledger.data.opening import open_studies
from splitledger.errors import BadInputError
from splitledger.learning.studies import Studies
from tests.scans.sites import dataset, numbers, small_site

NAME = "hospital-0"


def site(home: Path, known_by: str, held_out: range | None = None, studies: int = 15) -> Job:
    """Study n is all of grey level 10 n, and of patient n % 7: seven patients with three each."""
    rows = []
    for number in range(21):
        patient, pixels = number % 7, np.full((8, 8), 10 * number, np.uint8)
        folder = f"train/patient{patient:05}/study{number}/" if known_by == "path" else ""
        name = f"{folder}{number}.{'dcm' if known_by in ('header', 'overruled') else 'png'}"
        (path := home / name).parent.mkdir(parents=True, exist_ok=True)
        if path.suffix == ".dcm":
            study = pydicom.Dataset()
            study.SOPClassUID = pydicom.uid.ComputedRadiographyImageStorage
            study.PatientID = f"P{patient}" if known_by == "header" else "ANONYMOUS"
            study.set_pixel_data(pixels, "MONOCHROME2", 8)
            study.save_as(path, enforce_file_format=True)
        else:
            Image.fromarray(pixels).save(path)
        rows.append(f"{name},{patient},{int(number in (held_out or ()))},1")
    column = {"column": "Patient ID", "overruled": "patient"}.get(known_by, "ward")
    header = f"file,{column},{'held_out' if held_out else 'other'},mass"
    (home / "labels.csv").write_text("\n".join([header, *rows]))
    scans = Scans(folder=str(home), cache=str(home / "cache"), held_out_share=6 / 21)
    return Job(studies=(studies,), data=Data(findings=("mass",)), scans=scans)


def both_sides(studies: Studies) -> tuple[list[int], list[int]]:
    trained = studies.training(np.arange(studies.training_count))
    return numbers(trained.scans), numbers(
        studies.held_out(np.arange(studies.held_out_count)).scans
    )


each_way = pytest.mark.parametrize("known_by", ["header", "column", "path", "overruled"])


@each_way
def test_a_share_is_drawn_in_whole_patients(tmp_path: Path, known_by: str) -> None:
    job = site(tmp_path, known_by)
    for _ in ("decoded", "from the cache"):
        studies = open_studies(job, NAME)
        trained, held_out = both_sides(studies)
        assert sorted(trained + held_out) == list(range(21)) and trained and held_out
        assert not {number % 7 for number in trained} & {number % 7 for number in held_out}


@each_way
def test_a_patient_on_both_sides_is_refused(tmp_path: Path, known_by: str) -> None:
    with pytest.raises(BadInputError, match=r"2 of .* overlap .* the same `held_out`") as raised:
        open_studies(site(tmp_path, known_by, held_out=range(3, 11, 7), studies=19), NAME)
    raised.match(r"\b10\.\w+ is held out, and has the same patient as \S*\b17\.")
    open_studies(site(tmp_path, known_by, held_out=range(3, 21, 7), studies=18), NAME)


@pytest.mark.parametrize("again", ["copy.png", "link.png"])
def test_a_picture_on_both_sides_is_refused(tmp_path: Path, again: str) -> None:
    job, folder = small_site(tmp_path, studies=1), tmp_path / "scans"
    Image.open(folder / "3.png").save(folder / "copy.png", compress_level=0)
    (folder / "link.png").symlink_to("3.png")
    (folder / "labels.csv").write_text(f"file,held_out,effusion,mass\n3.png,0,1,1\n{again},1,1,1")
    with pytest.raises(BadInputError, match=rf"{again} is held out, .* same pixels as 3\.png"):
        open_studies(job, NAME)


def test_copies_are_drawn_together(tmp_path: Path) -> None:
    job = small_site(tmp_path, studies=6, held_out_share=0.4)
    for number in range(5):
        shutil.copy(tmp_path / f"scans/{number}.png", tmp_path / f"scans/{number + 5}.png")
    trained, held_out = both_sides(open_studies(job, NAME))
    assert held_out and len(held_out) == 2 * len(set(held_out)) and not {*trained} & {*held_out}


@pytest.mark.parametrize("share", [0.1, 0.5])
def test_about_the_share_is_held_out(tmp_path: Path, share: float) -> None:
    scans = Scans(dataset=f"{__name__}:many", held_out_share=share)
    studies = open_studies(replace(small_site(tmp_path, 1000), scans=scans), NAME)
    assert abs(studies.held_out_count / 1000 - share) < 3 * (share * (1 - share) / 1000) ** 0.5


def many(hospital: str) -> list[dict[str, object]]:
    return [{"image": np.full((2, 2), n), "label": [0, n % 2], "patient": n} for n in range(1000)]


def twice(hospital: str) -> tuple[object, object]:
    return dataset(hospital), [dataset(hospital)[4]]


def test_datasets_that_overlap_are_refused(tmp_path: Path) -> None:
    job = replace(
        small_site(tmp_path, studies=10),
        scans=Scans(dataset=f"{__name__}:twice", one_study_per_patient=True),
    )
    with pytest.raises(BadInputError, match=r"held-out item 0 .* same pixels as item 4"):
        open_studies(job, NAME)
