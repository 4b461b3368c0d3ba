"""A job keeps the studies that it joined with, whatever the hospital's folder gains."""

from pathlib import Path

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from splitledger.config.job import Data, Job
from splitledger.config.scans import Scans
from splitledger.config.versions import THIRD
from splitledger.data import manifest, sides
from splitledger.data.fingerprint import Fingerprint
from splitledger.data.opening import open_held, open_unchanged
from splitledger.errors import BadInputError
from splitledger.protocol.accounts import Batches
from tests.scans.test_sides import write_scans, write_study

NAME, SECRET = "hospital-0", b"secret"
ITEMS = list(range(20))


class Site:
    """Forty studies, of which number n is of patient Pn, as only its header says."""

    def __init__(self, home: Path, **scans: object) -> None:
        self.folder, self.credentials = home / "scans", home / "credentials"
        self.table, self.kept = self.folder / "labels.csv", self.credentials / "studies.fingerprint"
        write_scans(self.folder, range(40))
        self.credentials.mkdir()
        where = {"folder": str(self.folder)} if "dataset" not in scans else {}
        given = Scans(cache=str(home / "cache"), held_out_share=0.25, **where | scans)
        data = Data(findings=("effusion", "mass"))
        self.job = Job(studies=(30,), batch_size=4, epochs=3, data=data, scans=given)

    def open(self, may_rebuild: bool = False) -> Fingerprint:
        self.studies, fingerprint = open_held(self.job, NAME, SECRET, self.kept, may_rebuild)
        return fingerprint

    def join(self) -> Fingerprint:
        (fingerprint := self.open()).accept(Batches(24))
        sides.note(self.credentials, fingerprint.own.sides())
        return fingerprint

    def add(self, *rows: str, numbers: range = range(0)) -> None:
        for number in numbers:
            write_study(self.folder, number, f"P{number}")
        new = [f"{number:03}.dcm,1,0,0" for number in numbers]
        heading, *old = self.table.read_text().splitlines()
        self.table.write_text("\n".join([heading, *new, *rows, *old]))

    def remove(self, name: str) -> None:
        rows = self.table.read_text().splitlines()
        self.table.write_text("\n".join(row for row in rows if not row.startswith(name)))
        (self.folder / name).unlink()


def as_read(fingerprint: Fingerprint) -> tuple[object, ...]:
    now = fingerprint.own.sides()
    return fingerprint.digest, fingerprint.changes, now.scored, now.window


def test_later_rows_change_nothing_even_if_they_are_wrong(tmp_path: Path) -> None:
    first = (site := Site(tmp_path)).join()
    (site.folder / "broken.dcm").write_text("not a scan")
    wrong = "absent.dcm,1,0,0", "broken.dcm,1,0,0", "050.dcm,perhaps,0,0", "too,few"
    site.add(*wrong, numbers=range(40, 50))
    assert as_read(site.join()) == as_read(first) == as_read(site.open())
    open_unchanged(site.job, NAME, SECRET, site.kept)


def test_a_later_job_has_the_later_studies(tmp_path: Path) -> None:
    (site := Site(tmp_path)).join()
    site.add(numbers=range(40, 50))
    own = open_held(site.job, NAME, SECRET, tmp_path / "studies.fingerprint")[1].own
    assert len(own.training + own.held_out) == 50


def test_a_file_that_arrives_after_its_row_is_late_too(tmp_path: Path) -> None:
    site = Site(tmp_path, skip_missing_files=True)
    site.add(*(f"{number:03}.dcm,1,0,0" for number in range(40, 50)))
    first = site.join()
    for number in range(40, 50):
        write_study(site.folder, number, f"P{number}")
    assert as_read(site.open()) == as_read(first)


def test_a_renamed_study_is_not_late_and_a_removed_one_is_missed(tmp_path: Path) -> None:
    first = (site := Site(tmp_path)).join()
    site.add(numbers=range(40, 50))
    for study in first.own.training[3], first.own.held_out[0]:
        (site.folder / study.name).rename(site.folder / f"{study.name}.x.dcm")
        site.table.write_text(site.table.read_text().replace(study.name, f"{study.name}.x.dcm"))
    assert as_read(site.open()) == as_read(first)
    site.remove(name := first.own.training[0].name)
    with pytest.raises(BadInputError, match=f"{name}: has been removed") as raised:
        site.open()
    assert "040.dcm" not in str(raised.value)


def test_a_malformed_line_counts_if_it_may_be_one_of_the_jobs(tmp_path: Path) -> None:
    name = (site := Site(tmp_path)).join().own.held_out[0].name
    site.table.write_text(site.table.read_text().replace(f"{name},", f"{name},,"))
    with pytest.raises(BadInputError, match="it has 5 cells"):
        site.open()


def test_the_list_is_fixed_before_the_log_can_count_it(tmp_path: Path) -> None:
    (first := (site := Site(tmp_path)).open()).fix_the_list()
    site.add(numbers=range(40, 50))
    assert as_read(site.open()) == as_read(first)


def test_a_job_of_an_earlier_release_finds_its_studies_by_its_record(tmp_path: Path) -> None:
    site = Site(tmp_path)
    site.job = site.job.with_versions(THIRD)
    first = site.join()
    (site.credentials / manifest.NAME).unlink()
    site.add("absent.dcm,1,0,0", numbers=range(40, 50))
    assert as_read(site.open()) == as_read(first)


def test_only_the_test_split_takes_later_rows(tmp_path: Path) -> None:
    site = Site(tmp_path)
    rows = [f"{n:03}.dcm,{n % 2},{n // 2 % 2},{'train' if n < 30 else 'val'}" for n in range(40)]
    site.table.write_text("\n".join(["file,effusion,mass,split", *rows]))
    first = site.join()
    for number in 40, 41, 42:
        write_study(site.folder, number, f"P{number}")
    site.add("040.dcm,1,0,test", "041.dcm,1,0,val", "042.dcm,what,0,train")
    later = site.open()
    assert as_read(later) == as_read(first)
    later.own.turn_to_the_test()
    assert [study.name for study in later.own.held_out] == ["040.dcm"]


def items(hospital: str) -> list[dict[str, object]]:
    def item(number: int) -> dict[str, object]:
        image = torch.tensor(np.random.default_rng(number).random((8, 8), np.float32))
        label = [number % 2, number // 2 % 2] if number < 100 else "a mistake"
        return {"image": image, "label": label, "patient": f"P{number}"}

    return [*map(item, ITEMS)]


def test_a_dataset_may_gain_items_anywhere(tmp_path: Path, monkeypatch) -> None:
    site = Site(tmp_path, dataset=f"{__name__}:items")
    site.job = replace(site.job, studies=(15,))
    first = site.join()
    monkeypatch.setattr(f"{__name__}.ITEMS", [30, *range(10), 100, 31, *range(10, 20), 32])
    assert as_read(site.join()) == as_read(first) == as_read(site.open())
