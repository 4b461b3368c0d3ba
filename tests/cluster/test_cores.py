"""Which of one machine's cores each node may run on."""

import asyncio
import os
import threading

import pytest

from splitledger import placing
from splitledger.cluster.machine import cores_for, needs_placing
from splitledger.config.job import Job, load_job
from splitledger.threads import Threads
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
    assert needs_placing(MAIN_JOB) and not needs_placing(Job(studies=(1, 1), trunk_servers=2))


def test_heavy_work_gets_a_core_that_no_other_has_and_gives_it_back(monkeypatch) -> None:
    allowed = sorted(os.sched_getaffinity(0))[:4]
    threads = Threads(len(allowed), "heavy", is_heavy=True)
    together = threading.Barrier(len(allowed))

    def work() -> list[int]:
        together.wait()
        return sorted(os.sched_getaffinity(0))

    async def all_at_once() -> list[list[int]]:
        return sorted(await asyncio.gather(*(threads.start(work) for _ in allowed)))

    with placing.new_table() as variables:
        monkeypatch.setenv(*variables.popitem())
        assert placing._table.__wrapped__()[1] == sorted(os.sched_getaffinity(0))[:255]
    monkeypatch.setattr(placing, "_table", lambda: (table, allowed))
    monkeypatch.setattr(placing, "_ROWS", len(table := bytearray(1 << 22)))  # a row for each thread
    asyncio.run(all_at_once())  # which starts the threads
    for _ in range(3):
        assert asyncio.run(all_at_once()) == [[core] for core in allowed]
        assert not any(table[:])
    threads.close()
