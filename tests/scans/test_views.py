"""Studies with several views and clinical variables, from the table to an exported model."""

import csv
import json
import re
from pathlib import Path

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from onnx.reference import ReferenceEvaluator
from typer.testing import CliRunner

from splitledger import Findings, load_model, read_scans
from splitledger.cli.results import app
from splitledger.config.job import require_same_outputs
from splitledger.config.scans import Scans
from splitledger.data import sources
from splitledger.data.opening import open_held, open_hospital, open_own
from splitledger.errors import BadInputError
from splitledger.learning.network.building import as_defined, network_of
from splitledger.learning.network.check import check_last_batch, check_network
from splitledger.learning.network.user_code import code_digest
from splitledger.learning.packing import Packing
from splitledger.learning.tensors import encode
from splitledger.learning.trunk import Trunk
from splitledger.protocol.accounts import Batches
from splitledger.results import describing
from splitledger.results.export import as_weights, export_warning
from splitledger.results.model import OwnModel
from tests.clusters import Run, RunFolder, event, splitledger
from tests.scans import viewed
from tests.scans.viewed import BOTH, project
from tests.tasks.tasked import job_of


def edit(home: Path, old: str, new: str) -> None:
    table = home / "site/labels.csv"
    changed, count = re.subn(old, new, table.read_text())
    assert count
    table.write_text(changed)


def in_process(*arguments: object):
    """Runs a command without importing PyTorch again."""
    done = CliRunner().invoke(app, [*map(str, arguments)], catch_exceptions=False)
    assert done.exit_code == 0, done.output
    return done


def views_of(job) -> dict[str, list[str]]:
    own = open_own(job, "a")
    return {each.name: [view.name for view in each.further] for each in own.training + own.held_out}


def test_the_rows_of_one_patient_and_study_are_its_views(tmp_path: Path, caplog) -> None:
    job = project(tmp_path, 6)
    edit(tmp_path, "004b.png,P2,1,.*", "004b.png,p-02,1.0,,,,")
    edit(tmp_path, "(005..png,P2),2", r"\1,N/A")
    edit(tmp_path, "003a.png,P1,2,.*", "003a.png,P1,1,,,,")
    assert views_of(job) == {
        **{name: [] for name in ("000a.png", "005a.png", "005b.png")},
        **{f"00{number}a.png": [f"00{number}b.png"] for number in (1, 2, 4)},
    }
    assert "such as that of 002a.png, have more views than `network.views`" in caplog.text


def test_chexperts_folders_name_the_studies(tmp_path: Path) -> None:
    job, site = project(tmp_path, 6), tmp_path / "site"
    edit(tmp_path, r"(\w+.png),P(\d),(\d)", r"patient\2/study\3/\1")
    edit(tmp_path, "file,patient,study", "Path")
    for row in csv.DictReader((site / "labels.csv").read_text().splitlines()):
        (path := site / row["Path"]).parent.mkdir(parents=True, exist_ok=True)
        (site / path.name).rename(path)
    assert len(views := views_of(job)) == 6
    assert views["patient0/study2/001a.png"] == ["patient0/study2/001b.png"]


@pytest.mark.parametrize(
    ("old", "new", "words"),
    [
        (",study,", ",visit,", "lacks `study`. Add it, or name the column"),
        (",age,", ",years,", "lacks `age`. Give each of the job's `network.variables` a column"),
        (r"(001b.png,P0,2),\d+", r"\1,99", "`age` is both .* in the views of its study"),
        (r"(000a.png,P0,1),\d+", r"\1,999", "line 2, 000a.png: `age` cannot be '999'"),
        ("(000a.*),F,", r"\1,0,", "`sex` cannot be '0'. .* allows F, M or nothing"),
        ("001b.png", "gone.png", "line 4, gone.png: no such file"),
        ("001b.png,P0,2", "001b.png,P0,1.2E+11", "rounded the study's ID"),
    ],
)
def test_a_bad_table_is_refused(tmp_path: Path, old: str, new: str, words: str) -> None:
    job = project(tmp_path, 6)
    edit(tmp_path, old, new)
    with pytest.raises(BadInputError, match=words):
        describing.describe(job, "a", job.scans, are_numbers=False)


@pytest.mark.parametrize(
    ("keys", "words"),
    [
        ("variables = { age = [100, 0] }", "lowest and highest value"),
        ("variables = { stage = [1, 2, 3] }", "categories in quotation marks"),
        ("variables = { Old = [0, 1] }", "would be given its own answer"),
    ],
)
def test_a_bad_job_is_refused(tmp_path: Path, keys: str, words: str) -> None:
    with pytest.raises(BadInputError, match=words):
        project(tmp_path, 1, keys)


