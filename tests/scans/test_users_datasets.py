"""A `Dataset` or a call that is written in an ordinary way is read rightly, or is refused."""

import json
import multiprocessing
import os
import random
import shutil
import signal
import sqlite3
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import torch
from PIL import Image
from torch.utils.data import ConcatDataset, Dataset, random_split

from splitledger import Classes, Findings
from splitledger.cli.calls import evaluate
from splitledger.cli.calls.job_keys import _plain
from splitledger.config.job import Data, Job
from splitledger.config.scans import Scans
from splitledger.config.versions import NEWEST
from splitledger.data import own_datasets, patients, sources
from splitledger.data.opening import open_studies
from splitledger.data.own_studies import OwnStudies
from splitledger.data.repeatable import require_repeatable
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError
from splitledger.learning.hospital import HeldOut
from splitledger.results.evaluation.site import Predicted
from splitledger.results.predict import in_dataset, write_mask
from tests.clusters import splitledger, write_job
from tests.installation.served import NETWORK, OWN_NETWORK
from tests.scans import sites

CHANCE = np.random.default_rng(0)
CHATTY = """
import torch

def studies(hospital):
    print("Loaded 40 studies.")
    scans = torch.rand(40, 1, 8, 8, generator=torch.Generator().manual_seed(0))
    return [(scan, [number % 2]) for number, scan in enumerate(scans)]
"""


def test_a_scan_without_a_label_keeps_all_its_channels() -> None:
    scan = torch.arange(3.0).view(3, 1, 1).expand(3, 8, 8)
    bare, paired = (sources.scan_of([item], 0, (3, 8, 8)) for item in (scan, (scan, [0])))
    np.testing.assert_array_equal(bare, paired)


def split(hospital: str) -> list:
    return random_split(sites.dataset(hospital), [8, 2], torch.Generator().manual_seed(0))


def test_the_list_from_random_split_is_taken_for_a_pair() -> None:
    found = own_datasets.datasets(Scans(dataset=f"{__name__}:split"), "hospital-0", "")
    assert [(split, len(each)) for _, split, each in found] == [("train", 8), ("val", 2)]


def shuffled(hospital: str) -> tuple[list, ...]:
    return [*random_split(range(100), [80, 20])[1], np.random.rand()], [random.random()]


def test_a_function_that_shuffles_gives_the_same_studies_every_time() -> None:
    scans = Scans(dataset=f"{__name__}:shuffled")
    first, second = (
        [[*each[2]] for each in own_datasets.datasets(scans, "", "")] for _ in range(2)
    )
    assert first == second


def drawn(chance: np.random.Generator) -> list:
    return [(np.float32(chance.random((1, 8, 8))), [number % 2]) for number in range(10)]


def unseeded(hospital: str) -> list:
    return drawn(np.random.default_rng())


def seeded_once(hospital: str) -> list:
    multiprocessing.get_context("fork").Process(target=signal.pause).start()  # an idle worker
    tempfile.mkdtemp()
    return drawn(CHANCE)


def test_a_function_that_differs_in_every_process_is_refused_at_once(monkeypatch, tmp_path) -> None:
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr(own_datasets, "_after_import", {})
    wanted = Wanted(["mass"], Findings(), (1, 8, 8))
    require_repeatable(Scans(dataset=f"{__name__}:seeded_once"), "", wanted)
    assert not any(tmp_path.iterdir())
    with pytest.raises(BadInputError, match="other studies each time"):
        OwnStudies(Job(studies=(8,)), "hospital-0", Scans(dataset=f"{__name__}:unseeded"), wanted)


SEEDS_EVERYTHING = """
import os, subprocess, sys
from splitledger import cli

def main():
    print(*set(map(str, range(50))), flush=True)
    os.environ["PYTHONHASHSEED"] = "42"
    if sys.argv[1] == "run":
        subprocess.run([sys.executable, *sys.orig_argv[1:-1], "hospital"])

cli.main = main
cli.program()
"""


