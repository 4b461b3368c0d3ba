"""Few random schedules starve a hospital just as it writes its history, so this does."""

import pytest

from tests.simulation.run import RESUME_S
from tests.simulation.test_recoveries import run_for
from tests.simulation.test_retiring import running


@pytest.mark.parametrize("port", ["egress", "history"])
def test_a_hospital_outlasts_passing_errors_in_its_records(port: str) -> None:
    with running(6400) as alliance:
        world, [hospital] = alliance.world, alliance.hospitals
        hospital.disk.starved = 1
        world.run(lambda: world.seen[f"passing error in {port}"] >= 3 or world.now_s > 600)
        assert world.seen[f"passing error in {port}"] >= 3

        hospital.disk.starved, until_s = 0, world.now_s + 600
        world.run(lambda: hospital.has_finished or world.now_s > until_s)
        run_for(alliance, RESUME_S)
        alliance.oracle.check_end([server.name for server in alliance.servers], [hospital.name])