def test_other_variables_need_another_approval(tmp_path: Path) -> None:
    choice = project(tmp_path, 1).network
    assert code_digest(choice) != code_digest(replace(choice, variables={"hiv": (0, 1)}))


def test_a_missing_view_counts_for_nothing(tmp_path: Path) -> None:
    job = project(tmp_path, 1, "views = 3\noptions = { channels = 3 }")
    check_network(job)
    check_last_batch(network := network_of(job), "a", 1)
    one, whole = as_defined(job.network, network.setting).model.eval(), network.uncut().model.eval()
    views = torch.rand(3, 3, 8, 8)
    for count in 1, 2, 3:
        study = network.packing.pack([*views[:count].numpy()], (), (3, 8, 8))
        torch.testing.assert_close(whole(torch.tensor(study)[None])[0], one(views[:count]).mean(0))


def test_nothing_that_is_sent_depends_on_a_variable(tmp_path: Path) -> None:
    protection = "[privacy]\nlabel_epsilon = 2\nscan_noise = 0.1"
    job = project(tmp_path, 30, f"{BOTH}\noptions = {{ augments = true }}", protection)
    check_network(job)

    def trained() -> tuple[list[bytes], bytes, np.ndarray]:
        site, trunk, sent = open_hospital(job, "a", b"secret"), Trunk(job), []
        state, served = site.initial_state(), trunk.served(trunk.initial_state())
        for batch in range(2):
            outer = site.begin(state, batch)
            sent.append(bytes(outer.activations))
            inner = trunk.forward(served, outer.activations)
            sent.append(outer.turn(inner.features))
            state = site.apply(state, outer.finish(inner.backward(sent[-1])[0]), 0.5)
        return [*sent, bytes(site.held_out_activations(state, 0))], state, site.read(0).scans

    sent, state, _ = trained()
    edit(tmp_path, r"\d\d,[FM],", "75,M,")
    sent_again, other_state, scans = trained()
    assert sent == sent_again and state != other_state
    # Neither the noise nor the augmentation has touched the variables.
    assert (scans[:, -1, 0, 2:] == [1, 0, 0, 2, 0, 0]).all()


def test_the_fingerprint_covers_every_view_and_the_variables(tmp_path: Path) -> None:
    job, kept = project(tmp_path), tmp_path / "fingerprint"
    (first := open_held(job, "a", b"s" * 32, kept)[1]).accept(Batches(1))
    one, other, *_ = (each for each in first.own.training if each.further)
    (site := tmp_path / "site").joinpath(one.further[0].name).write_bytes(
        (site / one.name).read_bytes()
    )
    edit(tmp_path, rf"({other.name[:3]}..png,P\d+,\d),\d+", r"\1,99")
    assert [*open_held(job, "a", b"s" * 32, kept)[1].changes.values()] == [
        f"{one.name}: has another picture",
        f"{other.name}: has other labels or variables",
    ]


def test_studies_that_share_a_second_view_are_on_one_side(tmp_path: Path) -> None:
    own, site = open_own(job := project(tmp_path), "a"), tmp_path / "site"
    pair = [next(each for each in side if each.further) for side in (own.training, own.held_out)]
    (site / pair[0].further[0].name).write_bytes((site / pair[1].further[0].name).read_bytes())
    held_out = {each.name for each in open_own(job, "a").held_out}
    assert (pair[0].name in held_out) == (pair[1].name in held_out)


def test_a_dataset_gives_a_list_of_views(tmp_path: Path) -> None:
    job = replace(project(tmp_path, 9), scans=Scans(dataset=f"{viewed.__name__}:items"))
    studies = open_own(job, "a").studies()
    for study in studies.training(np.arange(studies.training_count)).scans:
        has_two = study[0, 0, 0] % 2
        assert study[1, 0, 0] == study[0, 0, 0] + has_two / 2
        assert study[2, 0].tolist() == [1, has_two, 1, 0, 0, 0, 0, 0]


def test_describe_counts_views_and_variables(tmp_path: Path) -> None:
    job = project(tmp_path, 6)
    edit(tmp_path, r"\d\d,F,", "40,F,")
    edit(tmp_path, r"\d\d,M,", ",,")
    said = [*describing.lines("a", describing.describe(job, "a", job.scans, are_numbers=False))]
    assert said[-4:] == [
        "Studies with 1 view: 2.",
        "Studies with 2 views: 4.",
        "age: known 4, unknown 2, lowest 40.000, median 40.000, highest 40.000.",
        "sex: F 4, M 0, unknown 2.",
    ]


