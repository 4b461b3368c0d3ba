"""An exported model is used and measured on one machine, without its run."""

import csv
import dataclasses
import io
import json
import shutil
import zipfile
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import onnx
import pytest
import torch
from msgspec.structs import replace
from onnx.reference import ReferenceEvaluator
from PIL import Image
from sklearn.metrics import precision_score, recall_score, roc_auc_score

from splitledger import BadInputError, Findings, read_scans
from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import RunFolder
from splitledger.config.node import NodeConfig
from splitledger.config.scans import Scans
from splitledger.data.opening import open_own
from splitledger.learning.network.joined import OFFSETS
from splitledger.learning.tensors import decode, encode
from splitledger.learning.trunk import Trunk
from splitledger.results import export, predict
from splitledger.results.about import about_of
from splitledger.results.evaluation import external
from splitledger.results.evaluation.cohort import Cohort
from splitledger.results.evaluation.subgroups import Grouping
from splitledger.results.exported import ExportedModel, task_in_words
from tests.alliance.kits import Kits
from tests.clusters import splitledger, write_job
from tests.tasks import test_untrained
from tests.tasks.tasked import NAME, Unmeasured, job_of

STUDIES = 64
JOB = """studies = [56]
batch_size = 8
trunk_servers = 1
[data]
findings = ["effusion", "mass"]
[scans]
folder = "scans"
window = [0, 3000]
"""


