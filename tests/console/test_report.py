"""The report's picture, from notes that are made up."""

from pathlib import Path

from splitledger.console.report.scores import Note, draw_curves
from splitledger.protocol.models import Scores


def scored(*areas: float | None) -> list[Note]:
    return [
        Note(epochs=epochs, final=epochs == len(areas), scores=Scores(0.5, area, {"x": area}))
        for epochs, area in enumerate(areas, start=1)
    ]


def test_a_hospital_without_scores_changes_nothing_in_the_picture(tmp_path: Path) -> None:
    notes = {"hospital-1": scored(0.6, 0.8, 0.9), "hospital-2": scored(None, None, None)}
    draw_curves(notes, tmp_path / "without.png")
    draw_curves({"hospital-0": [], **notes}, tmp_path / "with.png")
    assert (tmp_path / "with.png").read_bytes() == (tmp_path / "without.png").read_bytes()
