"""Under `serve`, every hospital shares its evaluation of the same epoch: the job's best."""

import json
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.clusters import splitledger, wait_until
from tests.installation.served import OWN_NETWORK, Served

QUICK, SLOW = "hospital-0", "hospital-1"
# A hospital's scoring stands still while its kit has a file called `hold`. It must not wait inside
# `forward`, as a user's code runs one call at a time, and the hospital may have yet to settle.
HOLDING = """
import time
from pathlib import Path

from torch import nn

from splitledger import SplitNetwork
from splitledger.learning.hospital import BottomAndHead

def held(*arguments, results=BottomAndHead.held_out_results):
    while (Path(__file__).parent.parent / "hold").exists():
        (Path(__file__).parent.parent / "held").touch()
        time.sleep(0.1)
    return results(*arguments)

BottomAndHead.held_out_results = held

def build(setting):
    bottom = nn.Sequential(nn.Conv2d(1, 2, 4, 4), nn.ReLU())
    trunk, head = nn.Sequential(nn.Flatten(), nn.Linear(32, 8)), nn.Linear(8, setting.findings)
    return SplitNetwork(bottom=bottom, trunk=trunk, head=head, input_shape=(1, 16, 16))
"""
# All epochs then score alike, so the first is the best.
FROZEN = [f"{part}_learning_rate = 0" for part in ("bottom", "trunk", "head")]


@pytest.fixture
def kits(tmp_path: Path) -> Iterator[Served]:
    """The job `best` has been trained, and one hospital has yet to score its epochs."""
    lines = "studies = [32, 32]", "trunk_servers = 1"
    with Served(tmp_path, *lines) as kits:
        for name in QUICK, SLOW:
            for key in "share_scores", "share_evaluation":
                kits.edit(name, f"{key} = false", f"{key} = true")
        kits.serve()
        kits.until_queue_answers()
        (tmp_path / "code/tiny.py").write_text(HOLDING)
        (hold := kits.kit(SLOW) / "jobs/best/hold").parent.mkdir(parents=True, exist_ok=True)
        hold.touch()
        job = *lines, "epochs = 2", OWN_NETWORK, "[training]", "keep_best = true", *FROZEN
        kits.submit("best", *job, approved_by=(QUICK, SLOW))

        def is_trained() -> bool:
            said = splitledger("status", kits.folder("best"), "--json", status=None).stdout
            return any(each and each["finished"] for each in json.loads(said or "{}").values())

        wait_until(is_trained)
        wait_until(hold.with_name("held").exists)
        yield kits


def who_has_shared(kits: Served) -> set[str]:
    kits.until("best", "finished")
    return {*json.loads(splitledger("evaluate", kits.folder("best"), "--json").stdout)}


def test_a_hospital_that_has_scored_first_shares_the_best_epoch_too(kits: Served) -> None:
    as_by_serve = splitledger("evaluate", kits.folder("best", QUICK), "--once", status=1)
    assert "error" not in as_by_serve.stderr
    (kits.kit(SLOW) / "jobs/best/hold").unlink()
    assert who_has_shared(kits) == {QUICK, SLOW}


def test_a_hospital_that_withdraws_before_it_has_scored_keeps_no_other_from_sharing(
    kits: Served,
) -> None:
    splitledger("decline", kits.kit(SLOW), "best")
    assert who_has_shared(kits) == {QUICK}
