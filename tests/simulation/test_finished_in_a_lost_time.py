"""A hospital that has finished does not pass for done with servers that have lost its steps."""

import functools
from unittest import mock

import pytest

from splitledger.hospital.home import ForkedError
from splitledger.hospital.node import HospitalPorts
from splitledger.trunk.log.reader import LogReader
from tests.simulation import machines
from tests.simulation.test_recoveries import run_for
from tests.simulation.test_retiring import running


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_finished_hospital_stops_at_a_log_that_differs(monkeypatch, is_restored):
    checking = functools.partial(HospitalPorts, checks_log=True)
    monkeypatch.setattr(machines, "HospitalPorts", checking)
    with running(64) as alliance:
        [hospital], ends = alliance.hospitals, []
        alliance.world.run(lambda: hospital.has_finished)
        monkeypatch.setattr(LogReader, "contradicts", mock.AsyncMock(return_value=is_restored))
        hospital._stopped_by = ends.append
        hospital.start()
        run_for(alliance, 10)
        assert [*map(type, ends)] == [ForkedError] * is_restored
        assert hospital.has_finished != is_restored
