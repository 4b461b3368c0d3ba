"""A hospital drops patients in mid-job, deletes their files, and finishes all the same."""

import asyncio
import collections
import json
import random
import shutil
import signal
import time
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from splitledger.config.folder import RunFolder
from splitledger.config.job import Privacy
from splitledger.data import drops, tallies
from splitledger.data.opening import counted, open_held
from splitledger.data.selection import mark_of_patient
from splitledger.data.stand_ins import StandIns
from splitledger.errors import BadInputError, DroppedError
from splitledger.hospital.node import Hospital
from splitledger.hospital.state import HospitalState
from splitledger.jobs import drop as command
from splitledger.learning.hospital import BottomAndHead
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import Joined
from splitledger.protocol.signatures import Signer
from splitledger.storage.files import is_in_use
from tests.alliance.kits import Kits
from tests.clusters import Run, signal_group, splitledger, wait_until
from tests.scans import test_growing_folders
from tests.scans.sites import make_scans
from tests.scans.test_growing_folders import NAME, SECRET, Site

KEPT = drops.Kept(Batches(24, 24), 0, b"", [(0, b"")])


def drop(site: Site, *names: str) -> None:
    drops.add(site.credentials, [mark_of_patient(SECRET, f"p-{name[:3]}") for name in names])


def model_of(site: Site) -> BottomAndHead:
    return BottomAndHead(counted(site.job, NAME, site.studies), NAME, SECRET, site.studies)