def test_a_set_has_the_same_order_in_every_command() -> None:
    orders = []
    for word, environment in ("run", {}), ("evaluate", {"PYTHONHASHSEED": "random"}):
        command = [sys.executable, "-c", SEEDS_EVERYTHING, word]
        orders += subprocess.check_output(command, env=environment).splitlines()
    assert orders == orders[:1] * 3 != []


def test_a_script_that_seeds_everything_changes_no_commands_sets(monkeypatch) -> None:
    monkeypatch.setenv("PYTHONHASHSEED", "4242")
    with mock.patch("subprocess.Popen", side_effect=EOFError) as start, pytest.raises(EOFError):
        evaluate("run")
    assert start.call_args.kwargs["env"]["PYTHONHASHSEED"] != "4242"


class Relative:
    """Goes to its folder, and reads by relative paths."""

    def __init__(self, hospital: str) -> None:
        os.chdir(hospital)

    def __len__(self) -> int:
        return 1

    def __getitem__(self, index: int) -> str:
        return Path("scan").read_text()


def test_a_dataset_changes_only_its_own_working_folder(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.chdir(tmp_path.parent)
    monkeypatch.setattr(own_datasets, "_working_folder", [])
    (tmp_path / "scan").write_text("pixels")
    [(_, _, dataset)] = own_datasets.datasets(
        Scans(dataset=f"{__name__}:Relative"), str(tmp_path), ""
    )
    assert dataset[0] == "pixels" and Path.cwd() == tmp_path.parent


class Folders(list, Dataset):
    """Numbers its classes by the alphabet, as torchvision's `ImageFolder` does."""

    def __init__(self) -> None:
        super().__init__((torch.full((1, 8, 8), float(n)), n % 2) for n in range(4))
        self.class_to_idx = {"covid": 0, "normal": 1}


def folders(hospital: str) -> list:
    return random_split(ConcatDataset([Folders()]), [2, 2])


def test_classes_that_a_dataset_numbers_otherwise_than_the_job_are_refused() -> None:
    def listed(*classes: str) -> sources.Listing:
        wanted = Wanted(classes, Classes(), (1, 8, 8))
        return sources.list_dataset(Scans(dataset=f"{__name__}:folders"), "", wanted)

    assert len(listed("COVID", "Normal").studies) == len(listed("ill", "well").studies) == 4
    for classes in ("Normal", "COVID"), ("covid", "flu", "normal"):
        with pytest.raises(BadInputError, match="numbers the class"):
            listed(*classes)


class Wrapper(Dataset):
    def __init__(self, hospital: str) -> None:
        self.inner, self.renumbers = Folders(), hospital == "renumbers"
        self.count = 3 if hospital == "splits" else 4

    def __len__(self) -> int:
        return self.count

    def __getitem__(self, index: int) -> tuple:
        scan, label = self.inner[index]
        return scan, label ^ self.renumbers


def test_a_wrapper_is_refused_only_if_it_keeps_those_numbers() -> None:
    scans = Scans(dataset=f"{__name__}:Wrapper")
    wanted = Wanted(("normal", "covid"), Classes(), (1, 8, 8))
    assert len(sources.list_dataset(scans, "renumbers", wanted).studies) == 4
    for how in "keeps", "splits":
        with pytest.raises(BadInputError, match="numbers the class"):
            sources.list_dataset(scans, how, wanted)


class ImageFolder(Dataset):
    def __init__(self, target_transform=None) -> None:
        self.class_to_idx, self.targets = {"covid": 0, "normal": 1}, [0, 0, 1, 1]
        self.target_transform = target_transform

    def __len__(self) -> int:
        return 4

    def __getitem__(self, index: int) -> tuple:
        label = (self.target_transform or int)(self.targets[index])
        return torch.full((1, 8, 8), float(index)), label


class Inverted(ImageFolder):
    def __getitem__(self, index: int) -> dict:
        scan, label = super().__getitem__(index)
        return {"image": scan, "label": 1 - label}


class Thinned(ImageFolder):
    """Its `samples` were chosen anew. As in torchvision, its stale `targets` are never read."""

    samples = (("a", 1), ("b", 1), ("c", 0), ("d", 0))

    def __getitem__(self, index: int) -> tuple:
        return torch.full((1, 8, 8), float(index)), self.samples[index][1]


def test_a_folder_s_stale_targets_are_not_believed() -> None:
    def listed(*classes: str) -> sources.Listing:
        scans = Scans(dataset=f"{__name__}:relabelled")
        return sources.list_dataset(scans, "thinned", Wanted(classes, Classes(), (1, 8, 8)))

    assert listed("covid", "normal").studies
    with pytest.raises(BadInputError, match="numbers the class"):
        listed("normal", "covid")


def relabelled(how: str) -> Dataset:
    (some := Wrapper("splits")).inner, some.renumbers = ImageFolder(), True
    return {
        "plain": ImageFolder(),
        "thinned": Thinned(),
        "tensor": ImageFolder(torch.tensor),
        "one hot": ImageFolder(torch.eye(2).__getitem__),
        "inverting transform": ImageFolder(lambda number: 1 - number),
        "inverting subclass": Inverted(),
        "inverting wrapper of some": some,
    }[how]


@pytest.mark.parametrize("task", [Classes(), Findings()])
@pytest.mark.parametrize(
    "how",
    ["plain", "tensor", "one hot"]
    + [f"inverting {each}" for each in ("transform", "subclass", "wrapper of some")],
)
def test_a_folder_is_judged_by_the_labels_that_its_items_really_have(how: str, task) -> None:
    def listed(*findings: str) -> sources.Listing:
        is_one = isinstance(task, Findings) and how != "one hot"
        wanted = Wanted(findings[is_one:], task, (1, 8, 8))
        return sources.list_dataset(Scans(dataset=f"{__name__}:relabelled"), how, wanted)

    right = ("normal", "covid") if "inverting" in how else ("covid", "normal")
    assert listed(*right).studies[0].labels[-1] == ("inverting" in how)
    with pytest.raises(BadInputError, match="numbers the class"):
        listed(*right[::-1])


def test_names_of_a_label_s_places_are_not_taken_for_classes() -> None:
    wanted = Wanted(("covid",), Findings(), (1, 8, 8))
    assert len(sources.list_dataset(Scans(dataset=f"{__name__}:folders"), "", wanted).studies) == 4


@pytest.mark.parametrize("blank", [None, float("nan"), "<NA>", ""])
def test_an_empty_cell_is_no_patient(blank: object) -> None:
    assert not sources._patient_of({"patient": blank}, None, 1)


def test_a_number_is_the_same_patient_as_a_float() -> None:
    assert {sources._patient_of({"patient": each}, None, 1) for each in (17, 17.0, "17")} == {"17"}


def test_so_it_is_in_a_table() -> None:
    for digest in patients.digest_of, patients.digest_as_spelt:
        assert digest("17.0") == digest("17") != digest("1.2.17.0")


def test_the_cache_tells_apart_two_files_with_the_same_size_and_times(tmp_path: Path) -> None:
    """As when two patients' folders change places, on a file system with a coarse clock."""
    stamps = set()
    for number in (1, 2):
        status = mock.Mock(st_ino=number, st_size=9, st_mtime_ns=0, st_ctime_ns=0, st_mode=0o100644)
        with mock.patch.object(Path, "stat", return_value=status):
            stamps.add(sources._stamp([tmp_path / "0.dcm"], None, NEWEST.arithmetic))
    assert len(stamps) == 2


def test_a_scan_and_its_mask_may_be_one_array() -> None:
    item = np.stack([np.full((8, 8), 0.5), np.ones((8, 8))])
    scan, mask = (sources._with_four_axes(item, field, (1, 8, 8)) for field in ("image", "label"))
    assert (scan.mean(), mask.mean()) == (0.5, 1)


class OneFile:
    """Reads as a `Dataset` does that keeps one file open: it seeks, and then it reads."""

    def __init__(self, hospital: str) -> None:
        self._position = 0

    def __len__(self) -> int:
        return 8

    def __getitem__(self, index: int) -> dict[str, object]:
        self._position = index
        time.sleep(0.002)
        return {"image": np.full((8, 8), self._position), "label": [1, 0], "patient": index}


class InADatabase(OneFile):
    def __init__(self, hospital: str) -> None:
        self._connection = sqlite3.connect(":memory:")

    def __getitem__(self, index: int) -> dict[str, object]:
        return super().__getitem__(*self._connection.execute("select ?", [index]).fetchone())


IN_A_MODULES_DATABASE = f"""
import sqlite3
from {__name__} import InADatabase

class studies(InADatabase):
    _connection = sqlite3.connect(":memory:")

    def __init__(self, hospital):
        pass
"""


@pytest.mark.parametrize(
    "name", [f"{__name__}:OneFile", f"{__name__}:InADatabase", "connected:studies"]
)
def test_a_dataset_need_not_be_thread_safe_when_the_cache_is_deleted(tmp_path, name) -> None:
    (tmp_path / "connected.py").write_text(IN_A_MODULES_DATABASE)
    scans = Scans(dataset=name, path=str(tmp_path), cache=str(tmp_path / "cache"))
    job = Job(studies=(7,), data=Data(findings=sites.FINDINGS), scans=scans)
    studies = open_studies(job, "hospital-0")
    places = np.arange(studies.training_count)
    before = studies.training(places).scans
    shutil.rmtree(tmp_path / "cache")
    with ThreadPoolExecutor(4) as threads:
        after = [batch.scans[0] for batch in threads.map(studies.training, places[:, None])]
    np.testing.assert_array_equal(after, before)


def test_an_option_of_none_is_not_dropped() -> None:
    assert _plain({"seed": None}, "") == {}
    with pytest.raises(BadInputError, match=r"`network.options.norm` is a NoneType"):
        _plain({"network": {"options": {"norm": None}}}, "")


def test_what_a_dataset_prints_stays_out_of_the_results(tmp_path: Path) -> None:
    (tmp_path / "code").mkdir()
    (tmp_path / "code/tiny.py").write_text(NETWORK)
    (tmp_path / "chatty.py").write_text(CHATTY)
    scans = '[data]\nfindings = ["mass"]\n[scans]\ndataset = "chatty:studies"\npath = "."'
    scans += "\none_study_per_patient = true"
    job = write_job(tmp_path, "studies = [36]", "trunk_servers = 1", OWN_NETWORK, scans)
    splitledger("run", job, "--dir", run := tmp_path / "run")
    assert json.loads(splitledger("evaluate", run, "--json").stdout)
    assert json.loads(splitledger("replay", run, "--json").stdout)
    assert json.loads(splitledger("baseline", job, "--pooled", "--json").stdout)
    assert splitledger("held-out", run).stdout.startswith("file,")
    assert splitledger("predict", run, "chatty:studies").stdout.startswith("file,")


def test_predict_finds_a_dataset_in_the_working_folder(tmp_path: Path, monkeypatch) -> None:
    (tmp_path / "newcomers.py").write_text(CHATTY)
    monkeypatch.chdir(tmp_path)
    model = mock.Mock(**{"config.scans": None, "network.input_shape": (1, 8, 8)})
    assert len(in_dataset("newcomers:studies", model)) == 40


def test_the_mask_of_an_item_has_the_items_size(tmp_path: Path) -> None:
    item, chances = sources.Item([torch.zeros(1, 12, 10)], 0, (1, 8, 8)), np.ones((2, 8, 8), "f")
    made = write_mask(tmp_path, "item 0", item, chances, item.shape, NEWEST.arithmetic)
    assert Image.open(made).size == (10, 12)


def test_a_finding_that_is_called_group_leaves_the_patients_groups() -> None:
    model = mock.Mock(
        findings=["group"], **{"network.task": Findings(), "untrained.columns": set()}
    )
    who, held_out = mock.Mock(group=7), HeldOut(np.float32([[0.5]]), np.float32([[1]]), 0)
    [row] = Predicted("a", model, "a", None, "val", [who], held_out).predictions()
    assert (row["group"], row["predicted_group"]) == (7, 0.5)
