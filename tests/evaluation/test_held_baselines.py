"""A kept baseline is held to its studies and weights, and no study counts twice or as unseen."""

import json
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file, save

from splitledger.audit.baseline import central_job
from splitledger.cluster.scans import check_scans
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job, load_job
from splitledger.config.scans import Scans
from splitledger.config.training import Training
from splitledger.data.opening import open_own, pictures_in
from splitledger.data.sides import Past
from splitledger.errors import BadInputError
from splitledger.learning.studies import Identity
from splitledger.protocol.entries import Evaluation, SharedFinding
from splitledger.protocol.steps import digest
from splitledger.results.comparison import sharing
from splitledger.results.comparison.differences import Difference
from splitledger.results.comparison.showing import Comparison
from splitledger.results.evaluation import alliance
from splitledger.results.evaluation.cohort import Cohort
from tests.clusters import splitledger
from tests.evaluation.test_compare import printed
from tests.keys.project import STUDIES, write_keys, write_project, write_table
from tests.keys.table import FOLDER, options, splits
from tests.scans.test_views import in_process

KEYS = FOLDER | {"studies": [20], "batch_size": 4, "trunk_servers": 1, "scans.held_out_share": 0.5}
FROZEN = options(fixed=["trunk.1.weight"])


@pytest.fixture
def home(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    write_project(tmp_path)
    monkeypatch.chdir(tmp_path)
    return tmp_path


def refuses(words: str, command: str) -> None:
    with pytest.raises(BadInputError, match=words):
        in_process(*command.split())


def scores_as_trained(source: str, root: str) -> None:
    trained = printed("baseline", source, "--pooled", "--dir", root)["auroc"]["mean"]
    assert printed("evaluate", root)["hospital-0"]["spot"]["auroc"] == trained


def test_a_runs_baseline_has_the_runs_labels_and_starting_weights(home: Path) -> None:
    splitledger("run", write_keys(home / "first.toml", KEYS), "--dir", "first")
    tuned = KEYS | FROZEN | {"seed": 1, "start.run": "first"}
    splitledger("run", write_keys(home / "tuned.toml", tuned), "--dir", "tuned")
    scores_as_trained("tuned.toml", "of-the-file")
    shutil.rmtree("first")
    refuses("removed or replaced", "evaluate of-the-file")
    scores_as_trained("tuned", "pooled")
    in_process("compare", "tuned", "pooled")

    held_out = in_process("held-out", "tuned").stdout
    flipped = {"spot": lambda n: n % 2 if f"\n{n}.png" in held_out else 1 - n % 2}
    write_table(home / "site/other.csv", **flipped)
    write_keys(home / "other.toml", KEYS | {"scans.labels": "site/other.csv"})
    in_process("baseline", "other.toml", "--pooled", "--dir", "other")
    refuses("training studies or their labels", "compare tuned other")
    write_table(home / "site/labels.csv", **flipped)
    refuses("has other labels", "baseline tuned --pooled")


def test_a_baseline_notices_other_labels_and_passes_over_late_rows(home: Path) -> None:
    write_keys(home / "job.toml", KEYS | FROZEN)
    write_table(table := home / "site/labels.csv")
    table.write_text("".join((rows := table.read_text().splitlines(True))[:-8]))
    scores_as_trained("job.toml", "pooled")
    before = printed("evaluate", "pooled")
    assert not any(b".png" in e.read_bytes() for e in Path("pooled/records").glob("*/*"))
    table.write_text("".join(rows))
    assert printed("evaluate", "pooled") == before
    refuses("other scans or labels", "baseline job.toml --pooled --dir pooled")
    write_table(table, spot=lambda n: n // 2 % 2)
    refuses("has other labels", "evaluate pooled")


def test_a_baseline_of_the_last_release_is_scored_and_exported_but_not_compared(home: Path) -> None:
    write_keys(home / "job.toml", KEYS | FROZEN)
    scores_as_trained("job.toml", "old")
    before, about = printed("evaluate", "old"), json.loads(Path("old/baseline.json").read_text())
    trunk = load_file(path := Path("old/weights/pooled.trunk.safetensors"))
    path.write_bytes(save({n: each for n, each in trunk.items() if n != "trunk.1.weight"}))
    about["models"]["pooled"]["digests"][path.name] = digest(path.read_bytes()).hex()
    about["asked"] = {key: about["asked"][key] for key in ("kind", "job", "code", "scans")}
    Path("old/baseline.json").write_text(json.dumps(about))
    assert printed("evaluate", "old") == before
    in_process("export", "old", "--out", "old.safetensors")
    refuses("earlier release", "compare old old")
    refuses("earlier release", "baseline job.toml --pooled --dir old")
    shutil.copytree("elsewhere", "site", dirs_exist_ok=True)
    refuses("no longer those", "evaluate old")


def two_sites(home: Path, common: range, there: str = "test") -> None:
    """The second site has copies of the first's `common` scans, which it marks as `there`."""
    shutil.copytree(home / "site", home / "hospital-0")
    shutil.copytree(home / "elsewhere", home / "hospital-1")
    for number in common:
        shutil.copy(home / f"site/{number}.png", home / "hospital-1")
    splits = ["test"] * 24 + ["val"] * 4 + ["train"] * (STUDIES - 28)
    write_table(home / "hospital-0/labels.csv", split=splits.__getitem__)
    write_table(home / "hospital-1/labels.csv", split=lambda n: there if n in common else splits[n])
    for seed in 0, 1:
        keys = {"studies": [12, 12], "scans.folder": "{hospital}", "seed": seed}
        job = write_keys(home / f"{seed}.toml", FOLDER | keys)
        in_process("baseline", job, "--pooled", "--dir", f"seed-{seed}")


@pytest.mark.parametrize("common", [24, 12])
def test_a_patient_whom_two_sites_test_on_counts_once(home: Path, common: int) -> None:
    two_sites(home, range(common))
    rows = printed("compare", "seed-0", "seed-1", "--split", "test", "--together")
    one, mean = rows["hospital-0"]["spot"], rows["mean of sites"]["spot"]
    assert mean["positives"] + mean["negatives"] == 48 - common
    if common == 24:
        assert mean["high"] - mean["low"] == pytest.approx(one["high"] - one["low"], rel=0.02)
    else:
        assert rows["all patients"]["spot"]["positives"] == mean["positives"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A shared file names no picture.")
def test_so_it_does_in_what_combine_makes_of_their_files(home: Path, monkeypatch) -> None:
    monkeypatch.setattr(sharing, "require_allowed", lambda *_: 1)
    monkeypatch.setattr(sharing, "ROUNDED_TO", 1)  # as these sites are tiny
    two_sites(home, range(24))
    for name in (names := ["hospital-0", "hospital-1"]):
        in_process(
            "compare",
            "seed-0",
            "seed-1",
            "--split=test",
            "--hospital",
            name,
            "--share",
            name + ".json",
        )
    mean = printed("combine", *(name + ".json" for name in names), "--together")["mean of sites"]
    assert mean["spot"]["positives"] + mean["spot"]["negatives"] == 24


def test_the_alliances_table_is_no_surer_for_a_common_test() -> None:
    held_out = [Identity(f"{n}.png", "", n, (("file", bytes([n])),)) for n in range(50)]
    overlap = alliance.overlap_of(dict.fromkeys("ab", held_out))
    shared = [Evaluation(name, 0, (SharedFinding(800, 700, 900, (20, 30), -3),)) for name in "ab"]
    outline = {"spot": ["positives", "negatives"]}
    one, both = (
        alliance.pooled(e, "auroc", outline, overlap)["spot"] for e in (shared[:1], shared)
    )
    assert both.counts == one.counts and both.mean == pytest.approx(one.mean)


@pytest.mark.parametrize("there", ["train", "val"])
def test_a_picture_that_another_site_has_used_is_no_test(home: Path, there: str) -> None:
    two_sites(home, range(2), there)
    refuses("another hospital has trained or validated", "evaluate seed-0 --split test")


def test_a_run_is_told_of_a_held_out_picture_that_another_site_trains_on(home, caplog) -> None:
    for name, split in {"hospital-0": 4, "hospital-1": 5}.items():
        shutil.copytree(home / "site", home / name)
        write_table(home / name / "labels.csv", split=splits(split))
    keys = FOLDER | {"studies": [30, 30], "scans.folder": "{hospital}"}
    check_scans(load_job(write_keys(home / "job.toml", keys)), RunFolder(home / "run"))
    assert "that another hospital trains on" in caplog.text


def test_a_mean_says_which_hospital_it_lacks() -> None:
    known = {"spot": Difference(0.8, 0.7, {}, 50)}
    rows = {"north": known, "south": {}, "mean of sites": known}
    lines = Comparison("a", "b", "AUROC", True, "test", rows).lines()
    assert "Warning: the means lack spot at south." in lines


def test_validation_studies_never_pass_for_a_later_test(home: Path) -> None:
    job = load_job(write_keys(home / "job.toml", KEYS))
    earlier = open_own(replace(job, scans=replace(job.scans, held_out_share=0.9)), "hospital-0")
    judged, past = (
        {e.name for e in earlier.held_out},
        Past(inherited=pictures_in([earlier.sides()])),
    )
    marks = Cohort("test", past).recorded(earlier.held_out, earlier.known)
    assert set(marks) == {"val"}
    later = replace(job, scans=replace(job.scans, held_out_share=0.2, test_share=0.4))
    with pytest.raises(BadInputError, match="starting weights were validated"):
        open_own(later, "hospital-0", past).turn_to_the_test()
    write_table(
        home / "site/labels.csv", split=lambda n: "test" if f"{n}.png" == min(judged) else "train"
    )
    with pytest.raises(BadInputError, match="starting weights were validated"):
        open_own(job, "hospital-0", past).turn_to_the_test()


@pytest.mark.parametrize(
    "keys", [{"test_share": 0.3}, {"held_out_share": 0.3}, {"folds": 3, "fold": 0}]
)
def test_an_exported_model_takes_a_share_only_beside_its_record(keys: dict) -> None:
    scans = Scans(folder="site", **keys)
    Cohort("test", Past(), scans).refuse_idle_keys(scans)
    for cohort in Cohort(), Cohort("test", Past(), Scans(folder="site")):
        with pytest.raises(BadInputError, match="would have no effect"):
            cohort.refuse_idle_keys(scans)


@pytest.mark.parametrize(
    ("asked", "studies", "steps"), [(24, 128, 1), (24, 10**7, 24), (1, 10**7, 1)]
)
def test_the_alliances_rounds_do_not_starve_a_baseline(
    asked: int, studies: int, steps: int
) -> None:
    job = Job(studies=(10**7,), training=Training(round_steps=asked))
    assert central_job(job, studies).round_steps == steps
