"""The report's scores and picture, from notes that are made up."""

from pathlib import Path

import numpy as np
import pytest

from splitledger import Findings
from splitledger.console.report.scores import by_epoch, draw_curves, final_scores
from splitledger.hospital.metrics import Note
from splitledger.learning.scores import coverage, describe
from splitledger.protocol.models import Measure, Scores


def scores_of(area: float | None) -> Scores:
    return Scores(0.5, "AUROC", {"x": Measure(area, {})})


def scored(*areas: float | None) -> list[Note]:
    return [
        Note(epochs=epochs, final=epochs == len(areas), scores=scores_of(area))
        for epochs, area in enumerate(areas, start=1)
    ]


def test_a_hospital_without_scores_changes_nothing_in_the_picture(tmp_path: Path) -> None:
    notes = {"hospital-1": scored(0.6, 0.8, 0.9), "hospital-2": scored(None, None, None)}
    draw_curves("AUROC", notes, tmp_path / "without.png")
    draw_curves("AUROC", {"hospital-0": [], **notes}, tmp_path / "with.png")
    assert (tmp_path / "with.png").read_bytes() == (tmp_path / "without.png").read_bytes()


def final(*positives: int, studies: int = 100) -> list[Note]:
    """Of effusion, which is ranked at chance, and of mass and hernia, which are ranked rightly."""
    labels = (np.arange(studies)[:, None] < np.array(positives)).astype(np.float32)
    measures = Findings().measure(labels * [0, 1, 1], labels, ("effusion", "mass", "hernia"))
    return [Note(final=True, scores=Scores(0.5, "AUROC", measures))]


def test_a_headline_of_unlike_or_thin_findings_says_so() -> None:
    notes = {"hospital-0": final(30, 2, 0), "hospital-1": final(40, 0, 0)}
    auroc = final_scores(notes | {"hospital-2": final(0, 0, 0)})
    assert auroc["hospitals"] == {"hospital-0": 0.75, "hospital-1": 0.5}
    assert auroc["counts"]["hospital-0"]["mass"] == {"positives": 2, "negatives": 98}
    assert (auroc["comparable"]["findings"], auroc["comparable"]["mean"]) == (["effusion"], 0.5)
    said = "\n".join(describe("AUROC", auroc))
    for words in (
        "at hospital-2: left out",
        "for hernia: left out",
        "different findings, as only some hold out enough studies for mass",
        "mass at hospital-0 (2 positives and 98 negatives)",
        "at every hospital (effusion): 0.500",
    ):
        assert words in said
    assert coverage(notes["hospital-0"][0].scores.measures) == (
        "over 2 of 3 findings, with too few studies to trust for 1 "
        "(mass: 2 positives and 98 negatives)"
    )


def test_too_few_negatives_are_as_thin_as_too_few_positives() -> None:
    said = describe("AUROC", final_scores({"hospital-0": final(11, 11, 11, studies=20)}))
    assert "(11 positives and 9 negatives)" in said[1]
    assert "Hold out more" in said[2]


def test_a_sound_headline_is_the_plain_mean_and_has_no_warning() -> None:
    auroc = final_scores({"hospital-0": final(10, 20, 30), "hospital-1": final(90, 50, 50)})
    assert auroc["mean"] == auroc["comparable"]["mean"] == pytest.approx(2.5 / 3)
    [line] = describe("AUROC", auroc)
    assert "over 3 finding(s) with 250 positives and 350 negatives" in line


def test_a_mean_names_the_hospitals_that_it_lacks() -> None:
    notes = {"hospital-0": final(10, 20, 30), "hospital-1": [], "hospital-2": final(0, 0, 0)}
    for auroc in final_scores(notes), by_epoch(notes)[0]:
        assert "no score of hospital-1" in "\n".join(describe("AUROC", auroc))
        assert auroc["left_out"] == ["hospital-1", "hospital-2"]
