"""Unpacks the folders that a release has written, and asks commands what is in them.

`make.py` records the release's own answers with these functions, and the tests ask the current code
again. An answer is reduced to what a user relies on, so that wording and layout may change.
"""

import csv
import hashlib
import json
import math
import re
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
import safetensors.numpy

from tests.clusters import SPLITLEDGER
from tests.stored.releases import COMMITS

STORED = Path(__file__).parent
SITES = "mercy", "st-marys"
QUESTIONS = "log", "verify", "replay", "evaluate", "predict", "export"
# NumPy picks its products and logarithms by processor, so the release itself gives these figures
# other last bits on another kind. One bit of a float32 prediction is 100,000 times the allowance.
_ROUNDED_BY_THE_PROCESSOR = re.compile(
    r"evaluate .*\.((average_precision|calibration_slope)\.\w+"
    r"|(brier|observed_to_expected|prevalence)\.(low|high))"
)
# Releases up to 0.3.0 counted the wrong patients here. See tests/evaluation/test_denominators.py.
_HAD_A_WRONG_INTERVAL = re.compile(r"evaluate .* of 0\.[23]\.0\..*\.prevalence")
_SCORING = """
from splitledger.learning import numerics
numerics.pin()
import sys, torch
scans = (torch.arange(512) % 37 / 37).view(2, 1, 16, 16)
print(torch.export.load(sys.argv[1]).module()(scans).tolist())
"""
each_release = pytest.mark.parametrize("release", COMMITS)


def unpack(name: str, home: Path, release: str = "0.2.0") -> dict[str, Any]:
    """Unpacks a project into `home`, and returns the answers that its own release gave."""
    with tarfile.open(STORED / release / f"{name}.tar.xz") as archive:
        archive.extractall(home, filter="tar")
    return json.loads((STORED / release / f"{name}.json").read_text())


def asked(name: str, words: str) -> list[str]:
    """An interrupted run has no result, so its snapshot must be named."""
    is_named = name == "interrupted" and words.startswith(("evaluate", "predict", "export"))
    return [*words.split(), *["--snapshot", "0"] * is_named]


def assert_includes(now: Any, then: Any, place: str = "the answer") -> None:
    """Asserts that every value is still there, to the last bit. A table may have gained keys."""
    if _HAD_A_WRONG_INTERVAL.fullmatch(place) and then.get("low") is not None:
        assert 0 < now["low"] < now["value"] == then["value"] < now["high"] < 1, f"{place} is {now}"
    elif isinstance(then, dict) and isinstance(now, dict):
        assert then.keys() <= now.keys(), f"{place} lacks {then.keys() - now.keys()}"
        for key, value in then.items():
            assert_includes(now[key], value, f"{place}.{key}")
    elif isinstance(then, list) and isinstance(now, list):
        assert len(now) == len(then), f"{place} has {len(now)} items, and had {len(then)}"
        for index, pair in enumerate(zip(now, then, strict=True)):
            assert_includes(*pair, f"{place}[{index}]")
    elif _ROUNDED_BY_THE_PROCESSOR.fullmatch(place) and now and then:
        assert math.isclose(now, then, rel_tol=1e-12, abs_tol=1e-14), (
            f"{place} is {now!r}, and was {then!r}"
        )
    else:
        assert now == then, f"{place} is {now!r}, and was {then!r}"


def learned(exported: dict[str, str]) -> dict[str, str]:
    """Leaves out what a job settles anew, even if its parts are frozen.

    Those are the running statistics, and the offsets that an export adds to the last bias.
    `heads_in` has that bias without them.
    """
    names = {key for key in exported if key.endswith(("weight", "bias"))} - {"head.bias"}
    return {key: exported[key] for key in names}


def heads_in(folder: Path, site: str) -> set[tuple[bytes, bytes]]:
    """Returns the head's weight and bias in each of a hospital's parts of a job's snapshots."""
    parts = map(safetensors.numpy.load_file, folder.glob(f"nodes/{site}/snapshots/*.safetensors"))
    heads = {(part["head.weight"].tobytes(), part["head.bias"].tobytes()) for part in parts}
    assert heads
    return heads


