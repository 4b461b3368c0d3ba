"""What `drop` finds, what it keeps before it allows a deletion, and who else learns of it."""

import asyncio
import shutil
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.files import write_toml
from splitledger.config.node import load_node
from splitledger.data import drops, own_studies, sides
from splitledger.data.opening import open_held
from splitledger.errors import BadInputError, LostPartError, NewDropError
from splitledger.hospital import keeping
from splitledger.hospital.state import HospitalState
from splitledger.identity.credentials import Credentials
from splitledger.jobs.drop import drop
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import encode
from splitledger.protocol.steps import private_digest
from splitledger.results.evaluation.command import _may_share
from splitledger.results.places import hospital_in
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


def test_no_later_job_has_a_dropped_scan_whose_id_has_been_corrected(kit) -> None:
    write_study(kit.folder, number := 3, "")
    kit.give_ids({number: "T1"})
    kit.join()
    kit.table.write_text(kit.table.read_text().replace("T1", "Q77"))
    kit.drop("T1")
    assert kit.in_a_later_job() == {*range(40)} - {number} and kit.cached() == 39


def test_a_study_with_no_id_but_its_header_goes_with_the_study_that_has_both(kit) -> None:
    for number in 5, 6, 7:
        write_study(kit.folder, number, "H1")
    kit.give_ids({5: "T1", 7: "T2"})
    kit.drop("T1")
    assert kit.in_a_later_job() == {*range(40)} - {5, 6}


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
