"""`baseline --dir`, `compare` and `combine` on real processes, on one machine and across kits."""

import json
import shutil
from pathlib import Path

import pytest
from sklearn.metrics import roc_auc_score

from splitledger.config.folder import RunFolder
from splitledger.data import drops
from splitledger.data.selection import mark_of_patient
from splitledger.errors import BadInputError
from splitledger.identity.credentials import Credentials
from splitledger.learning.intervals import students_t
from splitledger.results.comparison import differences
from tests.alliance.kits import Kits
from tests.clusters import write_job
from tests.evaluation.sites import JOB, write_sites
from tests.evaluation.test_evaluate import SHARING, rows_of
from tests.scans.test_views import in_process

TWO_SITES = JOB.replace("64, 64, 64", "64, 64").replace("trunk_servers = 3", "trunk_servers = 1")


def printed(*words: object) -> dict:
    return json.loads(in_process(*words, "--json").stdout)


def mark_splits(home: Path) -> None:
    """The first 80 studies, which were held out, become the test split."""
    for table in home.glob("hospital-*/labels.csv"):
        rows = rows_of(table)
        for n, row in enumerate(rows):
            row["held_out"] = "test" if n < 80 else "val" if row["held_out"] == "1" else "train"
        lines = [",".join(cells) for cells in (rows[0], *(row.values() for row in rows))]
        table.write_text("\n".join(lines).replace("held_out", "split"))


def auroc_in(*tables: Path) -> float:
    rows = [row for table in tables for row in rows_of(table)]
    return roc_auc_score(*([float(row[key]) for row in rows] for key in ("true_spot", "spot")))


def width_of(findings: dict) -> float:
    return findings["spot"]["high"] - findings["spot"]["low"]


