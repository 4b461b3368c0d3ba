"""A short run of the fuzzer, and a long one as a drill."""

import random
import subprocess
import sys

import pytest

from tests.fuzzing import pieces


@pytest.mark.parametrize(
    "cases", [10_000, pytest.param(1_000_000, marks=[pytest.mark.drill, pytest.mark.timeout(7200)])]
)
def test_spoilt_frames_and_records_cause_no_crash_hang_or_growth(cases: int) -> None:
    command = [sys.executable, "-m", "tests.fuzzing", "--cases", str(cases)]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr


def test_no_peer_makes_a_piece_land_out_of_its_place(tmp_path) -> None:
    counts = pieces.play(tmp_path, random.Random(0), 150)
    assert len(counts) == 3 and min(counts.values()) > 20
