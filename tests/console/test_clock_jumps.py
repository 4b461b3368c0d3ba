"""The times that `run` notes and the console's verdicts, if the time of day is set meanwhile."""

import subprocess
import sys
import time
from pathlib import Path

import pytest

from splitledger.cluster.logbook import Logbook, Stretch
from splitledger.system.clock import held_steady, time_of_day_s
from tests.console.made_up import MadeUp
from tests.console.test_overview import JOB, healths

NODE = """
import time
from unittest import mock
from splitledger.console.report.timing import by_steady_clock
from splitledger.hospital.history import History
time.time = lambda: 5.0
History._add(history := mock.Mock(_unwritten=[]), mock.Mock(), "saved")
assert history._unwritten[0].time == 5.0
print(by_steady_clock(history._unwritten)[0].time)
"""


@pytest.mark.parametrize("jump_s", [-1e6, 1e6])
def test_the_launcher_and_its_nodes_note_times_in_order(monkeypatch, jump_s: float) -> None:
    logbook = Logbook("run", "job", "code", stretches=[Stretch(began := time.time(), began)])
    with held_steady(0):
        with logbook.outage("hospital-0", restarts=True):
            monkeypatch.setattr(time, "time", lambda: began + jump_s)
            noted = float(subprocess.check_output([sys.executable, "-c", NODE]))
        [outage] = logbook.stretches[0].outages
    assert began - 1 < outage.start < noted < outage.end < began + 1e4
    assert time_of_day_s() == began + jump_s


def test_a_run_is_resumed_no_earlier_than_it_was_left() -> None:
    logbook = Logbook("run", "job", "code", stretches=[Stretch(0, left := time.time() + 3600)])
    with held_steady(logbook.latest_s):
        assert time_of_day_s() > left


def test_a_clock_that_is_put_back_hides_no_absence(tmp_path: Path) -> None:
    run = MadeUp(JOB, tmp_path)
    run.save("hospital-0")
    run.look()
    run.connected.remove("hospital-0")
    run.look(after_s=-3600)
    assert healths(run.look(after_s=6))[0] == "absent"
