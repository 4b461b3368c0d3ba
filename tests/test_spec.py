"""Spin checks each model in spec/ in full, and must find every bug that is planted in it."""

import re
import subprocess
from pathlib import Path

import pytest

from tests.repository import ROOT

SPEC = ROOT / "spec"
MODELS = sorted(path.stem for path in SPEC.glob("*.pml"))
BUGS = [
    (model, bug)
    for model in MODELS
    for bug in sorted(set(re.findall(r"BUG_[A-Z_]+", (SPEC / f"{model}.pml").read_text())))
]


def check(folder: Path, model: str, *defines: str, optimise: bool = False) -> str:
    commands = [
        ["spin", *(f"-D{name}" for name in defines), "-a", str(SPEC / f"{model}.pml")],
        ["gcc", "-O1" if optimise else "-O0", "-DSAFETY", "-DNOREDUCE", "-w", "-o", "pan", "pan.c"],
        ["./pan", "-n", "-m1000000", "-w24"],
    ]
    for command in commands:
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
    print(done.stdout)
    return done.stdout


def assert_proved(report: str) -> None:
    assert "errors: 0" in report
    assert "Search not completed" not in report
    assert "max search depth too small" not in report


@pytest.mark.parametrize("model", MODELS)
def test_the_model_holds(tmp_path: Path, model: str) -> None:
    assert_proved(check(tmp_path, model, optimise=True))


def test_the_ledger_holds_through_rival_bootstraps(tmp_path: Path) -> None:
    assert_proved(check(tmp_path, "bootstrap", "THREE_CLUSTERS", optimise=True))


@pytest.mark.parametrize(
    "more", [(), pytest.param(("THREE_CLUSTERS",), marks=pytest.mark.drill)], ids=["two", "three"]
)
def test_the_ledger_holds_if_two_members_share_a_zone(
    tmp_path: Path, more: tuple[str, ...]
) -> None:
    assert_proved(check(tmp_path, "bootstrap", "SHARED_ZONE", *more, optimise=True))


@pytest.mark.parametrize(("model", "bug"), BUGS)
def test_a_planted_bug_is_found(tmp_path: Path, model: str, bug: str) -> None:
    assert "pan:1: assertion violated" in check(tmp_path, model, bug)
