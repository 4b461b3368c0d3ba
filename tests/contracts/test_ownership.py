"""A hospital keeps what is its own in a state folder, and moves aside what is another's."""

from pathlib import Path

import pytest

from splitledger.hospital.ownership import take_over

LEFT = {"records.sqlite", "records.sqlite-wal", "snapshots/0.safetensors"}


def files(folder: Path) -> set[str]:
    return {name for name in LEFT if (folder / name).exists()}


@pytest.fixture
def state(tmp_path: Path) -> Path:
    take_over(tmp_path, "hospital-0", "first")
    (tmp_path / "snapshots").mkdir()
    for name in LEFT:
        (tmp_path / name).touch()
    return tmp_path


@pytest.mark.parametrize(("hospital", "run"), [("hospital-1", "first"), ("hospital-0", "second")])
def test_what_another_left_is_moved_aside_once(state: Path, hospital: str, run: str) -> None:
    take_over(state, hospital, run)
    take_over(state, hospital, run)
    (aside,) = state.glob("foreign-*")
    assert (files(state), files(aside)) == (set(), LEFT)


def test_a_damaged_or_missing_owner_costs_a_hospital_nothing(state: Path) -> None:
    path = state / "owner"
    whole = path.read_bytes()
    for place in range(len(whole)):
        path.write_bytes(whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1 :])
        take_over(state, "hospital-0", "first")
    path.unlink()
    take_over(state, "hospital-0", "first")
    assert (files(state), path.read_bytes()) == (LEFT, whole)
