"""`splitledger evaluate` on real processes: in a run's folder, and in kits on separate machines."""

import csv
import json
import shutil
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest
from playwright.sync_api import Page, expect
from sklearn import metrics

from splitledger.audit import models
from splitledger.audit.log import read_facts
from splitledger.config.folder import RunFolder
from splitledger.errors import BadInputError
from splitledger.identity.credentials import Credentials
from splitledger.protocol.entries import Evaluation, decode_entry
from tests.alliance.kits import Kits
from tests.clusters import splitledger, train, write_job
from tests.console.conftest import page  # noqa: F401
from tests.evaluation.sites import HELD_OUT, JOB, write_sites

SHARING = "share_evaluation = false", "share_evaluation = true"


def evaluate(place: Path, *options: object) -> dict:
    return json.loads(splitledger("evaluate", place, "--json", *options).stdout)


def rows_of(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines()))


def test_a_runs_folder_gives_what_scikit_learn_makes_of_the_predictions(
    tmp_path: Path,
    page: Page,  # noqa: F811
) -> None:
    write_sites(tmp_path)
    run = train(tmp_path, JOB)
    folder, reported = run.folder, run.report["auroc"]["hospitals_by_finding"]
    for name in ("hospital-0", "hospital-2"):
        folder.node_file(name).write_text(folder.node_file(name).read_text().replace(*SHARING))
    figures = evaluate(folder.root, "--specificity", 0.8)
    assert list(figures) == folder.job().hospitals
    for name, found in figures.items():
        rows, spot = rows_of(folder.evaluation / f"{name}.csv"), found["spot"]
        true, said = ([float(row[column]) for row in rows] for column in ("true_spot", "spot"))
        assert true == [int(row["patient"][3:]) % 3 == 0 for row in rows] and len(rows) == HELD_OUT
        assert spot["auroc"] == pytest.approx(metrics.roc_auc_score(true, said))
        assert spot["auroc"] == reported[name]["spot"]
        precision = spot["others"]["average_precision"]["value"]
        assert precision == pytest.approx(metrics.average_precision_score(true, said))
        assert spot["low"] < spot["auroc"] < spot["high"] and "sensitivity_at_80" in spot["others"]
        assert (spot["positives"], spot["negatives"], spot["patients"]["positives"]) == (42, 84, 21)
    spot, rare = rows_of(folder.evaluation / "alliance.csv")
    assert (spot["Hospitals"], spot["Positives"], rare["Suppressed"]) == ("2", "80+", "2")
    assert not (folder.evaluation / "hospital-0.csv").stat().st_mode & 0o077

    page.goto((folder.evaluation / "hospital-0.html").as_uri())
    expect(page.locator("table").first).to_contain_text(f"{reported['hospital-0']['spot']:.3f} (")
    expect(page.locator("section").last).to_contain_text("too few patients")
    assert page.evaluate("[...document.images].map(each => each.naturalWidth > 0)") == [True] * 2
    assert "Across the alliance" in page.content() and "MRN" not in page.content()
    assert "Across the alliance" not in (folder.evaluation / "hospital-1.html").read_text()


def test_a_specificity_in_per_cent_is_refused_with_the_fix(tmp_path: Path) -> None:
    assert "give 0.9" in splitledger("evaluate", tmp_path, "--specificity", 90, status=2).stderr


@pytest.fixture
def finished(tmp_path: Path) -> Iterator[Kits]:
    """The hospitals are done, and the servers still run. The first and the last hospital share."""
    write_sites(tmp_path)
    with Kits(tmp_path, JOB) as kits:
        kits.provision("--trial")
        for name in ("hospital-0", "hospital-2"):
            kits.edit(name, *SHARING)
        kits.start(*kits.job.nodes)
        assert [kits.processes[name].wait(300) for name in kits.job.hospitals] == [0] * 3
        yield kits


def test_on_separate_machines_only_what_a_policy_allows_leaves(finished: Kits) -> None:
    kits, names = finished, finished.job.hospitals
    assert "share_evaluation = true" in splitledger("evaluate", kits.root, status=1).stderr
    own = {name: evaluate(kits.kit(name))[name] for name in names[:2]}
    kits.processes["trunk-0"].kill()
    own["hospital-2"] = evaluate(kits.kit("hospital-2"))["hospital-2"]

    places = [RunFolder(each) for each in (*map(kits.kit, names), kits.root)]
    assert not (places[1].evaluation / "alliance.csv").exists()
    shared = evaluate(kits.root)
    assert [(name, *found) for name, found in shared.items()] == [(n, "spot") for n in names[::2]]
    for name, found in shared.items():
        assert found["spot"]["low"] == pytest.approx(own[name]["spot"]["low"], abs=5e-4)
        assert (found["spot"]["positives"], found["spot"]["negatives"]) == (40, 80)
    table = rows_of(places[3].evaluation / "alliance.csv")
    assert table == rows_of(places[2].evaluation / "alliance.csv") and table[0]["Hospitals"] == "2"

    for name in names:
        record = RunFolder(kits.kit(name)).egress(name).with_suffix(".checks.log").read_text()
        assert "Activations" in record and ("Propose" in record) == (name != "hospital-1")
    entries = [decode_entry(row.entry) for row in read_facts(kits.gather()).rows]
    left = {(e.hospital, e.findings[1]) for e in entries if isinstance(e, Evaluation)}
    assert left == {("hospital-0", None), ("hospital-2", None)}
    splitledger("verify", kits.root)


def test_a_hospital_whose_state_is_lost_is_not_left_out_in_silence(tmp_path: Path) -> None:
    job = write_job(tmp_path, "studies = [64, 64]", "trunk_servers = 1")
    splitledger("run", job, "--dir", run := tmp_path / "run")
    shutil.rmtree(RunFolder(run).state("hospital-1"))
    refusal = splitledger("evaluate", run, status=None)
    assert refusal.returncode and "hospital-1" in refusal.stderr
    assert [*json.loads(splitledger("evaluate", run, "--hospital", "hospital-0", "--json").stdout)]


def test_the_checkpoint_is_not_needed_while_the_fingerprint_is_there(tmp_path: Path) -> None:
    """It may be lost. One that is there and cannot be read is another matter."""
    given = mock.Mock(), mock.Mock(), "hospital-0", Credentials(tmp_path), tmp_path
    with (
        mock.patch.object(models, "read_hospital_state", return_value=None),
        mock.patch.object(models, "open_hospital", return_value="opened"),
    ):
        with pytest.raises(BadInputError, match="checkpoint is missing or cannot be read"):
            models.open_as_trained(*given)
        Credentials(tmp_path).studies.touch()
        assert models.open_as_trained(*given) == "opened"
