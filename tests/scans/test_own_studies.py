"""A hospital's folder or `Dataset`: what is read, what is refused, and what is noticed later."""

import os
import shutil
import signal
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from PIL import Image

from splitledger.config.job import Job
from splitledger.config.scans import Scans
from splitledger.data import images
from splitledger.data.opening import open_held, open_studies, open_unchanged
from splitledger.errors import BadInputError, FatalError
from splitledger.protocol.accounts import Batches
from tests.scans.sites import numbers, small_site

ALL, NAME = np.arange(9), "hospital-0"


def edit(table: Path, old: str, new: str) -> None:
    table.write_text(table.read_text().replace(old, new))


def test_each_scan_has_its_own_labels_and_one_use(tmp_path: Path) -> None:
    studies = open_studies(small_site(tmp_path), NAME)
    (scans, labels), held_out = studies.training(ALL), studies.held_out(np.arange(1))
    assert sorted(numbers(scans) + numbers(held_out.scans)) == list(range(10))
    expected = [[number % 2, np.nan if number < 5 else 1] for number in numbers(scans)]
    np.testing.assert_array_equal(labels, expected)


def test_a_spreadsheet_may_say_which_are_held_out(tmp_path: Path) -> None:
    job = small_site(tmp_path, studies=2)
    rows = [
        "mass; held_out;age;file;effusion",
        "1;;70;7.png;",
        "0;1;8;2.png;1",
        "",
        "NA;0;;3.png;0",
    ]
    (tmp_path / "scans/labels.csv").write_text("\r\n".join(rows), encoding="utf-8-sig")
    studies = open_studies(job, NAME)
    assert numbers(studies.training(np.arange(2)).scans) == [3, 7]
    assert studies.held_out(np.arange(1)).labels.tolist() == [[1, 0]]


def test_all_that_is_wrong_is_listed_at_once(tmp_path: Path) -> None:
    job, folder = small_site(tmp_path), tmp_path / "scans"
    (folder / "1.png").write_bytes((folder / "1.png").read_bytes()[:50])
    (folder / "2.png").write_text("a report")
    (folder / "3.png").unlink()
    edit(folder / "labels.csv", "4.png,0", "4.png,2")
    edit(folder / "labels.csv", "6.png", "5.png")
    with pytest.raises(BadInputError, match="5 of hospital-0's studies cannot be used") as raised:
        open_studies(job, NAME)
    for words in (
        r"1.png: cannot be read \(.*truncated.*\). Replace it",
        r"2.png: cannot be read \(it is not a DICOM",
        r"line 5, 3.png: no such file .* remove the row",
        r"line 6, 4.png: `effusion` cannot be '2'",
        r"line 8, 5.png: an earlier row",
    ):
        raised.match(words)


def crash_on_four(path: Path, shape: tuple[int, ...], *reading: object) -> np.ndarray:
    if path.name == "4.png":
        os.kill(os.getpid(), signal.SIGKILL)
    return np.zeros(shape, np.float32)


