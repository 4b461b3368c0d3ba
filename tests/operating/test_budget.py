"""A server's memory must do for any hospital that may yet be admitted, and should do for two."""

import re
from pathlib import Path

import pytest

from splitledger.config.job import Job
from splitledger.protocol.budget import bytes_for_passes
from splitledger.trunk.forks import FORK_BYTES
from splitledger.trunk.process import check_budget
from tests.clusters import splitledger, write_job


def test_a_job_of_small_sites_needs_room_for_a_later_site_s_full_batch(tmp_path: Path) -> None:
    job = write_job(tmp_path, "studies = [4]\ntrunk_memory_mib = 30")
    refused = splitledger("run", job, "--dir", tmp_path / "run", status=2)
    assert "too small for one step" in refused.stderr


def test_a_budget_of_one_pass_is_told_what_would_hold_two(caplog: pytest.LogCaptureFixture) -> None:
    path, pass_bytes = Path("job.toml"), 1400 << 20
    check_budget(Job(studies=(4, 4), trunk_memory_mib=3000), path, pass_bytes)
    [advised_mib] = map(int, re.findall(r"only one step.*Raise it to (\d+)", caplog.text))
    assert bytes_for_passes(advised_mib << 20, pass_bytes, 1 << 30) >= 2 * (pass_bytes + FORK_BYTES)
    caplog.clear()
    check_budget(Job(studies=(4, 4), trunk_memory_mib=advised_mib), path, pass_bytes)
    assert not caplog.text