@dataclass(frozen=True)
class Asker:
    """Asks one installation of splitledger about the folders of a project."""

    home: Path
    program: Sequence[str] = tuple(SPLITLEDGER)

    def run(self, *arguments: object, statuses: Sequence[int] = (0,)) -> Any:
        """Runs a command in the project's folder, and checks its exit status."""
        command = [*self.program, *map(str, arguments)]
        done = subprocess.run(command, capture_output=True, text=True, cwd=self.home)
        assert done.returncode in statuses, f"{arguments}: {done.stdout}{done.stderr}"
        assert "Traceback" not in done.stderr, done.stderr
        return done

    @property
    def knows_own_window(self) -> bool:
        """Releases before 0.5.0 lack `scans.window = "own"`, and read TIFF files so unasked."""
        release = self.run("--version").stdout.split()[1]
        return tuple(map(int, release.split(".")[:2])) >= (0, 5)

    def answer(self, question: str, folder: str, *options: str) -> Any:
        return getattr(self, question.replace("-", "_"))(folder, *options)

    def log(self, folder: str) -> list[dict[str, Any]]:
        return [*map(json.loads, self.run("log", folder, "--json").stdout.splitlines())]

    def verify(self, folder: str) -> int:
        return self.run("verify", folder, statuses=(0, 3)).returncode

    def replay(self, folder: str) -> dict[str, Any]:
        done = self.run("replay", folder, "--json", "--workers", 1, statuses=(0, 3))
        return {"status": done.returncode, "parties": json.loads(done.stdout or "{}")}

    def evaluate(self, folder: str, *options: str) -> dict[str, Any]:
        return json.loads(self.run("evaluate", folder, "--json", *options).stdout)

    def jobs(self, folder: str) -> dict[str, list[Any]]:
        listed = json.loads(self.run("jobs", folder, "--json").stdout)
        return {job["name"]: [job["state"], job["hospitals"], job["saved_steps"]] for job in listed}

    def spent(self, folder: str) -> Any:
        return json.loads(self.run("spent", folder, "--json").stdout)

    def held_out(self, folder: str, *options: str) -> list[str]:
        _, *rows = csv.reader(self.run("held-out", folder, *options).stdout.splitlines())
        return sorted(Path(row[0]).name for row in rows)

    def predict(self, folder: str, *options: str) -> dict[str, list[float | str]]:
        """A row may name its likeliest class."""
        _, *rows = csv.reader(self.run("predict", folder, "new", *options).stdout.splitlines())
        return {
            Path(file).name: [each if each.isalpha() else float(each) for each in cells]
            for file, *cells in rows
        }

    def export(self, folder: str, *options: str) -> dict[str, str]:
        """Returns the digest of each tensor of the exported weights."""
        with tempfile.TemporaryDirectory() as scratch:
            self.run("export", folder, *options, "--out", out := f"{scratch}/model.safetensors")
            tensors = safetensors.numpy.load_file(out)
        return {key: hashlib.sha256(tensors[key].tobytes()).hexdigest()[:16] for key in tensors}

    def whole_model(self, kit: str, operator: str, site: str) -> dict[str, str]:
        """Exports at a hospital, with a trunk that the operator has exported for it."""
        with tempfile.TemporaryDirectory() as scratch:
            trunk = f"{scratch}/trunk.safetensors"
            self.run("export", operator, "--hospital", site, "--out", trunk)
            return self.export(kit, "--trunk", trunk)

    def pt2_scores(self, folder: str, *options: str) -> list[list[float]]:
        """Returns what the exported program makes of two made-up scans."""
        with tempfile.TemporaryDirectory() as scratch:
            self.run("export", folder, *options, "--out", out := f"{scratch}/model.pt2")
            printed = subprocess.check_output([sys.executable, "-c", _SCORING, out])
        return json.loads(printed)
