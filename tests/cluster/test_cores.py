"""Which of one machine's cores each node may run on."""

import os

import pytest

from splitledger.cluster.machine import cores_for
from splitledger.config.job import Job, load_job
from tests.repository import EXAMPLES

MAIN_JOB = load_job(EXAMPLES / "alliance.toml")


@pytest.mark.parametrize("count", [2, 8, 32, 48])
def test_a_crowd_spreads_over_just_the_cores_that_are_allowed(
    count: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    allowed = set(range(10, 10 + count))
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: allowed)
    for names in MAIN_JOB.servers, MAIN_JOB.hospitals:
        given = [cores_for(name, MAIN_JOB) for name in names]
        assert set().union(*given) == allowed
        assert set(map(len, given)) == {min(6, count)}
    assert cores_for("ledger-0", MAIN_JOB) == allowed


def test_a_few_nodes_may_run_anywhere(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(32)))
    assert len(cores_for("trunk-0", Job(studies=(1, 1), trunk_servers=2))) == 32