def test_from_the_table_to_every_export(tmp_path: Path) -> None:
    project(tmp_path, 150, general=f"epochs = 5\ntrunk_servers = 1\n{event(0.5, 'wipe', 'a')}")
    run, site = Run(RunFolder(root := tmp_path / "run")), tmp_path / "site"
    splitledger("run", tmp_path / "job.toml", "--dir", root)
    run.assert_promises_kept()

    printed = in_process("predict", root, site / "labels.csv").stdout
    rows = {name: [*map(float, row)] for name, *row in [*csv.reader(printed.splitlines())][1:]}
    table = [*csv.DictReader((site / "labels.csv").read_text().splitlines())]
    assert len(rows) == 150
    files, wanted = [[site / "000a.png"], [site / "001b.png", site / "001a.png"]], [*rows.values()]
    for name, loaded in {
        "model.pt2": lambda path: torch.export.load(path).module(),
        "model.safetensors": lambda path: load_model(path, viewed.build),
        "model.onnx": lambda path: (
            lambda scans: ReferenceEvaluator(str(path)).run(None, {"scans": scans.numpy()})[0]
        ),
    }.items():
        in_process("export", root, "--hospital", "a", "--out", path := tmp_path / name)
        found = loaded(path)(torch.tensor(read_scans(path, files, table[:2])))
        np.testing.assert_allclose(found, wanted[:2], atol=1e-4)

    model = tmp_path / "model.pt2"
    figures = json.loads(in_process("evaluate", model, site, "--by", "sex", "--json").stdout)
    # One finding shows only in each study's last view, and the other only in its age.
    assert figures["spot"]["positives"] + figures["spot"]["negatives"] == 150
    assert min(figures[finding]["auroc"] for finding in ("spot", "old")) > 0.9
    with pytest.raises(BadInputError, match="Name a CSV file"):
        in_process("predict", model, site / "000a.png")
    with pytest.raises(BadInputError, match="lacks the variable `age`"):
        read_scans(model, files)


@pytest.mark.parametrize(
    "options",
    [{"task": "classes", "change": "nested"}, {"task": "regression", "shape": (1, 4, 8, 8)}],
    ids=["classes, with MONAI's transforms", "a regression on volumes"],
)
def test_a_network_of_three_parts_takes_views(options: dict) -> None:
    job = job_of(**options)
    job = replace(job, network=replace(job.network, views=2, variables={"age": (0, 9)}))
    check_network(job)
    assert export_warning(job) is None
    network = network_of(job)
    own = encode(network.secret_bottom(b"secret").initial | network.head.initial)
    model = OwnModel(job, b"secret", job.data.findings, network, own, {})
    assert b"head.study.regression.of_age" in as_weights(model, Trunk(job).initial_state())


def test_a_segmentation_takes_no_views() -> None:
    job = job_of(task="segmentation")
    with pytest.raises(BadInputError, match="labels for the whole study"):
        network_of(replace(job, network=replace(job.network, views=2)))


def test_views_that_differ_in_a_column_form_a_subgroup_of_their_own(tmp_path: Path) -> None:
    job = project(tmp_path, 2)
    edit(tmp_path, r"^(file.*)", r"\1,view")
    edit(tmp_path, r"(\d+a\.png.*)", r"\1,PA")
    edit(tmp_path, r"(\d+b\.png.*)", r"\1,LL")
    wanted = sources.Wanted(["spot"], Findings(), (1, 8, 8), by=["view"], packing=Packing(2))
    listing = sources.list_folder(job.scans, wanted)
    assert [study.subgroups for study in listing.studies] == [("PA",), ("LL + PA",)]


def test_a_job_starts_only_from_a_run_with_the_same_variables() -> None:
    def start(then: dict, now: dict) -> None:
        plain = job_of(("spot",))
        earlier, job = (replace(plain, network=replace(plain.network, **k)) for k in (then, now))
        require_same_outputs(job, earlier, Path("job.toml"))

    then = {"variables": {"age": (0, 120), "sex": ("F", "M")}}
    start(then, {"views": 3, "variables": {"sex": ("M", "F"), "age": (0.0, 120.0)}})
    for change in {"age": (18, 90)}, {"sex": ("M", "W")}, {"mass": (0, 9)}:
        with pytest.raises(BadInputError, match=r"`network\.variables` differs"):
            start(then, {"variables": then["variables"] | change})
    start({"views": 2}, {"views": 4})
    with pytest.raises(BadInputError, match=r"`network\.views`"):
        start({}, {"views": 2})
