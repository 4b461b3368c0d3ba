"""What a researcher does with a finished run, held against the checker's own arithmetic."""

import csv
import json
import shutil
import subprocess
import sys

import numpy

from tests.promises.enrolment import FINDINGS

SITE, FORMULA, THRESHOLD, PREVALENCE = "hospital-0", "=1+1", 0.5, 0.12

# As in the guide, but where splitledger cannot be imported.
PLAIN = """
import sys
sys.modules["splitledger"] = None
import numpy, torch
from PIL import Image

model, *files = sys.argv[1:]
pictures = numpy.stack([Image.open(file).convert("F") for file in files])
print(torch.export.load(model).module()(torch.tensor(pictures)[:, None] / 255 * 4 - 2).tolist())
"""


def auroc(chances, truths):
    return numpy.sign(chances[truths == 1][:, None] - chances[truths == 0]).mean() / 2 + 0.5


def rows(text):
    return [*csv.DictReader(text.splitlines())]


def predictions(done):
    return [[float(row[finding]) for finding in FINDINGS] for row in rows(done["out"])]


def plain_predictions(model, files):
    """Returns what PyTorch alone makes of an exported model, or else its error."""
    done = subprocess.run(
        [sys.executable, "-c", PLAIN, model, *files], capture_output=True, text=True
    )
    return done.stderr[-400:] if done.returncode else json.loads(done.stdout)


def use_model(rig, studies, numbers, true):
    """Exports the model, and tests and calibrates it on those pictures, whose scores are `true`."""
    (outside := rig.home / "outside").mkdir()
    files = [shutil.copy(studies.sites / SITE / f"{n:05}.png", outside) for n in numbers]
    rig.insist("export", rig.dir, "--hospital", SITE, "--out", model := rig.home / "m.pt2")
    said = plain_predictions(model, files)
    for promise in "A21", "A40":
        rig.compare(promise, "the exported model's score", said, true, 1e-5)

    (broken := rig.home / "broken.png").write_bytes(b"no picture")
    done = rig.call("predict", rig.dir, files[0], broken, *files[1:], "--hospital", SITE)
    rig.see_refusal("A38", done, 1, broken.name)
    rig.compare("A38", "the score beside an unreadable file", predictions(done), true, 1e-5)

    local, prevalence = rig.home / "local.pt2", f"{FINDINGS[0]}={PREVALENCE}"
    rig.insist("calibrate", model, outside, "--prevalence", prevalence, "--out", local)
    said = numpy.array(predictions(rig.insist("predict", local, *files)))
    truths = numpy.stack([studies.labels[n] for n in numbers]).astype(float)
    rig.compare("A45", "the calibrated mean", said[:, 0].mean(), PREVALENCE, 1e-4)
    rig.compare("A45", "the finding that was not named", said[:, 1], true[:, 1], 1e-5)
    after, before = (auroc(each[:, 0], truths[:, 0]) for each in (said, true))
    rig.compare("A45", "the calibrated AUROC", after, before, 0.0005)
    evaluate_outside(rig, model, outside, numbers, true, truths)


def evaluate_outside(rig, model, outside, numbers, chances, truths):
    """A spreadsheet has saved the table. It lacks some labels, and its IDs look like formulas."""
    truths[::7, 1] = numpy.nan
    is_woman = numpy.arange(len(numbers)) % 4 < 2
    with (outside / "labels.csv").open("w", encoding="utf-8-sig") as file:
        table = csv.writer(file, delimiter=";")
        table.writerow(["file", "patient", "sex", *FINDINGS])
        for n, sex, labels in zip(numbers, numpy.where(is_woman, "F", "M"), truths, strict=True):
            cells = [{0: "FALSE", 1: "TRUE"}.get(label, "") for label in labels]
            table.writerow([f"{n:05}.png", f"{FORMULA}+{n // 2}", sex, *cells])
    options = "--by", "sex", "--threshold", THRESHOLD, "--out", rig.home / "tested", "--json"
    figures = json.loads(rig.insist("evaluate", model, outside, *options)["out"])
    for finding, chance, truth in zip(FINDINGS, chances.T, truths.T, strict=True):
        said = figures[finding]
        counts = [sum(truth == 1), sum(truth == 0)]
        rig.compare("A27", "the count of labels", [said["positives"], said["negatives"]], counts)
        for what, given, true in (
            ("AUROC", said["auroc"], auroc(chance, truth)),
            (
                "women's AUROC",
                said["by"]["sex"]["F"]["auroc"],
                auroc(chance[is_woman], truth[is_woman]),
            ),
            (
                "sensitivity",
                said["others"]["sensitivity"]["value"],
                numpy.mean(chance[truth == 1] >= THRESHOLD),
            ),
        ):
            rig.compare("A43", f"the {what} of {finding}", given, true, 0.0005)
    written = rows((rig.home / "tested/m-predictions.csv").read_text())
    as_text = [f"'{FORMULA}+{n // 2}" for n in numbers]
    rig.compare("A39", "the column of patients", [row["patient"] for row in written], as_text)
