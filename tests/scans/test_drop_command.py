"""What `drop` finds, what it keeps before it allows a deletion, and who else learns of it."""

import asyncio
import contextlib
import shutil
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace
from torch.utils.data import random_split

from splitledger.audit.sources.feed import Feed
from splitledger.config.files import write_toml
from splitledger.config.folder import RunFolder
from splitledger.config.job import Privacy
from splitledger.config.node import load_node
from splitledger.config.scans import Scans
from splitledger.data import drops, manifest, own_studies, sides
from splitledger.data.opening import open_held
from splitledger.errors import BadInputError, LostPartError, NewDropError
from splitledger.hospital import keeping
from splitledger.hospital.starts import checkpoint_in
from splitledger.hospital.state import HospitalState
from splitledger.identity.credentials import Credentials
from splitledger.jobs import rewind
from splitledger.jobs.drop import drop, ids_in
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import encode
from splitledger.protocol.steps import private_digest
from splitledger.results.describing import describe
from splitledger.results.evaluation import command as evaluation
from splitledger.results.evaluation.command import _may_share
from splitledger.results.model import TrainedModel
from splitledger.results.places import hospital_in
from splitledger.results.trunks import OverTheWire
from splitledger.storage.files import make_folder, part_path
from splitledger.system.concurrency import Waits
from tests.scans import test_growing_folders
from tests.scans.test_growing_folders import NAME, Site
from tests.scans.test_sides import write_study

SECRET = bytes(range(32))


class Kit(Site):
    def __init__(self, home: Path) -> None:
        super().__init__(home)
        self.home = home
        write_toml(make_folder(home / "config") / "../job.toml", replace(self.job, scans=None))
        (home / "config" / f"{NAME}.toml").write_text(
            f'name="{NAME}"\nrun="r"\njob="../job.toml"\ncredentials="../credentials"\n'
            'state="../state"\nmirror="../mirror"\nservers={}\n'
            '[scans]\nfolder="../scans"\ncache="../cache"\nheld_out_share=0.25\n'
        )
        (own := Credentials(self.credentials)).secret_file.write_text(SECRET.hex())
        own.core_authority.touch()
        own.note_trial()
        self.state, _ = make_folder(home / "state"), make_folder(home / "mirror")
        self.config = load_node(home / "config" / f"{NAME}.toml")

    def train(self, is_finished: bool = True, with_snapshot: bool = True) -> list[int]:
        """Returns the numbers of the studies that it has trained on."""
        state = HospitalState(Batches(24, 24), [b"last"], b"", heard=30, incarnation=1)
        state.parts = {0: private_digest(SECRET, b"first")}
        state.versions, state.final_snapshot = {0: 1}, 0 if is_finished else None
        at_it = encode(replace(state, states=[b"first"], heard=20))

        async def write() -> None:
            async with keeping.records_of(self.config, Waits()) as records:
                await records.write([("checkpoint", 0, encode(state))])
                await records.write([("snapshots", 0, at_it)] * with_snapshot)

        asyncio.run(write())
        return [int(study.name[:3]) for study in self.join().own.training]

    def drop(self, *ids: str, anyway: bool = False):
        return drop(self.config, ids, anyway, 0)

    def give_ids(self, ids: dict[int, str]) -> None:
        heading, *rows = self.table.read_text().splitlines()
        rows = [f"{row},{ids.get(int(row[:3]), '')}" for row in rows]
        self.table.write_text("\n".join([f"{heading},patient", *rows]))

    def in_a_later_job(self) -> set[int]:
        later = Credentials(self.credentials).for_job("later", self.home / "later")
        own = open_held(self.job, NAME, SECRET, later.studies)[1].own
        return {int(study.name[:3]) for study in own.training + own.held_out}

    def cached(self) -> int:
        return len([*self.home.glob("cache/*/*")])


@pytest.fixture
def kit(tmp_path: Path, monkeypatch) -> Kit:
    monkeypatch.setattr(test_growing_folders, "SECRET", SECRET)
    return Kit(tmp_path)


@pytest.mark.parametrize("new_id", ["Q77", "another patient's"])
@pytest.mark.parametrize("where", ["table", "header"])
def test_a_study_is_found_by_an_id_that_it_has_been_given_since(kit, where, new_id) -> None:
    other, number, *rest = kit.train()
    given = new_id if new_id == "Q77" else f"P{other}"
    kit.give_ids({number: given}) if where == "table" else write_study(kit.folder, number, given)
    done = kit.drop(given)
    places = {1} if new_id == "Q77" else {0, 1}
    assert done.studies == {"first": (len(places), 0)} and not (done.idle or done.doubt)
    assert (replaced := drops.replaced_in(kit.credentials)).places == places and replaced.kept
    assert kit.cached() == 40 - len(places)
    kit.remove(f"{number:03}.dcm")
    assert len(kit.open().own.by_place) == 2 + len(rest)