@pytest.fixture
def job(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    (home := tmp_path / "study").mkdir()
    write_sites(home)
    mark_splits(home)
    monkeypatch.chdir(home)
    return write_job(home, TWO_SITES)


def test_kept_baselines_are_evaluated_compared_and_exported(job: Path) -> None:
    scores = {
        k: printed("baseline", job, f"--{k}", "--dir", k)["auroc"] for k in ("pooled", "local")
    }
    assert printed("baseline", job, "--pooled")["auroc"] == scores["pooled"]
    alone = printed("baseline", job, "--alone", "hospital-1")["auroc"]["hospitals"]
    assert alone["hospital-1"] == scores["local"]["hospitals"]["hospital-1"]
    Path("spots.py").write_text("raise SystemExit")  # each folder has its own copy
    home = job.parent.rename(job.parent.with_name("moved"))
    for kind in scores:
        found = printed("evaluate", kind, "--hospital", "hospital-1")["hospital-1"]["spot"]
        assert found["auroc"] == scores[kind]["hospitals_by_finding"]["hospital-1"]["spot"]
        in_process("evaluate", kind, "--split", "test")

    found = printed("compare", "pooled", "local", "--split=test", "--together", "--out", "paper")
    names = "hospital-0", "hospital-1"
    wanted = {}
    for row, sites in {names[0]: names[:1], names[1]: names[1:], "all patients": names}.items():
        a, b = (auroc_in(*(home / k / f"evaluation/test/{n}.csv" for n in sites)) for k in scores)
        wanted[row] = a - b
    wanted["mean of sites"] = (wanted[names[0]] + wanted[names[1]]) / 2
    table = {
        r["hospital"]: r for r in rows_of(home / "paper/comparison.csv") if r["finding"] == "spot"
    }
    for row, difference in wanted.items():
        spot = found[row]["spot"]
        assert spot["low"] < spot["difference"] == pytest.approx(difference)
        assert spot["difference"] < spot["high"] == float(table[row]["high"])
    assert (home / "paper/forest.pdf").read_bytes().startswith(b"%PDF")
    plain = printed("compare", "pooled", "local", "--split=test")
    assert {name: [*own] for name, own in plain.items()} == {n: ["spot", "rare"] for n in names}
    with pytest.raises(BadInputError, match="another folder"):
        in_process("compare", "local", "pooled", "--out", "paper")

    in_process("export", "local", "--hospital", names[1], "--out", "local.pt2")
    exported = printed("evaluate", "local.pt2", names[1], "--split", "test")["spot"]["auroc"]
    assert exported == pytest.approx(found[names[1]]["spot"]["b"], abs=1e-3)
    with pytest.raises(BadInputError, match="--hospital hospital-0"):
        in_process("export", "local")


def test_a_baseline_is_never_scored_on_what_trained_it_nor_replaced(job: Path) -> None:
    first = printed("baseline", job, "--alone", "hospital-0", "--dir", "first")
    again = in_process("baseline", job, "--alone", "hospital-0", "--dir", "first", "--json")
    assert json.loads(again.stdout) == first and "already" in again.stderr
    for words, refusal in {
        "baseline job.toml --pooled --dir first": "another baseline: it is a local baseline",
        "baseline job.toml --pooled --dir hospital-0": "new or empty folder",
        "compare first hospital-0": "not the folder of a run",
        "compare first first --share file": "hospital-0's consent",
        "evaluate first --hospital hospital-1": "not trained on hospital-1",
    }.items():
        with pytest.raises(BadInputError, match=refusal):
            in_process(*words.split())

    text = (table := Path("hospital-0/labels.csv")).read_text()
    table.write_text(text.replace("MRN90,train", "MRN90,test"))
    in_process("baseline", job, "--alone", "hospital-0", "--dir", "second")
    with pytest.raises(BadInputError, match="no longer those that"):
        in_process("compare", "second", "first", "--split", "test")
    table.write_text(text)
    shutil.copytree("hospital-0", "other/hospital-0")
    Path("other/hospital-0/labels.csv").write_text(text.replace("MRN1,test", "MRN1,val"))
    other = write_job(job.parent, TWO_SITES.replace('"{hosp', '"other/{hosp'))
    in_process("baseline", other, "--alone", "hospital-0", "--dir", "other-scans")
    with pytest.raises(BadInputError, match="held out by only one"):
        in_process("compare", "first", "other-scans", "--split", "test")
    Path("first/records/hospital-0/studies.sides").unlink()
    Path("second/weights/hospital-0.safetensors").write_bytes(b"")
    for name in "first", "second":
        with pytest.raises(BadInputError, match="missing or damaged"):
            in_process("evaluate", name)


def test_hospitals_compare_on_their_own_machines_and_share_only_rounded_figures(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    write_sites(tmp_path)
    mark_splits(tmp_path)
    found, files = {}, []
    with Kits(tmp_path, TWO_SITES) as kits:
        kits.provision("--trial")
        kits.start(*kits.job.nodes)
        assert [kits.processes[name].wait(300) for name in kits.job.hospitals] == [0, 0]
        for name in kits.job.hospitals:
            kit, local = RunFolder(kits.kit(name)), tmp_path / f"local-{name}"
            with pytest.raises(BadInputError, match="--local"):
                in_process("baseline", kit.root, "--pooled")
            in_process("baseline", kit.root, "--local", "--dir", local)
            assert not kit.egress(name).with_suffix(".checks.log").exists()
            secret = Credentials(kit.credentials(name)).secret().hex().encode()
            assert not any(secret in p.read_bytes() for p in local.rglob("*") if p.is_file())
            files.append(tmp_path / f"{name}.json")
            asked = "compare", kit.root, local, "--split=test", "--share", files[-1]
            with pytest.raises(BadInputError, match="share_evaluation = true"):
                in_process(*asked)
            kits.edit(name, *SHARING)
            found |= printed(*asked)
            left = kit.egress(name).with_suffix(".checks.log").read_text()
            assert "Activations" in left and "Propose" not in left
    [(finding, shared)] = json.loads(files[0].read_text())["findings"].items()
    assert finding == "spot" and shared["counts"] == {"positives": 20, "negatives": 50}
    assert shared["fewest_patients"] == 10 and shared["degrees_of_freedom"] <= 9

    combined = printed("combine", *files, "--together", "--out", tmp_path / "paper")
    assert [*combined] == [*found, "mean of sites"]
    gathered = kits.gather().root
    in_process("baseline", gathered, "--local", "--dir", tmp_path / "local")
    whole = printed("compare", gathered, tmp_path / "local", "--split=test", "--together")
    with monkeypatch.context() as patch:  # as the true degrees of freedom differ from run to run
        patch.setattr(differences, "students_t", lambda _: 1)
        errors = printed("combine", *files, "--together")
        true = printed("compare", gathered, tmp_path / "local", "--split=test", "--together")
    for name, own in combined.items():
        assert own["spot"]["difference"] == pytest.approx(
            whole[name]["spot"]["difference"], abs=1e-3
        )
        assert width_of(errors[name]) == pytest.approx(width_of(true[name]), rel=0.01)
        assert width_of(own) >= 0.99 * width_of(whole[name])
    name, t = kits.job.hospitals[0], students_t(shared["degrees_of_freedom"] + 1)
    assert width_of(combined[name]) == pytest.approx(2 * t * shared["standard_error"])
    with (table := RunFolder(gathered).scans(name) / "labels.csv").open("a") as file:
        file.write("\nlate.png,MRN999,val,1,1")  # which the run ignores, as it was added later
    own = Credentials(RunFolder(gathered).credentials(name))
    drops.add(own.folder, [mark_of_patient(own.secret(), each) for each in ("MRN42", "MRN90")])
    for number in 84, 85, 180, 181:
        (table.parent / f"{number}.png").unlink()
    in_process("baseline", gathered, "--alone", name, "--dir", tmp_path / "later")
    for other in "local", "later":
        spot = printed("compare", gathered, tmp_path / other, "--hospital", name)[name]["spot"]
        assert spot["positives"] + spot["negatives"] == 46 - 2
    with pytest.raises(BadInputError, match="second file"):
        in_process("combine", files[0], files[0])
    files[1].write_text(files[1].read_text().replace('"test"', '"val"'))
    with pytest.raises(BadInputError, match="another comparison"):
        in_process("combine", *files)
