"""A hospital's studies are the same each time that they are read, or the difference is noticed."""

from unittest.mock import Mock

import numpy as np
import pytest
from PIL import Image

from splitledger.config.job import Data, Job
from splitledger.config.scans import Scans
from splitledger.data import own_datasets, sources
from splitledger.data.own_studies import OwnStudies
from splitledger.data.wanted import Wanted
from splitledger.errors import BadInputError
from splitledger.learning.packing import PLAIN, Packing
from splitledger.learning.tasks.findings import Findings
from splitledger.results import predict

WANTED, NAME = Wanted(("mass",), Findings(), (1, 4, 4)), "hospital-0"
JOB = Job(studies=(20,), data=Data(findings=WANTED.findings))
SEEDED = """import torch
torch.manual_seed(42)
def studies(hospital):
    return torch.randperm(20).tolist()
"""


class LaterRandom:
    def __init__(self, hospital):
        self.reads = 0

    def __len__(self):
        return 20

    def __getitem__(self, index):
        self.reads += 1
        scan = np.full((4, 4), index + 100 * self.reads * (index == 15))
        return {"image": scan, "label": [1], "patient": index + 1, "age": None}


def test_a_seed_in_the_module_counts_for_every_call(tmp_path):
    (tmp_path / "seeded_data.py").write_text(SEEDED)
    scans = Scans(dataset="seeded_data:studies", path=str(tmp_path))
    first, second = ([*own_datasets.datasets(scans, NAME, "")[0][2]] for _ in range(2))
    assert first == second


def test_any_item_that_is_random_is_refused(tmp_path):
    scans = Scans(dataset=f"{__name__}:LaterRandom", cache=str(tmp_path))
    with pytest.raises(BadInputError, match="item 15: it differs each time"):
        OwnStudies(JOB, NAME, scans, WANTED)


def test_none_is_no_subgroup_of_its_own():
    scans, wanted = Scans(dataset=f"{__name__}:LaterRandom"), WANTED._replace(by=["age"])
    assert sources.list_dataset(scans, NAME, wanted).studies[0].subgroups == ("",)


def test_predict_takes_the_module_in_the_working_folder(tmp_path, monkeypatch):
    for name, count in ("trained", 1), ("new", 2):
        (tmp_path / name).mkdir()
        (tmp_path / name / "cohort_data.py").write_text(f"studies = lambda _: [0] * {count}")
    config = Mock(scans=Scans(dataset="cohort_data:studies", path=str(tmp_path / "trained")))
    monkeypatch.chdir(tmp_path / "new")
    model = Mock(config=config, network=Mock(packing=PLAIN))
    assert len(predict.in_dataset("cohort_data:studies", model)) == 2


def with_views(home, lateral=2, receptors="--"):
    for number, shade in enumerate([0, 1, lateral]):
        Image.new("L", (4, 4), shade).save(home / f"{number}.png")
    rows = "0.png,P,1,0,1,+\n1.png,Q,1,1,1,{}\n2.png,Q,1,1,1,{}".format(*receptors)
    (home / "labels.csv").write_text(f"file,patient,study,held_out,mass,er\n{rows}")
    wanted = WANTED._replace(packing=Packing(2, {"er": ("+", "-")}))
    return OwnStudies(JOB, NAME, Scans(folder=str(home)), wanted)


def test_every_view_and_variable_of_a_held_out_study_is_recorded(tmp_path):
    changes = {}, {"lateral": 3}, {"receptors": "++"}
    assert len({with_views(tmp_path, **each).sides().scored for each in changes}) == 3


def test_a_category_may_look_like_no_value(tmp_path):
    assert with_views(tmp_path).held_out[0].variables == (0, 2)
    with pytest.raises(BadInputError, match="`er` is both"):
        with_views(tmp_path, receptors="+-")