def test_a_study_that_is_merged_into_a_dropped_patient_needs_a_checkpoint_too(kit) -> None:
    first, second, *_ = kit.train()
    kit.drop(f"P{first}")
    write_study(kit.folder, second, f"P{first}")
    assert kit.drop(f"P{first}").studies == {"first": (2, 0)}
    assert drops.replaced_in(kit.credentials).places == {0, 1}


def test_another_drop_replaces_a_stored_checkpoint_that_may_lack_a_settlement(kit) -> None:
    kit.drop(patient := f"P{kit.train()[0]}")
    true = drops.replaced_in(kit.credentials)
    early = replace(checkpoint_in(true.kept.checkpoint), heard=20, unfiled=[0])
    stored = drops.Replaced(true.places, replace(true.kept, checkpoint=encode(early)))
    manifest.write_record(kit.credentials / drops.REPLACED, stored)
    assert not kit.drop(patient).idle and drops.replaced_in(kit.credentials) == true


def test_no_later_job_has_a_dropped_scan_whose_id_has_been_corrected(kit) -> None:
    write_study(kit.folder, number := 3, "")
    kit.give_ids({number: "T1"})
    kit.join()
    kit.table.write_text(kit.table.read_text().replace("T1", "Q77"))
    kit.drop("T1")
    assert kit.in_a_later_job() == {*range(40)} - {number} and kit.cached() == 39


@pytest.mark.parametrize("side", ["training", "held_out"])
@pytest.mark.parametrize("new_id", ["Q77", ""])
def test_no_later_job_has_a_dropped_scan_whose_header_has_been_rewritten(kit, side, new_id) -> None:
    kit.job = replace(kit.job, scans=replace(kit.job.scans, one_study_per_patient=True))
    number = int(getattr(kit.join().own, side)[0].name[:3])
    write_study(kit.folder, number, new_id)
    kit.open()
    kit.drop(f"P{number}")
    assert kit.cached() == 39 and kit.in_a_later_job() == {*range(40)} - {number}


def test_a_study_that_has_been_given_a_dropped_ones_name_stays(kit) -> None:
    gone, other, *_ = kit.train()
    (kit.folder / f"{other:03}.dcm").replace(kit.folder / f"{gone:03}.dcm")
    assert kit.drop(f"P{gone}").studies == {"first": (1, 0)}


def test_a_scan_of_no_job_leaves_the_cache_although_its_row_has_gone(kit) -> None:
    write_study(kit.folder, 3, "")
    kit.give_ids({3: "T1"})
    kit.open()
    kit.remove("003.dcm")
    kit.drop("T1", anyway=True)
    assert kit.cached() == 39


def export_again(kit: Kit) -> None:
    write_study(kit.folder, 5, "Q77")
    (kit.folder / "005.dcm").replace(kit.folder / "006.dcm")
    write_study(kit.folder, 5, "P5")


def give_placeholders(kit: Kit) -> None:
    write_study(kit.folder, 0, "")
    for number in range(1, 12):
        shutil.copy(kit.folder / "000.dcm", kit.folder / f"{number:03}.dcm")
    kit.give_ids({number: f"P{number}" for number in range(12)})


STILL_OPEN = "journal/bugs/equal-pictures-can-mislead-a-drop.md"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=STILL_OPEN)
@pytest.mark.parametrize(("change", "theirs"), [(export_again, {5, 6}), (give_placeholders, {5})])
def test_equal_pictures_are_known_before_any_job_has_listed_them(kit, change, theirs) -> None:
    change(kit)
    kit.drop("P5")
    assert kit.in_a_later_job() == {*range(40)} - theirs


@pytest.mark.parametrize("epsilon", [None, 1.0])
@pytest.mark.parametrize("given", ["P5", "Q77"])
def test_another_export_of_a_dropped_patients_picture_goes_too(kit, given, epsilon) -> None:
    export_again(kit)
    kit.job = replace(kit.job, privacy=Privacy(label_epsilon=epsilon))
    own = kit.join().own
    had = (sum(e.name[:3] in ("005", "006") for e in s) for s in (own.training, own.held_out))
    assert kit.drop(given).studies["first"] == (*had,)
    assert kit.in_a_later_job() == {*range(40)} - {5, 6}


