"""A hospital trains on as many studies as it has, and that number may not change during a run."""

import json
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from msgspec.structs import replace

from splitledger.config.folder import RunFolder
from splitledger.data.opening import open_own, warnings_of
from splitledger.errors import BadInputError
from tests.alliance.kits import Kits
from tests.clusters import splitledger
from tests.faults.strikes import Strikes
from tests.scans.sites import make_scans, small_site
from tests.tasks.tasked import NAME, job_of


@pytest.mark.parametrize(("planned", "is_warned"), [(3, True), (7, False), (19, True)])
def test_a_plan_that_is_far_off_is_warned_of(tmp_path: Path, planned: int, is_warned: bool) -> None:
    job = small_site(tmp_path, planned)
    said = "\n".join(warnings_of(job, NAME, open_own(job, NAME)))
    assert ("`studies` said 9" in said) == is_warned


def test_a_count_that_the_log_would_ignore_is_refused_beforehand(tmp_path: Path) -> None:
    with pytest.raises(BadInputError, match=r"over 4 times the 2 .* `studies` to about 9"):
        open_own(small_site(tmp_path, 2), NAME)


def test_the_last_batch_that_is_tried_is_the_counted_one(tmp_path: Path) -> None:
    job = replace(small_site(tmp_path, 8), network=job_of(change="batch norm").network)
    open_own(replace(job, batch_size=7), NAME)
    with pytest.raises(
        BadInputError, match=r"batch of 1, which is the size of hospital-0's .* one more study"
    ):
        open_own(replace(job, batch_size=4), NAME)


def test_a_count_that_changes_during_a_run_stops_the_hospital_and_loses_nothing(
    tmp_path: Path,
) -> None:
    job = make_scans(tmp_path, "--hospitals", 1, "--studies", 70, "--epochs", 1).read_text()
    with Kits(tmp_path, "trunk_servers = 1", "in_flight = 1", job.replace("[70]", "[40]")) as kits:
        kits.provision("--trial")
        kits.start(*kits.job.members, *kits.job.servers)
        kit, strikes = RunFolder(kits.kit(NAME)), Strikes(tmp_path, signal.SIGKILL)
        strikes.arm("hospital.told")
        subprocess.run([*strikes.program(NAME), "hospital", kit.root, "--served=0"], timeout=200)
        assert strikes.struck("hospital.told")

        table, problem = kit.scans(NAME) / "labels.csv", "69 studies to train on, but it joined"
        whole = table.read_text()
        fewer = "\n".join(row for row in whole.splitlines() if "00003" not in row)
        table.write_text(fewer)
        said = splitledger("start", kit.root, status=2).stderr
        assert problem in said and "00003.dcm: has been removed" in said
        kits.credentials(NAME).studies.unlink()  # so that only the log knows
        shutil.rmtree(kit.state(NAME))
        assert problem in splitledger("start", kit.root, status=1).stderr

        table.write_text(whole)
        splitledger("start", kit.root)
        splitledger("verify", kit.root)
        splitledger("replay", kit.root)
        assert "hospital-0: saved 3 of 3 steps" in splitledger("status", kits.root).stdout
        steps = map(json.loads, splitledger("log", kits.root, "--json").stdout.splitlines())
        assert [step["studies"] for step in steps if step["outcome"] == "saved"] == [32, 32, 6]

        table.write_text(fewer)
        kits.credentials(NAME).studies.unlink()  # and now its checkpoint is past every `Join`
        assert problem in splitledger("start", kit.root, status=1).stderr
