"""A hospital can use and file only the running statistics that were measured for it."""

import asyncio
from unittest import mock

import pytest

from splitledger.config.job import Job
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.snapshots import Snapshot
from splitledger.protocol.state import State
from splitledger.protocol.steps import digest
from splitledger.trunk.passes.statistics import Statistics

A, B = "hospital-0", "hospital-1"


def test_no_hospital_gets_at_the_statistics_of_another() -> None:
    state = State.initial(Job(studies=(32, 32)), "run")
    state.snapshots.append(Snapshot(1, False, 1, [B], statistics={A: digest(b"filed")}))
    replicas = mock.AsyncMock(until_fetched=mock.AsyncMock(return_value=b"filed"))
    statistics = Statistics(state, replicas)
    for content, named in (b"filed", digest(b"filed")), (b"new", statistics.remember(A, b"new")):
        assert asyncio.run(statistics.own(A, named)) == content
        for request in statistics.own(B, named), statistics.keep_for_good(B, 0, named):
            with pytest.raises(DeclinedError):
                asyncio.run(request)
    replicas.keep_for_good.assert_not_called()
    assert not state.snapshots[0].as_told_to(B).statistics