def test_a_placeholder_file_takes_no_other_patient_along(kit) -> None:
    give_placeholders(kit)
    kit.join()
    assert sum(kit.drop("P5").studies["first"]) == 1
    assert kit.in_a_later_job() == {*range(40)} - {5}


def test_a_study_with_no_id_but_its_header_goes_with_the_study_that_has_both(kit) -> None:
    for number in 5, 6, 7:
        write_study(kit.folder, number, "H1")
    kit.give_ids({5: "T1", 7: "T2"})
    kit.drop("T1")
    assert kit.in_a_later_job() == {*range(40)} - {5, 6}


@pytest.mark.parametrize(
    ("given", "ids", "theirs"),
    [
        ("P5", {5: "T1", 6: "T1"}, {5, 6}),  # by its header, where the table has another ID
        ("P5", dict.fromkeys(range(20), "0"), {5}),  # but not where that is a placeholder
        ("MRN-017", {5: "MRN-017", 6: "17", 7: "X17"}, {5, 6}),
        ("1-23", {5: "1-23", 6: "01.23", 7: "124"}, {5, 6}),
    ],
)
def test_the_studies_that_a_split_would_keep_together_go_together(kit, given, ids, theirs) -> None:
    kit.give_ids(ids)
    kit.drop(given)
    assert kit.in_a_later_job() == {*range(40)} - theirs


def test_a_register_may_have_spare_separators_but_no_second_column(tmp_path: Path) -> None:
    (path := tmp_path / "register.csv").write_text('0017;\r\n;\r\n"1,234",,\r\n\tMRN-3\r\n')
    assert ids_in(path) == ["0017", '"1,234"', "MRN-3"]
    path.write_text("17\n18;2026-01-02")
    with pytest.raises(BadInputError, match="line 2 has several cells"):
        ids_in(path)


ITEMS: list[int] = []
IDS: dict[int, int] = {}  # that have been corrected


