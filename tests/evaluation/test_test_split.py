"""`evaluate --split test` on real processes, in a kit and in the folder of all the kits."""

import shutil
from pathlib import Path

import pytest
from sklearn.metrics import roc_auc_score

from splitledger.audit.log import read_facts
from splitledger.config.folder import RunFolder
from splitledger.protocol.entries import Evaluation, decode_entry
from tests.alliance.kits import Kits
from tests.clusters import splitledger
from tests.evaluation.sites import JOB, write_sites
from tests.evaluation.test_evaluate import SHARING, evaluate, rows_of

NAME = "hospital-0"


def test_the_test_studies_are_first_read_when_they_are_evaluated(tmp_path: Path) -> None:
    write_sites(tmp_path)
    rows = rows_of(table := tmp_path / NAME / "labels.csv")
    for number, row in enumerate(rows):
        row["held_out"] = "test" if number < 48 else "val" if row["held_out"] == "1" else "train"
    lines = [",".join(cells) for cells in (rows[0], *(row.values() for row in rows))]
    table.write_text("\n".join(lines).replace("held_out", "part"))
    job = JOB.replace("64, 64, 64", "64").replace("trunk_servers = 3", "trunk_servers = 1")
    with Kits(tmp_path, job, 'split = "part"', "[training]", "keep_best = true") as kits:
        kits.provision("--trial")
        kits.edit(NAME, *SHARING)
        scans = (kit := RunFolder(kits.kit(NAME))).scans(NAME)
        for number in range(48):
            (scans / f"{number}.png").unlink()
        kits.start(*kits.job.nodes)
        assert kits.processes[NAME].wait(300) == 0
        assert (
            "0.png: no such" in splitledger("evaluate", kit.root, "--split=test", status=2).stderr
        )
        shutil.copytree(table.parent, scans, dirs_exist_ok=True)
        found = evaluate(kit.root, "--split", "test")[NAME]["spot"]
        assert "stay at the" in splitledger("evaluate", kits.root, "--split=test", status=2).stderr
    scored = rows_of(kit.evaluation / "test" / f"{NAME}.csv")
    assert {row["file"] for row in scored} == {f"{number}.png" for number in range(48)}
    true, said = ([float(row[column]) for row in scored] for column in ("true_spot", "spot"))
    assert found["auroc"] == pytest.approx(roc_auc_score(true, said))
    assert "optimistic" not in (kit.evaluation / "test" / f"{NAME}.html").read_text()

    folder, out = kits.gather(), tmp_path / "results"
    assert not any(isinstance(decode_entry(r.entry), Evaluation) for r in read_facts(folder).rows)
    validated = evaluate(folder.root, "--out", out)[NAME]["spot"]
    assert validated["positives"] + validated["negatives"] == 78
    before = {path: path.read_bytes() for path in out.iterdir()}
    refusal = splitledger("evaluate", folder.root, "--split=test", "--out", out, status=2).stderr
    assert "another folder" in refusal and before == {p: p.read_bytes() for p in out.iterdir()}
