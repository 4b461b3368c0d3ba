"""Two alliances differ in one true label. Only the protected answer may tell them apart.

Their folders are sorted by label, so the study changes its name and its place, and some repeat
their positive studies, so it changes its number of copies too.
"""

import itertools
import unicodedata
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace
from PIL import Image
from torch import nn

from splitledger import SplitNetwork
from splitledger.audit import models
from splitledger.config.job import Data, Privacy
from splitledger.config.names import canonical
from splitledger.config.scans import Scans
from splitledger.config.versions import FOURTH, NEWEST
from splitledger.data import drops
from splitledger.data.opening import counted, open_held
from splitledger.data.selection import mark_of_patient
from splitledger.errors import BadInputError
from splitledger.hospital.store import Store
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.trunk import Trunk
from splitledger.protocol.accounts import Batches
from splitledger.protocol.steps import Step, StepId, of_the_gradient
from tests.learning.one_site import job_of

NAME, SECRET, COUNT, HELD_OUT = "hospital-0", b"secret", 30, 10
PICTURES = np.random.default_rng(0).integers(0, 256, (COUNT + 1, 8, 8), np.uint8)
LABELS = [number % 2 for number in range(COUNT)]
ITEMS: list[list[dict]] = []


def build(setting):
    trunk = nn.Sequential(nn.Flatten(), nn.Linear(4, 4))
    head = nn.Linear(4, setting.findings)
    return SplitNetwork(bottom=nn.Conv2d(1, 4, 8), trunk=trunk, head=head, input_shape=(1, 8, 8))


def build_still(setting):
    """Its gradient has nothing but the flags of the labels, as if a server had made it vanish."""
    network = build(setting)
    network.bottom.requires_grad_(False), network.head.requires_grad_(False)
    return network


def items(hospital):
    return tuple(ITEMS)


def listed(labels, times):
    """Returns each row's number, label and copy, sorted by label."""
    rows = ((n, label, copy) for n, label in enumerate(labels) for copy in range(times**label))
    return sorted(rows, key=lambda row: row[1])


def in_folders(home, labels, times, patients="one"):
    lines = ["file,patient,held_out,mass"]
    for number, label, copy in listed(labels, times):
        (path := home / "scans" / str(label) / f"{number}-{copy}.png").parent.mkdir(
            0o700, True, True
        )
        Image.fromarray(PICTURES[number]).save(path)
        patient = f"P{number}" + f"x{copy}" * (patients == "several")
        lines.append(f"{label}/{path.name},{patient},{int(number < HELD_OUT)},{label}")
    (home / "scans" / "labels.csv").write_text("\n".join(lines))
    return Scans(folder=str(home / "scans"), cache=str(home / "cache"))


def under_other_ids(home, labels, times):
    return in_folders(home, labels, times, "several")


def in_a_dataset(home, labels, times):
    ITEMS[:] = [], []
    for number, label, _ in listed(labels, times):
        item = {"image": PICTURES[number] / np.float32(128) - 1, "label": [label]}
        ITEMS[number < HELD_OUT].append(item)
    named = f"{__name__}:items"
    return Scans(dataset=named, cache=str(home / "cache"), one_study_per_patient=True)