def items(hospital: str) -> list[dict]:
    pictures = {n: np.random.default_rng(n).random((1, 8, 8)) for n in ITEMS}
    return [
        {"image": picture, "label": [n % 2, n // 2 % 2], "patient": f"P{IDS.get(n, n)}"}
        for n, picture in pictures.items()
    ]


def dealt_in_two(hospital: str) -> tuple:
    return tuple(random_split(items(hospital), [0.7, 0.3]))


def dealt_in_three(hospital: str) -> tuple:
    return tuple(random_split(items(hospital), [0.6, 0.2, 0.2]))


def with_a_dataset(kit: Kit, function: str, **more: object) -> None:
    ITEMS[:] = range(40)
    IDS.clear()
    scans = Scans(dataset=f"{__name__}:{function}", cache=str(kit.home / "cache"), **more)
    kit.job, kit.config = replace(kit.job, scans=scans), replace(kit.config, scans=scans)


@pytest.mark.parametrize("change", ["dropped", "added"])
@pytest.mark.parametrize("function", ["items", "dealt_in_two", "dealt_in_three"])
def test_every_item_keeps_its_side_and_its_place_when_another_goes_or_comes(kit, function, change):
    with_a_dataset(kit, function, **({"test_share": 0.3} if function == "items" else {}))
    first = kit.join()
    if change == "dropped":
        kit.drop(gone := first.own.training[0].patient)
        ITEMS.remove(int(gone[1:]))
    else:
        ITEMS.insert(0, 40)
    for _ in range(2):
        now = kit.join()
        assert (now.digest, now.own.sides().scored) == (first.digest, first.own.sides().scored)
    if function != "dealt_in_two":
        now.own.turn_to_the_test()
        used = {study.patient for study in first.own.training + first.own.held_out}
        assert used.isdisjoint(study.patient for study in now.own.held_out)


def test_items_whose_ids_have_been_corrected_are_dropped_or_kept_by_those(kit) -> None:
    with_a_dataset(kit, "items")
    first = kit.join()
    gone, kept = (int(study.patient[1:]) for study in first.own.training[:2])
    IDS.update({gone: 77, kept: 78})
    assert kit.drop("P77").studies == {"first": (1, 0)}
    ITEMS.remove(gone)
    assert kit.open().digest == first.digest


def with_a_repeat(hospital: str) -> tuple:
    every = items(hospital)
    return [*every[:-10], every[-20]], every[-10:]


def test_an_item_that_repeats_another_stays_out_of_the_validation_after_a_drop(kit) -> None:
    with_a_dataset(kit, "with_a_repeat")
    kit.job = replace(kit.job, privacy=Privacy(label_epsilon=1.0))
    first = kit.join()
    kit.drop("P3")
    ITEMS.remove(3)
    now = kit.open()
    assert (now.digest, now.own.sides().scored) == (first.digest, first.own.sides().scored)


@pytest.mark.parametrize("change", ["dropped", "deleted too", "added"])
def test_a_copy_that_has_been_corrected_stays_out_when_other_items_change(kit, change) -> None:
    with_a_dataset(kit, "with_a_wrong_picture")
    kit.job = replace(kit.job, privacy=Privacy(label_epsilon=1.0))
    first = kit.join()
    IDS[11] = 10
    ITEMS.insert(25, 40) if change == "added" else kit.drop("P20")
    if change == "deleted too":
        ITEMS.remove(20)
    for _ in range(2):
        now = kit.join()
        assert (now.digest, now.own.sides().scored) == (first.digest, first.own.sides().scored)


def with_a_wrong_picture(hospital: str) -> tuple:
    """Item 11 repeats item 10, until `IDS` gives it that patient with a picture of its own."""
    training, held_out = in_two(hospital)
    training[11] = training[11 if 11 in IDS else 10]
    return training, held_out


def with_two_readings(hospital: str) -> tuple:
    training, held_out = in_two(hospital)
    at = ITEMS.index(20)
    return [*training[: at + 1], training[at] | {"label": [1, 1]}, *training[at + 1 :]], held_out


def dealt_and_repeated(hospital: str) -> tuple:
    training, held_out = dealt_in_two(hospital)
    return [each for each in training for _ in range(1 + each["label"][0])], held_out


@pytest.mark.parametrize("change", ["dropped", "added"])
@pytest.mark.parametrize("function", ["with_two_readings", "dealt_and_repeated"])
def test_items_with_the_same_picture_keep_their_places_when_they_shift(kit, function, change):
    with_a_dataset(kit, function)
    if function == "dealt_and_repeated":
        kit.job = replace(kit.job, privacy=Privacy(label_epsilon=1.0))
    first = kit.join()
    if change == "dropped":
        kit.drop(gone := first.own.training[0].patient)
        ITEMS.remove(int(gone[1:]))
    else:
        ITEMS.insert(0, 40)
    for _ in range(3):
        now = kit.join()
        assert (now.digest, now.own.sides().scored) == (first.digest, first.own.sides().scored)


def in_two(hospital: str) -> tuple:
    return items(hospital)[:-10], items(hospital)[-10:]


@pytest.mark.parametrize("function", ["items", "in_two"])
@pytest.mark.parametrize("number", [5, 35])
def test_an_item_that_was_dropped_before_the_job_stays_out_of_it(kit, function, number) -> None:
    with_a_dataset(kit, function)
    kit.drop(f"P{number}")
    first, now = kit.join(), kit.open()
    assert (now.digest, now.own.sides().scored) == (first.digest, first.own.sides().scored)


def test_a_patient_of_the_test_dataset_is_found_and_leaves_the_cache(kit) -> None:
    with_a_dataset(kit, "dealt_in_three")
    (own := kit.join().own).turn_to_the_test()
    kit.drop(own.held_out[0].patient)
    assert kit.cached() == 39


def test_a_job_whose_studies_cannot_be_told_leaves_the_drop_in_doubt(kit) -> None:
    first, second, *_ = kit.train()
    (kit.credentials / manifest.NAME).unlink()
    kit.remove(f"{second:03}.dcm")
    assert "that job first began with are not all here" in kit.drop(f"P{first}").doubt


def test_describe_counts_no_dropped_patient(kit) -> None:
    kit.drop("P3", "P4")
    counts = describe(kit.job, NAME, kit.config.scans, False, Credentials(kit.credentials))
    assert (counts["studies"], counts["patients"]) == (38, 38)


@pytest.mark.parametrize("first", ["finished", "removed", "failed"])
def test_rewind_refuses_a_job_that_has_ended_for_good(kit, monkeypatch, first) -> None:
    jobs = [mock.Mock(run=run, is_first=run == "r") for run in ("r", "later")]
    for job, name, state in zip(jobs, ["first", "second"], [first, "running"], strict=True):
        job.name, job.has_final_snapshot, job.is_removed = (
            name,
            state == "finished",
            state == "removed",
        )
    monkeypatch.setattr(rewind, "known_jobs", lambda _: jobs)
    refusal = pytest.raises(BadInputError, match=f"first is {first}.*jobs/second")
    with contextlib.nullcontext() if first == "failed" else refusal:
        rewind.require_unfinished(kit.config)


def test_a_table_that_cannot_be_read_leaves_the_drop_in_doubt(kit) -> None:
    number = kit.train()[0]
    kit.table.unlink()
    assert "labels.csv" in kit.drop(f"P{number}").doubt
    assert drops.replaced_in(kit.credentials).places == {0}


@pytest.mark.parametrize("has_the_file", [True, False])
def test_a_snapshot_is_kept_by_its_part_or_else_the_files_must_stay(kit, has_the_file) -> None:
    number = kit.train(with_snapshot=False)[0]
    make_folder((part := part_path(kit.state, 0)).parent)
    part.write_bytes(b"first" if has_the_file else b"damaged")
    assert kit.drop(f"P{number}").idle == ([] if has_the_file else ["first"])
    if has_the_file:
        shutil.rmtree(kit.state)
        assert asyncio.run(keeping.keep_model(kit.config)) and part.read_bytes() == b"first"


@pytest.mark.parametrize("has_declined", [False, True])
def test_an_unfinished_job_must_catch_up_unless_it_can_never_go_on(kit, has_declined) -> None:
    number = kit.train(is_finished=False)[0]
    (kit.state / "whole").touch()
    with mock.patch("splitledger.jobs.drop.has_declined", return_value=has_declined):
        assert kit.drop(f"P{number}").idle == ([] if has_declined else ["first"])
    if not has_declined:
        assert not (kit.state / "whole").exists()
        asking = mock.patch.object(keeping, "ask_the_log", mock.AsyncMock(return_value=[]))
        with asking, pytest.raises(LostPartError, match="must catch up"):
            asyncio.run(keeping.keep_unfinished(kit.config, asks=True))


def test_a_job_whose_every_study_is_dropped_says_so(kit) -> None:
    kit.drop(*(f"P{number}" for number in kit.train()), anyway=True)
    with pytest.raises(BadInputError, match="have been dropped"):
        kit.open()


@pytest.mark.parametrize("restored", [["credentials"], ["credentials", "state"]], ids=str)
def test_a_command_knows_the_drops_that_a_restored_kit_has_elsewhere(kit, restored) -> None:
    kit.train()
    held_out = kit.open().own.held_out[0].name
    for name in "cache", *restored:
        shutil.copytree(kit.home / name, kit.home / "backup" / name)
    kit.drop(f"P{int(held_out[:3])}")
    for name in "cache", *restored:
        shutil.rmtree(kit.home / name)
        (kit.home / "backup" / name).rename(kit.home / name)
    hospital_in(kit.home, None)
    assert kit.cached() == 39
    assert held_out not in [study.name for study in kit.open().own.held_out]


@pytest.mark.parametrize("command", ["evaluate", "replay"])
def test_no_study_is_sent_while_the_mirror_may_have_a_later_drop(kit, monkeypatch, command):
    (kit.home / "mirror").rmdir()
    model = mock.Mock(config=kit.config, trunk=mock.Mock(OverTheWire))
    model.require_every_drop = lambda: TrainedModel.require_every_drop(model)

    async def models_in(*_):
        yield model

    monkeypatch.setattr(evaluation, "models_in", models_in)
    with pytest.raises(BadInputError, match="mirror cannot be checked"):
        if command == "replay":
            Feed.recomputer(model, kit.job)
        else:
            asyncio.run(evaluation.of_hospitals(RunFolder(kit.home), None, None, (), None, print))
    make_folder(kit.home / "mirror")
    model.require_every_drop()


def test_a_scan_that_is_decoded_during_its_drop_does_not_stay_cached(kit, monkeypatch) -> None:
    def decoding(*given, true=own_studies.from_decoders):
        for number, scan in enumerate(true(*given)):
            if number == 7:
                kit.drop("P7")
            yield scan

    with monkeypatch.context() as patch, pytest.raises(NewDropError):
        patch.setattr(own_studies, "from_decoders", decoding)
        kit.open()
    kit.open()
    assert kit.cached() == 39


@pytest.mark.parametrize("shared", ["nothing", "an evaluation", "a score that was not noted"])
def test_no_figure_is_shared_once_the_studies_of_an_earlier_one_have_changed(kit, shared) -> None:
    kit.train()
    model = mock.Mock(job=kit.job, config=kit.config, secret=SECRET)
    assert shared != "an evaluation" or _may_share(model)
    kit.drop(f"P{int(kit.open().own.held_out[0].name[:3])}")
    judged = sides.judged_in(kit.credentials, has_shared="score" in shared)
    assert bool(judged) == (shared != "nothing") != _may_share(model)
