"""Whatever the job's keys, a kept baseline scores as it did when it was trained."""

from pathlib import Path

import pytest

from splitledger.results.baselines import KeptBaseline
from splitledger.results.evaluation import site
from tests.clusters import splitledger
from tests.evaluation.test_compare import printed
from tests.keys import table
from tests.keys.project import CODE, write_keys, write_table
from tests.keys.table import FOLDER, NPZ

NORMED = CODE.replace("nn.Linear(16, width), ", "nn.Linear(16, width), nn.BatchNorm1d(width), ")
JOBS = {
    "synthetic": table.SYNTHETIC,
    "npz, at its best epoch": table.ERRATIC | {"training.keep_best": True},
    "one model": NPZ | table.ONE_MODEL,
    "protected": FOLDER | {"privacy.label_epsilon": 2.0, "privacy.scan_noise": 0.5},
    "a Dataset": table.DATASET,
    "masks": table.MASKS,
    "numbers": table.NUMBERS,
    "BatchNorm": NPZ | {"network.build": "normed:build"},
    "from an earlier run": NPZ | {"start.run": "earlier"},
}


def scores_of(root: Path) -> dict:
    found, kept = {}, KeptBaseline(root)
    for name in kept.hospitals:
        predicted = site.of_a_baseline(kept, name, "val")
        task, findings = predicted.model.network.task, predicted.model.findings
        measures = predicted.model.untrained.measured(
            task.measure(*predicted.held_out[:2], findings)
        )
        found[name] = {finding: each.value for finding, each in measures.items()}
    return found


@pytest.mark.parametrize("title", JOBS)
def test_a_kept_baseline_gives_its_scores_again(home: Path, tmp_path: Path, title: str) -> None:
    (home / "code/normed.py").write_text(NORMED)
    masks = {"mask": lambda n: f"mask-{n % 2}.png"} if title == "masks" else {}
    write_table(home / "site/labels.csv", **masks)
    if "start.run" in JOBS[title]:
        earlier = write_keys(home / "job-1.toml", NPZ | {"trunk_servers": 1})
        splitledger("run", earlier, "--dir", home / "earlier")
    job = write_keys(home / "job-0.toml", JOBS[title])
    for kind in "pooled", "local":
        report = printed("baseline", job, f"--{kind}", "--dir", tmp_path / kind)
        *_, summary = report.get("best", report).values()
        assert scores_of(tmp_path / kind) == summary["hospitals_by_finding"]
    found = printed("compare", tmp_path / "pooled", tmp_path / "local", "--together")
    assert "all patients" not in found  # `data.npz` gives all hospitals the same studies
    for name, own in summary["hospitals_by_finding"].items():
        for finding in filter(own.get, own):
            assert found[name][finding]["b"] == pytest.approx(own[finding])