class Site:
    def __init__(self, home: Path, scans, run="run", builder=build, **keys) -> None:
        keys = {"data": Data(findings=("mass",)), "privacy": Privacy(label_epsilon=0.5)} | keys
        job = job_of(builder, studies=(COUNT - HELD_OUT,), batch_size=4, scans=scans, **keys)
        (home / "own").mkdir(parents=True, exist_ok=True)
        self.studies, self.fingerprint = open_held(job, NAME, SECRET, home / "own" / "studies")
        self.job = counted(job, NAME, self.studies)
        self.model = BottomAndHead(self.job, NAME, SECRET, self.studies, run=run)
        self.store = Store(NAME, run, self.job, self.model, SECRET, mock.Mock(**NO_RECORDS))

    def batches(self):
        return [self.model.read(batch) for batch in range(self.job.steps_of(NAME))]

    def answers(self):
        return {
            s.tobytes(): a.item() for batch in self.batches() for s, a in zip(*batch, strict=True)
        }

    def what_leaves(self):
        """Returns the payloads and the counts, and apart from those the keyed digests."""
        model, trunk, state = self.model, Trunk(self.job), self.model.initial_state()
        served, sent, digests = trunk.served(trunk.initial_state()), [model.training_count], []
        for batch in range(self.job.steps_of(NAME)):
            own = model.begin(state, batch)
            inner = trunk.forward(served, own.activations)
            sent += [bytes(own.activations), pulled := own.turn(inner.features)]
            gradient = own.finish(inner.backward(pulled)[0])
            vote = self.store.vouch(Step(StepId(NAME, 0, batch), batch), gradient, b"")
            state = model.apply(state, gradient, 0)
            settlement = models.settlement_of(model, state, [batch], trunk, served, b"")
            digests += [of_the_gradient(vote), *map(self.store.digest, (state, settlement))]
        scored = (model.held_out_activations(state, n) for n in range(model.held_out_batches))
        return [*sent, *map(bytes, scored), model.inputs_to_tell(state)], digests


NO_RECORDS = {"read.return_value": None, "listed.return_value": []}


@pytest.mark.parametrize(
    ("giving", "times"),
    [(in_folders, 1), (in_folders, 3), (under_other_ids, 3), (in_a_dataset, 1), (in_a_dataset, 3)],
)
def test_only_the_protected_answer_differs(tmp_path: Path, giving, times: int) -> None:
    one = Site(tmp_path, giving(tmp_path, LABELS, times))
    (sent, _), answers, kinds = one.what_leaves(), one.answers(), set()
    for number in range(HELD_OUT - 2, HELD_OUT + 6):
        labels, home = [*LABELS], tmp_path / str(number)
        labels[number] ^= 1
        other = Site(home, giving(home, labels, times))
        assert [*other.answers()] == [*answers]  # the same scans in the same order
        differing = sum(answers[scan] != answer for scan, answer in other.answers().items())
        assert differing <= (number >= HELD_OUT)
        assert (other.what_leaves()[0] == sent) == (not differing)
        kinds.add((number >= HELD_OUT, differing))
    assert kinds == {(False, 0), (True, 0), (True, 1)}


STILL_OPEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/names-and-places-still-show.md"
)


@pytest.mark.parametrize("versions", [pytest.param(FOURTH, marks=STILL_OPEN), NEWEST])
def test_a_study_that_is_added_shows_nothing_of_its_place(tmp_path: Path, versions) -> None:
    homes = tmp_path / "0", tmp_path / "1"
    folders = (in_folders(home, [*LABELS, n], 1) for n, home in enumerate(homes))
    sites = (Site(*each, versions=versions) for each in zip(homes, folders, strict=True))
    first, second = ([*site.answers()] for site in sites)
    assert first == second


@STILL_OPEN
def test_a_labels_folder_does_not_decide_whether_a_study_is_trained(tmp_path: Path) -> None:
    def trained(home: Path, labels: list[int]) -> set[bytes]:
        scans, table = in_folders(home, labels, 1), home / "scans" / "labels.csv"
        rows = (line.split(",") for line in table.read_text().splitlines())
        table.write_text("\n".join(f"{row[0]},{row[-1]}" for row in rows))
        return {*Site(home, replace(scans, one_study_per_patient=True)).answers()}

    assert trained(tmp_path / "0", LABELS) == trained(tmp_path / "1", [1 - each for each in LABELS])


def test_no_two_digests_are_equal_even_if_nothing_is_learned(tmp_path: Path) -> None:
    scans = in_folders(tmp_path, LABELS, 1)
    sites = (Site(tmp_path / run, scans, run, build_still) for run in ("one", "other"))
    digests = [*itertools.chain(*(site.what_leaves()[1] for site in sites))]
    assert len({*digests}) == len(digests) == 30