def rows_read(model: BottomAndHead) -> list[list[tuple[bytes, bytes]]]:
    batches = map(model.read, range(3 * -(-model.training_count // 4)))
    return [[(a.tobytes(), b.tobytes()) for a, b in zip(*each, strict=True)] for each in batches]


@pytest.mark.parametrize("epsilon", [None, 1.0])
def test_only_the_dropped_studies_places_change_in_the_batches(tmp_path: Path, epsilon) -> None:
    site = Site(tmp_path)
    site.job = replace(site.job, privacy=Privacy(label_epsilon=epsilon))
    first, model = site.open(), model_of(site)
    first.accept(Batches(24))
    site.join()
    before, theirs = (
        rows_read(model),
        {each.tobytes() for each in site.studies.training(np.arange(2)).scans},
    )
    names = [study.name for study in (*first.own.training[:2], first.own.held_out[0])]
    drop(site, *names)
    site.remove(names[0])
    for name in names[1:]:  # whose rows stay
        (site.folder / name).unlink()

    site.open()
    at_once = rows_read(model_of(site))  # as for `preflight`
    now = site.open(may_rebuild=True)
    assert (now.digest, now.stamp_of(5)) == (first.digest, first.stamp_of(5))
    assert [s.name for s in now.own.held_out] == [s.name for s in first.own.held_out[1:]]
    with pytest.raises(DroppedError, match="put that patient's rows and files back"):
        rows_read(model_of(site))
    now.accept(Batches(24, 24))
    now.replace_pending(Batches(24, 24), lambda: KEPT)
    assert first.own.sides().trained <= now.own.sides().trained
    assert names[0].encode() not in site.kept.read_bytes()

    after = rows_read(model_of(site))
    assert not site.open().pending and rows_read(model_of(site)) == after == at_once
    allowed = {row for batch in before for row in batch if row[0] not in theirs}
    for then, batch in zip(before, after, strict=True):
        assert len(set(batch)) == len(then) and set(batch) <= allowed  # with the same noise
        assert all(a == b for a, b in zip(then, batch, strict=True) if a[0] not in theirs)


def test_a_rebuild_may_read_them_until_the_job_has_kept_a_checkpoint(tmp_path: Path) -> None:
    first = (site := Site(tmp_path)).join()
    before, cached = rows_read(model_of(site)), len([*tmp_path.glob("cache/*/*")])
    drop(site, first.own.training[0].name, first.own.held_out[0].name)
    now = site.open(may_rebuild=True)
    assert rows_read(model := model_of(site)) == before
    assert len(now.own.held_out) == len(first.own.held_out) - 1
    now.replace_pending(Batches(24, 24), lambda: KEPT)
    assert rows_read(model) != before and len([*tmp_path.glob("cache/*/*")]) == cached - 1
    taken = drops.Replaced(frozenset([0]), KEPT, drops.known_in(site.credentials).patients)
    assert drops.replaced_in(site.credentials) == taken


def test_a_patient_whom_no_saved_step_has_read_costs_no_replay(tmp_path: Path) -> None:
    drop(site := Site(tmp_path), site.join().names_in(1)[0])
    site.open().replace_pending(Batches(24, 1), lambda: KEPT)
    assert (replaced := drops.replaced_in(site.credentials)).places and not replaced.kept


def test_a_study_that_has_stood_in_cannot_be_corrected(tmp_path: Path) -> None:
    own = (site := Site(tmp_path)).join().names_in(0)
    drop(site, own[0])
    (now := site.open()).replace_pending(Batches(24), lambda: KEPT)
    [stand_in] = {*now.names_in(0)} - {*own}
    site.table.write_text(site.table.read_text().replace(f"{stand_in},", f"{stand_in},-"))
    site.table.write_text(site.table.read_text().replace(",-0,", ",-1,"))
    with pytest.raises(BadInputError, match=f"{stand_in}: has other labels"):
        site.open().accept(Batches(24, 1))


def test_a_later_job_has_none_of_their_studies(tmp_path: Path) -> None:
    site = Site(tmp_path)
    drop(site, "007", "045")
    site.add(numbers=range(40, 50))
    own = site.join().own
    names = {study.name for study in own.training + own.held_out}
    assert len(names) == len([*tmp_path.glob("cache/*/*")]) == 48
    assert names.isdisjoint({"007.dcm", "045.dcm"}) and not site.open().pending


def test_a_dataset_may_keep_their_items_or_lose_them(tmp_path: Path, monkeypatch) -> None:
    site = Site(tmp_path, dataset=f"{test_growing_folders.__name__}:items")
    site.job = replace(site.job, studies=(15,))
    first = site.join()
    number = int(first.own.training[2].name.split()[1])
    drop(site, f"{number:03}")
    for items in range(20), [*range(number), *range(number + 1, 21)]:
        monkeypatch.setattr(test_growing_folders, "ITEMS", items)
        now = site.open()
        assert now.digest == first.digest and now.own.by_place[2] is None


def test_a_later_drop_changes_only_the_batches_that_read_its_studies() -> None:
    chance = np.random.default_rng(0)
    for batch in range(300):
        count = int(chance.integers(3, 30))
        places, gone = chance.permutation(count)[:8], chance.permutation(count)
        cut = int(chance.integers(1, count - 1))
        before = StandIns(SECRET, count, frozenset(gone[:cut].tolist())).places_read(batch, places)
        after = StandIns(SECRET, count, frozenset(gone[: cut + 1].tolist()))
        assert after.replaced.isdisjoint((read := after.places_read(batch, places)).tolist())
        assert gone[cut] in before or (read == before).all()


def marks(numbers) -> list[bytes]:
    return [mark_of_patient(SECRET, f"p-{number}") for number in numbers]


def test_a_join_hides_its_drops_from_all_but_its_hospital() -> None:
    own, other, salt = Signer(SECRET, "run"), Signer(b"a guess", "run"), b"s" * 16
    for tally in b"", bytes(6), *(tallies.tally_of(marks(range(n))) for n in (1, 256)):
        nonce = own.nonce_after(3, b"last", salt, tally)
        assert own.tally_in(3, b"last", nonce) == tally and len(nonce) == 16
        assert other.tally_in(3, b"last", nonce) is own.tally_in(2, b"last", nonce) is None
        for bit in range(128):
            forged = (int.from_bytes(nonce) ^ 1 << bit).to_bytes(16)
            assert own.tally_in(3, b"last", forged) is None
        assert len({own.nonce_after(n, b"last", salt, tally)[8:12] for n in range(50)}) == 50
        again = zip(*(own.nonce_after(n, b"last", salt, tally) for n in range(5)), strict=True)
        assert [len({*each}) == 1 for each in again] == 6 * [True] + 10 * [False], "drops or none"
    of_0_4_0 = bytes.fromhex("737373737373737361e5e7b639676910")
    assert own.tally_in(3, b"last", of_0_4_0) == b""


BACKED_UP, LOST, LATER = marks(range(50)), marks(range(50, 80)), marks(range(80, 200))


@pytest.mark.parametrize(
    "given",
    [
        [LOST[::-1]],
        [[each] for each in LOST],
        [BACKED_UP + LOST + LATER],  # a register that has grown at its end
        [LATER[:40], BACKED_UP + LOST + LATER],
        [*([each] for each in LATER), LOST],
        [sorted(LOST + LATER), LOST],
        [LATER[:30], LOST[20:], LATER[30:60], LOST[:20]],
        [LOST[:25], sorted(LOST[25:] + LATER[:8])],
    ],
)
def test_the_patients_of_a_join_are_found_among_later_ones(given: list[list[bytes]]) -> None:
    lists = [BACKED_UP[:20], BACKED_UP[20:], *given]
    for then in BACKED_UP[:20], BACKED_UP, BACKED_UP + LOST:
        for since in [], [[each] for each in marks(range(200, 230))]:
            assert tallies.find(tallies.tally_of(then), lists + since) == set(then)


def test_a_few_patients_are_found_in_any_order_and_grouping_and_only_if_all_are_there() -> None:
    chance = random.Random(0)
    for _ in range(40):
        lost, later = LOST[: chance.randint(1, 8)], LATER[: chance.randint(0, 8)]
        lists = collections.defaultdict[int, list[bytes]](list)
        for each in chance.sample(lost + later, len(lost + later)):
            lists[chance.randrange(4)].append(each)
        tally, given = tallies.tally_of(BACKED_UP + lost), [BACKED_UP, *lists.values()]
        assert tallies.find(tally, given) == {*BACKED_UP, *lost}
        swapped = [[LATER[-1] if each == lost[0] else each for each in some] for some in given]
        assert tallies.find(tally, swapped) is None


def test_a_tally_of_more_patients_than_it_can_count_is_found() -> None:
    chance = random.Random(0)
    every = [chance.randbytes(16) for _ in range(65_540)]
    assert tallies.find(tallies.tally_of(every[:-2]), [every]) == {*every[:-2]}


def test_a_kit_lacks_a_drop_until_it_has_been_given_those_very_patients(tmp_path: Path) -> None:
    drops.add(tmp_path, BACKED_UP)
    drops.note_logged(tmp_path, tallies.tally_of(BACKED_UP + LOST))
    with mock.patch("time.time_ns", return_value=0):  # a clock that has been set back
        for given in LATER[:30], sorted(LOST + LATER), LOST:
            assert "for its first 80 dropped patient(s) again" in drops.lacking_in(tmp_path)
            drops.add(tmp_path, given)
    assert not drops.lacking_in(tmp_path) and drops.in_order(tmp_path)[::3] == [BACKED_UP, LOST]


def test_drop_lists_known_patients_again_only_for_a_kit_that_lacks_a_drop(tmp_path: Path) -> None:
    def drop_again(numbers) -> str:
        return command.drop(kit, [f"p-{number}" for number in numbers], True, 0).lacking

    kit = mock.Mock(credentials=tmp_path, state=tmp_path, mirror=None, scans=None)
    with (
        mock.patch.multiple(command, kit_of=lambda _: kit, _jobs_in=lambda _: []),
        mock.patch.object(command.dropping, "spread_lists", mock.AsyncMock(return_value="")),
        mock.patch.object(command.Credentials, "secret", return_value=SECRET),
    ):
        assert not drop_again(range(199, 49, -1)) and not drop_again(range(50, 80))
        assert len(drops.lists_in(tmp_path)) == 1
        drops.note_logged(tmp_path, tallies.tally_of(LOST))
        assert drop_again(range(50, 79)) and not drop_again(range(50, 80))


def test_a_rebuild_lets_others_stand_in_for_one_drop_after_another(tmp_path: Path) -> None:
    (live := tmp_path / "live").mkdir()
    site = Site(live)
    names = [study.name for study in site.join().own.training[:2]]
    shutil.copytree(site.credentials, backup := tmp_path / "backup")
    read = []
    for name in names:
        drop(site, name)
        site.open(may_rebuild=True).replace_pending(Batches(24, 24), lambda: KEPT)
        read.append((drops.known_in(site.credentials).patients, rows_read(model_of(site))))
    shutil.rmtree(site.credentials)
    shutil.copytree(backup, site.credentials)
    drop(site, *reversed(names))
    now = site.open(may_rebuild=True)
    for patients, rows in read:
        now.replace_pending(Batches(24, 24), lambda: KEPT, now.pending_of(patients))
        assert rows_read(model_of(site)) == rows
    assert not now.pending


def test_a_rebuild_takes_a_drop_in_before_it_moves_past_that_join() -> None:
    """If it stopped between the two, it would never hear of that `Join` again."""
    signer, state, heard = Signer(SECRET, "run"), HospitalState(Batches(2), [], b""), []
    hospital = mock.AsyncMock(_has_joined=False, _salt=bytes(16), state=state, _ports=mock.Mock())
    hospital._store = mock.Mock(signer=signer, is_rewound=False, is_checkpoint_due=False)
    hospital._changed, hospital._is_forged = mock.Mock(), lambda _: False
    hospital._drop_as_before = lambda joined: Hospital._drop_as_before(hospital, joined)
    hospital._ports.drop_at = lambda tally: lambda _: heard.append((tally, state.heard))
    nonce = signer.nonce_after(0, b"", b"s" * 16, tally := tallies.tally_of(LOST))
    item = mock.Mock(fact=Joined(NAME, 1, nonce, signer.key, 24))
    with mock.patch.object(HospitalState, "can_follow", return_value=True):
        asyncio.run(Hospital._hear(hospital, [item]))
    assert (heard, state.heard) == ([(tally, 0)], 1)


@pytest.mark.parametrize("has_mirror", [False, True])
def test_a_job_outlasts_new_scans_a_drop_and_lost_disks(tmp_path: Path, has_mirror: bool) -> None:
    job = make_scans(tmp_path, "--hospitals", 1, "--studies", 24, "--epochs", 500).read_text()
    with Kits(tmp_path, "trunk_servers = 1", "batch_size = 4", "in_flight = 2", job) as kits:
        kits.provision("--trial")
        kit, own = RunFolder(kits.kit(NAME)), kits.credentials(NAME)
        scans, table = kit.scans(NAME), kit.scans(NAME) / "labels.csv"
        if has_mirror:
            (tmp_path / "mirror").mkdir()
            kits.edit(NAME, "\nstate =", f'\nmirror = "{tmp_path}/mirror"\nstate =')
        kits.start(*kits.job.members, *kits.job.servers, NAME)

        def lose_the_state_disk() -> None:
            signal_group(kits.processes[NAME].pid, signal.SIGKILL)
            kits.processes[NAME].wait()
            shutil.rmtree(kit.state(NAME))

        def lose_the_credentials_too() -> None:
            shutil.rmtree(own.folder)
            shutil.copytree(backup, own.folder)

        kits.until_more_saved(NAME, 8)
        splitledger("pause", kits.root)
        splitledger("snapshot", kits.root)
        shutil.copytree(own.folder, backup := tmp_path / "backup")
        shutil.copy(scans / "00003.dcm", scans / "new.dcm")
        last = table.read_text().splitlines()[1].replace("00000.dcm", "new.dcm")
        table.write_text(f"{table.read_text()}{last}\nabsent.dcm,0\n")
        if has_mirror:
            for wrong, words in (["1000", "77"], "has the patient '77'"), (["n/a"], "no patient's"):
                assert words in splitledger("drop", kit.root, *wrong, status=2).stderr
            assert not drops.lists_in(own.folder)
        else:
            lose_the_state_disk()
            kits.start(NAME)
            wait_until(lambda: is_in_use(kit.state(NAME)))  # so the drop meets its rebuild

        said = splitledger("drop", kit.root, "01005", "1030", "--wait-s", 200).stdout
        assert "1 of their studies to train on, and 1 held out" in said and "may now delete" in said
        assert len([*kit.cache(NAME).glob("*/*")]) == 24 + 64 - 2
        splitledger("resume", kits.root)
        if not has_mirror:  # so only the log knows of the drop
            kits.until_more_saved(NAME, 12)
            lose_the_state_disk()
            lose_the_credentials_too()
            restored_s = time.time()
            kits.start(NAME)
            node = kits.processes[NAME]
            words, restarts = "its first 2 dropped patient", "restarts, because"
            wait_until(lambda: words in kits.said_by(NAME) or node.poll() is not None)
            earlier = len(kits.said_by(NAME))
            assert words in splitledger("drop", kit.root, "1007", "1032", status=1).stderr  # others
            wait_until(
                lambda: (
                    words in kits.said_by(NAME)[earlier:].partition(restarts)[2]
                    or node.poll() is not None
                )
            )
            assert node.poll() is None
            # By time, as a start writes the lines that the killed process had only synced.
            assert all(line["time"] < restored_s for line in Run(kit).history(NAME, "submitted"))
            assert words in splitledger("replay", kit.root, status=2).stderr
            splitledger("drop", kit.root, "1005", "1030", "--wait-s", 200)
        for number in "00005", "00030":
            next(scans.glob(f"{number}.*")).unlink()
        kits.until_more_saved(NAME, 8)
        splitledger("pause", kits.root)

        lose_the_state_disk()
        if has_mirror:
            lose_the_credentials_too()
        kits.start(NAME)
        splitledger("stop", kits.root)
        assert kits.processes[NAME].wait(200) == 0, kits.said_by(NAME)

        assert "00030." not in (listed := splitledger("held-out", kit.root).stdout)
        assert "00031." in listed
        if has_mirror:
            splitledger("evaluate", kit.root)
            said = splitledger("replay", kit.root, status=3).stdout
            assert "has since dropped patients" in said
            assert "may now delete" in splitledger("drop", kit.root, "1006").stdout
            next(scans.glob("00006.*")).unlink()
            _, fingerprint = open_held(kit.node(NAME).own_job(), NAME, own.secret(), own.studies)
            assert not fingerprint.pending and len(fingerprint.own.training) == 22
            return
        folder = kits.gather()
    splitledger("verify", folder.root)
    assert "has since dropped patients" in splitledger("replay", folder.root, status=3).stdout
    steps = map(json.loads, splitledger("log", folder.root, "--json").stdout.splitlines())
    assert {step["studies"] for step in steps if step["outcome"] == "saved"} == {4}
