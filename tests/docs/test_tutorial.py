"""The tutorial, typed as it is written, with fewer studies and epochs."""

import shutil
from pathlib import Path

from tests.docs.reader import Reader

PAGE = "docs/tutorial.md"
SMALLER = {"1280": "96", "epochs = 20": "epochs = 8"}


def test_on_one_machine(tmp_path: Path) -> None:
    with Reader(tmp_path, SMALLER) as reader:
        shutil.copy(reader.desk / "examples/make_scans.py", reader.desk)
        printed = reader.follow(PAGE, "Scans", "Network", "Train on one machine")
    assert "every promise holds: 48 steps" in printed and "identical at every party" in printed


def test_across_machines(tmp_path: Path) -> None:
    with Reader(tmp_path, SMALLER) as reader:
        shutil.copy(reader.desk / "examples/make_scans.py", reader.desk)
        reader.follow(PAGE, "Scans", "Network", "Provision an alliance")
        for n in range(3):
            reader.follow(PAGE, "Start the servers", n=n)
        reader.type("until splitledger status alliance; do sleep 1; done")
        reader.follow(PAGE, "Hold the run")
        for n in range(2):
            reader.follow(PAGE, "Enrol a hospital", n=n)
        reader.follow(PAGE, "Admit another")
        reader.follow(PAGE, "Enrol a hospital", n=2)
        reader.follow(PAGE, "Train, and lose a machine", "Use the result")
        assert "72 steps" in reader.follow(PAGE, "Check the run", n=2)
        for n in range(3):
            reader.follow(PAGE, "Stop the servers", n=n)