@pytest.mark.parametrize("versions", [FOURTH, NEWEST])
def test_held_out_studies_leave_once_and_are_scored_as_listed(tmp_path: Path, versions) -> None:
    site = Site(tmp_path, in_folders(tmp_path, LABELS, 3), versions=versions)
    model, trunk, state = site.model, Trunk(site.job), site.model.initial_state()
    served = trunk.served(trunk.initial_state())
    assert (model.held_out_batches, site.studies.held_out_count) == (3, 20)
    found = model.held_out(models.held_out_results(model, state, trunk, served))
    as_listed = BottomAndHead(site.job, NAME, SECRET, replace_marks(site.studies))
    wanted = as_listed.held_out(models.held_out_results(as_listed, state, trunk, served))
    np.testing.assert_allclose(found.predictions, wanted.predictions, atol=1e-6)
    assert found.labels.tolist() == wanted.labels.tolist() == [[0]] * 5 + [[1]] * 15


def replace_marks(studies):
    return type(studies)(**vars(studies) | {"held_out_marks": None})


@pytest.mark.parametrize("lost", ["", "studies", "studies.manifest"])
def test_a_corrected_picture_keeps_its_turn(tmp_path: Path, lost: str) -> None:
    site = Site(tmp_path, scans := in_folders(tmp_path, LABELS, 1))
    site.fingerprint.accept(Batches(5))
    names = [site.fingerprint.names_in(batch) for batch in range(5)]
    Image.fromarray(PICTURES[COUNT]).save(tmp_path / "scans" / names[4][0])
    if lost:
        (tmp_path / "own" / lost).unlink()
    assert [Site(tmp_path, scans).fingerprint.names_in(batch) for batch in range(5)] == names


def test_a_finding_has_one_noise_however_it_is_spelt(tmp_path: Path) -> None:
    scans, table = in_folders(tmp_path, LABELS, 1), tmp_path / "scans" / "labels.csv"
    table.write_text(table.read_text().replace("mass", "épanchement"))
    spellings = [unicodedata.normalize(form, "Épanchement") for form in ("NFC", "NFD")]
    jobs = [Data(findings=(each,)) for each in spellings]
    one, other = (Site(tmp_path / str(n), scans, data=data) for n, data in enumerate(jobs))
    assert one.answers() == other.answers()
    assert len({*map(canonical, spellings)}) == len({*map(canonical, ["1", "1.0"])}) == 1
    with pytest.raises(BadInputError, match="two spellings of `épanchement`"):
        Site(tmp_path, scans, data=replace(jobs[0], findings=tuple(spellings)))


def test_copies_that_disagree_have_no_label_and_a_mended_copy_stays_out(tmp_path: Path) -> None:
    scans, table = in_folders(tmp_path, LABELS, 2), tmp_path / "scans" / "labels.csv"
    table.write_text(table.read_text().replace("11-1.png,P11,0,1", "11-1.png,P11,0,0"))
    (site := Site(tmp_path, scans)).fingerprint.accept(Batches(5))
    assert (site.studies.training_count, site.studies.census().missing) == (20, [1])
    assert "10 studies, such as 1/11-1.png, repeat" in site.fingerprint.own.warnings()[0]
    Image.fromarray(PICTURES[COUNT]).save(tmp_path / "scans" / "1" / "13-1.png")
    assert Site(tmp_path, scans).answers() == site.answers()
    assert Site(tmp_path / "old", scans, versions=FOURTH).studies.repeated == 9


@pytest.mark.parametrize("giving", [in_folders, under_other_ids])
@pytest.mark.parametrize("copy", range(2))
def test_no_copy_takes_the_place_of_a_dropped_study(tmp_path: Path, giving, copy: int) -> None:
    (site := Site(tmp_path, scans := giving(tmp_path, LABELS, 2))).fingerprint.accept(Batches(5))
    patient = "P11" + f"x{copy}" * (giving is under_other_ids)
    drops.add(tmp_path / "own", [mark_of_patient(SECRET, patient)])
    after = Site(tmp_path, scans)
    assert after.fingerprint.digest == site.fingerprint.digest
    assert after.answers().items() <= site.answers().items()
