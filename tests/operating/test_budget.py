"""A server's memory must do for any hospital that may yet be admitted, and should do for two."""

import re
from pathlib import Path

import pytest

from splitledger.config.job import Job
from splitledger.errors import BadInputError
from splitledger.protocol.budget import ROUND_COPIES, bytes_for_passes
from splitledger.trunk.forks import FORK_BYTES, ROUNDS_FORK_BYTES, beside_a_pass
from splitledger.trunk.process import check_budget
from tests.clusters import splitledger, write_job


def test_a_job_of_small_sites_needs_room_for_a_later_site_s_full_batch(tmp_path: Path) -> None:
    job = write_job(tmp_path, "studies = [4]\ntrunk_memory_mib = 30")
    refused = splitledger("run", job, "--dir", tmp_path / "run", status=2)
    assert "too small for one step" in refused.stderr


def test_a_budget_of_one_pass_is_told_what_would_hold_two(caplog: pytest.LogCaptureFixture) -> None:
    path, pass_bytes, weights_bytes = Path("job.toml"), 1400 << 20, 16 << 20
    check_budget(Job(studies=(4, 4), trunk_memory_mib=3000), path, pass_bytes, weights_bytes)
    [advised_mib] = map(int, re.findall(r"only one step.*Raise it to (\d+)", caplog.text))
    for_passes = bytes_for_passes(advised_mib << 20, pass_bytes, weights_bytes, ROUNDS_FORK_BYTES)
    assert for_passes >= 2 * (pass_bytes + FORK_BYTES)
    caplog.clear()
    check_budget(Job(studies=(4, 4), trunk_memory_mib=advised_mib), path, pass_bytes, weights_bytes)
    assert not caplog.text


@pytest.mark.parametrize("weights_mib", [2, 9, 32, 500])
def test_a_budget_covers_the_rounds_of_a_large_trunk_or_is_refused(weights_mib: int) -> None:
    weights_bytes = weights_mib << 20
    pass_bytes = 4 * weights_bytes + (40 << 20)
    whole_bytes = pass_bytes + beside_a_pass(weights_bytes)
    rounds_bytes = ROUNDS_FORK_BYTES + ROUND_COPIES * weights_bytes

    def check(budget_mib: int) -> None:
        job, budget_bytes = Job(studies=(4, 4), trunk_memory_mib=budget_mib), budget_mib << 20
        check_budget(job, Path("job.toml"), pass_bytes, weights_bytes)
        for_passes = bytes_for_passes(budget_bytes, whole_bytes, weights_bytes, ROUNDS_FORK_BYTES)
        assert for_passes + rounds_bytes <= 1.25 * budget_bytes

    for budget_mib in 512, *range(32, 100 * weights_mib, weights_mib):
        try:
            check(budget_mib)
        except BadInputError as refusal:
            [advised_mib] = re.findall(r"`trunk_memory_mib`.*Raise it to (\d+)", str(refusal))
            check(int(advised_mib))