def test_a_file_that_crashes_its_decoder_is_named(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(images, "read_scan", crash_on_four)
    with pytest.raises(BadInputError, match=r": 1 of .*\n  4.png: .*decoder crashed"):
        open_studies(small_site(tmp_path), NAME)


def test_a_scan_is_decoded_once(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    job = small_site(tmp_path)
    open_studies(job, NAME)
    monkeypatch.setattr(images, "read_scan", lambda *_: pytest.fail("decoded again"))
    open_studies(job, NAME).training(ALL)
    assert (tmp_path / "cache").stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("place", [0, 20, 5000, None])
def test_a_damaged_or_lost_cache_changes_no_bit(tmp_path: Path, place: int | None) -> None:
    def spoil() -> None:
        for path in (tmp_path / "cache").glob("*/*"):
            content = bytearray(path.read_bytes())
            content[place or 0] ^= 1
            path.write_bytes(content)
        if place is None:
            shutil.rmtree(tmp_path / "cache")

    job = small_site(tmp_path)
    running = open_studies(job, NAME)
    before = running.training(ALL).scans.tobytes()
    spoil()
    assert open_studies(job, NAME).training(ALL).scans.tobytes() == before
    spoil()
    assert running.training(ALL).scans.tobytes() == before


def test_a_cache_that_can_no_longer_be_written_changes_no_bit(tmp_path: Path) -> None:
    studies = open_studies(small_site(tmp_path), NAME)
    before = studies.training(ALL).scans.tobytes()
    shutil.rmtree(tmp_path / "cache")
    (tmp_path / "cache").touch()  # in the folder's way
    assert studies.training(ALL).scans.tobytes() == before


def test_a_file_that_changes_during_a_run_never_reaches_a_batch(tmp_path: Path) -> None:
    studies = open_studies(small_site(tmp_path), NAME)
    before = numbers(studies.training(ALL).scans)
    Image.new("L", (20, 30), 255).save(tmp_path / f"scans/{before[3]}.png")
    assert numbers(studies.training(ALL).scans) == before
    shutil.rmtree(tmp_path / "cache")
    with pytest.raises(FatalError, match=rf"{before[3]}.png has changed .* Restore it"):
        studies.training(ALL)


def test_the_fingerprint_names_each_change_and_no_other(tmp_path: Path) -> None:
    job, folder, kept = small_site(tmp_path), tmp_path / "scans", tmp_path / "fingerprint"
    open_unchanged(job, NAME, b"secret", kept)
    assert not kept.exists()
    start(job, kept, Batches(1))
    with pytest.raises(BadInputError, match="has another picture"):
        open_unchanged(job, NAME, b"another secret", kept)

    header, *rows = (folder / "labels.csv").read_text().splitlines()
    (folder / "labels.csv").write_text("\n".join([header, *reversed(rows)]))
    Image.new("L", (20, 30), 10).save(folder / "1.png", compress_level=0)
    start(job, kept, Batches(1, below=1))

    was = (folder / "1.png").stat()
    Image.new("L", (20, 30), 11).save(folder / "1.png", compress_level=0)
    os.utime(folder / "1.png", ns=(was.st_atime_ns, was.st_mtime_ns))
    edit(folder / "labels.csv", "2.png,0", "2.png,1")
    with pytest.raises(BadInputError, match="Put them back") as raised:
        start(job, kept, Batches(1, below=1))
    picture, labels = str(raised.value).splitlines()[1:]
    assert "1.png: has another picture" in picture and "2.png: has other labels" in labels


def start(job: Job, kept: Path, saved: Batches) -> None:
    _, fingerprint = open_held(job, NAME, b"secret", kept)
    fingerprint.accept(saved)


def dataset_job(home: Path, function: str) -> Job:
    return replace(
        small_site(home),
        scans=Scans(dataset=f"tests.scans.sites:{function}", one_study_per_patient=True),
    )


@pytest.mark.parametrize("function", ["dataset", "two_datasets"])
def test_a_dataset(tmp_path: Path, function: str) -> None:
    studies = open_studies(dataset_job(tmp_path, function), NAME)
    (scans, labels), held_out = studies.training(ALL), studies.held_out(np.arange(1))
    assert scans.shape == (9, 1, 128, 128)
    assert sorted([*scans[:, 0, 0, 0], held_out.scans[0, 0, 0, 0]]) == list(range(10))
    np.testing.assert_array_equal(labels, [[1, np.nan]] * 9)


@pytest.mark.parametrize(
    ("function", "words"), [("Augmented", "differs each time"), ("absent", "Install the module")]
)
def test_a_dataset_that_cannot_be_used(tmp_path: Path, function: str, words: str) -> None:
    with pytest.raises(BadInputError, match=words):
        open_studies(dataset_job(tmp_path, function), NAME)
