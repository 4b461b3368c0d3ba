"""The page on a whole study, run as it is written, and the Python functions on what it leaves."""

import csv
import json
from pathlib import Path

import numpy as np
import pytest
from PIL import Image
from sklearn.metrics import roc_auc_score

import splitledger
from tests.docs.pages import blocks
from tests.docs.reader import Reader
from tests.docs.test_typing import STUDY
from tests.repository import ROOT


def write_site(folder: Path, patients: int, seed: int) -> dict[str, int]:
    folder.mkdir(parents=True)
    chance, labels = np.random.default_rng(seed), {}
    for number in range(patients):
        labels[f"{number}.png"] = has = number % 2
        pixels = chance.normal(100 + 10 * has, 40, (16, 16)).clip(0, 255)
        Image.fromarray(pixels.astype(np.uint8)).save(folder / f"{number}.png")
    rows = (f"{file},P{file[:-4]},{has}" for file, has in labels.items())
    (folder / "labels.csv").write_text("\n".join(["file,patient,effusion", *rows]))
    return labels


def test_a_reader_gets_from_folders_of_scans_to_a_table_and_a_plot(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    [script] = (block for block in blocks(ROOT / STUDY) if block.file == "study.py")
    assert len(script.text.splitlines()) < 30
    smaller = {"2000": "70", "500": "56", "epochs=10": "epochs=2, trunk_servers=1"}
    with Reader(tmp_path, smaller) as reader:
        for seed, (name, patients) in enumerate({"mercy": 100, "st-marys": 80}.items()):
            write_site(reader.desk / "scans" / name, patients, seed)
        labels = write_site(reader.desk / "scans/external", 30, 2)
        printed = reader.follow(STUDY, "From scans to a table and a plot").splitlines()
    monkeypatch.chdir(reader.desk)
    epochs = json.loads(Path("federated/report.json").read_text())["epochs"]
    told = [f"{each['epoch']} {each['mean']}" for each in epochs]
    assert [line for line in printed if line in told] == told and len(told) == 2
    for other in "pooled", "local":
        rows = [*csv.DictReader(Path(f"paper/{other}/comparison.csv").read_text().splitlines())]
        assert [r["hospital"] for r in rows] == [
            "mercy",
            "st-marys",
            "mean of sites",
            "all patients",
        ]
        assert all(float(r["low"]) <= float(r["difference"]) <= float(r["high"]) for r in rows)
        assert Image.open(f"paper/{other}/forest.png").width > 1000

    Path("broken.png").write_text("no picture")
    files = [Path("scans/external", name) for name in labels]
    *rows, broken = splitledger.predict("mercy.pt2", [*files, "broken.png"], out="scores.csv")
    assert [row["file"] for row in rows] == [*map(str, files)] and broken["problem"]
    scores = [row["effusion"] for row in rows]
    assert roc_auc_score([*labels.values()], scores) == pytest.approx(float(printed[-1]))
    written = csv.DictReader(Path("scores.csv").read_text().splitlines())
    assert [float(row["effusion"]) for row in written] == scores

    scans = {"folder": "scans/external", "only": {"patient": ["P0", "P1", "P2", "P3"]}}
    found = splitledger.evaluate("mercy.pt2", scans, thresholds={"effusion": 0})["effusion"]
    assert found["positives"] == 2 and found["others"]["sensitivity"]["value"] == 1
    with pytest.raises(splitledger.BadInputError, match='`hospital="mercy"`'):
        splitledger.export("federated", "model.pt2")
    with pytest.raises(splitledger.BadInputError, match="Name a labelled folder as `scans`"):
        splitledger.evaluate("mercy.pt2")
    with pytest.raises(splitledger.BadInputError, match="Give `folder` a new folder"):
        splitledger.baseline("pooled", "federated", local=True)
