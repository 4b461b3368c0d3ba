"""Few random schedules starve a hospital just as it writes its history, so this does."""

import pytest

from tests.simulation.run import RESUME_S
from tests.simulation.test_recoveries import run_for, saves_within
from tests.simulation.test_retiring import running


def test_a_hospital_outlasts_passing_errors_in_its_history(monkeypatch: pytest.MonkeyPatch) -> None:
    with running(6400) as alliance:
        world, [hospital] = alliance.world, alliance.hospitals
        # Any other error would make it start again before it had written much.
        monkeypatch.setattr(hospital.disk, "may_fail", lambda *_: None)
        hospital.disk.starved = 1
        world.run(lambda: world.seen["passing error in history"] >= 10 or world.now_s > 600)
        assert world.seen["passing error in history"] >= 10

        hospital.disk.starved, until_s = 0, world.now_s + 600
        assert saves_within(alliance, RESUME_S)
        world.run(lambda: hospital.has_finished or world.now_s > until_s)
        run_for(alliance, RESUME_S)
        alliance.oracle.check_end([server.name for server in alliance.servers], [hospital.name])