@pytest.fixture(scope="module")
def home(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Its pictures have 16 bits, so their scores depend on the window."""
    home, chance = tmp_path_factory.mktemp("external"), np.random.default_rng(0)
    (home / "scans").mkdir()
    rows = ["file,patient,effusion,mass,Sex,age"]
    for n in range(STUDIES):
        pixels = chance.integers(1500 + 20 * n + 300 * (n % 3 == 0), size=(40, 40))
        Image.fromarray(pixels.astype(np.uint16)).save(home / f"scans/{n}.png")
        sex, mass = ["F", "f", "M", "N/A"][n // 2 % 4], "" if n < 4 else n % 2
        rows.append(f"{n}.png,p{n // 2},{int(n % 3 == 0)},{mass},{sex},{20 + n}")
    (home / "scans/labels.csv").write_text("\n".join(rows))
    splitledger("run", write_job(home, JOB), "--dir", home / "run")
    splitledger("export", home / "run", "--out", home / "model.pt2")
    return home


def table_of(text: str) -> dict[str, np.ndarray]:
    heading, *rows = csv.reader(io.StringIO(text))
    return dict(zip(heading, np.array(rows).T, strict=True))


def test_every_export_gives_a_file_the_score_that_the_run_gives_it(home: Path) -> None:
    of_run, of_file = (
        table_of(splitledger("predict", home / place, home / "scans").stdout)
        for place in ("run", "model.pt2")
    )
    wanted, found = (np.float64([each["effusion"], each["mass"]]).T for each in (of_run, of_file))
    np.testing.assert_allclose(found, wanted, atol=1e-5)
    splitledger("export", home / "run", "--out", path := home / "model.onnx")
    scans = read_scans(path, of_run["file"][:2])
    assert scans.max() < 1  # which a stretch would have made 2
    [found] = ReferenceEvaluator(onnx.load(path)).run(["predictions"], {"scans": scans})
    np.testing.assert_allclose(found, wanted[:2], atol=1e-5)
    assert b"site-packages" not in path.read_bytes()


def test_the_figures_are_those_of_the_written_predictions(home: Path, tmp_path: Path) -> None:
    asked = "evaluate", home / "model.pt2", home / "scans", "--out", tmp_path
    assert "64 studies of 32 patients" in splitledger(*asked).stdout
    rows = table_of((tmp_path / "model-predictions.csv").read_text())
    scores, truth = np.float64(rows["effusion"]), np.float64(rows["true_effusion"])
    options = "--by", "sex", "--threshold", f"Effusion={(threshold := float(sorted(scores)[40]))!r}"
    found = json.loads(splitledger(*asked, *options, "--json").stdout)
    effusion, others = found["effusion"], found["effusion"]["others"]
    assert effusion["low"] < effusion["auroc"] == pytest.approx(roc_auc_score(truth, scores))
    assert others["sensitivity"]["value"] == recall_score(truth, scores >= threshold)
    assert others["specificity"]["value"] == recall_score(1 - truth, scores < threshold)
    precision = precision_score(truth, scores >= threshold)
    assert others["positive_predictive_value"]["value"] == precision
    assert "sensitivity" not in found["mass"]["others"] and found["mass"]["positives"] == 30
    is_woman = np.array([int(patient[1:]) % 4 < 2 for patient in rows["patient"]])
    women, *_ = (by_sex := effusion["by"]["sex"]).values()
    assert [*by_sex] == ["F", "M", "N/A"]
    assert women["auroc"] == pytest.approx(roc_auc_score(truth[is_woman], scores[is_woman]))


def test_an_export_is_not_measured_on_the_studies_that_trained_it(home: Path) -> None:
    """The table marks no split, so only the run's record knows them."""
    asked = "evaluate", home / "model.pt2", home / "scans", "--record", home / "run", "--json"
    assert "by the record its studies are" in splitledger(*asked, status=2).stderr
    found = json.loads(splitledger(*asked, "--split", "val").stdout)["effusion"]
    held_out = len(open_own(RunFolder(home / "run").job(), NAME).held_out)
    assert found["positives"] + found["negatives"] == held_out < STUDIES


def marked(home: Path, folder: Path, heading: str, cells: Sequence[object], **keys) -> Scans:
    """Study n has the cell n, counting round, and a patient of its own."""
    rows = (f"{n}.png,p{n},{n // 4 % 2},1,{cells[n % len(cells)]}" for n in range(16))
    (labels := folder / "a.csv").write_text(
        "\n".join([f"file,patient,effusion,mass,{heading}", *rows])
    )
    return Scans(folder=str(home / "scans"), labels=str(labels), **keys)


def of_a_cohort(home: Path, scans: Scans, split: str | None = None) -> external.Tested:
    model = ExportedModel(home / "model.pt2")
    return external.evaluate(model, scans, [], {}, (), lambda _: None, Cohort(split))


@pytest.mark.parametrize(
    ("heading", "cells", "split"),
    [
        ("split", ["train", "train", "val", "test"], "test"),
        ("Set", ["Training", "Training", "Training", "Testing"], "test"),
        ("set", ["train_val", "train_val", "train_val", "test"], "test"),
        ("is_test", [0, 0, "", 1], "test"),
        ("held_out", [0, 0, "", 1], "val"),
    ],
)
def test_rows_marked_train_are_scored_only_if_asked_for(home, tmp_path, heading, cells, split):
    scans = marked(home, tmp_path, heading, cells)
    with pytest.raises(BadInputError, match=f"4 {split}.*`--split {split}`"):
        of_a_cohort(home, scans)
    names = {each.name for each in of_a_cohort(home, scans, split).identities}
    assert names == {"3.png", "7.png", "11.png", "15.png"}
    assert len(of_a_cohort(home, scans, "all").identities) == 16


@pytest.mark.parametrize("cells", [["train"], ["train", "test"]])
def test_a_filter_is_no_way_round_that(home: Path, tmp_path: Path, cells: list[str]) -> None:
    scans = marked(home, tmp_path, "part", cells, only={"part": "train"})
    with pytest.raises(BadInputError, match=r"its studies are \d+ train"):
        of_a_cohort(home, scans)
    assert "too good" in of_a_cohort(home, scans, "train").warnings[0]


@pytest.mark.parametrize("again", ["0.png,p3", "3.png,p99"])
@pytest.mark.parametrize("only", [None, {"split": "test"}])
def test_a_test_patient_who_is_marked_train_too_is_refused(home, tmp_path, again, only) -> None:
    scans = marked(home, tmp_path, "split", ["train", "train", "val", "test"], only=only)
    labels = Path(scans.labels)
    labels.write_text(labels.read_text().replace("0.png,p0", again, 1))
    with pytest.raises(BadInputError, match=r"3\.png is marked test, and has|is both"):
        of_a_cohort(home, scans, None if only else "test")


def test_no_other_cohorts_predictions_are_replaced(home: Path, tmp_path: Path) -> None:
    scans = marked(home, tmp_path, "split", ["val", "test"])
    asked = "evaluate", home / "model.pt2", scans.folder, "--labels", scans.labels
    splitledger(*asked, "--out", out := tmp_path / "out", "--split", "val")
    first = (path := out / "model-predictions.csv").read_bytes()
    refusal = splitledger(*asked, "--out", out, "--split", "test", status=2).stderr
    assert "another folder" in refusal and path.read_bytes() == first


def test_a_tiny_protected_site_predicts_no_finding_that_it_has_never_labelled(
    home: Path, tmp_path: Path
) -> None:
    shutil.copytree(home / "scans", scans := tmp_path / "scans")
    rows = (f"{n}.png,p{n // 2},{n % 2}," for n in range(STUDIES))
    (scans / "labels.csv").write_text("\n".join(["file,patient,effusion,mass", *rows]))
    job = write_job(tmp_path, f"{JOB}[privacy]\nlabel_epsilon = 0.1\n")
    splitledger("run", job, "--dir", run := tmp_path / "run")
    said = splitledger("predict", run, scans)
    assert "has trained mass" in said.stderr
    assert all((table := table_of(said.stdout))["effusion"]) and not any(table["mass"])
    assert "has trained mass" in splitledger("evaluate", run).stdout
    table = table_of((run / f"evaluation/{NAME}.csv").read_text())
    assert all(table["effusion"]) and not any(table["mass"])
    export = "export", run, "--out", (model := tmp_path / "model.pt2")
    assert "has no label for mass" in splitledger(*export, status=2).stderr and not model.exists()
    splitledger(*export, "--reveal-unlabelled")
    scores = torch.export.load(model).module()(torch.zeros(2, *about_of(model).input_shape))
    assert scores[:, 0].isfinite().all() and scores[:, 1].isnan().all()

    (more := tmp_path / "more.toml").write_text(f'{job.read_text()}[start]\nrun = "run"\n')
    splitledger("run", more, "--dir", later := tmp_path / "later")
    shutil.rmtree(run)
    assert not any(table_of(splitledger("predict", later, scans).stdout)["mass"])
    export = "export", later, "--logits", "--out", model
    assert "has no label for mass" in splitledger(*export, status=2).stderr
    assert "gives the logits" in splitledger(*export, "--reveal-unlabelled").stdout
    logits = torch.export.load(model).module()(torch.zeros(2, *about_of(model).input_shape))
    assert logits[:, 0].isfinite().all() and logits[:, 1].isnan().all()


def test_a_hospital_is_described_without_the_job_s_code(home: Path) -> None:
    (job := home / "other.toml").write_text(f'{JOB}[network]\nbuild = "unread:build"\npath = "."')
    (home / "unread.py").write_text("raise SystemExit(9)")
    found = json.loads(splitledger("describe", job, "--json").stdout)[NAME]
    assert (found["studies"], found["patients"]) == (STUDIES, STUDIES // 2)
    assert [*found["findings"]["mass"].values()] == [30, 30, 4, 0.5]
    assert "0.344" in splitledger("describe", home / "run").stdout


def test_a_job_file_is_described_for_all_its_hospitals(home: Path) -> None:
    (job := home / "two.toml").write_text(JOB.replace("[56]", "{ north = 56, south = 60 }"))
    found = json.loads(splitledger("describe", job, "--json").stdout)
    assert [found[name]["planned_studies"] for name in ("north", "south")] == [56, 60]


def test_a_kit_that_names_no_folder_is_described_from_the_usual_one(home, tmp_path) -> None:
    """Its node file has no `[scans]` if the alliance's first job was a synthetic one."""
    (kits := Kits(tmp_path, JOB.partition("[scans]")[0])).provision("--trial")
    node_file = (kit := RunFolder(kits.kit(NAME))).node_file(NAME)
    write_toml(node_file, replace(read_toml(node_file, NodeConfig), scans=None))
    shutil.copytree(home / "scans", kit.scans(NAME))
    assert f"{STUDIES} studies" in splitledger("describe", kit.root).stdout


def measured(model: ExportedModel, folder: Path, *by: str, labels=None) -> external.Tested:
    scans = Scans(folder=str(folder), labels=labels and str(labels))
    return external.evaluate(model, scans, [*map(Grouping.of, by)], {}, (), lambda _: None)


@pytest.mark.parametrize(
    ("more", "by", "complaint"),
    [
        ("\nlabels.csv,p99,0,0,F,1", "sex", "1 studies cannot be used.\n  labels.csv: "),
        ("\n0.png,p0,1,,M,20", "sex", "`Sex` is both 'F' and 'M'"),
        ("", "scanner", "`scanner`.*Change `--by`"),
        ("", "age", "64 subgroups"),
        ("", "sex:1", "one of its cells is 'F'"),
    ],
)
def test_no_figure_comes_from_a_part_of_the_studies(home, tmp_path, more, by, complaint) -> None:
    (labels := tmp_path / "ours.csv").write_text((home / "scans/labels.csv").read_text() + more)
    with pytest.raises(BadInputError, match=complaint):
        measured(ExportedModel(home / "model.pt2"), home / "scans", by, labels=labels)


def test_labels_that_are_left_out_as_unknown_are_counted(home: Path) -> None:
    [warning] = measured(ExportedModel(home / "model.pt2"), home / "scans").warnings
    assert "4 for mass." in warning and "effusion" not in warning and "`blank" in warning


def test_a_table_chooses_the_scans_to_score(home: Path, tmp_path: Path) -> None:
    (men := tmp_path / "men.toml").write_text(
        f'scans = {{folder = "{home}/scans", only.sex = "M"}}'
    )
    model = ExportedModel(home / "model.pt2")
    assert len(predict.in_files([home / "scans/labels.csv"], model)) == STUDIES
    chosen = predict.in_files([men], model)
    assert len(chosen) == STUDIES // 4
    np.testing.assert_equal(chosen["4.png"](), read_scans(model.path, home / "scans/4.png")[0])


@pytest.mark.parametrize("word", ["-", "NA", "non-diagnostic", "pending", "?", "unknown"])
def test_only_empty_cells_join_the_subgroup_of_the_unknown(home, tmp_path, word) -> None:
    """The second row of a file leaves the cell empty."""
    rows = [f"{n}.png,p{n},{n % 2},1,{['+', word, word, ''][n % 4]}" for n in range(16)]
    rows += ["1.png,p1,1,,"]
    (labels := tmp_path / "a.csv").write_text("\n".join(["file,patient,effusion,mass,pcr", *rows]))
    tested = measured(ExportedModel(home / "model.pt2"), home / "scans", "pcr", labels=labels)
    sizes = {
        n: sum(each["effusion"].counts.values()) for n, each in tested.subgroups["pcr"].items()
    }
    assert sizes == {"+": 4, word: 8, "unknown (empty)" if word == "unknown" else "unknown": 4}


def test_ranges_include_their_lower_end() -> None:
    members = Grouping.of("age:65,40").members(["65", "39,5", "", "40", "9"])
    assert [(name, rows.tolist()) for name, rows in members.items()] == [
        ("under 40", [1, 4]),
        ("40 to under 65", [3]),
        ("65 and over", [0]),
        ("unknown", [2]),
    ]


@pytest.mark.parametrize(
    ("task", "trained_on", "heading", "cells"),
    [
        ("findings", test_untrained.ALL * [1, np.nan, 1], "a,b,c", ["1,1,0", "0,0,1"]),
        ("classes", np.eye(3)[np.arange(8) % 3], "class", ["a", "b", "c"]),
        ("regression", 20 + 50 * test_untrained.ALL, "a,b,c", ["20,30,40", "50,60,70.5"]),
        ("segmentation", test_untrained.MASKS, "mask", ["mask.png"]),
    ],
)
def test_each_built_in_task_is_measured(tmp_path, task, trained_on, heading, cells) -> None:
    own, _ = test_untrained.trained(job := job_of(("a", "b", "c"), task=task), trained_on)
    (path := tmp_path / "it.pt2").write_bytes(export.as_program(own, Trunk(job).initial_state()))
    pictures = np.random.default_rng(0).integers(256, size=(6, 8, 8), dtype=np.uint8)
    for name, picture in [*enumerate(pictures), ("mask", pictures[0] % 3)]:
        Image.fromarray(picture).save(tmp_path / f"{name}.png")
    rows = [f"{n}.png,{cells[n % len(cells)]}" for n in range(len(pictures))]
    (tmp_path / "labels.csv").write_text("\n".join([f"file,{heading}", *rows]))
    found, key = measured(ExportedModel(path), tmp_path).as_json(), own.network.task.metric.lower()
    assert found["c"][key] is not None
    assert (found["b"][key] is None) == (task == "findings")  # which no label has trained
    scans = read_scans(path, [tmp_path / "0.png", tmp_path / "1.png"])
    wanted = torch.export.load(path).module()(torch.tensor(scans))
    np.testing.assert_allclose(ExportedModel(path).score(scans)[:, 2], wanted[:, 2], rtol=1e-5)


def test_a_model_that_is_very_sure_keeps_the_order_of_its_scores(tmp_path: Path) -> None:
    own, _ = test_untrained.trained(job := job_of(("a", "b", "c")), test_untrained.ALL)
    trunk, logits = Trunk(job).initial_state(), []
    for offset in 0.0, 20.0:
        part = encode(decode(own.own_part) | {OFFSETS: torch.full([3], offset)})
        sure = dataclasses.replace(own, own_part=part)
        (path := tmp_path / "it.pt2").write_bytes(export.as_program(sure, trunk))
        scores = ExportedModel(path).score(test_untrained.SCANS[:, :1])
        logits.append(torch.tensor(scores).logit() - offset)
    torch.testing.assert_close(*logits, atol=1e-4, rtol=0)


def test_a_column_cannot_be_divided_in_two_ways(home: Path) -> None:
    with pytest.raises(BadInputError, match="`age` twice"):
        measured(ExportedModel(home / "model.pt2"), home / "scans", "age:40", "age:65")


def test_a_task_counts_as_built_in_only_if_it_measures_alike() -> None:
    class Weighted(Findings):
        def loss(self, logits, labels):
            return 2 * super().loss(logits, labels)

    assert [task_in_words(each())["task"] for each in (Weighted, Unmeasured)] == ["Findings", None]


def test_a_file_that_does_not_say_how_to_read_scans_is_refused(tmp_path: Path) -> None:
    with zipfile.ZipFile(old := tmp_path / "old.pt2", "w") as archive:
        archive.writestr("old/extra/about.json", '{"findings": ["a"], "input_shape": [1, 8, 8]}')
    with pytest.raises(BadInputError, match=r"old\.pt2 .* Export the model again"):
        about_of(old)
    torch.save({}, other := tmp_path / "other.pt2")
    with pytest.raises(BadInputError, match=r"other\.pt2 is not a model"):
        about_of(other)
